//! The fetch of one block: who has it, and who is asked for which segment.
//!
//! Several peers are asked for the header. Those that answer hold the block, and the nearest answer first. They become
//! its sources, and each is kept busy with a few segments at a time, so fast sources end up doing most of the work. One
//! that stalls is dropped. Near liars could take turns at that, so sources with nothing to do may race the others.
//! What a source sends after it has been dropped still counts, or a validator with a long queue would finish nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tidewater_chain::{Batch, BlockId, Hash, Header, MAX_BLOCK_LIMIT, ValidatorId, ValidatorSet};

use crate::attempt::{Attempt, Ending};
use crate::burst::Burst;
use crate::{BlockReply, BlockRequest, Pacer, Time, Urn, segment};

/// How often a fetch that lacks sources asks further peers.
const SEARCH_INTERVAL: Duration = Duration::from_millis(150);

/// So many searches for a block keep to the peers that it is assigned to. They may all be slow, or liars.
const ASSIGNED_SEARCHES: usize = 8;

/// Up to this many peers are drawn, to find one that has no more than its stake's share of the fetches under way. So a
/// fast peer, whose fetches end soon, gets more blocks.
const DRAWS: usize = 8;

/// How long other peers' headers are waited for before a source that has lately stalled is used all the same.
const HEAD_START: Duration = Duration::from_millis(350);

/// A source that has sent all but this many of the segments asked for together has probably missed those requests.
const STRAGGLERS: usize = 2;

/// Segments of 41 KB under way, from all peers.
const MOST_UNDER_WAY: usize = 480;

/// The longest round trip that a source is credited with.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(1);

/// A block is slow while its sources would take over so many more round trips.
const SLOW_ROUNDS: usize = 3;

/// A block to fetch.
#[derive(Debug, Clone)]
pub struct Want {
    /// Which.
    pub block: BlockId,
    /// Whether its transfers are wanted yet, or only its header.
    pub body: bool,
    /// Whether no vote waits for it, so that a [`Pacer`] says how fast it is fetched.
    pub is_bulk: bool,
    /// How many sources to look for. Many are faster; few spare the peers that must read it from disk.
    pub sources: usize,
    /// How many peers to ask for each source that is lacking. The first to answer are the nearest.
    pub candidates: usize,
    /// How many requests may be under way for segments that another source has been asked for already.
    pub spare_segments: usize,
    /// Peers that are likely to hold it, the nearest first.
    pub likely: Arc<Urn>,
    /// Those of them whom everybody asks first for this block, if any. So few must read it from their disks.
    pub assigned: Arc<Urn>,
    /// Its header if that is known, and some who have said that they hold it, each with the round trip to it. They are asked
    /// for its transfers at once, beside the search, which saves a round trip.
    pub vouched: Option<(Header, Vec<(ValidatorId, Duration)>)>,
}

/// Sources that have lately been given up on, and when.
pub(crate) type Stallers = BTreeMap<ValidatorId, Time>;

/// A count for each peer.
pub(crate) type Tally = BTreeMap<ValidatorId, usize>;

pub(crate) type Requests = Vec<(ValidatorId, BlockRequest)>;

#[derive(Debug)]
enum Segment {
    Wanted(Vec<Attempt>),
    Done(Arc<Batch>),
}

impl Segment {
    fn attempts(&self) -> &[Attempt] {
        match self {
            Self::Wanted(attempts) => attempts,
            Self::Done(_) => &[],
        }
    }
}

/// The attempts at each segment that has not come, with its index.
fn wanted(segments: &mut [Segment]) -> impl Iterator<Item = (u16, &mut Vec<Attempt>)> {
    (0..).zip(segments).filter_map(|(index, segment)| match segment {
        Segment::Wanted(attempts) => Some((index, attempts)),
        Segment::Done(_) => None,
    })
}

/// What a reply about a segment showed of its source.
pub(crate) enum Conduct {
    Delivered,
    Busy,
    Lied,
}

/// A peer that has sent the header. The best sort first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Source {
    /// It has refused a segment since it last sent one, and so does not count towards the sources wanted. Otherwise near
    /// liars could pass a segment round for ever.
    refusing: bool,
    round_trip: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Fetch {
    header: Option<Header>,
    segments: Vec<Segment>,
    /// The attempts that were given up, each after its segment.
    overdue: Vec<(u16, Attempt)>,
    burst: Burst,
    /// When each source last sent a whole segment.
    delivered_at: BTreeMap<ValidatorId, Time>,
    /// It looks for one source more than it has.
    pub(crate) is_starved: bool,
    /// Peers asked for the header, and when first. Timing from a later asking would make a far peer seem near.
    asked: BTreeMap<ValidatorId, Time>,
    sources: BTreeMap<ValidatorId, Source>,
    /// Peers that have been asked for being among the nearest.
    neighbours: ValidatorSet,
    /// Peers whose first answer was too slow to believe.
    retimed: ValidatorSet,
    next_search: Time,
    searches: usize,
}

