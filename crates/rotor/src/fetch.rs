//! Fetches blocks that are known by their hash (white paper Algorithm 4).
//!
//! A fetch asks several peers for the header. Those that answer hold the block, and the nearest answer first. They
//! become its sources, and each is kept busy with a few segments at a time, so fast sources end up doing most of the
//! work. A source that is busy is given a rest, one that stalls is dropped from the fetch, and one that lies is never
//! asked again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewater_chain::{Batch, Block, BlockId, Body, Hash, Header, MAX_BLOCK_TRANSFERS, Signers, ValidatorId};

use crate::segment::{self, Partial};
use crate::{BlockReply, BlockRequest, Time};

/// Segments of 41 KB under way, from one peer and from all. 50 MB/s across 200 ms takes 250.
const MAX_SEGMENTS_PER_PEER: usize = 64;
const MAX_SEGMENTS: usize = 480;

/// How often a fetch that lacks sources asks further peers.
const SEARCH_INTERVAL: Duration = Duration::from_millis(150);

/// Of this many peers drawn at random, the one with a part in the fewest fetches is asked. So a fast peer, whose fetches
/// end soon, gets more blocks.
const DRAWS: usize = 8;

/// What a source is given for a segment, beyond its round trip.
const SEGMENT_SLACK: Duration = Duration::from_millis(200);

/// How often, and with how much slack, a source is asked again for the few chunks that a segment lacks.
const MAX_CHASES: u8 = 2;
const CHASE_SLACK: Duration = Duration::from_millis(50);

/// How long a source that stalled goes to the back of the line, and how long other peers' headers are waited for before
/// it is used all the same. Otherwise each near liar would cost a round trip and the slack, for every block anew.
const DISFAVOUR: Duration = Duration::from_secs(30);
const HEAD_START: Duration = Duration::from_millis(350);

/// A segment's chunks leave together. Once most have come, the rest are waited for only this long.
const CHUNK_SLACK: Duration = Duration::from_millis(20);

/// A source that has sent all but this many of the segments asked for together has probably missed those requests.
const STRAGGLERS: usize = 2;

/// How long a source that has said that it is busy is asked for nothing. Its budget regains 20 segments in that time.
const REST: Duration = Duration::from_millis(30);

/// The longest round trip that a source is credited with.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(1);

/// A block to fetch.
#[derive(Debug, Clone)]
pub struct Want {
    /// Which.
    pub block: BlockId,
    /// Whether its transfers are wanted yet, or only its header.
    pub body: bool,
    /// How many sources to look for. Many are faster; few spare the peers that must read it from disk.
    pub sources: usize,
    /// How many peers to ask for each source that is lacking. The first to answer are the nearest.
    pub candidates: usize,
    /// Peers that are likely to hold it, the nearest first.
    pub likely: Arc<[ValidatorId]>,
}

/// What a reply completed.
#[derive(Debug)]
pub enum Fetched {
    /// The header of a block that has transfers still to come.
    Header(Header),
    /// A whole block, and its transfers in the runs that they came in. Only its hashes have been checked.
    Block(Arc<Block>, Vec<Arc<Batch>>),
    /// A segment that was false.
    Lie,
}

#[derive(Debug)]
enum Segment {
    Unasked,
    Asked(Asked),
    Done(Arc<Batch>),
}

#[derive(Debug)]
struct Asked {
    source: ValidatorId,
    partial: Partial,
    at: Time,
    round_trip: Duration,
    due: Time,
    chases: u8,
}

/// A peer that has sent the header. The best sort first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Source {
    /// It has refused a segment since it last sent one, and so does not count towards the sources wanted. Otherwise near
    /// liars could pass a segment round for ever.
    refusing: bool,
    round_trip: Duration,
}

#[derive(Debug, Default)]
struct Fetch {
    header: Option<Header>,
    segments: Vec<Segment>,
    /// Peers asked for the header, and when first. Timing from a later asking would make a far peer seem near.
    asked: BTreeMap<ValidatorId, Time>,
    sources: BTreeMap<ValidatorId, Source>,
    /// Peers that have been asked for being among the nearest.
    neighbours: Signers,
    /// Peers whose first answer was too slow to believe.
    retimed: Signers,
    next_search: Time,
    searches: usize,
}

