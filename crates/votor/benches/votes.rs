//! What it costs one core to turn the votes of 1,200 validators into certificates, with and without liars.
//!
//! A slot's cost depends on the slots before it, since a liar is caught only once. So this times each slot of a run
//! and prints the mean and the worst, which a harness that repeats one measurement cannot.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use tidewater_chain::testing::TestChain;
use tidewater_chain::{BlockId, Hash, SignedVote, Signer, Slot, ValidatorId, ValidatorSet, Vote};
use tidewater_votor::{Output, Votor};

const VALIDATORS: ValidatorId = 1200;
const LIARS: ValidatorId = VALIDATORS * 19 / 100;
const SLOTS: Slot = 50;

/// The votes of a slot in the order that they arrive: every notar vote, then every final vote.
type Round = Vec<(ValidatorId, SignedVote)>;

fn main() {
    let test = TestChain::new(&[1; VALIDATORS as usize]);
    let rounds = sign_rounds(&test);
    println!("{VALIDATORS} validators, {SLOTS} slots; {LIARS} of them may send bad signatures");
    measure("no liars", &test, &rounds, |_, _| false);
    measure("all liars, always", &test, &rounds, |_, voter| voter < LIARS);
    for pace in [1, 2, 5] {
        let name = format!("{pace} more liars each slot");
        measure(&name, &test, &rounds, |slot, voter| voter < LIARS && u64::from(voter) < slot * pace);
    }
}

fn sign_rounds(test: &TestChain) -> Vec<Round> {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let mut signers: Vec<_> = (0..VALIDATORS).map(|voter| (voter, test.signer(voter))).collect();
    let sign_round = |slot| {
        signers.shuffle(rng);
        let votes = [Vote::Notar(BlockId { slot, hash: Hash::ZERO }), Vote::Final(slot)];
        let cast = |vote| signers.iter().map(move |(voter, signer)| (*voter, signer.sign_vote(vote)));
        votes.into_iter().flat_map(cast).collect()
    };
    (1..=SLOTS).map(sign_round).collect()
}

fn measure(name: &str, test: &TestChain, rounds: &[Round], lies: impl Fn(Slot, ValidatorId) -> bool) {
    let signer = Arc::new(test.signer(VALIDATORS - 1));
    // A point of the group, so that only a pairing can tell.
    let bad = signer.sign_vote(Vote::Skip(0)).signature;
    let mut votor = Votor::new(
        test.chain.genesis_committee().clone(),
        1,
        VALIDATORS - 1,
        signer,
        test.chain.genesis_block(),
    );
    let (mut times, mut checking) = (Vec::new(), Duration::ZERO);
    let (mut longest, mut banned) = (Duration::ZERO, ValidatorSet::default());
    for (slot, round) in (1..).zip(rounds) {
        let start = Instant::now();
        for &(voter, vote) in round {
            if banned.contains(voter) {
                continue;
            }
            votor
                .on_vote(voter, if lies(slot, voter) { SignedVote { signature: bad, ..vote } } else { vote });
            while let Some(output) = votor.poll() {
                if let Output::Check(check) = output {
                    let start = Instant::now();
                    let checked = check.run(&*test.chain);
                    checking += start.elapsed();
                    longest = longest.max(start.elapsed());
                    votor.on_checked(checked);
                } else if let Output::Culprit(culprit) = output {
                    banned.insert(culprit);
                }
            }
        }
        times.push(start.elapsed());
        assert_eq!(votor.finalized().slot, slot);
    }
    times.sort();
    let (mean, checking) = (times.iter().sum::<Duration>() / SLOTS as u32, checking / SLOTS as u32);
    let (median, worst) = (times[times.len() / 2], times[times.len() - 1]);
    println!(
        "{name:24} a slot: mean {mean:.1?} ({checking:.1?} in checks), median {median:.1?}, worst {worst:.1?}; \
         longest check {longest:.1?}"
    );
}
