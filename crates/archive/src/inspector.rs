//! Reading the shares of peers that answer no audit, as those of release 0.2.0 do not. Every cell is fetched and checked.
//!
//! That costs the shares' whole size, so it is done only while too little of the stake answers, and it yields to live blocks.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::seq::SliceRandom;
use tidewater_chain::ValidatorId;
use tidewater_rotor::Time;

use crate::catalogue::{Catalogue, Pattern};
use crate::context::Context;
use crate::download::{Download, Line, Pace, Throttle};
use crate::in_use::InUse;
use crate::policy::{LINGER, PATIENCE};
use crate::{Finding, Parcel, ShareId, Volume};

/// The reading of one peer's shares of one volume.
struct Visit {
    claim: Finding,
    catalogue: Arc<Catalogue>,
    /// Those that have yet to come. The last is in hand.
    cells: Vec<(u8, ShareId)>,
    download: Option<(Pattern, Download)>,
    /// After a false cell.
    rests_until: Time,
}

pub(crate) struct Inspector {
    /// Since when each peer has left audits unanswered.
    asked_at: BTreeMap<ValidatorId, Time>,
    visits: InUse<(Volume, ValidatorId), Visit>,
    line: Line,
    throttle: Throttle,
}

impl Inspector {
    pub(crate) fn new() -> Self {
        Self {
            asked_at: BTreeMap::new(),
            visits: InUse::new(),
            line: Line::new(),
            throttle: Throttle::new(Time::ZERO),
        }
    }

    /// Notes that an audit is awaited from `peer`, and says whether it has answered none for long.
    pub(crate) fn is_mute(&mut self, now: Time, peer: ValidatorId) -> bool {
        now >= *self.asked_at.entry(peer).or_insert(now) + PATIENCE
    }

    pub(crate) fn on_audited(&mut self, peer: ValidatorId) {
        self.asked_at.remove(&peer);
    }

    /// Says, once, that `peer` has sent all the cells of its `claim`. They are fetched for as long as this is asked.
    pub(crate) fn has_read(
        &mut self,
        cx: &Context,
        key @ (volume, peer): (Volume, ValidatorId),
        claim: Finding,
        catalogue: &Arc<Catalogue>,
    ) -> bool {
        if let Some(visit) = self.visits.touch(cx.now, key).filter(|it| it.claim == claim) {
            return visit.cells.is_empty() && self.visits.remove(key).is_some();
        }
        let shares = cx.terms.layout(volume).shares_of(peer);
        let stripes = (0..=u8::MAX).take(catalogue.manifest.lengths().len());
        let cells = stripes.flat_map(|stripe| shares.iter().map(move |&share| (stripe, share))).collect();
        let visit = Visit { claim, catalogue: catalogue.clone(), cells, download: None, rests_until: cx.now };
        self.visits.insert(cx.now, key, visit);
        false
    }

    fn awaiting(&mut self, from: ValidatorId, parcel: Parcel) -> Option<&mut Visit> {
        let (Parcel::Cell(volume, stripe), share) = parcel.split(from) else { return None };
        self.visits.peek((volume, from)).filter(|it| it.cells.last() == Some(&(stripe, share)))
    }

    pub(crate) fn on_refused(&mut self, from: ValidatorId, parcel: Parcel) {
        if let Some(Visit { download: Some((_, download)), .. }) = self.awaiting(from, parcel) {
            download.on_refused();
        }
    }

    pub(crate) fn on_chunk(
        &mut self,
        now: Time,
        from: ValidatorId,
        parcel: Parcel,
        (total, index, chunk): (u32, u16, &[u8]),
    ) {
        if let Some(visit) = self.awaiting(from, parcel)
            && let Some((pattern, download)) = &mut visit.download
            && let Some(bytes) = download.on_chunk(now, total as usize, index.into(), chunk)
        {
            if visit.cells.pop_if(|(_, share)| pattern.fits(*share, &bytes)).is_none() {
                visit.rests_until = now + PATIENCE;
            }
            visit.download = None;
        }
    }

    /// Asks for more, in a new order each time so that all visits end at about the same time.
    pub(crate) fn turn(&mut self, cx: &mut Context) {
        self.visits.sweep(cx.now, LINGER);
        self.throttle.adjust(cx, false);
        self.line.pace = Pace::copying(self.throttle.rate / 2);
        let downloads = self.visits.0.values().flat_map(|(_, it)| &it.download);
        self.line.begin_turn(cx.now, downloads.map(|(_, it)| it.awaited()).sum());
        let mut visits =
            Vec::from_iter(self.visits.0.iter_mut().filter(|(_, (_, it))| cx.now >= it.rests_until));
        visits.shuffle(cx.rng);
        for (&(volume, peer), (_, visit)) in visits {
            let Some(&(stripe, share)) = visit.cells.last() else { continue };
            let (_, download) = visit.download.get_or_insert_with(|| {
                let pattern =
                    Pattern::of(cx.terms, &visit.catalogue.manifest, stripe).expect("it has the stripe");
                let download = Download::new(Some(pattern.parcel_bytes(share)));
                (pattern, download)
            });
            download.pump(cx, &mut self.line, peer, Parcel::Cell(volume, stripe).of(peer, share));
        }
    }
}
