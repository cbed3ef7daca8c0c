//! Which block a succession builds on, and who believes it.

use std::sync::Arc;

use tidewater_chain::testing::{TestChain, validator_keys};
use tidewater_chain::*;

/// The first three survive, with 55%. One block is final, and two more follow it.
struct Stall {
    test: TestChain,
    blocks: Vec<Arc<Block>>,
}

impl Stall {
    fn new() -> Self {
        Self::with_protocol(3)
    }

    fn with_protocol(protocol: u16) -> Self {
        let (test, mut blocks) =
            (TestChain::with_protocol(&[25, 20, 10, 25, 20], protocol), Vec::<Arc<Block>>::new());
        for slot in 1..=3 {
            let parent = blocks.last().map_or(Header::GENESIS, |it| *it.header());
            blocks.push(Arc::new(Block::seal(&test.chain.id(), slot, &parent, 1, Body::default())));
        }
        Self { test, blocks }
    }

    /// Of one who has voted for so many of the later blocks.
    fn testament(&self, id: ValidatorId, voted: usize, certificates: Vec<Certificate>) -> Testament {
        let (first, blocks) = (&self.blocks[0], self.blocks[1..=voted].to_vec());
        let votes = blocks.iter().map(|it| self.test.signer(id).sign_vote(Vote::Notar(it.id()))).collect();
        let finality = self.test.finality(first.id());
        let proof = FinalityProof { header: *first.header(), descendants: Vec::new(), finality };
        let log = Recovered { blocks, votes, certificates, ..Recovered::default() };
        Testament::new(&self.test.chain, &validator_keys(id), Some(proof), &log)
    }

    fn succession(&self, voted: &[usize]) -> Result<Succession, SuccessionError> {
        let testaments = (0..).zip(voted).map(|(id, &voted)| self.testament(id, voted, Vec::new()));
        Succession::new(&self.test.chain, &Vec::from_iter(testaments))
    }
}

pub(crate) fn vectors() -> serde_json::Value {
    let stall = Stall::new();
    let (chain, proof) = (&stall.test.chain, stall.succession(&[1; 3]).unwrap().proof);
    let (hash, file) = (proof.change.hash(&chain.id()), const_hex::encode(chain.epochs_file_of([&proof])));
    serde_json::json!({ "genesis": chain.genesis(), "proof": proof, "hash": hash, "file": file })
}

#[test]
fn it_builds_on_the_last_block_that_the_lost_can_have_made_final() {
    let stall = Stall::new();
    let height = |voted: [usize; 3]| stall.succession(&voted).unwrap().proof.change.boundary_height;
    // With the lost 45%, 35% make one round, and 30% do not.
    assert_eq!([[0, 0, 0], [0, 2, 2], [1, 2, 2], [2, 0, 2]].map(height), [1, 1, 2, 3]);

    let notarized = |voters: &[ValidatorId]| {
        let certificate = stall.test.certificate(Claim::Notar(stall.blocks[2].id()), voters);
        let testaments = [stall.testament(1, 2, vec![certificate]), stall.testament(0, 0, Vec::new())];
        Succession::new(&stall.test.chain, &testaments).map(|it| it.proof.change.boundary_height)
    };
    assert_eq!([notarized(&[1, 3, 4]), notarized(&[1, 3])], [Ok(3), Err(SuccessionError::Forged(0))]);
}

#[test]
fn it_takes_over_two_fifths_and_under_three_and_one_word_of_each() {
    let stall = Stall::new();
    assert_eq!(stall.succession(&[0]), Err(SuccessionError::TooFew(25)));
    assert_eq!(stall.succession(&[0; 4]), Err(SuccessionError::Needless(80)));
    let [first, second, other] = [(0, 0), (1, 0), (1, 1)].map(|it| stall.testament(it.0, it.1, Vec::new()));
    let of = |testaments: &[&Testament]| {
        Succession::new(&stall.test.chain, &Vec::from_iter(testaments.iter().copied().cloned()))
    };
    assert_eq!(of(&[&second, &first, &second]).unwrap(), of(&[&first, &second]).unwrap());
    assert_eq!(of(&[&first, &second, &other]), Err(SuccessionError::Second(2)));
    let mut renamed = second.clone();
    renamed.vote_key = validator_keys(2).vote_key();
    assert_eq!(of(&[&first, &renamed]), Err(SuccessionError::Forged(1)));
    stall.test.change(vec![Change::Set(Parameter::BlockTransfers(500))]);
    assert_eq!(of(&[&first, &second]), Err(SuccessionError::OtherEpoch(0)));
    assert_eq!(stall.succession(&[0; 3]), Err(SuccessionError::Changing));
}

#[test]
fn only_a_trusted_hash_proves_it_and_the_old_committee_then_proves_nothing() {
    let stall = Stall::new();
    let (chain, proof) = (&stall.test.chain, stall.succession(&[1; 3]).unwrap().proof);
    let (file, hash) = (chain.epochs_file_of([&proof]), proof.change.hash(&chain.id()));
    assert_eq!(chain.extend(proof.clone()), Err(EpochError::Succession));
    assert_eq!(chain.read_epochs(&file, None), Err(EpochsFileError::Invalid(1, EpochError::Succession)));
    let moved =
        EpochChangeProof { block: Announcement::Succession(*stall.blocks[2].header()), ..proof.clone() };
    assert_eq!(chain.extend_on_trust(moved), Err(EpochError::WrongBlock));
    // The flag must not spare an ordinary change its signatures.
    let mut ordinary = stall.test.announce(proof.change.approved.clone(), 1, 1);
    ordinary.change.succeeds = proof.change.succeeds;
    assert!(chain.check_vouched_change(ordinary, &**chain).is_err());

    chain.read_epochs(&file, Some(hash)).unwrap();
    assert_eq!((chain.begun().first_height, chain.begun().committee.total()), (3, 55));
    assert!(chain.is_overturned_by(chain.epoch_at(0), chain.begun()));
    assert_eq!(chain.check_place(stall.blocks[2].header()), Err(ProofError::WrongEpoch));
    assert_eq!(chain.at_genesis().reread_epochs(&file).unwrap().hash, hash);
}

#[test]
fn it_keeps_the_protocol_unless_that_has_no_epochs() {
    let after = |protocol| {
        let stall = Stall::with_protocol(protocol);
        stall.test.chain.extend_on_trust(stall.succession(&[1; 3]).unwrap().proof).unwrap();
        stall.test.chain.latest_epoch().rules.protocol
    };
    assert_eq!([1, 2, 3].map(after), [2, 2, 3]);
}

#[test]
fn a_testament_shows_by_itself_that_a_change_would_refuse_its_succession() {
    let mut stall = Stall::new();
    let announcing = Header { register: Hash::of(&[b"change"]), ..*stall.blocks[2].header() };
    stall.blocks[2] = Arc::new(Block::join(&stall.test.chain.id(), announcing, Body::default()).unwrap());
    let is_settled = |voted| stall.testament(0, voted, Vec::new()).is_settled(&stall.test.chain);
    assert_eq!([1, 2].map(is_settled), [true, false]);
    assert_eq!(stall.succession(&[2; 3]), Err(SuccessionError::Changing));
    stall.test.change(vec![Change::Set(Parameter::BlockTransfers(500))]);
    assert!(!is_settled(0));
}
