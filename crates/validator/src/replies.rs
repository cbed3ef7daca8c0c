//! What we send only because a peer has asked, other than repair. All of it goes ahead of blocks, and whoever asks decides
//! how much there is. So it is counted in datagrams, and peers take turns at it by stake.

use tidewater_chain::{Committee, Height, Slot, ValidatorId};
use tidewater_rotor::{Budget, Desk, Limits};

use crate::context::Context;
use crate::policy::barrier::HELLOS_PER_PEER_PER_S;
use crate::policy::peers::{
    ANSWERS_PER_PEER_PER_S, QUESTION_PATIENCE, QUESTIONS_WAITING, SHARE_IN_ADVANCE, WORD_PATIENCE,
    WORDS_PER_PEER_PER_S, WORDS_WAITING, replies_per_s,
};
use crate::{Ask, Hello, Message, Time};

/// A question about votes and certificates. It is answered with what is so when its turn comes.
pub(crate) enum Question {
    Ask(Ask),
    Hello(Box<Hello>),
    OneRound(Slot),
    SnapshotFrom(Height),
}

/// A desk at which nobody gets more than an equal share for long. Turns alone would give those who ask without pause all that
/// the others leave, and a machine at its limit has no such room.
struct Rationed<T> {
    desk: Desk<T>,
    shares: Budget,
}

impl<T> Rationed<T> {
    fn new(committee: &Committee, limits: Limits) -> Self {
        let peers = committee.size();
        let shares = Budget::new(limits.to_all.div_ceil(peers as u64));
        Self { desk: Desk::new(committee, limits), shares }
    }

    fn ask(&mut self, now: Time, peer: ValidatorId, request: T) {
        if self.shares.allows(now + SHARE_IN_ADVANCE, peer) {
            self.desk.ask(now, peer, request);
        }
    }

    fn charge(&mut self, now: Time, peer: ValidatorId, datagrams: usize) {
        self.desk.charge(now, peer, datagrams);
        self.shares.charge(now, peer, datagrams);
    }
}

pub(crate) struct Replies {
    /// Counts each peer's questions.
    asking: Budget,
    /// Counts apart its hellos for a barrier, so that its clients cannot keep it from asking for lost votes.
    barriers: Budget,
    /// It is not the desk for repair, for the chain may hang on these just when that is used up.
    questions: Rationed<Question>,
    /// Pongs and refusals.
    words: Rationed<Message>,
}

impl Replies {
    pub(crate) fn new(cx: &Context, committee: &Committee) -> Self {
        let to_all = replies_per_s(cx.pace(committee));
        let questions =
            Limits { to_one: to_all, to_all, line: QUESTIONS_WAITING, patience: QUESTION_PATIENCE };
        let words =
            Limits { to_one: WORDS_PER_PEER_PER_S, to_all, line: WORDS_WAITING, patience: WORD_PATIENCE };
        Self {
            asking: Budget::new(ANSWERS_PER_PEER_PER_S),
            barriers: Budget::new(HELLOS_PER_PEER_PER_S),
            questions: Rationed::new(committee, questions),
            words: Rationed::new(committee, words),
        }
    }

    pub(crate) fn on_question(&mut self, now: Time, peer: ValidatorId, question: Question) {
        let is_for_barrier = matches!(&question, Question::Hello(hello) if hello.is_for_barrier());
        let allowance = if is_for_barrier { &mut self.barriers } else { &mut self.asking };
        if allowance.spend(now, peer, 1) {
            self.questions.ask(now, peer, question);
        }
    }

    pub(crate) fn reply_briefly(&mut self, now: Time, peer: ValidatorId, word: Message) {
        self.words.ask(now, peer, word);
    }

    /// Sends the words whose turn has come, and has the questions `answer`ed whose turn has.
    pub(crate) fn serve(
        &mut self,
        cx: &mut Context,
        mut answer: impl FnMut(&mut Context, ValidatorId, Question),
    ) {
        while let Some((peer, word)) = self.words.desk.call(cx.now) {
            self.words.charge(cx.now, peer, 1);
            cx.effects.send(peer, word);
        }
        while let Some((peer, question)) = self.questions.desk.call(cx.now) {
            let before = cx.effects.messages_sent();
            answer(cx, peer, question);
            self.questions.charge(cx.now, peer, cx.effects.messages_sent() - before);
        }
    }