/// All fetches under way.
#[derive(Debug)]
pub struct Fetcher {
    chain_id: Hash,
    fetches: BTreeMap<BlockId, Fetch>,
    liars: Signers,
    stallers: Stallers,
    /// Sources that are busy, and until when.
    resting: BTreeMap<ValidatorId, Time>,
}

/// Sources that have lately been given up on, and when.
type Stallers = BTreeMap<ValidatorId, Time>;

type Requests = Vec<(ValidatorId, BlockRequest)>;

impl Fetcher {
    /// A fetcher with nothing to do.
    pub fn new(chain_id: Hash) -> Self {
        let (fetches, stallers, resting) = Default::default();
        Self { chain_id, fetches, liars: Signers::default(), stallers, resting }
    }

    /// How many fetches are under way.
    pub fn footprint(&self) -> usize {
        self.fetches.len()
    }

    /// Drops the fetches that are not in `wants`, and returns what to ask now for those that are, the first first.
    /// `peers` are asked as well as the likely ones, in case those have failed.
    pub fn poll(&mut self, now: Time, wants: &[Want], peers: &[ValidatorId], rng: &mut impl Rng) -> Requests {
        self.fetches.retain(|block, _| wants.iter().any(|want| want.block == *block));
        self.stallers.retain(|_, at| now < *at + DISFAVOUR);
        let mut requests = Vec::new();
        let mut load = BTreeMap::<ValidatorId, usize>::new();
        let mut duties = BTreeMap::<ValidatorId, usize>::new();
        for (&block, fetch) in &mut self.fetches {
            fetch.involved().for_each(|peer| *duties.entry(peer).or_default() += 1);
            fetch.chase(now, block, &mut self.stallers, &mut requests);
            fetch.under_way().for_each(|source| *load.entry(source).or_default() += 1);
        }
        self.resting.retain(|_, until| now < *until);
        for want in wants {
            let fetch = self.fetches.entry(want.block).or_default();
            fetch.search(now, want, peers, &mut duties, rng, &mut requests);
            if want.body {
                let sources = fetch.rank_sources(now, &self.stallers);
                let awake = sources.into_iter().filter(|(peer, _)| !self.resting.contains_key(peer));
                fetch.assign(now, want, awake, &mut load, &mut requests);
            }
        }
        requests.retain(|&(peer, _)| !self.liars.contains(peer));
        requests
    }

    /// Takes a reply. Whatever was not asked of `from` is ignored.
    pub fn on_reply(&mut self, now: Time, from: ValidatorId, reply: BlockReply) -> Option<Fetched> {
        let (block, segment) = match reply {
            BlockReply::Header(header) => return self.on_header(now, from, header),
            BlockReply::Path { block, segment, .. }
            | BlockReply::Chunk { block, segment, .. }
            | BlockReply::Busy { block, segment } => (block, segment),
        };
        let fetch = self.fetches.get_mut(&block)?;
        let place = fetch.segments.get_mut(usize::from(segment))?;
        let Segment::Asked(asked) = place else { return None };
        match reply {
            BlockReply::Path { path, .. } if asked.source == from => asked.partial.set_path(path),
            BlockReply::Chunk { chunk, transfers, .. } if asked.source == from => {
                asked.partial.set_chunk(chunk, transfers);
            }
            // A late refusal is as bad as none.
            BlockReply::Busy { .. }
                if asked.source == from && now <= asked.at + asked.round_trip + CHASE_SLACK =>
            {
                *place = Segment::Unasked;
                fetch.sources.entry(from).and_modify(|source| source.refusing = true);
                self.resting.insert(from, now + REST);
                return None;
            }
            _ => return None,
        }
        if !asked.partial.is_complete() {
            // The round trip is over, however long the source made it seem.
            asked.round_trip = asked.round_trip.min(now - asked.at);
            let slack = if asked.partial.is_mostly_here() { CHUNK_SLACK } else { SEGMENT_SLACK };
            asked.due = asked.due.min(now + slack);
            return None;
        }
        let Segment::Asked(asked) = std::mem::replace(place, Segment::Unasked) else { return None };
        let Some(batch) = asked.partial.verify(&self.chain_id, fetch.header.as_ref()?) else {
            self.liars.insert(from);
            self.fetches.values_mut().for_each(|fetch| fetch.disown(from));
            return Some(Fetched::Lie);
        };
        *place = Segment::Done(Arc::new(batch));
        fetch.sources.entry(from).and_modify(|source| source.refusing = false);
        fetch.hurry_stragglers(now, from, asked.at);
        self.finish(block)
    }

