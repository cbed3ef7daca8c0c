//! Takes a snapshot at intervals and has it certified, and joins from one when the chain is too far ahead.
//!
//! No vote or block waits for anything here. A validator that is still hashing when the next snapshot is due leaves that
//! one out, and if too many do, it is not certified.

mod joiner;
mod loan;
mod roots;
mod round;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use tidewater_chain::{Header, Height, Manifest, SnapshotCertificate, ValidatorId};
use tidewater_ledger::{Ledger, Restored};
use tidewater_snapshot::{Attestation, Certified, Done, Fragment, Image, Message, Request, Tally, Work};

use self::joiner::Joiner;
use self::loan::Loan;
use self::roots::Roots;
use self::round::Round;
use crate::context::Context;
use crate::policy::snapshots::STALLS_FOR_A_SNAPSHOT;
use crate::view::View;
use crate::{Command, Counter, Forged, Job, Time};

/// Once two later ones have come due, a snapshot is given up if the ledger has spent this much memory on keeping it as it was.
/// At 48,000 transfers a second that takes about eight minutes.
const MAX_UPKEEP_BYTES: usize = 1 << 29;

/// With fewer accounts, all are hashed in about 15 ms.
const LEAST_TO_HASH_AHEAD: usize = 1 << 16;

/// What the other components need to know.
pub(crate) enum Output {
    /// These peers sent something forged.
    Forgers(Vec<ValidatorId>),
    /// The state that was certified after this block is not ours.
    Diverged(Header),
}

/// Our latest snapshot, until it is certified.
#[derive(Default)]
enum Own {
    #[default]
    None,
    Hashing,
    Attesting(Arc<Image>, Round),
}

#[derive(Default)]
pub(crate) struct Snapshots {
    own: Own,
    /// Our last two that were certified, the newer first. Those who began to fetch the older have time to finish.
    shelf: Vec<Certified>,
    loan: Loan,
    /// What the next is made from, if that is not the first on the shelf.
    base: Option<Arc<Image>>,
    roots: Roots,
    /// Our last one got no certificate, which may be because it is wrong.
    wants_certificate: bool,
    /// One that an earlier life has saved, while the shelf is empty. It may be old, so it is only for peers.
    loaded: Option<Box<Certified>>,
    is_loading: bool,
    next_load: Time,
    tally: Tally,
    /// The highest certificate that we have verified, whether or not we have its snapshot.
    best: Option<SnapshotCertificate>,
    /// A higher one that waits for its check, which is of one at a time.
    offered: Option<(ValidatorId, Box<SnapshotCertificate>)>,
    is_checking: bool,
    joiner: Joiner,
    /// The snapshot that we fetched names an epoch change that we do not know.
    lacks_epoch: bool,
}

/// Questions.
impl Snapshots {
    /// One who `has_log` at height 0 is launching the chain. It hashes the genesis now, which takes seconds, so that not all do at
    /// once while payments wait.
    pub(crate) fn new(ledger: &Ledger, has_log: bool) -> Self {
        let is_due = has_log && ledger.tip().height == 0 && ledger.account_count() >= LEAST_TO_HASH_AHEAD;
        Self { base: is_due.then(|| Arc::new(Image::new(ledger.snapshot()))), ..Self::default() }
    }

    pub(crate) fn shelf(&self) -> &[Certified] {
        &self.shelf
    }

    /// The answer for a peer whose latest is at `height`, or who wants none below it.
    pub(crate) fn certificate_from(&self, height: Height) -> Option<Message> {
        // After a restart of all, nobody may have the snapshot of the best.
        let mut known = self.loaded.iter().map(|it| &it.certificate).chain(&self.best);
        known.find(|it| it.height() >= height).map(|it| Message::Certificate(Box::new(it.clone())))
    }

    pub(crate) fn image(&self, height: Height) -> Option<&Image> {
        self.shelf
            .iter()
            .chain(self.loaded.as_deref())
            .map(|it| &*it.image)
            .chain(self.loan.image())
            .find(|image| image.height() == height)
    }

    /// The last block of a snapshot that is on its way. Fetching the blocks below it would be a waste.
    pub(crate) fn arriving(&self, cx: &Context) -> Option<Header> {
        self.joiner.arriving(cx)
    }

