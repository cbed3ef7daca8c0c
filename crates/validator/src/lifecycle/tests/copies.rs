//! The key may have voted elsewhere, though its anchor vouches for its log.

use tidewater_chain::Outside;

use super::*;

impl Starter {
    fn back_after(absence: Duration) -> Self {
        let outside = Outside { absence, ..Outside::default() };
        Self::with(&[1; 5], &Recovered { fence: Some(0), is_anchored: true, outside, ..Recovered::default() })
    }

    /// The questions that it has sent to find a vote of its key in `slot`.
    fn questions_about(&mut self, slot: Slot) -> Vec<Hello> {
        let hellos = self
            .0
            .sent()
            .into_iter()
            .filter_map(|it| if let Message::Hello(it) = it { Some(*it) } else { None });
        hellos.filter(|it| it.log.is_some_and(|log| log.lacks(&Vote::Skip(slot)))).collect()
    }

    fn is_stopped_by_its_vote_in(&mut self, slot: Slot) -> bool {
        let SignedVote { vote, signature } = self.0.test.signer(0).sign_vote(Vote::Skip(slot));
        let voters = Aggregate { signers: [ValidatorIndex(0)].into_iter().collect(), signature };
        let welcome = Welcome { forgotten: Some(Reminder { vote, voters }), ..AT_GENESIS };
        self.1.on_late_welcome(&mut self.0.cx, self.0.consensus.votor(), &welcome).unwrap()
    }
}

#[test]
fn after_a_long_absence_the_last_peer_is_heard_before_a_log_resumes() {
    let joined = |absence_s, answers, wait_ms| {
        let mut starter = Starter::back_after(Duration::from_secs(absence_s));
        starter.take(1..=answers, &STARTING);
        starter.after(0).or_else(|| starter.after(wait_ms)).is_some()
    };
    assert!(!joined(3_600, 3, 2_199));
    assert!(joined(3_600, 3, 2_200));
    assert!(joined(3_600, 4, 0));
    assert!(joined(1, 2, 63));
}

#[test]
fn one_that_was_cut_off_for_as_long_as_a_fence_takes_asks_for_a_copys_votes_before_it_votes() {
    let mut starter = Starter::new(Some(0));
    starter.take(1..=8, &STARTING);
    assert_eq!((starter.after(0), starter.after(20)), (Some(Joined::FromLog(1)), None));
    starter.0.sent();
    starter.0.certify(Claim::Skip(40));
    starter.after(20);
    let questions = starter.questions_about(Window(9).first());
    assert_eq!((questions.len(), starter.1.voting_from()), (8, None));
    starter.hear(1..=3, &Welcome { nonce: questions[0].nonce, ..AT_GENESIS });
    assert_eq!(starter.1.voting_from(), None);
    starter.hear([4], &Welcome { nonce: questions[0].nonce, ..AT_GENESIS });
    assert_eq!(starter.1.voting_from(), Some(1));
    assert!(starter.is_stopped_by_its_vote_in(41));
}

#[test]
fn a_fence_is_given_up_if_another_copy_has_voted_beyond_it() {
    let (mut starter, fence) = (Starter::new(None), Window(9).first());
    starter.hear(1..=6, &AT_GENESIS);
    assert!(!starter.is_stopped_by_its_vote_in(fence - 1));
    assert!(starter.is_stopped_by_its_vote_in(fence));
    (1..fence).for_each(|slot| starter.0.certify(Claim::Skip(slot)));
    assert_eq!(starter.after(0), None);
}

#[test]
fn a_leader_cannot_make_a_log_resume_while_four_fifths_vote() {
    let resumes = |heard| {
        let mut starter = Starter::new(Some(0));
        starter.hear(1..=8, &AT_GENESIS);
        starter.0.wait(Duration::from_secs(2));
        (1..=heard).for_each(|peer| starter.0.peers.hear(starter.0.cx.now, peer));
        starter.after(0).is_some()
    };
    assert_eq!([resumes(8), resumes(7)], [false, true]);
}