    fn on_header(&mut self, now: Time, from: ValidatorId, header: Header) -> Option<Fetched> {
        let block = header.id(&self.chain_id);
        let fetch =
            self.fetches.get_mut(&block).filter(|_| header.transfers as usize <= MAX_BLOCK_TRANSFERS)?;
        let asked_at = fetch.asked.remove(&from).filter(|_| !self.liars.contains(from))?;
        // After a partition every answer seems slow, that of a peer who has since died too. So it is timed once more.
        let round_trip = (now - asked_at).min(MAX_ROUND_TRIP);
        if round_trip < MAX_ROUND_TRIP || !fetch.retimed.insert(from) {
            fetch.sources.insert(from, Source { refusing: false, round_trip });
        }
        if fetch.header.replace(header).is_some() {
            return None;
        }
        fetch.segments.resize_with(segment::count(&header), || Segment::Unasked);
        self.finish(block).or(Some(Fetched::Header(header)))
    }

    fn finish(&mut self, block: BlockId) -> Option<Fetched> {
        let fetch = self.fetches.get(&block)?;
        let done =
            |segment: &Segment| if let Segment::Done(batch) = segment { Some(batch.clone()) } else { None };
        let batches: Vec<_> = fetch.segments.iter().map(done).collect::<Option<_>>()?;
        let header = self.fetches.remove(&block)?.header?;
        let mut body = Body::default();
        batches.iter().for_each(|batch| body.extend(batch));
        Some(Fetched::Block(Arc::new(Block::join(&self.chain_id, header, body)?), batches))
    }
}

impl Fetch {
    fn involved(&self) -> impl Iterator<Item = ValidatorId> {
        self.sources.keys().chain(self.asked.keys()).copied()
    }

    fn under_way(&self) -> impl Iterator<Item = ValidatorId> {
        self.segments.iter().filter_map(|segment| match segment {
            Segment::Asked(asked) => Some(asked.source),
            _ => None,
        })
    }

    /// Waits no longer for the last few segments that were asked of `source` at `at`, of which nothing much has come.
    fn hurry_stragglers(&mut self, now: Time, source: ValidatorId, at: Time) {
        let stragglers = self.segments.iter_mut().filter_map(|segment| match segment {
            Segment::Asked(it) if (it.source, it.at) == (source, at) && !it.partial.is_mostly_here() => {
                Some(it)
            }
            _ => None,
        });
        let stragglers: Vec<_> = stragglers.take(STRAGGLERS + 1).collect();
        if stragglers.len() <= STRAGGLERS {
            stragglers.into_iter().for_each(|asked| asked.due = asked.due.min(now + CHASE_SLACK));
        }
    }

    /// Frees at once all that was asked of a liar.
    fn disown(&mut self, liar: ValidatorId) {
        self.sources.remove(&liar);
        for segment in &mut self.segments {
            if matches!(segment, Segment::Asked(asked) if asked.source == liar) {
                *segment = Segment::Unasked;
            }
        }
    }

