//! Decides whether to leap to a snapshot, and to which, and fetches it.
//!
//! Whenever that does not go well, the blocks are fetched as if there were no snapshots.

use tidewater_chain::{Header, Height, Manifest, SnapshotCertificate, ValidatorId, ValidatorSet};
use tidewater_ledger::Restored;
use tidewater_snapshot::{Assembly, Download, Fragment, Request, Work};

use super::loan::{kept_blocks, loan_blocks};
use crate::context::Context;
use crate::policy::snapshots::{STALLS_FOR_A_BLOCK, STALLS_FOR_A_SNAPSHOT};
use crate::view::View;
use crate::{Counter, Forged, Job, Message, Time};

/// A snapshot on its way here.
struct Fetch {
    download: Download,
    assembly: Assembly,
    /// Who has attested to it. The others may have been away with us.
    attesters: ValidatorSet,
    /// Who has sent a page of it. Only these keep it once it is off their shelves.
    lenders: ValidatorSet,
}

impl Fetch {
    fn header(&self) -> &Header {
        &self.download.manifest().header
    }
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    /// Blocks give way to it until this time at most, for liars who alone had it could make it last. Turning to a
    /// newer one does not put that off, or one who can finish none would never fetch a block.
    Fetching(Box<Fetch>, Time),
    Restoring(Box<Header>),
    /// It is still being restored, but whatever comes of that is of no use.
    Abandoned,
    /// It is not taken before this time.
    Restored(Box<Restored>, Time),
}

#[derive(Default)]
pub(super) struct Joiner {
    stage: Stage,
    next_ask: Time,
    /// The snapshots that no peer has given us. They get another try once we have found no other until that time.
    given_up: (Vec<Height>, Time),
    /// Our ledger's height, and since when that has stood while we lack a final block.
    waiting: (Height, Time),
    /// The snapshot is wanted only because of that. Blocks do not give way to it, and it is dropped if the ledger moves.
    is_last_resort: bool,
}

impl Joiner {
    pub(super) fn is_idle(&self) -> bool {
        matches!(self.stage, Stage::Idle)
    }

    pub(super) fn has_given_up(&self, height: Height) -> bool {
        self.given_up.0.contains(&height)
    }

    pub(super) fn arriving(&self, cx: &Context) -> Option<Header> {
        match &self.stage {
            _ if self.is_last_resort => None,
            Stage::Idle | Stage::Abandoned => None,
            Stage::Fetching(fetch, until) => {
                (cx.now < *until && is_moving(cx, &fetch.download)).then_some(*fetch.header())
            }
            Stage::Restoring(header) => Some(**header),
            Stage::Restored(ledger, _) => Some(*ledger.tip()),
        }
    }

    pub(super) fn on_fragment(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        it: Fragment,
    ) -> Result<(), Forged> {
        let Stage::Fetching(fetch, _) = &mut self.stage else { return Ok(()) };
        fetch.download.on_fragment(cx.now, from, it).map_err(|_| Forged)?;
        for (index, page) in fetch.download.take_pages() {
            fetch.assembly.add(index, &page);
            fetch.lenders.insert(from);
        }
        if fetch.download.is_done()
            && let Stage::Fetching(fetch, _) = std::mem::take(&mut self.stage)
        {
            self.stage = Stage::Restoring(Box::new(*fetch.header()));
            cx.effects.run(Job::Snapshot(Work::Restore(Box::new(fetch.assembly))));
        }
        Ok(())
    }

    pub(super) fn on_busy(&mut self, from: ValidatorId, request: Request) {
        if let Stage::Fetching(fetch, _) = &mut self.stage {
            fetch.download.on_busy(from, request);
        }
    }

    /// Gives up the snapshot in hand, if its last block passes the `test`.
    pub(super) fn abandon_if(&mut self, test: impl Fn(&Header) -> bool) {
        self.stage = match &self.stage {
            Stage::Fetching(fetch, _) if test(fetch.header()) => Stage::Idle,
            Stage::Restoring(header) if test(header) => Stage::Abandoned,
            Stage::Restored(ledger, _) if test(ledger.tip()) => Stage::Idle,
            _ => return,
        };
    }

