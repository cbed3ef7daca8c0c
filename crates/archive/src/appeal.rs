//! Asking peers to make our shares, and fetching and checking those that they have made.
//!
//! Nothing is set aside for a donor, and nothing waits for one. Our own round goes on meanwhile, and only passes over the
//! shares that have come. So one who is silent, slow or false holds up no volume.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use rand::Rng;
use tidewater_chain::{MAX_VALIDATORS, ValidatorId, ValidatorSet};
use tidewater_rotor::{Time, Urn};

use crate::catalogue::Catalogue;
use crate::context::Context;
use crate::download::{Download, Headway, Line, Pace};
use crate::in_use::InUse;
use crate::library::Library;
use crate::maker::messages_to_all;
use crate::policy::{BUSY_TICK, GIFT_BYTES, OFFERED_VOLUMES, PATIENCE, RESPITE, time_for};
use crate::poll::round_time;
use crate::{Code, Counter, Message, Parcel, Volume};

/// A share must be this many times smaller than its volume to be worth the peers' trouble.
const LEAST_SAVING: usize = 3;
/// How many gifts are fetched at once, and after how many failed requests one is given up.
const PICKUPS: usize = 8;
const TRIES: u32 = 3;
/// A donor that fails is shunned for [`PATIENCE`], doubled for each earlier failure up to so many.
const MOST_FAILURES: u32 = 10;

/// One gift on its way.
struct Pickup {
    volume: Volume,
    /// Comes as it does for any other share, on the word of a fifth of the stake and not the donor's.
    catalogue: Option<Arc<Catalogue>>,
    catalogue_due: Time,
    download: Option<Download>,
    /// Its size, once it is being fetched.
    bytes: usize,
    failures: u32,
    gift: Option<Vec<u8>>,
}

#[derive(Clone, Copy, Default)]
struct Record {
    failures: u32,
    shunned_until: Time,
}

pub(crate) struct Appeal {
    /// With few volumes to make, only as many peers are asked, from this one on.
    first_peer: usize,
    /// How many appeals have been due, and when the next is.
    count: usize,
    appeal_at: Time,
    /// Each appeal has one offer answered.
    unanswered: ValidatorSet,
    ready: InUse<ValidatorId, Volume>,
    pickups: BTreeMap<ValidatorId, Pickup>,
    pickup_at: Time,
    records: Vec<Record>,
    line: Line,
}

impl Appeal {
    /// `None` if our share is too large a part of the history, or if we are leaving.
    pub(crate) fn new(cx: &mut Context) -> Option<Self> {
        let committee = Some(&cx.terms.latest().committee).filter(|it| it.contains(cx.terms.me))?;
        let (code, validators) = (Code::new(committee), committee.count());
        (code.pieces(cx.terms.me).len() * LEAST_SAVING <= code.needed()).then(|| Self {
            first_peer: cx.rng.random_range(0..validators),
            count: 0,
            appeal_at: cx.now,
            unanswered: ValidatorSet::default(),
            ready: InUse::new(),
            pickups: BTreeMap::new(),
            pickup_at: cx.now,
            records: vec![Record::default(); MAX_VALIDATORS],
            line: Line::new(),
        })
    }

    pub(crate) fn on_offer(&mut self, cx: &mut Context, library: &Library, peer: ValidatorId, first: Volume) {
        if self.unanswered.contains(peer) {
            self.unanswered.remove(peer);
            let end = cx.terms.volume_of(cx.disk.first()).min(first.saturating_add(OFFERED_VOLUMES));
            let is_new = |&&volume: &&Volume| !self.is_coming(volume);
            if let Some(&volume) = library.shelf.lacking().range(first.min(end)..end).find(is_new)
                && let layout = cx.terms.layout(volume)
                // Until a boundary we keep two committees' shares, and a donor makes only the later's.
                && layout.due == layout.shares_of(cx.terms.me)
            {
                cx.send(peer, Message::Accept(volume));
            }
        }
    }

    pub(crate) fn on_ready(&mut self, now: Time, peer: ValidatorId, volume: Volume) {
        if self.ready.peek(peer).is_none() {
            self.ready.insert(now, peer, volume);
        }
    }

    pub(crate) fn on_refused(&mut self, peer: ValidatorId, volume: Volume) {
        let pickup = self.pickups.get_mut(&peer).filter(|it| it.volume == volume);
        pickup.and_then(|it| it.download.as_mut()).into_iter().for_each(Download::on_refused);
    }

    pub(crate) fn on_chunk(
        &mut self,
        now: Time,
        peer: ValidatorId,
        volume: Volume,
        (total, index, chunk): (u32, u16, &[u8]),
    ) {
        if let Some(pickup) = self.pickups.get_mut(&peer).filter(|it| it.volume == volume)
            && let Some(download) = &mut pickup.download
            && let Some(gift) = download.on_chunk(now, total as usize, index.into(), chunk)
        {
            (pickup.download, pickup.gift) = (None, Some(gift));
        }
    }

    /// Goes on at a `rate` in bytes a second. The drafts of the volumes that are `taken` are left alone. Gives the volume
    /// whose share it has put on the shelf, if any, and what that has taken of the line.
    pub(crate) fn step(
        &mut self,
        cx: &mut Context,
        library: &mut Library,
        taken: [Option<Volume>; 2],
        rate: u64,
    ) -> io::Result<Option<(Volume, usize)>> {
        let end = cx.terms.volume_of(cx.disk.first());
        let is_wanted = |volume| {
            volume < end && library.shelf.lacking().contains(&volume) && !taken.contains(&Some(volume))
        };
        self.ready.sweep(cx.now, RESPITE / 2);
        self.ready.0.retain(|_, (_, volume)| is_wanted(*volume));
        self.pickups.retain(|_, pickup| is_wanted(pickup.volume));
        self.appeal(cx, library.shelf.lacking().len() / 2);
        self.begin_pickup(cx, rate);
        self.fetch(cx, library, rate);
        self.keep_gift(cx, library)
    }