    /// Asks further peers for the header, more of them each time that nobody has answered.
    fn search(
        &mut self,
        now: Time,
        want: &Want,
        peers: &[ValidatorId],
        duties: &mut BTreeMap<ValidatorId, usize>,
        rng: &mut impl Rng,
        requests: &mut Requests,
    ) {
        let enough = self.header.map_or(want.sources, |header| segment::count(&header).min(want.sources));
        let lacking = enough.saturating_sub(self.sources.values().filter(|source| !source.refusing).count());
        // Half of the spare candidates are the nearest, as soon as they are known of. The rest are drawn at random,
        // for a liar can pretend to be near.
        let near = if lacking == 0 { 0 } else { want.sources * (want.candidates / 2) };
        let mut chosen: BTreeSet<_> =
            want.likely.iter().take(near).copied().filter(|&peer| self.neighbours.insert(peer)).collect();
        if lacking > 0 && now >= self.next_search {
            self.next_search = now + SEARCH_INTERVAL + SEARCH_INTERVAL.mul_f32(rng.random());
            let widen = if self.sources.is_empty() { self.searches.min(8) } else { 0 };
            self.searches += 1;
            let count = lacking * want.candidates.div_ceil(2) + widen;
            let mut drawn: Vec<_> = want.likely.choose_multiple(rng, count * DRAWS).copied().collect();
            drawn.sort_by_cached_key(|peer| {
                (self.involved().any(|other| other == *peer), duties.get(peer).copied())
            });
            drawn.truncate(count);
            drawn.iter().for_each(|&peer| *duties.entry(peer).or_default() += 1);
            chosen.extend(drawn);
            chosen.extend(
                peers.choose_multiple(rng, if want.likely.is_empty() { enough + widen } else { widen }),
            );
        }
        for peer in chosen.into_iter().filter(|peer| !self.sources.contains_key(peer)) {
            self.asked.entry(peer).or_insert(now);
            requests.push((peer, BlockRequest::Header(want.block)));
        }
    }

    /// Asks again for what a late segment lacks if most of it came, and otherwise gives up on its source. A liar
    /// that drips can thus hold a segment for only three round trips.
    fn chase(&mut self, now: Time, block: BlockId, stallers: &mut Stallers, requests: &mut Requests) {
        for (index, segment) in (0..).zip(&mut self.segments) {
            let Segment::Asked(asked) = segment else { continue };
            if now < asked.due {
                continue;
            }
            if asked.chases < MAX_CHASES && asked.partial.is_mostly_here() {
                (asked.due, asked.chases) = (now + asked.round_trip + CHASE_SLACK, asked.chases + 1);
                let chunks = asked.partial.missing();
                requests.push((asked.source, BlockRequest::Segment { block, segment: index, chunks }));
            } else {
                self.sources.remove(&asked.source);
                stallers.insert(asked.source, now);
                *segment = Segment::Unasked;
            }
        }
    }

    /// The sources to use, the best first.
    fn rank_sources(&self, now: Time, stallers: &Stallers) -> Vec<(ValidatorId, Source)> {
        let mut sources: Vec<_> = self.sources.iter().map(|(&peer, &source)| (peer, source)).collect();
        sources.sort_unstable_by_key(|&(peer, source)| (stallers.contains_key(&peer), source, peer));
        if self.asked.iter().any(|(peer, &at)| !stallers.contains_key(peer) && now < at + HEAD_START) {
            sources.retain(|(peer, _)| !stallers.contains_key(peer));
        }
        sources
    }

    /// Hands unasked segments to the first of `sources` that have room.
    fn assign(
        &mut self,
        now: Time,
        want: &Want,
        sources: impl Iterator<Item = (ValidatorId, Source)>,
        load: &mut BTreeMap<ValidatorId, usize>,
        requests: &mut Requests,
    ) {
        let Some(header) = self.header else { return };
        // A third of those who certified the block may be liars, and a second helping costs another round trip.
        let expected =
            if want.likely.is_empty() { want.sources } else { want.sources.min(want.likely.len() * 2 / 3) };
        let share = self.segments.len().div_ceil(expected.max(1));
        for (source, Source { round_trip, .. }) in sources {
            let room = MAX_SEGMENTS.saturating_sub(load.values().sum());
            let busy = load.entry(source).or_default();
            let room = room
                .min(MAX_SEGMENTS_PER_PEER.saturating_sub(*busy))
                .min(share.saturating_sub(self.under_way().filter(|&other| other == source).count()));
            let unasked =
                (0..).zip(&mut self.segments).filter(|(_, segment)| matches!(segment, Segment::Unasked));
            for (index, segment) in unasked.take(room) {
                let partial = Partial::new(&header, usize::from(index));
                let chunks = partial.missing();
                let due = now + round_trip + SEGMENT_SLACK;
                *segment = Segment::Asked(Asked { source, partial, at: now, round_trip, due, chases: 0 });
                *busy += 1;
                requests.push((source, BlockRequest::Segment { block: want.block, segment: index, chunks }));
            }
        }
    }
}
