//! Making other validators' shares for them, with what we can spare.
//!
//! A share takes its whole volume to make, but is itself small. So peers fetch the volumes between them, and one who has
//! lost its disk fetches only what they make. We draw each volume ourselves, and rebuild it once for all who lack it. So
//! more askers, true or false, make no more work, and none can keep us at a volume that is of no use to the others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use rand::Rng;
use rand::seq::SliceRandom;
use tidewater_chain::{MAX_VALIDATORS, ValidatorId};
use tidewater_rotor::Time;

use crate::catalogue::Pattern;
use crate::context::Context;
use crate::download::{Line, Pace};
use crate::gather::StripeGathering;
use crate::in_use::InUse;
use crate::library::Library;
use crate::policy::{DONATING_STEP, GIFT_BYTES, MOST_DONATING_RATE, OFFERED_VOLUMES, RESPITE, TIMEOUT};
use crate::poll::round_time;
use crate::roots::Roots;
use crate::shelf::{Share, Shelf};
use crate::{Counter, Message, Outlook, Parcel, ShareId, Volume};

/// The shares of one volume that wait to be fetched, by whose they are.
pub(crate) type Gifts = InUse<Volume, BTreeMap<ValidatorId, Bytes>>;

/// What we will take up next.
struct Offer {
    first: Volume,
    /// By then every asker has heard of it.
    stands_until: Time,
    accepted: BTreeMap<ValidatorId, Volume>,
}

/// The volume in hand.
struct Job {
    volume: Volume,
    ours: Arc<Share>,
    /// Whom it is for, with the shares of each, and their cells so far.
    askers: Vec<(ValidatorId, BTreeSet<ShareId>, Vec<u8>)>,
    roots: Roots,
    gathering: Option<StripeGathering>,
    gives_up_at: Time,
}

impl Job {
    /// For the first of the offered volumes that anyone lacks. Drawn by stake, liars could always have one that no honest
    /// asker lacks. As it is, the worst that they can do is to hold us to our own draw.
    ///
    /// A share's size goes by stake, and so does the room here.
    fn new(cx: &mut Context, shelf: &mut Shelf, offer: Offer) -> Option<Self> {
        let volume = *offer.accepted.values().min()?;
        shelf.word(cx, volume).0.share?;
        let ours = shelf.share(cx, volume)?;
        let mut askers = Vec::from_iter(offer.accepted.iter().filter(|it| *it.1 == volume).map(|it| *it.0));
        askers.shuffle(cx.rng);
        let (mut room, layout) = (GIFT_BYTES, cx.terms.layout(volume));
        let askers = Vec::from_iter(askers.into_iter().filter_map(|asker| {
            let shares = Some(layout.shares_of(asker)).filter(|it| !it.is_empty())?;
            let bytes = ours.label.catalogue.manifest.gift_bytes(&layout, &shares);
            room = room.checked_sub(bytes)?;
            Some((asker, shares, Vec::with_capacity(bytes)))
        }));
        let (roots, gathering, gives_up_at) = (Roots::default(), None, cx.now + RESPITE);
        (!askers.is_empty()).then_some(Self { volume, ours, askers, roots, gathering, gives_up_at })
    }

    fn parcel(&self) -> Parcel {
        Parcel::SpareCell(self.volume, self.roots.stripes() as u8)
    }

    /// Codes a stripe if it is here, and otherwise asks for more of it. Says whether all are coded.
    fn step(&mut self, cx: &mut Context, shelf: &mut Shelf, line: &mut Line) -> bool {
        let (parcel, stripe) = (self.parcel(), self.roots.stripes() as u8);
        let Some(pattern) = Pattern::of(cx.terms, &self.ours.label.catalogue.manifest, stripe) else {
            return true;
        };
        let layout = pattern.layout.clone();
        let gathering =
            self.gathering.get_or_insert_with(|| StripeGathering::new(cx, (shelf, line), parcel, pattern));
        line.begin_turn(cx.now, gathering.sources.awaited());
        if let Some(bytes) = gathering.pump(cx, line) {
            // Two askers may both keep a share.
            let all = Vec::from_iter(BTreeSet::from_iter(self.askers.iter().flat_map(|it| &it.1).copied()));
            let (cells, leaves) = layout.code.encode_all(&bytes, &all);
            self.roots.push(leaves);
            let cells = BTreeMap::from_iter(all.into_iter().zip(cells));
            for (_, shares, gift) in &mut self.askers {
                shares.iter().for_each(|share| gift.extend_from_slice(&cells[share]));
            }
            (self.gathering, self.gives_up_at) = (None, cx.now + RESPITE);
        }
        false
    }

    fn into_gifts(self, cx: &Context) -> BTreeMap<ValidatorId, Bytes> {
        let tree = self.roots.finish(cx.terms.layout(self.volume).code.shares());
        let gift = |(asker, shares, mut cells): (ValidatorId, BTreeSet<ShareId>, Vec<u8>)| {
            cells
                .extend(shares.into_iter().flat_map(|share| tree.path(share.into())).flat_map(|hash| hash.0));
            (asker, cells.into())
        };
        self.askers.into_iter().map(gift).collect()
    }
}

