//! Splits the votes with no datagram lost or late, if witnesses forget. While the honest cannot do without it, the liar
//! lets a long stretch be certified, and keeps back the final vote that would settle it. In its own slot it has one block
//! witnessed and voted for, and then sends that vote. While their ledgers work through the stretch, all validators are
//! far behind finality. Then it seals a second block.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_chain::{SignedVote, Slot, Stake, ValidatorId, Vote, Window, quorum};
use tidewater_rotor::Contents;
use tidewater_validator::{Job, Message, SealedHeader};

use super::tail::Tail;
use super::{Scene, Tactic, slot_of};

/// Long enough that a tick falls into the time that a ledger takes for it.
const STRETCH_SLOTS: Slot = 150;

/// When each is to arrive, from when the first seal left: after the last word on that, and after the ledgers' work.
const FINAL_VOTE_AT: Duration = Duration::from_millis(300);
const SECOND_SEAL_AT: Duration = Duration::from_millis(460);

/// That work takes the longer the more the stretch holds, so the second seal is sent so many times, this far apart.
const SECOND_SEALS: u32 = 8;
const SECOND_SEAL_GAP: Duration = Duration::from_millis(40);

/// The nearest, up to this share of the stake, get the first block.
const FIRST_SIDE_PERCENT: u64 = 35;

/// How early we give up the windows of ours that come before the stretch is long enough.
const RESIGNS_AHEAD: u64 = 6;

#[derive(Default)]
pub(super) struct Relapse {
    is_stretching: bool,
    /// Our final votes in the stretch.
    kept_back: Vec<SignedVote>,
    resigned: BTreeSet<Window>,
    struck: BTreeSet<Window>,
    /// Those whom the last strike was aimed at.
    targets: Vec<ValidatorId>,
    /// The ends of the two blocks, until they are sealed.
    ends: Option<[Tail; 2]>,
}

impl Relapse {
    fn resign(&mut self, scene: &mut Scene, window: Window) {
        if self.resigned.insert(window) {
            let votes = window.slots().map(|slot| scene.plot.signer.sign_vote(Vote::Skip(slot))).collect();
            scene.send(Duration::ZERO, &Vec::from_iter(scene.plot.peers()), vec![Message::Votes(votes)]);
        }
    }

    fn strike(&mut self, scene: &mut Scene, honest: &SealedHeader) -> Option<()> {
        let ([first, second], vote) = (self.ends.take()?, *self.kept_back.iter().nth_back(1)?);
        let (mut victims, mut stake) = (scene.victims(), 0);
        victims.sort_by_key(|&peer| scene.geography.one_way(peer));
        let seals = [&first, &second].map(|end| scene.plot.word(end.seal(scene, honest.header)));
        self.targets.clone_from(&victims);
        for peer in victims {
            let [with_vote, with_second_seal] =
                [FINAL_VOTE_AT, SECOND_SEAL_AT].map(|at| at.saturating_sub(scene.geography.one_way(peer)));
            scene.send(Duration::ZERO, &[peer], vec![seals[0].clone()]);
            scene.send(with_vote, &[peer], vec![Message::Votes(vec![vote])]);
            for sent in 0..SECOND_SEALS {
                scene.send(with_second_seal + SECOND_SEAL_GAP * sent, &[peer], vec![seals[1].clone()]);
            }
            stake += scene.plot.committee().stake(peer);
            if scene.plot.committee().exceeds(stake, FIRST_SIDE_PERCENT) {
                second.send_slice(scene, 0, with_vote, &[peer]);
                second.send_slice(scene, 1, with_second_seal, &[peer]);
            } else {
                first.send(scene, Duration::ZERO, &[peer]);
            }
        }
        Some(())
    }
}

/// Whether the honest cannot make a certificate without us.
fn is_needed(scene: &Scene) -> bool {
    let running: Stake = scene.victims().iter().map(|&peer| scene.plot.committee().stake(peer)).sum();
    scene.validator.ledger().tip().slot > 0 && !scene.plot.committee().reaches(running, quorum::CERTIFICATE)
}

fn is_ripe(scene: &Scene, slot: Slot) -> bool {
    slot >= scene.validator.ledger().tip().slot + STRETCH_SLOTS
}

impl Tactic for Relapse {
    fn on_window(&mut self, scene: &mut Scene, window: Window) {
        self.is_stretching = is_needed(scene);
        for ours in (1..=RESIGNS_AHEAD).map(|ahead| window.plus(ahead)) {
            if self.is_stretching && scene.leads(ours.first()) && !is_ripe(scene, ours.first()) {
                self.resign(scene, ours);
            }
        }
    }

    fn on_receive(&mut self, scene: &mut Scene, from: ValidatorId, message: &mut Message) {
        let Message::Votes(votes) = message else { return };
        // The validator inside must not learn that the stretch is final either.
        votes.retain(|it| !self.is_stretching || !matches!(it.vote, Vote::Final(_)));
        // If they have seen through it, the chain may as well go on to our next try. The skip vote of one who has
        // come back since shows nothing, and ours would then end the split.
        let has_failed = |window: &Window| votes.iter().any(|it| it.vote == Vote::Skip(window.first()));
        if let Some(window) =
            self.struck.last().copied().filter(has_failed).filter(|_| self.targets.contains(&from))
        {
            self.resign(scene, window);
        }
    }

    fn on_slice(&mut self, scene: &mut Scene, encode: &mut Job) {
        let Job::Encode { slot, index, last: true, ref payload, .. } = *encode else { return };
        let strikes = self.is_stretching && Window::starts_at(slot) && is_ripe(scene, slot);
        let end = Contents::parse(payload).and_then(|it| Some((it.basis.parent()?, it.clock_ms)));
        let Some((parent, clock_ms)) = end.filter(|_| strikes) else { return };
        let second = Tail::new(scene, (slot, index), parent, clock_ms, 2);
        self.ends = Tail::add(scene, encode, 1).map(|first| [first, second]);
        self.struck.insert(Window::of(slot));
    }

    fn on_send(&mut self, scene: &mut Scene, _to: &[ValidatorId], message: Message) -> Option<Message> {
        let struck_in = slot_of(&message).filter(|&slot| self.struck.contains(&Window::of(slot)));
        match message {
            Message::Witnessed(seal, _) if struck_in.is_some() => {
                self.strike(scene, &seal);
                None
            }
            // The validator inside has sealed a third block, which would give us away.
            Message::Seal(_) => None,
            _ if struck_in.is_some_and(|slot| !Window::starts_at(slot)) => None,
            Message::Votes(mut votes) if self.is_stretching => {
                self.kept_back.extend(votes.extract_if(.., |it| matches!(it.vote, Vote::Final(_))));
                votes.retain(|it| !scene.leads(it.vote.slot()));
                Some(if votes.is_empty() { Message::Ready } else { Message::Votes(votes) })
            }
            other => Some(other),
        }
    }
}