impl Fetch {
    pub(crate) fn involved(&self) -> impl Iterator<Item = ValidatorId> {
        self.sources.keys().chain(self.asked.keys()).copied()
    }

    pub(crate) fn under_way(&self) -> impl Iterator<Item = &Attempt> {
        self.segments.iter().flat_map(Segment::attempts)
    }

    /// How many peers are sending it as bulk.
    pub(crate) fn bulk_sources(&self) -> usize {
        BTreeSet::from_iter(self.under_way().filter(|it| it.is_bulk).map(|it| it.source)).len()
    }

    /// Whether its sources are asked for little of what is left.
    pub(crate) fn is_slow(&self) -> bool {
        let unasked = self.segments.iter().filter(|it| matches!(it, Segment::Wanted(by) if by.is_empty()));
        unasked.count() > SLOW_ROUNDS * self.under_way().count()
    }

    /// The header and the segments, once all have come.
    pub(crate) fn whole(&self) -> Option<(Header, Vec<Arc<Batch>>)> {
        let done =
            |segment: &Segment| if let Segment::Done(batch) = segment { Some(batch.clone()) } else { None };
        Some((self.header?, self.segments.iter().map(done).collect::<Option<_>>()?))
    }

    /// Takes a header that was asked for, and says whether it is the first.
    pub(crate) fn on_header(
        &mut self,
        now: Time,
        from: ValidatorId,
        header: Header,
        pacer: &mut Pacer,
    ) -> bool {
        let Some(asked_at) = self.asked.remove(&from) else { return false };
        pacer.on_round_trip(from, now - asked_at);
        // After a partition every answer seems slow, that of a peer who has since died too. So it is timed once more.
        let round_trip = (now - asked_at).min(MAX_ROUND_TRIP);
        if round_trip < MAX_ROUND_TRIP || !self.retimed.insert(from) {
            self.sources.insert(from, Source { refusing: false, round_trip });
        }
        self.segments.resize_with(segment::count(&header), || Segment::Wanted(Vec::new()));
        self.header.replace(header).is_none()
    }

    /// Takes the word of those who vouch for the block, unless the search has already found its header.
    pub(crate) fn presume(&mut self, header: Header, holders: &[(ValidatorId, Duration)]) {
        if self.header.is_none() && (1..=MAX_BLOCK_LIMIT).contains(&(header.transfers as usize)) {
            self.header = Some(header);
            self.segments.resize_with(segment::count(&header), || Segment::Wanted(Vec::new()));
            self.sources.extend(
                holders.iter().map(|&(peer, round_trip)| (peer, Source { refusing: false, round_trip })),
            );
        }
    }

    /// Takes a reply about segment `index`, if that was asked of `from`.
    pub(crate) fn on_segment(
        &mut self,
        now: Time,
        (chain_id, pacer): (&Hash, &mut Pacer),
        from: ValidatorId,
        index: u16,
        reply: BlockReply,
    ) -> Option<Conduct> {
        let segment = self.segments.get_mut(usize::from(index))?;
        let Segment::Wanted(attempts) = segment else { return None };
        let (ending, attempt) = match attempts.iter().position(|attempt| attempt.source == from) {
            Some(place) => (attempts[place].on_reply(now, reply)?, attempts.swap_remove(place)),
            None => {
                let place = self.overdue.iter().position(|(of, it)| (*of, it.source) == (index, from))?;
                (self.overdue[place].1.on_reply(now, reply)?, self.overdue.swap_remove(place).1)
            }
        };
        let refusing = ending == Ending::Refused;
        self.sources.entry(from).and_modify(|source| source.refusing = refusing);
        let (asked_at, is_bulk, datagrams) = (attempt.at, attempt.is_bulk, attempt.datagrams());
        if refusing {
            pacer.on_refused(from, datagrams);
            // A segment that takes many requests would seldom get through without one refusal.
            self.overdue.extend(self.burst.is_reduced().then_some((index, attempt)));
            return Some(Conduct::Busy);
        }
        let round_trip = pacer.without(from, attempt.answered_after?, attempt.unwatched);
        let Some(batch) = attempt.verify(chain_id, self.header.as_ref()?) else { return Some(Conduct::Lied) };
        *segment = Segment::Done(Arc::new(batch));
        self.overdue.retain(|&(of, _)| of != index);
        self.delivered_at.insert(from, now);
        self.burst.on_delivered();
        match is_bulk {
            true => pacer.on_delivered(from, datagrams, round_trip),
            false => self.hurry_stragglers(now, from, asked_at),
        }
        Some(Conduct::Delivered)
    }