    fn is_coming(&self, volume: Volume) -> bool {
        self.pickups.values().any(|pickup| pickup.volume == volume)
    }

    fn is_shunned(&self, now: Time, peer: ValidatorId) -> bool {
        now < self.records[usize::from(peer)].shunned_until
    }

    /// Asks each of so many `peers` once in a round, but none whose last gift still waits.
    fn appeal(&mut self, cx: &mut Context, peers: usize) {
        let members = Vec::from_iter(cx.terms.latest().committee.ids());
        let validators = members.len();
        while self.appeal_at <= cx.now {
            let place = self.count % validators;
            let peer = members[(self.first_peer + place) % validators];
            let is_free = !self.is_shunned(cx.now, peer) && self.ready.peek(peer).is_none();
            if place < peers && peer != cx.terms.me && is_free && !cx.outlook.is_swamped {
                self.unanswered.insert(peer);
                cx.send(peer, Message::Appeal);
            }
            let from = if cx.now > self.appeal_at + BUSY_TICK { cx.now } else { self.appeal_at };
            self.appeal_at = from + round_time(cx.terms) / validators as u32;
            self.count += 1;
        }
    }

    /// The donor is drawn by stake, so many small keys get no more of our time than one.
    fn begin_pickup(&mut self, cx: &mut Context, rate: u64) {
        if cx.now < self.pickup_at || self.pickups.len() >= PICKUPS {
            return;
        }
        let donors = self.ready.0.iter().filter(|&(peer, &(_, volume))| {
            !self.pickups.contains_key(peer) && !self.is_shunned(cx.now, *peer) && !self.is_coming(volume)
        });
        let donors: Urn = donors.map(|(&peer, _)| (peer, cx.terms.roster().stake(peer).max(1))).collect();
        let Some(peer) = donors.draw(cx.rng, 1).into_iter().next() else { return };
        let Some(volume) = self.ready.remove(peer) else { return };
        let (catalogue, download, gift, catalogue_due) = (None, None, None, cx.now + PATIENCE);
        let pickup = Pickup { volume, catalogue, catalogue_due, download, bytes: 0, failures: 0, gift };
        self.pickups.insert(peer, pickup);
        self.pickup_at = cx.now + time_for(cx.cost(messages_to_all(cx)), rate);
    }

    fn fetch(&mut self, cx: &mut Context, library: &mut Library, rate: u64) {
        let downloads = self.pickups.values().filter_map(|it| it.download.as_ref());
        self.line.begin_turn(cx.now, downloads.map(Download::awaited).sum());
        self.line.pace = Pace::picking_up(rate);
        let mut room = GIFT_BYTES - self.pickups.values().map(|it| it.bytes).sum::<usize>();
        let mut failed = Vec::new();
        for (&peer, pickup) in &mut self.pickups {
            pickup.catalogue = pickup.catalogue.take().or_else(|| library.catalogue(cx, pickup.volume));
            let layout = cx.terms.layout(pickup.volume);
            let bytes = pickup.catalogue.as_ref().map(|it| it.manifest.gift_bytes(&layout, &layout.due));
            if let Some(bytes) = bytes.filter(|&bytes| pickup.bytes == 0 && bytes <= room) {
                (pickup.download, pickup.bytes, room) =
                    (Some(Download::new(Some(bytes))), bytes, room - bytes);
            }
            if let Some(download) = &mut pickup.download {
                let headway = download.pump(cx, &mut self.line, peer, Parcel::Gift(pickup.volume));
                pickup.failures += u32::from(headway == Headway::Failed);
            }
            let is_hopeless = bytes.map_or(cx.now >= pickup.catalogue_due, |bytes| bytes > GIFT_BYTES);
            failed.extend((is_hopeless || pickup.failures >= TRIES).then_some(peer));
        }
        failed.into_iter().for_each(|peer| self.shun(cx.now, peer));
    }

    /// Checks one gift against its volume's root, and only then writes it.
    fn keep_gift(&mut self, cx: &mut Context, library: &mut Library) -> io::Result<Option<(Volume, usize)>> {
        let Some((peer, Pickup { volume, catalogue: Some(catalogue), gift: Some(gift), .. })) =
            self.pickups.extract_if(.., |_, pickup| pickup.gift.is_some()).next()
        else {
            return Ok(None);
        };
        let record = &mut self.records[usize::from(peer)];
        let Some(shares) = catalogue.manifest.open_gift(&cx.terms.layout(volume), &gift) else {
            record.failures = MOST_FAILURES;
            self.shun(cx.now, peer);
            cx.count(Counter::Forgeries, 1);
            return Ok(None);
        };
        record.failures = record.failures.saturating_sub(1);
        if !library.shelf.add(cx, volume, catalogue.updated(cx).0, &shares)? {
            return Ok(None);
        }
        cx.count(Counter::BytesRemade, if cx.terms.layout(volume).is_handed_on() { gift.len() } else { 0 });
        for counter in [Counter::SharesMade, Counter::SharesRemade, Counter::SharesTaken] {
            cx.count(counter, 1);
        }
        Ok(Some((volume, cx.cost(gift.len() + messages_to_all(cx)))))
    }

    fn shun(&mut self, now: Time, peer: ValidatorId) {
        self.pickups.remove(&peer);
        let record = &mut self.records[usize::from(peer)];
        record.shunned_until = now + PATIENCE * (1 << record.failures);
        record.failures = MOST_FAILURES.min(record.failures + 1);
    }
}
