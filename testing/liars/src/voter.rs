//! Lies told as voter.

use std::collections::BTreeMap;

use rand::Rng;
use tidewater_chain::{
    Aggregate, BlockId, Certificate, Claim, Hash, SignedVote, Slot, ValidatorId, Vote, VoteSignature,
};
use tidewater_scenario::lie::{Lie, Role};
use tidewater_validator::{Command, Message};

use super::plot::{Fate, Plot, send};

/// The generator of G1 and its negative. One accomplice adds the first to its signature, and the next the second.
const OFFSETS: [&str; 2] = [
    "17f1d3a73197d7942695638c4fa9ac0fc3688c4f9774b905a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bb\
     08b3f481e3aaa0f1a09e30ed741d8ae4fcf5e095d5d00af600db18cb2c04b3edd03cc744a2888ae40caa232946c5e7e1",
    "17f1d3a73197d7942695638c4fa9ac0fc3688c4f9774b905a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bb\
     114d1d6855d545a8aa7d76c8cf2e21f267816aef1db507c96655b9d5caac42364e6f38ba0ecb751bad54dcd6b939c2ca",
];

const MAX_CACHED_SIGNATURES: usize = 256;

/// Half of what fits a message, so that a vote and its double travel together and all count the same one.
const VOTES_WITH_DOUBLES: usize = 5;

#[derive(Default)]
pub(super) struct Voter {
    signed: BTreeMap<(Slot, Vote), SignedVote>,
}

impl Voter {
    fn sign(&mut self, plot: &Plot, vote: Vote) -> SignedVote {
        if self.signed.len() >= MAX_CACHED_SIGNATURES {
            self.signed.pop_first();
        }
        *self.signed.entry((vote.slot(), vote)).or_insert_with(|| plot.signer.sign_vote(vote))
    }

    /// Answers an honest validator's votes with the same ones, and with a final vote for whatever it notarizes.
    pub(super) fn echo(
        &mut self,
        plot: &Plot,
        from: ValidatorId,
        votes: &[SignedVote],
        out: &mut Vec<Command>,
    ) {
        for &SignedVote { vote, .. } in votes {
            if !plot.is_liar(from) && plot.lie_as(Role::Voter, vote.slot()) == Some(Lie::EchoVotes) {
                let next = matches!(vote, Vote::Notar(_)).then_some(Vote::Final(vote.slot()));
                let echoes = std::iter::once(vote).chain(next).map(|vote| self.sign(plot, vote));
                send(&[from], vec![Message::Votes(echoes.collect())], out);
            }
        }
    }

    pub(super) fn on_votes(
        &mut self,
        plot: &mut Plot,
        to: &[ValidatorId],
        mut votes: Vec<SignedVote>,
        out: &mut Vec<Command>,
    ) -> Fate {
        let Some(slot) = votes.iter().map(|signed| signed.vote.slot()).min() else { return Fate::Drop };
        match plot.lie_as(Role::Voter, slot) {
            // One that went quiet would have its own windows skipped.
            Some(Lie::WithholdVotes | Lie::EchoVotes | Lie::Example44) => return Fate::Send(Message::Ready),
            Some(Lie::SelectiveVotes) => return Fate::Favour(slot, Message::Votes(votes)),
            Some(Lie::DoubleVotes) => {
                for genuine in votes.chunks(VOTES_WITH_DOUBLES) {
                    let doubles = genuine.iter().map(|signed| self.sign(plot, conflicting(signed.vote)));
                    send(to, vec![Message::Votes(genuine.iter().copied().chain(doubles).collect())], out);
                }
                return Fate::Drop;
            }
            Some(Lie::BadSignatures) => {
                let wrong = self.sign(plot, Vote::Skip(0)).signature;
                let bad = if plot.rng.random() { wrong } else { VoteSignature([plot.rng.random(); 96]) };
                votes.iter_mut().for_each(|signed| signed.signature = bad);
            }
            Some(Lie::CancellingSignatures) => {
                votes.iter_mut().for_each(|signed| offset(plot, &mut signed.signature))
            }
            Some(Lie::ForgedCertificates) => {
                send(to, vec![Message::Certificate(Box::new(self.forge(plot, votes[0].vote)))], out);
            }
            _ => {}
        }
        Fate::Send(Message::Votes(votes))
    }

    /// A certificate with our signature alone, which either says so or claims everyone's.
    fn forge(&mut self, plot: &mut Plot, near: Vote) -> Certificate {
        let slot = near.slot() + [0, 1, 9, 1 << 40][plot.rng.random_range(0..4)];
        let block = match near {
            Vote::Notar(block) if block.slot == slot => block,
            _ => invented(slot),
        };
        let claims = [Claim::FastFinal(block), Claim::Notar(block), Claim::Skip(slot), Claim::Final(slot)];
        let claim = claims[plot.rng.random_range(0..claims.len())];
        let named = if plot.rng.random() { plot.committee().ids().collect() } else { vec![plot.me] };
        let signers = plot.committee().signers(named);
        let votes = Aggregate { signers, signature: self.sign(plot, claim.vote()).signature };
        Certificate { claim, votes: Some(votes), fallback_votes: None }
    }
}

/// A liar's certificates hold its votes, so they go only where those do.
pub(super) fn on_certificate(plot: &Plot, certificate: Box<Certificate>) -> Fate {
    let slot = certificate.claim.slot();
    match plot.lie_as(Role::Voter, slot) {
        Some(Lie::WithholdVotes | Lie::EchoVotes | Lie::Example44) => Fate::Drop,
        Some(Lie::SelectiveVotes) => Fate::Favour(slot, Message::Certificate(certificate)),
        _ => Fate::Send(Message::Certificate(certificate)),
    }
}

pub(super) fn offset(plot: &Plot, signature: &mut VoteSignature) {
    let rank = plot.gang.partition_point(|&liar| liar < plot.me);
    let offset = OFFSETS[rank % 2].parse().expect("the offsets are hex");
    *signature = plot.verifier.sum(&[*signature, offset]).unwrap_or(offset);
}

fn conflicting(vote: Vote) -> Vote {
    match vote {
        Vote::Notar(block) if block.hash.0[0] % 2 == 0 => Vote::Skip(block.slot),
        Vote::Notar(BlockId { slot, .. }) | Vote::Skip(slot) => Vote::Notar(invented(slot)),
        Vote::NotarFallback(BlockId { slot, .. }) | Vote::SkipFallback(slot) => Vote::Final(slot),
        Vote::Final(slot) => Vote::SkipFallback(slot),
    }
}

/// A block that does not exist.
pub(super) fn invented(slot: Slot) -> BlockId {
    BlockId { slot, hash: Hash([0xbd; 32]) }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::TestChain;
    use tidewater_chain::{Signer, Verifier};

    use super::*;

    #[test]
    fn two_accomplices_signatures_are_bad_apart_and_good_together() {
        let test = TestChain::new(&[1, 1]);
        let vote = Vote::Skip(1);
        let signatures = [0, 1].map(|me| {
            let signer = std::sync::Arc::new(test.signer(me));
            let mut signed = signer.sign_vote(vote);
            offset(
                &Plot::new(Lie::CancellingSignatures, me, signer, test.chain.clone(), &[0, 1], 0),
                &mut signed.signature,
            );
            assert!(!test.chain.check_vote(me, &signed));
            signed.signature
        });
        let signers = test.chain.genesis_committee().signers(0..2);
        let sum = Aggregate { signers, signature: test.chain.sum(&signatures).unwrap() };
        assert!(test.chain.check_votes(&vote, &sum));
    }
}