    /// Whether we have worked out this very state, and wait for its certificate.
    pub(crate) fn is_ours(&self, manifest: &Manifest) -> bool {
        matches!(&self.own, Own::Attesting(image, _) if image.manifest() == *manifest)
    }

    fn best_height(&self) -> Height {
        self.best.as_ref().map_or(0, SnapshotCertificate::height)
    }
}

/// Events.
impl Snapshots {
    /// To be called whenever the ledger has a new tip.
    pub(crate) fn on_tip(&mut self, cx: &mut Context, ledger: &Ledger) {
        self.on_tip_within(MAX_UPKEEP_BYTES, cx, ledger);
    }

    fn on_tip_within(&mut self, most_upkeep: usize, cx: &mut Context, ledger: &Ledger) {
        let height = ledger.tip().height;
        let interval = cx.chain.rules_at(height).snapshot_blocks();
        if !height.is_multiple_of(interval) {
            return;
        }
        let is_kept =
            |it: &Certified| it.image.height() + interval >= height || it.image.upkeep_bytes() <= most_upkeep;
        if height < self.best_height() {
            // So far behind, no vote waits while this thread frees them.
            drop((self.base.take(), self.loan.review(cx, height, Vec::new())));
            return self.shelf.retain(is_kept);
        }
        let uncertified = match std::mem::replace(&mut self.own, Own::Hashing) {
            Own::None => None,
            Own::Hashing => return cx.effects.count(Counter::SnapshotsLeftOut, 1),
            Own::Attesting(image, _) => Some(image),
        };
        let kept = usize::from(self.shelf.first().is_some_and(is_kept));
        let retired = self.loan.review(cx, height, self.shelf.drain(kept..).map(|it| it.image).collect());
        self.wants_certificate = uncertified.is_some();
        let earlier = uncertified.or(self.base.take()).or_else(|| Some(self.shelf.first()?.image.clone()));
        cx.effects.run(Job::Snapshot(Work::Hash(Box::new(ledger.snapshot()), earlier, retired)));
    }

    /// A peer asks for a part of the snapshot at `height`.
    pub(crate) fn on_wanted(&mut self, cx: &Context, height: Height) {
        if self.image(height).is_some() {
            self.loan.on_wanted(cx.now, height);
        }
    }

    /// A peer wants a snapshot, and our ledger stands at `tip`. The chain may be waiting for that peer, and then makes no new one.
    pub(crate) fn on_wanted_in_a_stall(&mut self, cx: &mut Context, tip: Height) {
        if self.shelf.is_empty() && self.loaded.is_none() && !self.is_loading && cx.now >= self.next_load {
            self.is_loading = true;
            cx.effects.push(Command::LoadSnapshot(tip));
        }
    }

    pub(crate) fn on_attestation(&mut self, from: ValidatorId, attestation: Attestation) {
        self.tally.add(from, attestation);
    }

    /// One who puts a forgery in the place of a good offer is banned for it, and the good one comes again.
    pub(crate) fn on_certificate(&mut self, from: ValidatorId, certificate: Box<SnapshotCertificate>) {
        let highest = self.offered.as_ref().map_or(self.best_height(), |(_, it)| it.height());
        if certificate.height() > highest && !self.joiner.has_given_up(certificate.height()) {
            self.offered = Some((from, certificate));
        }
    }

    pub(crate) fn on_fragment(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        it: Fragment,
    ) -> Result<(), Forged> {
        self.joiner.on_fragment(cx, from, it)
    }

    pub(crate) fn on_busy(&mut self, from: ValidatorId, request: Request) {
        self.joiner.on_busy(from, request);
    }

