//! What many validators say to all at the same moment, spread over the time that it has to spare.
//!
//! A burst to 1,200 peers fills a host's queue, and what is dropped then makes the chain later still. So such a message
//! goes to a short run of peers on each tick, the farthest first. A peer's turn is brought forward if it would otherwise
//! have the message later than `longest_way` after we gave it, which is all that the deadlines count on.

use std::sync::Arc;

use tidewater_chain::ValidatorId;

use crate::context::Context;
use crate::peers::Peers;
use crate::{Message, Recipients, Time};

#[derive(Debug, Default)]
pub(crate) struct Paced {
    rounds: Vec<Round>,
}

#[derive(Debug)]
struct Round {
    messages: Vec<Message>,
    to: Arc<[ValidatorId]>,
    /// How many of them have had it.
    sent: usize,
    arrives_by: Time,
}

impl Paced {
    /// Begins to send `messages` to all. In a small committee that is also the end of it.
    pub(crate) fn send(&mut self, cx: &mut Context, peers: &Peers, messages: Vec<Message>) {
        let to = peers.reachable(cx, peers.all()).collect();
        let mut round = Round { messages, to, sent: 0, arrives_by: cx.now + cx.timing.longest_way };
        if !round.to.is_empty() && round.advance(cx, peers) {
            self.rounds.push(round);
        }
    }

    /// To be called on every tick.
    pub(crate) fn tick(&mut self, cx: &mut Context, peers: &Peers) {
        self.rounds.retain_mut(|round| round.advance(cx, peers));
    }
}

impl Round {
    /// Sends to the next run of peers, and says whether any are left.
    fn advance(&mut self, cx: &mut Context, peers: &Peers) -> bool {
        let left = &self.to[self.sent..];
        let cannot_wait = |&peer: &_| cx.now + cx.timing.tick + peers.one_way(cx, peer) > self.arrives_by;
        let urgent = left.iter().rposition(cannot_wait).map_or(0, |last| last + 1);
        let run = &left[..urgent.max(cx.tuning.longest_short_fan_out.max(1)).min(left.len())];
        cx.effects.send_all(Recipients::Many(run.into()), self.messages.clone());
        self.sent += run.len();
        self.sent < self.to.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Command;
    use crate::testing::Bench;

    /// To how many a message goes at once, and on each tick after that. Nobody has been measured, so all are 50 ms away.
    fn runs(validators: usize) -> Vec<usize> {
        let (mut bench, mut paced) = (Bench::new(&vec![1; validators]), Paced::default());
        paced.send(&mut bench.cx, &bench.peers, vec![Message::Ready]);
        for _ in 0..20 {
            bench.wait(bench.cx.timing.tick);
            paced.tick(&mut bench.cx, &bench.peers);
        }
        let count = |it| if let Command::Send { to, .. } = it { Some(to.as_slice().len()) } else { None };
        bench.commands().into_iter().filter_map(count).collect()
    }

    #[test]
    fn a_long_fan_out_goes_in_runs_but_reaches_nobody_later_than_the_longest_way() {
        assert_eq!(runs(129), [128]);
        assert_eq!(runs(301), [128, 128, 44]);
        assert_eq!(runs(901), [128, 128, 128, 128, 128, 260]);
    }
}