pub(crate) struct Donor {
    pub(crate) gifts: Gifts,
    offer: Option<Offer>,
    job: Option<Job>,
    /// When each peer's appeal may next be answered.
    answer_at: Vec<Time>,
    /// Not the library's, so that it takes none of that budget, and a peer with nothing to spare is not thought slow there.
    line: Line,
    rate: u64,
    adjust_at: Time,
}

/// Whether we have work of our own, beyond coding the volume that has just ended.
fn is_occupied(cx: &Context, library: &Library) -> bool {
    let Outlook { is_behind, is_swamped, .. } = cx.outlook;
    is_behind || is_swamped || library.is_fetching() || library.shelf.lacking().len() > 1
}

impl Donor {
    pub(crate) fn new() -> Self {
        Self {
            gifts: InUse::new(),
            offer: None,
            job: None,
            answer_at: vec![Time::ZERO; MAX_VALIDATORS],
            line: Line::new(),
            rate: DONATING_STEP,
            adjust_at: Time::ZERO,
        }
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.job.is_some()
    }

    pub(crate) fn on_appeal(&mut self, cx: &mut Context, library: &Library, peer: ValidatorId) {
        let (answer_at, round) = (&mut self.answer_at[usize::from(peer)], round_time(cx.terms));
        if cx.now < *answer_at || library.shelf.surveyed() == 0 || is_occupied(cx, library) {
            return;
        }
        *answer_at = cx.now + round / 2;
        let offer = self.offer.get_or_insert_with(|| Offer {
            first: cx.rng.random_range(0..library.shelf.surveyed()),
            stands_until: cx.now + round + TIMEOUT,
            accepted: BTreeMap::new(),
        });
        cx.send(peer, Message::Offer(offer.first));
    }

    pub(crate) fn on_accept(&mut self, peer: ValidatorId, volume: Volume) {
        if let Some(offer) = &mut self.offer
            && (offer.first..offer.first + OFFERED_VOLUMES).contains(&volume)
        {
            offer.accepted.insert(peer, volume);
        }
    }

    pub(crate) fn on_refused(&mut self, from: ValidatorId, parcel: Parcel) {
        let (parcel, run) = parcel.split(from);
        if let Some(gathering) = gathering_of(&mut self.job, parcel) {
            gathering.sources.on_refused((from, run));
        }
    }

    pub(crate) fn on_chunk(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        parcel: Parcel,
        chunk: (u32, u16, &[u8]),
    ) {
        let (parcel, run) = parcel.split(from);
        if let Some(gathering) = gathering_of(&mut self.job, parcel)
            && let Some(bytes) = gathering.sources.on_chunk(cx.now, &mut self.line, (from, run), chunk)
            && !gathering.take(run, bytes)
        {
            self.line.on_forgery(cx, from);
        }
    }

    pub(crate) fn turn(&mut self, cx: &mut Context, library: &mut Library) {
        self.gifts.sweep(cx.now, RESPITE);
        self.job.take_if(|job| cx.now >= job.gives_up_at);
        if self.job.is_none() {
            let offer = self.offer.take_if(|offer| cx.now >= offer.stands_until);
            self.job = offer.and_then(|offer| Job::new(cx, &mut library.shelf, offer));
        }
        self.adjust_pace(cx, library);
        let Some(job) = self.job.take_if(|job| job.step(cx, &mut library.shelf, &mut self.line)) else {
            return;
        };
        let (volume, gifts) = (job.volume, job.into_gifts(cx));
        cx.count(Counter::SharesGiven, gifts.len());
        gifts.keys().for_each(|&asker| cx.send(asker, Message::Ready(volume)));
        self.gifts.insert(cx.now, volume, gifts);
        self.gifts.trim(GIFT_BYTES, |gifts| gifts.values().map(Bytes::len).sum());
    }

    /// All validators may be donors at once, so this begins far below our own remaking, and asks for nothing while there
    /// is a queue.
    fn adjust_pace(&mut self, cx: &Context, library: &Library) {
        let is_free = self.is_busy() && !cx.outlook.has_queues && !is_occupied(cx, library);
        if cx.now >= self.adjust_at {
            let rate = if is_free { self.rate + DONATING_STEP } else { self.rate / 2 };
            self.rate = rate.clamp(DONATING_STEP, MOST_DONATING_RATE);
            self.adjust_at = cx.now + cx.terms.chain.slot_time();
        }
        self.line.pace = Pace::donating(if is_free { self.rate } else { 0 });
    }
}

fn gathering_of(job: &mut Option<Job>, parcel: Parcel) -> Option<&mut StripeGathering> {
    job.as_mut().filter(|job| job.parcel() == parcel)?.gathering.as_mut()
}