    /// Says whether the restoring that has just ended was given up.
    pub(super) fn end_abandoned(&mut self) -> bool {
        let is_abandoned = matches!(self.stage, Stage::Abandoned);
        if is_abandoned {
            self.stage = Stage::Idle;
        }
        is_abandoned
    }

    /// The network may only just have healed, so before a last resort the block gets time to come too.
    pub(super) fn on_restored(&mut self, cx: &Context, ledger: Box<Restored>) {
        let stalls = if self.is_last_resort { STALLS_FOR_A_SNAPSHOT } else { 0 };
        self.stage = Stage::Restored(ledger, cx.now + cx.timing.stall * stalls);
    }

    /// The ledger to leap to. A leap gives up our blocks, so it waits until the votes that vouch for them have left.
    pub(super) fn poll(&mut self, cx: &Context) -> Option<Box<Restored>> {
        match std::mem::take(&mut self.stage) {
            Stage::Restored(ledger, due) if cx.now >= due && !cx.effects.holds_back_a_notar_vote() => {
                return Some(ledger);
            }
            stage => self.stage = stage,
        }
        None
    }

    /// `best` is the highest certificate that has been verified.
    pub(super) fn tick(
        &mut self,
        cx: &mut Context,
        view: View,
        best: Option<&SnapshotCertificate>,
        is_cut_short: bool,
    ) {
        let (tip, finalized) = (view.ledger().tip(), view.votor().finalized().slot);
        let lag = cx.chain.timeline().distance(tip.slot, finalized);
        // One that hears nobody has no reason to think that a block is lost.
        let is_alone =
            || view.peers.all().iter().all(|&it| view.peers.presence().is_out_of_contact(cx.now, it));
        if lag == 0 || tip.height != self.waiting.0 || is_cut_short || is_alone() {
            self.waiting = (tip.height, cx.now);
        }
        if self.is_last_resort
            && !self.is_stuck(cx)
            && !matches!(self.stage, Stage::Restoring(_) | Stage::Abandoned)
        {
            self.stage = Stage::Idle;
        }
        self.give_up_if_due(cx);
        // No fewer slots than blocks lie between.
        let may_be_far = lag > longest_walk(cx, tip.height);
        let is_fetching = matches!(self.stage, Stage::Fetching(..));
        if (may_be_far || is_fetching || self.is_stuck(cx)) && cx.now >= self.next_ask {
            self.next_ask = cx.now + cx.timing.retry;
            let known = best.map_or(0, SnapshotCertificate::height).max(tip.height);
            for peer in view.peers.draw_likely(cx, 1) {
                cx.effects
                    .send(peer, Message::Snapshot(tidewater_snapshot::Message::WantCertificate(known + 1)));
            }
        }
        // Votor never looks below the ledger's tip, so it must have come that far.
        if let Some(SnapshotCertificate { manifest, attested }) = best
            && manifest.header.slot <= finalized
            && self.prefers(cx, tip.height, manifest)
        {
            let until = match self.stage {
                Stage::Fetching(_, until) => until,
                _ => {
                    cx.now
                        + cx.timing.slot
                            * (loan_blocks(cx, manifest).unwrap_or(0) + cx.chain.snapshot_blocks()) as u32
                }
            };
            if !is_fetching {
                self.is_last_resort = !is_worth_a_leap(cx, tip.height, manifest);
            }
            // There may be no room for two.
            self.stage = Stage::Idle;
            let fetch = Fetch {
                download: Download::new(cx.now, *manifest, cx.timing.overdue),
                assembly: Assembly::onto(view.ledger(), *manifest),
                attesters: cx.chain.committee(manifest.header.slot).ids_of(&attested.signers).collect(),
                lenders: ValidatorSet::default(),
            };
            self.stage = Stage::Fetching(Box::new(fetch), until);
            cx.effects.count(Counter::SnapshotsBegun, 1);
        }
        match &mut self.stage {
            Stage::Fetching(fetch, _) if fetch.header().height <= tip.height => self.stage = Stage::Idle,
            Stage::Fetching(fetch, _) => {
                let shelved_until = fetch.header().height + cx.chain.snapshot_blocks();
                let is_lent = best.is_some_and(|it| it.height() > shelved_until);
                let (download, holders) =
                    (&mut fetch.download, if is_lent { &fetch.lenders } else { &fetch.attesters });
                let (now, attesters) =
                    (cx.now, view.peers.trusted_and_heard(cx.now).only(|it| holders.contains(it)));
                let has_attesters = (is_lent || now < download.moved_at() + cx.timing.overdue)
                    && !attesters.peers().is_empty();
                let draw = |count| match has_attesters {
                    true => attesters.draw(&mut cx.rng, count),
                    false => view.peers.draw_likely(cx, count),
                };
                for (peer, request) in download.poll(now, draw) {
                    view.peers.presence().fastest_ping(peer).inspect(|&it| download.on_round_trip(peer, it));
                    cx.effects.send(peer, Message::Snapshot(tidewater_snapshot::Message::Want(request)));
                }
            }
            Stage::Idle | Stage::Restoring(_) | Stage::Abandoned | Stage::Restored(..) => {}
        }
    }

