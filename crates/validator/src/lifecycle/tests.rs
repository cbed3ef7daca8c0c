use std::time::Duration;

use tidewater_chain::{Claim, Signer, Window};

use super::*;
use crate::testing::Bench;
use crate::view::view;

const NONCE: u128 = 7;
const AT_GENESIS: Welcome =
    Welcome { nonce: NONCE, finalized: 0, certified: 0, voted: 0, voting: true, forgotten: None };
const STARTING: Welcome = Welcome { voting: false, ..AT_GENESIS };

/// Has just started with a fifth of the stake. Each of its eight peers has a tenth.
struct Starter(Bench, Lifecycle);

impl Starter {
    fn new(log_fence: Option<Slot>) -> Self {
        let bench = Bench::new(&[20, 10, 10, 10, 10, 10, 10, 10, 10]);
        let ours = Lifecycle::new(&bench.cx, NONCE, &Recovered { fence: log_fence, ..Recovered::default() });
        Self(bench, ours)
    }

    fn hear(&mut self, peers: impl IntoIterator<Item = ValidatorId>, welcome: &Welcome) {
        peers.into_iter().for_each(|peer| self.1.on_welcome(&mut self.0.cx, peer, welcome).unwrap());
        assert_eq!(self.after(0), None);
    }

    fn after(&mut self, ms: u64) -> Option<Joined> {
        let Self(bench, ours) = self;
        bench.wait(Duration::from_millis(ms));
        ours.advance(&mut bench.cx, view!(bench))
    }

    /// An answer that shows a vote in slot 1, signed by `signer`.
    fn reminder(&self, signer: ValidatorId) -> Welcome {
        Welcome { forgotten: Some(self.0.test.signer(signer).sign_vote(Vote::Skip(1))), ..STARTING }
    }
}

#[test]
fn we_sit_out_every_window_that_an_earlier_life_could_have_reached() {
    let (mut starter, fence) = (Starter::new(None), Window(9).first());
    starter.hear(1..=6, &AT_GENESIS);
    for slot in 1..fence {
        assert_eq!((starter.after(0), starter.1.voting_from()), (None, None));
        starter.0.certify(Claim::Skip(slot));
    }
    assert_eq!(starter.after(0), Some(Joined::AtFence(fence)));
    assert_eq!(starter.1.voting_from(), Some(fence));
    assert!(starter.0.written().contains(&Record::Fence(fence)));
}

#[test]
fn with_no_log_only_fresh_and_proven_answers_of_other_voters_set_a_fence() {
    let mut starter = Starter::new(None);
    starter.hear(1..=5, &AT_GENESIS);
    starter.hear([6], &Welcome { nonce: NONCE + 1, ..AT_GENESIS });
    starter.hear([7], &Welcome { certified: 1, ..AT_GENESIS });
    starter.hear([8], &STARTING);
    assert_eq!((starter.after(10_000), starter.1.awaited_fence()), (None, None));
    starter.0.certify(Claim::Skip(1));
    assert_eq!((starter.after(0), starter.1.awaited_fence()), (None, Some(Window(10).first())));
}

#[test]
fn a_chain_that_needs_us_gets_us_from_the_log_unless_that_is_missing_or_old() {
    let joined = |log_fence, is_reminded| {
        let mut starter = Starter::new(log_fence);
        starter.hear(1..=7, &STARTING);
        starter.hear([8], &if is_reminded { starter.reminder(0) } else { STARTING });
        starter.after(600)
    };
    assert_eq!(joined(Some(0), false), Some(Joined::FromLog(1)));
    assert_eq!(joined(Some(0), true), None);
    assert_eq!(joined(None, false), None);
}

#[test]
fn a_forged_vote_does_not_discredit_the_log() {
    let mut starter = Starter::new(Some(0));
    let forged = starter.reminder(8);
    assert!(starter.1.on_welcome(&mut starter.0.cx, 8, &forged).is_err());
    starter.hear(1..=7, &STARTING);
    assert_eq!(starter.after(600), Some(Joined::FromLog(1)));
}

#[test]
fn clients_wait_until_we_have_every_block_that_we_may_have_given_a_receipt_for() {
    let mut starter = Starter::new(None);
    // A claim beyond the window after the last certificate can only be a lie.
    starter.hear(1..=6, &Welcome { voted: 1_000, ..AT_GENESIS });
    for block in starter.0.empty_blocks(Window(1).last()) {
        assert_eq!((starter.1.phase(), starter.1.is_serving()), (Phase::Observing, false));
        starter.0.blocks.finalize(&block).unwrap();
        starter.after(0);
    }
    assert!(starter.1.is_serving());
}
