//! The pre-vote that comes before a vote to skip an absent leader's window.
//!
//! A vote cannot be taken back. If each voted on its own view of who is silent, 20% to 40% might, and the window would be
//! neither skipped nor promptly final. So a validator only says that it suspects the leader, which binds nobody and is not
//! logged. Pre-votes travel and are summed as the witnesses' words are. A sum of 60% proves itself, so whoever acts on one can
//! have all others do the same.

use std::collections::BTreeMap;

use tidewater_chain::{Aggregate, Slot, Stake, ValidatorId, ValidatorSet, Window, quorum};
use tidewater_votor::{SKIP_AHEAD_WINDOWS, Votor};

use super::collectors;
use crate::context::Context;
use crate::paced::Paced;
use crate::peers::Peers;
use crate::sums::Sums;
use crate::word_check::{Word, no_block};
use crate::{Message, Recipients, Time, WordsChecked};

#[derive(Default)]
pub(super) struct Suspicions {
    windows: BTreeMap<Window, Tally>,
}

struct Tally {
    ours: Option<Message>,
    /// When we last sent that, or the sum.
    sent_at: Time,
    has_bypassed_collectors: bool,
    counted: ValidatorSet,
    stake: Stake,
    /// These wait until an honest validator must be among them, or liars could have all check signatures in every window.
    unsummed: Vec<Word>,
    sums: Sums,
}

impl Suspicions {
    /// Whether enough suspect the leader of `slot` that we are to vote to skip it.
    pub(super) fn is_shared(&self, slot: Slot) -> bool {
        self.windows.get(&Window::of(slot)).is_some_and(|it| it.sums.sum().is_some())
    }

    /// To be called on every tick for as long as we suspect the leader of `window`.
    pub(super) fn suspect(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        votor: &Votor,
        window: Window,
        to_all: &mut Paced,
    ) {
        let Some(tally) = self.tally(votor, window.first()) else { return };
        let is_repeat = tally.ours.is_some();
        if tally.sums.sum().is_some() || (is_repeat && cx.now < tally.sent_at + cx.spaced(cx.timing.retry)) {
            return;
        }
        let ours = tally.ours.get_or_insert_with(|| Message::suspicion(&cx.chain.id(), window, &*cx.signer));
        let ours = ours.clone();
        tally.sent_at = cx.now;
        // The collectors may be as absent as the leader.
        let bypasses = is_repeat && window == votor.ready_window() && !tally.has_bypassed_collectors;
        tally.has_bypassed_collectors |= bypasses;
        if cx.has_collectors(votor.committee()) && !bypasses {
            cx.effects
                .send_all(Recipients::Many(collectors::of(cx, peers, window.first())), vec![ours.clone()]);
        } else {
            to_all.send(cx, peers, vec![ours.clone()]);
        }
        if let Message::Suspect(slot, signature) = ours {
            self.on_suspicion(cx, votor, slot, (cx.me, *signature));
        }
    }

    pub(super) fn on_suspicion(&mut self, cx: &mut Context, votor: &Votor, slot: Slot, word: Word) {
        if let Some(tally) = self.tally(votor, slot)
            && tally.counted.insert(word.0)
        {
            tally.stake += votor.committee().stake(word.0);
            tally.unsummed.push(word);
            if votor.committee().reaches(tally.stake, quorum::SOME_HONEST) {
                let block = no_block(Window::of(slot));
                tally.unsummed.drain(..).for_each(|word| tally.sums.on_word(cx, block, word));
            }
        }
    }

    pub(super) fn on_sum(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        votor: &Votor,
        slot: Slot,
        (from, sum): (ValidatorId, Aggregate),
    ) {
        if let Some(tally) = self.tally(votor, slot) {
            tally.sums.on_offer(cx, peers, no_block(Window::of(slot)), from, sum);
        }
    }

    /// Passes a good sum on as a certificate is, and returns its window.
    pub(super) fn on_checked(
        &mut self,
        cx: &mut Context,
        peers: &Peers,
        votor: &Votor,
        WordsChecked { block, finding }: WordsChecked,
    ) -> Option<Window> {
        let window = Window::of(block.slot);
        let tally = self.windows.get_mut(&window)?;
        tally.sums.on_checked(cx, peers, block, finding).then(|| {
            let audience =
                collectors::audience(cx, votor.committee(), peers, block.slot, collectors::Round::First);
            tally.show(cx, peers, window, audience.unwrap_or_default());
            window
        })
    }

    /// Goes on showing each sum until its window is certified, for a partition may have kept it from some. To be called on
    /// every tick.
    pub(super) fn tick(&mut self, cx: &mut Context, peers: &Peers, votor: &Votor) {
        self.windows.retain(|&window, _| is_open(votor, window));
        for (&window, tally) in &mut self.windows {
            if cx.now >= tally.sent_at + cx.spaced(cx.timing.patience) {
                tally.show(cx, peers, window, Vec::new());
            }
        }
    }

    fn tally(&mut self, votor: &Votor, slot: Slot) -> Option<&mut Tally> {
        (Window::starts_at(slot) && is_open(votor, Window::of(slot))).then(|| {
            self.windows.entry(Window::of(slot)).or_insert_with(|| Tally {
                ours: None,
                sent_at: Time::ZERO,
                has_bypassed_collectors: false,
                counted: ValidatorSet::default(),
                stake: 0,
                unsummed: Vec::new(),
                sums: Sums::new(votor.committee().clone()),
            })
        })
    }
}

impl Tally {
    fn show(&mut self, cx: &mut Context, peers: &Peers, window: Window, audience: Vec<ValidatorId>) {
        let Some(sum) = self.sums.sum() else { return };
        self.sent_at = cx.now;
        let to = peers.with_gossip(cx, audience);
        cx.effects.send_all(to, vec![Message::Suspected(window.first(), Box::new(sum.clone()))]);
    }
}

/// Whether pre-votes against `window` are kept. A peer may be ahead of us by all that it has skipped at once.
fn is_open(votor: &Votor, window: Window) -> bool {
    let ready = votor.ready_window();
    (ready..=ready.plus(2 * SKIP_AHEAD_WINDOWS + 1)).contains(&window)
        && !window.slots().all(|slot| votor.is_certified(slot))
}