    pub(crate) fn on_done(&mut self, cx: &mut Context, done: Done) -> Option<Output> {
        match done {
            Done::Hashed(image) => {
                let digest = image.manifest().digest(&cx.chain.id());
                let ours = Attestation {
                    height: image.height(),
                    digest,
                    signature: cx.signer.attest(image.manifest().header.slot, &digest),
                };
                self.tally.add(cx.me, ours);
                self.roots.on_hashed(image.manifest());
                let committee = cx.chain.committee(image.manifest().header.slot).clone();
                self.own = Own::Attesting(image, Round::new(cx, &committee, ours));
            }
            Done::Certified(certificate) => {
                self.is_checking = false;
                self.roots.on_certified(certificate.manifest);
                self.best = Some(*certificate);
            }
            Done::Forged(forgers) => {
                self.is_checking = false;
                forgers.iter().for_each(|&forger| self.tally.remove(forger));
                return Some(Output::Forgers(forgers));
            }
            Done::Restored(_) | Done::UnknownEpoch | Done::Unsound(_) if self.joiner.end_abandoned() => {}
            Done::Restored(ledger) => self.joiner.on_restored(cx, ledger),
            Done::UnknownEpoch => (self.joiner, self.lacks_epoch) = (Joiner::default(), true),
            Done::Loaded(found) => {
                (self.is_loading, self.next_load) = (false, cx.now + cx.timing.stall * STALLS_FOR_A_SNAPSHOT);
                self.loaded = found.filter(|_| self.shelf.is_empty());
            }
            Done::Unsound(header) => return Some(Output::Diverged(*header)),
        }
        self.shelve(cx);
        self.roots.divergence().map(Output::Diverged)
    }

    /// Gives up any snapshot above our `tip` whose signers have retired. A leap goes by the height, whatever slot they have given it.
    pub(crate) fn forget_untied(&mut self, cx: &Context, tip: Height) {
        let is_untied = |header: &Header| header.height > tip && cx.is_retired(header.slot);
        self.best.take_if(|it| is_untied(&it.manifest.header));
        self.joiner.abandon_if(is_untied);
        self.roots.forget_certified(is_untied);
    }

    pub(crate) fn take_lack_of_epoch(&mut self) -> bool {
        std::mem::take(&mut self.lacks_epoch)
    }

    /// A certified ledger, to go on from.
    pub(crate) fn poll_restored(&mut self, cx: &Context) -> Option<Box<Restored>> {
        self.joiner.poll(cx)
    }

    /// Settles our latest snapshot, if the best certificate has come as far.
    fn shelve(&mut self, cx: &mut Context) {
        let Own::Attesting(image, _) = &self.own else { return };
        let Some(certificate) = self.best.clone().filter(|it| it.height() >= image.height()) else { return };
        let image = image.clone();
        self.own = Own::None;
        if certificate.manifest == image.manifest() {
            cx.effects.count(Counter::SnapshotsCertified, 1);
            self.shelf.insert(0, Certified { image, certificate });
            self.loaded = None;
            cx.effects.push(Command::SaveSnapshot(Box::new(self.shelf[0].clone())));
        } else {
            self.base = Some(image);
        }
    }

    /// To be called on every tick. If our chain `is_cut_short`, the log has later blocks, which a leap would give up.
    pub(crate) fn tick(&mut self, cx: &mut Context, view: View, is_cut_short: bool) {
        if let Own::Attesting(_, round) = &mut self.own {
            round.go_on(cx, view.peers);
        }
        if std::mem::take(&mut self.wants_certificate) {
            let question = Message::WantCertificate(self.best_height() + 1);
            for peer in view.peers.draw_likely(cx, 2) {
                cx.effects.send(peer, crate::Message::Snapshot(question.clone()));
            }
        }
        if !self.is_checking
            && let Some(work) = self.next_check(cx)
        {
            self.is_checking = true;
            cx.effects.run(Job::Snapshot(work));
        }
        self.joiner.tick(cx, view, self.best.as_ref(), is_cut_short);
        // It would hold the rows that a leap frees.
        self.base.take_if(|_| !self.joiner.is_idle());
        self.best.take_if(|it| self.joiner.has_given_up(it.height()));
    }

    /// Whatever this gives is for a height above the best certificate's.
    fn next_check(&mut self, cx: &Context) -> Option<Work> {
        if let Some((from, certificate)) =
            self.offered.take().filter(|(_, it)| it.height() > self.best_height())
        {
            return Some(Work::Check(from, certificate));
        }
        let Own::Attesting(image, _) = &self.own else { return None };
        self.tally.poll(&cx.chain, image.manifest()).map(|it| Work::Certify(Box::new(it)))
    }
}