    /// A certificate can outlast its snapshot, and a chain that waits for us makes no later one.
    fn give_up_if_due(&mut self, cx: &Context) {
        let (patience, (heights, until)) = (cx.timing.stall * STALLS_FOR_A_SNAPSHOT, &mut self.given_up);
        if let Stage::Fetching(fetch, _) = &self.stage {
            *until = cx.now + patience;
            if cx.now >= fetch.download.moved_at() + patience {
                heights.push(fetch.header().height);
                self.stage = Stage::Idle;
            }
        } else if cx.now >= *until {
            heights.clear();
        }
    }

    /// Whether to fetch the snapshot of `manifest`, instead of what we are doing.
    fn prefers(&self, cx: &Context, tip: Height, manifest: &Manifest) -> bool {
        match &self.stage {
            Stage::Idle if self.is_stuck(cx) => manifest.header.height > tip,
            Stage::Idle => is_worth_a_leap(cx, tip, manifest),
            // Peers keep the last but one, which is worth finishing if that is nearer than beginning again. A large one they lend,
            // and the next would take as long.
            Stage::Fetching(fetch, _) => {
                let is_promising = fetch.download.is_half_done() && is_moving(cx, &fetch.download);
                let grace = if is_promising { cx.chain.snapshot_blocks() } else { 0 };
                manifest.header.height
                    > fetch.header().height + kept_blocks(cx, fetch.download.manifest()).unwrap_or(grace)
            }
            Stage::Restoring(_) | Stage::Abandoned | Stage::Restored(..) => false,
        }
    }

    fn is_stuck(&self, cx: &Context) -> bool {
        cx.now >= self.waiting.1 + cx.timing.stall * STALLS_FOR_A_BLOCK
    }
}

/// The most blocks that are fetched one by one from the height `tip`. After a leap every old block must be rebuilt, so it
/// is only for one who lacks more than it has, or more than it would keep. Or for one whose next blocks a retired committee has
/// signed, for it would first have to fetch and hold every header down to those.
fn longest_walk(cx: &Context, tip: Height) -> Height {
    let worth =
        if is_next_retired(cx) { 0 } else { tip.min(cx.chain.retained(cx.tuning.retained_blocks, tip)) };
    worth.max(cx.chain.snapshot_blocks())
}

/// Nor is it worth fetching a large snapshot while the chain makes more blocks than it would pass over.
fn is_worth_a_leap(cx: &Context, tip: Height, manifest: &Manifest) -> bool {
    let meanwhile = loan_blocks(cx, manifest).filter(|_| !is_next_retired(cx)).unwrap_or(0);
    manifest.header.height.saturating_sub(tip) > longest_walk(cx, tip).max(meanwhile)
}

fn is_next_retired(cx: &Context) -> bool {
    cx.is_retired(cx.chain.timeline().next(cx.tip_slot))
}

fn is_moving(cx: &Context, download: &Download) -> bool {
    cx.now < download.moved_at() + cx.timing.stall
}
