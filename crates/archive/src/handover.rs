//! Finds out when the latest committee has taken the archive over, so that leavers may go and surplus shares be deleted.
//!
//! That is so once 80% of its stake says that it holds all that is due to it of every earlier epoch. Nothing is stored: after a
//! restart, the same poll finds it out again.

use tidewater_chain::{EpochNumber, ValidatorId, quorum};
use tidewater_rotor::Budget;

use crate::context::Context;
use crate::policy::HOLDING_PERCENT;
use crate::poll::{Poll, percent};
use crate::shelf::Shelf;
use crate::{Message, Standing};

/// More than an honest peer asks.
const ANSWERS_PER_S: u64 = 10;

pub(crate) struct Handover {
    poll: Poll<Standing>,
    answers: Budget,
    /// The part of the latest committee that is whole, in percent.
    pub(crate) whole_percent: u64,
}

/// Whether the latest epoch has a final block here. Until then there may be more to hand on.
fn has_begun(cx: &Context) -> bool {
    cx.terms.era().present == cx.terms.era().latest
}

fn standing(cx: &Context, shelf: &Shelf) -> Standing {
    let is_whole = has_begun(cx) && shelf.is_whole_below(cx.terms.volume_of(cx.terms.latest().first_height));
    Standing { whole: is_whole.then_some(cx.terms.era().latest), settled: cx.terms.era().settled }
}

impl Handover {
    pub(crate) fn new() -> Self {
        Self { poll: Poll::default(), answers: Budget::new(ANSWERS_PER_S), whole_percent: 0 }
    }

    /// Anyone with a link may ask, for a leaver may have slept through its release.
    pub(crate) fn on_question(&mut self, cx: &mut Context, shelf: &Shelf, peer: ValidatorId) {
        if self.answers.allows(cx.now, peer) {
            self.answers.charge(cx.now, peer, 1);
            cx.send(peer, Message::Standing(standing(cx, shelf)));
        }
    }

    pub(crate) fn on_standing(&mut self, peer: ValidatorId, standing: Standing) {
        self.poll.on_answer(peer, standing);
    }

    /// Goes on asking, and gives the last epoch whose committee is now known to have taken over.
    pub(crate) fn turn(&mut self, cx: &mut Context, shelf: &Shelf) -> EpochNumber {
        let (era, me, committee) = (cx.terms.era(), cx.terms.me, &*cx.terms.latest().committee);
        if era.settled == era.latest {
            return era.settled;
        }
        // During the activation delay, a member has nothing to learn.
        if era.present + 1 != era.latest || era.settled < era.present || !committee.contains(me) {
            self.poll.call(cx, committee.ids(), &Message::HowFar);
        }
        let ours = standing(cx, shelf);
        let part = |test: &dyn Fn(&Standing) -> bool| {
            percent(
                committee,
                self.poll.answers().chain([(me, &ours)]).filter(|it| test(it.1)).map(|it| it.0),
            )
        };
        self.whole_percent = part(&|it| it.whole == Some(era.latest));
        if self.whole_percent >= HOLDING_PERCENT {
            return era.latest;
        }
        // An honest member has seen as much, though fewer may be whole today.
        let is_attested = |&epoch: &EpochNumber| part(&|it| it.settled >= epoch) >= quorum::SOME_HONEST;
        (era.settled + 1..=era.latest).take_while(is_attested).last().unwrap_or(era.settled)
    }
}