    pub(crate) fn deadline(&self, now: Time) -> Option<Time> {
        self.words.desk.deadline(now).into_iter().chain(self.questions.desk.deadline(now)).min()
    }

    /// Forgets what has waited too long. To be called on every tick.
    pub(crate) fn expire(&mut self, now: Time) {
        self.words.desk.turn_away(now);
        self.questions.desk.turn_away(now);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::testing::Bench;
    use crate::{Command, Recipients};

    /// 228 liars with 19% ask and ping as often as each may be answered, and an answer takes ten datagrams. Validator 1 has no
    /// more stake than one of them, and asks twice a second.
    #[test]
    fn liars_cause_only_a_part_of_the_pace_in_replies_and_others_are_still_answered() {
        let mut bench = Bench::new(&[vec![1; 230], vec![970]].concat());
        let (mut ours, mut datagrams, mut answered) = (Replies::new(&bench.cx, &bench.committee), 0, 0);
        for ms in 0..4_000 {
            bench.wait(Duration::from_millis(1));
            let now = bench.cx.now;
            for peer in (2..230).filter(|liar| liar % 64 == ms % 64).chain((ms % 500 == 0).then_some(1)) {
                ours.on_question(now, peer, Question::OneRound(1));
                (0..4).for_each(|_| ours.reply_briefly(now, peer, Message::Ready));
            }
            ours.serve(&mut bench.cx, |cx, peer, _| {
                cx.effects.send_all(Recipients::One(peer), vec![Message::Ready; 10])
            });
            ours.expire(now);
            for command in bench.commands() {
                let Command::Send { to, messages, .. } = command else { continue };
                datagrams += messages.len() as u64;
                answered += usize::from(to.as_slice() == [1] && messages.len() == 10);
            }
        }
        assert_eq!(
            bench.cx.pace(&bench.committee),
            40_000,
            "a larger stake would have a pace that these liars cannot reach"
        );
        assert!(datagrams / 4 < 40_000 * 27 / 100, "{datagrams} datagrams in 4 s");
        assert_eq!(answered, 8);
    }

    #[test]
    fn one_who_asks_without_pause_gets_an_equal_share_and_one_who_seldom_does_a_burst() {
        let mut bench = Bench::new(&[1; 1_000]);
        let mut ours = Replies::new(&bench.cx, &bench.committee);
        let mut given_in = |seconds: u32, peer| {
            for _ in 0..seconds * 10 {
                bench.wait(Duration::from_millis(100));
                ours.on_question(bench.cx.now, peer, Question::OneRound(1));
                ours.reply_briefly(bench.cx.now, peer, Message::Ready);
                ours.serve(&mut bench.cx, |cx, peer, _| cx.effects.send(peer, Message::Ready));
            }
            bench.sent().len()
        };
        given_in(30, 1);
        assert_eq!([given_in(10, 1), given_in(10, 2)], [100, 200]);
    }

    /// All probe us and ask us as often as a stall makes them, while 228 liars do both without pause.
    #[test]
    fn among_1200_a_stall_has_all_its_pongs_and_answers_beside_liars() {
        let mut bench = Bench::new(&[1; 1_200]);
        let (mut ours, mut asked, mut given) = (Replies::new(&bench.cx, &bench.committee), [0; 2], [0; 2]);
        for ms in 0..3_400 {
            bench.wait(Duration::from_millis(1));
            let now = bench.cx.now;
            for liar in (1..229).filter(|liar| liar % 16 == ms % 16) {
                ours.on_question(now, liar, Question::OneRound(1));
                ours.reply_briefly(now, liar, Message::Ready);
            }
            for peer in (229..1_200).filter(|peer| ms < 3_000 && peer % 760 == ms % 760) {
                ours.reply_briefly(now, peer, Message::Ready);
                asked[0] += 1;
            }
            if ms < 3_000 && ms % 5 == 0 {
                ours.on_question(now, 229 + ms / 5, Question::OneRound(1));
                asked[1] += 1;
            }
            ours.serve(&mut bench.cx, |cx, peer, _| {
                cx.effects.send_all(Recipients::One(peer), vec![Message::Ready; 4])
            });
            ours.expire(now);
            for command in bench.commands() {
                let Command::Send { to, messages, .. } = command else { continue };
                given[usize::from(messages.len() > 1)] += usize::from(to.as_slice()[0] >= 229);
            }
        }
        assert_eq!(given, asked);
    }
}
