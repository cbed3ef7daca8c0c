//! What is said to every peer again and again goes to a few at a time, in turn.
//!
//! The turns go by the clock. A busy machine ticks less often, and were they counted in ticks, its peers would take it for
//! silent just when it could least afford that.

use std::time::Duration;

use tidewater_chain::{Committee, ValidatorId};

use crate::context::Context;
use crate::policy::peers::TICKS_MADE_UP;
use crate::{Message, Recipients, Time};

#[derive(Debug, Default)]
pub(crate) struct Rota {
    /// How far the turns have got, in peers. Its fraction is a turn that has begun.
    place: f64,
    moved_at: Time,
}

impl Rota {
    /// Sends `messages` to those whose turn has come, so that each has them once in a `round`. To be called on every tick for
    /// as long as that is wanted.
    pub(crate) fn send(
        &mut self,
        cx: &mut Context,
        committee: &Committee,
        round: Duration,
        messages: Vec<Message>,
    ) {
        let due = self.due(cx, committee, round);
        if !due.is_empty() {
            cx.effects.send_all(Recipients::Many(due.into()), messages);
        }
    }

    /// Those whose turn has come, for a caller that sends to them itself.
    pub(crate) fn due(&mut self, cx: &Context, committee: &Committee, round: Duration) -> Vec<ValidatorId> {
        let passed = cx.now.saturating_since(std::mem::replace(&mut self.moved_at, cx.now));
        let (size, me) = (committee.size(), usize::from(cx.me));
        let from = self.place % size as f64;
        self.place = from + passed.min(cx.timing.tick * TICKS_MADE_UP).div_duration_f64(round) * size as f64;
        let turns = (from as usize..self.place as usize).map(|turn| (me + turn) % size);
        turns.filter(|&peer| peer != me).map(|peer| peer as _).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Command;
    use crate::testing::Bench;

    /// How often each of 64 validators is sent something in so many ticks of this length, with a round of 640 ms.
    fn turns(tick_ms: u64, ticks: u64) -> Vec<usize> {
        let (mut bench, mut rota, mut turns) = (Bench::new(&[1; 64]), Rota::default(), vec![0; 64]);
        for _ in 0..ticks {
            bench.wait(Duration::from_millis(tick_ms));
            rota.send(&mut bench.cx, &bench.committee, Duration::from_millis(640), vec![Message::Ready]);
        }
        for command in bench.commands() {
            let Command::Send { to, .. } = command else { continue };
            to.as_slice().iter().for_each(|&peer| turns[usize::from(peer)] += 1);
        }
        turns
    }

    #[test]
    fn late_ticks_do_not_lengthen_a_round_and_a_pause_ends_in_no_burst() {
        let twice = [vec![0], vec![2; 63]].concat();
        assert_eq!([turns(20, 64), turns(40, 32)], [twice.clone(), twice]);
        assert!(turns(10_000, 1).iter().sum::<usize>() <= 6);
    }
}