    /// Waits no longer for the last few segments that were asked of `source` at `at`, of which nothing much has come.
    fn hurry_stragglers(&mut self, now: Time, source: ValidatorId, at: Time) {
        let attempts = wanted(&mut self.segments).flat_map(|(_, attempts)| attempts);
        let stragglers = attempts.filter(|it| (it.source, it.at) == (source, at) && !it.is_mostly_here());
        let stragglers: Vec<_> = stragglers.take(STRAGGLERS + 1).collect();
        if stragglers.len() <= STRAGGLERS {
            stragglers.into_iter().for_each(|attempt| attempt.hurry(now));
        }
    }

    /// See [`Attempt::on_paused`].
    pub(crate) fn on_paused(&mut self, so_long: Duration) {
        wanted(&mut self.segments).flat_map(|(_, attempts)| attempts).for_each(|it| it.on_paused(so_long));
    }

    /// Frees at once all that was asked of a liar.
    pub(crate) fn disown(&mut self, liar: ValidatorId) {
        self.sources.remove(&liar);
        self.asked.remove(&liar);
        self.overdue.retain(|(_, attempt)| attempt.source != liar);
        wanted(&mut self.segments)
            .for_each(|(_, attempts)| attempts.retain(|attempt| attempt.source != liar));
    }

    /// Asks further peers for the header, more of them each time that nobody has answered.
    pub(crate) fn search(
        &mut self,
        now: Time,
        want: &Want,
        peers: &Urn,
        duties: &mut Tally,
        rng: &mut impl Rng,
        requests: &mut Requests,
    ) {
        let enough = self.header.map_or(want.sources, |header| segment::count(&header).min(want.sources));
        let willing = self.sources.values().filter(|source| !source.refusing).count();
        let lacking = enough.saturating_sub(willing).max(self.is_starved.into());
        // Half of the spare candidates are the nearest, as soon as they are known of. The rest are drawn by stake,
        // for a liar can pretend to be near.
        let near = if lacking == 0 { 0 } else { want.sources * (want.candidates / 2) };
        let mut chosen: BTreeSet<_> = want
            .likely
            .peers()
            .iter()
            .take(near)
            .copied()
            .filter(|&peer| self.neighbours.insert(peer))
            .collect();
        if lacking > 0 && now >= self.next_search {
            self.next_search = now + SEARCH_INTERVAL + SEARCH_INTERVAL.mul_f32(rng.random());
            let widen = if self.sources.is_empty() { self.searches.min(8) } else { 0 };
            self.searches += 1;
            let count = lacking * want.candidates.div_ceil(2) + widen;
            let is_early = self.searches <= ASSIGNED_SEARCHES && !want.assigned.peers().is_empty();
            let drawn = self.draw(if is_early { &want.assigned } else { &want.likely }, count, duties, rng);
            drawn.iter().for_each(|&peer| *duties.entry(peer).or_default() += 1);
            chosen.extend(drawn);
            chosen
                .extend(peers.draw(rng, if want.likely.peers().is_empty() { enough + widen } else { widen }));
        }
        for peer in chosen.into_iter().filter(|peer| !self.sources.contains_key(peer)) {
            self.asked.entry(peer).or_insert(now);
            requests.push((peer, BlockRequest::Header(want.block)));
        }
    }

    /// Draws `count` of `likely`, passing over those that have a part in this fetch, or more than their share in all.
    fn draw(&self, likely: &Urn, count: usize, duties: &Tally, rng: &mut impl Rng) -> Vec<ValidatorId> {
        let all_duties = duties.values().sum::<usize>() as u128;
        let (mut free, mut passed_over) = (Vec::new(), Vec::new());
        let mut draws = likely.draws(rng).take(count * DRAWS);
        while free.len() < count
            && let Some((peer, stake)) = draws.next()
        {
            let its_duties = duties.get(&peer).copied().unwrap_or(0);
            let is_involved = self.sources.contains_key(&peer) || self.asked.contains_key(&peer);
            let is_loaded = its_duties as u128 * u128::from(likely.total()) > all_duties * u128::from(stake);
            if is_involved || is_loaded {
                passed_over.push((is_involved, peer));
            } else {
                free.push(peer);
            }
        }
        passed_over.sort_by_key(|&(is_involved, _)| is_involved);
        free.into_iter().chain(passed_over.into_iter().map(|(_, peer)| peer)).take(count).collect()
    }

    /// Asks for the next chunks of those that have sent a whole burst, even if they had been given up.
    pub(crate) fn go_on(&mut self, now: Time, block: BlockId, requests: &mut Requests) {
        for (index, attempt) in self.overdue.extract_if(.., |(_, attempt)| attempt.can_continue()) {
            if let Segment::Wanted(attempts) = &mut self.segments[usize::from(index)] {
                attempts.push(attempt);
            }
        }
        for (index, attempts) in wanted(&mut self.segments) {
            for attempt in attempts.iter_mut().filter(|attempt| attempt.can_continue()) {
                self.burst.on_answered();
                attempt.go_on(now);
                requests.push(attempt.request(block, index, &self.burst));
            }
        }
    }

    /// Asks again for what a late segment lacks, or gives up on its source.
    pub(crate) fn chase(
        &mut self,
        now: Time,
        block: BlockId,
        (stallers, pacer): (&mut Stallers, &mut Pacer),
        requests: &mut Requests,
    ) {
        let (grace, mut stalled) = (pacer.grace(), Vec::new());
        for (index, attempts) in wanted(&mut self.segments) {
            let has_stalled = |attempt: &mut Attempt| {
                if !attempt.is_late(now, grace) {
                    return false;
                }
                if attempt.is_bulk {
                    pacer.on_overdue(attempt.source, attempt.datagrams(), attempt.missing());
                }
                let again = attempt.renew(now);
                requests.extend(again.then(|| attempt.request(block, index, &self.burst)));
                !again
            };
            stalled.extend(attempts.extract_if(.., has_stalled).map(|attempt| (index, attempt)));
        }
        // A source of bulk that has sent other segments meanwhile has only lost this one, and another would have to read the block.
        let is_alive = |it: &Attempt| it.is_bulk && self.delivered_at.get(&it.source) > Some(&it.asked_at);
        for (_, attempt) in stalled.iter().filter(|(_, attempt)| !is_alive(attempt)) {
            self.sources.remove(&attempt.source);
            stallers.insert(attempt.source, now);
        }
        if stalled.iter().any(|(_, attempt)| attempt.answered_after.is_some()) {
            self.burst.on_cut_short(now);
        }
        self.overdue.extend(stalled);
    }

    /// The sources to use, the best first.
    pub(crate) fn rank_sources(&self, now: Time, stallers: &Stallers) -> Vec<(ValidatorId, Source)> {
        let mut sources: Vec<_> = self.sources.iter().map(|(&peer, &source)| (peer, source)).collect();
        sources.sort_unstable_by_key(|&(peer, source)| (stallers.contains_key(&peer), source, peer));
        if self.asked.iter().any(|(peer, &at)| !stallers.contains_key(peer) && now < at + HEAD_START) {
            sources.retain(|(peer, _)| !stallers.contains_key(peer));
        }
        sources
    }

    /// Hands segments to the first of `sources` that are within their quotas: those that nobody has been asked for, and then up to
    /// `spare` that others have. Bulk must fit the `pacer`'s windows too.
    pub(crate) fn assign(
        &mut self,
        now: Time,
        (want, spare): (&Want, usize),
        sources: impl Iterator<Item = (ValidatorId, Source, usize)>,
        (load, pacer): (&mut Tally, &mut Pacer),
        requests: &mut Requests,
    ) {
        let Some(header) = self.header else { return };
        // A third of those who certified the block may be liars, and a second helping costs another round trip.
        let likely = want.likely.peers().len();
        let expected = if likely == 0 { want.sources } else { want.sources.min(likely * 2 / 3) };
        let share = self.segments.len().div_ceil(expected.max(1));
        let racing = self.segments.iter().map(|segment| segment.attempts().len().saturating_sub(1));
        let mut spare = spare.saturating_sub(racing.sum());
        let mut overdue = std::mem::take(&mut self.overdue);
        for (source, Source { round_trip, .. }, quota) in sources {
            let room = MOST_UNDER_WAY.saturating_sub(load.values().sum());
            let busy = load.entry(source).or_default();
            let room = room
                .min(quota.saturating_sub(*busy))
                .min(share.saturating_sub(self.under_way().filter(|it| it.source == source).count()));
            let mut open: Vec<_> = wanted(&mut self.segments)
                .filter(|(_, attempts)| attempts.iter().all(|it| it.source != source))
                .collect();
            open.sort_by_key(|(_, attempts)| attempts.len());
            for (index, attempts) in open.into_iter().take(room) {
                let Some(left) = spare.checked_sub(usize::from(!attempts.is_empty())) else { break };
                spare = left;
                if want.is_bulk {
                    let datagrams = segment::chunks(&header, index.into());
                    if pacer.room_at(source) < datagrams {
                        break;
                    }
                    pacer.on_asked(source, datagrams);
                }
                let mut attempt =
                    match overdue.iter().position(|(of, it)| (*of, it.source) == (index, source)) {
                        Some(place) => overdue.swap_remove(place).1,
                        None => Attempt::new(now, source, &header, index),
                    };
                attempt.begin(now, round_trip, want.is_bulk);
                requests.push(attempt.request(want.block, index, &self.burst));
                attempts.push(attempt);
                *busy += 1;
            }
        }
        self.overdue = overdue;
    }
}
