//! What a committee's signatures prove once it has been replaced, and what takes their place.

use tidewater_chain::testing::{TestChain, entry};
use tidewater_chain::*;

const UPGRADE: Change = Change::Set(Parameter::Protocol(2));

fn set_stakes(stakes: &[(u32, Stake)]) -> Vec<Change> {
    stakes.iter().map(|&(member, stake)| Change::SetStake { member, stake }).collect()
}

fn admit(keys: std::ops::Range<ValidatorId>) -> Vec<Change> {
    keys.map(|keys| Change::Admit(Member { stake: 100, entry: entry(keys) })).collect()
}

fn overturns(stakes: &[Stake], changes: Vec<Change>) -> bool {
    let test = TestChain::new(stakes);
    let present = test.change([vec![UPGRADE], changes].concat());
    test.chain.is_overturned_by(test.chain.epoch_at(0), present)
}

#[test]
fn a_committee_is_overturned_once_keys_with_over_two_fifths_of_it_have_left() {
    assert!(!overturns(&[100; 5], Vec::new()));
    assert!(!overturns(&[1], set_stakes(&[(0, 2)])));
    assert!(!overturns(&[100; 5], set_stakes(&[(0, 0), (1, 0)])));
    assert!(overturns(&[101, 100, 100, 100, 99], set_stakes(&[(0, 0), (1, 0)])));
    assert!(overturns(&[100; 2], vec![Change::ReplaceKeys { member: 1, entry: entry(2) }]));
}

#[test]
fn a_committee_is_overturned_once_a_fifth_of_the_present_can_hold_three_fifths_of_it() {
    assert!(overturns(&[100; 5], set_stakes(&[(0, 1), (1, 1), (2, 1)])));
    assert!(!overturns(&[100; 4], admit(4..12)));
    assert!(overturns(&[100; 4], admit(4..13)));
}

#[test]
fn small_changes_each_retire_a_committee_and_add_up_to_overturn_it() {
    let test = TestChain::new(&[100; 6]);
    test.change(vec![UPGRADE]);
    let verdicts = [0, 1, 2].map(|member| {
        test.chain.on_begun(test.change(set_stakes(&[(member, 0)])).number);
        assert!(test.chain.is_retired(test.chain.epoch_at(0)));
        test.chain.is_overturned_by(test.chain.epoch_at(0), test.chain.begun())
    });
    assert_eq!(verdicts, [false, false, true]);
}

/// Five blocks, and a change that commits to them and removes three of four members.
struct Replaced {
    test: TestChain,
    headers: Vec<Header>,
    tree: merkle::Tree,
}

impl Replaced {
    fn new() -> Self {
        let mut test = TestChain::new(&[100; 4]);
        test.chain = Chain::new(Genesis { protocol: 3, ..test.chain.genesis().clone() }).unwrap().into();
        let (id, mut parent) = (test.chain.id(), Header::GENESIS);
        let headers = Vec::from_iter((1..=5).map(|slot| {
            parent = *Block::seal(&id, slot, &parent, 1, Body::default()).header();
            parent
        }));
        let tree =
            merkle::Tree::new(&Vec::from_iter(headers.iter().map(|it| history_leaf(&it.id(&id).hash))));
        let approved = test.approve(test.propose(set_stakes(&[(0, 0), (1, 0), (2, 0)])));
        test.chain.extend(test.announce_over(approved, 6, &headers)).unwrap();
        Self { test, headers, tree }
    }

    fn signed(&self, header: Header) -> FinalityProof {
        let finality = self.test.finality(header.id(&self.test.chain.id()));
        FinalityProof { header, descendants: Vec::new(), finality }
    }

    fn renewed(&self, header: Header, epoch: EpochNumber) -> FinalityProof {
        let (block, path) = (header.id(&self.test.chain.id()), self.tree.path(header.height as usize - 1));
        FinalityProof {
            header,
            descendants: Vec::new(),
            finality: Finality::History(HistoryPath { block, epoch, path }),
        }
    }

    fn check(&self, proof: &FinalityProof) -> Result<(), ProofError> {
        proof.verify(&*self.test.chain).map(drop)
    }
}

#[test]
fn at_a_node_signatures_prove_a_block_until_the_epoch_that_retires_them_has_begun() {
    let chain = Replaced::new();
    let proof = chain.signed(chain.headers[2]);
    assert_eq!(chain.check(&proof), Ok(()));
    chain.test.chain.on_begun(1);
    assert_eq!(chain.check(&proof), Err(ProofError::Untied));
    assert!(proof.verify_signed(&*chain.test.chain).is_ok());
}

#[test]
fn a_path_to_the_root_of_history_proves_only_the_true_block() {
    let chain = Replaced::new();
    chain.test.chain.on_begun(1);
    for &header in &chain.headers {
        assert_eq!(chain.check(&chain.renewed(header, 1)), Ok(()));
        assert_eq!(chain.check(&chain.renewed(header, 0)), Err(ProofError::NotInHistory));
        assert_eq!(chain.check(&chain.renewed(header, 2)), Err(ProofError::UnknownEpoch));
        let forged = Header { slices: 2, ..header };
        assert_eq!(chain.check(&chain.renewed(forged, 1)), Err(ProofError::NotInHistory));
        let borrowed = FinalityProof { header: forged, ..chain.renewed(header, 1) };
        assert_eq!(chain.check(&borrowed), Err(ProofError::BrokenChain));
    }
}

#[test]
fn a_path_is_no_certificate() {
    let chain = Replaced::new();
    let proof = chain.renewed(chain.headers[0], 1);
    assert_eq!(proof.finality.verify(&*chain.test.chain), Err(ProofError::WrongCertificate));
}

#[test]
fn a_change_keeps_its_root_of_history_in_bytes_and_in_json() {
    let chain = Replaced::new();
    let change = &chain.test.chain.latest_epoch().proof.as_ref().unwrap().change;
    assert_eq!(&borsh::from_slice::<EpochChange>(&borsh::to_vec(change).unwrap()).unwrap(), change);
    assert_eq!(
        &serde_json::from_str::<EpochChange>(&serde_json::to_string(change).unwrap()).unwrap(),
        change
    );
}

/// A notarized block can still be skipped. Its honest votes are public, and one key that has left since completes 80%.
#[test]
fn one_leaked_key_cannot_make_the_honest_votes_for_a_skipped_block_a_proof() {
    let test = TestChain::new(&[100; 5]);
    let skipped = Block::seal(&test.chain.id(), 1, &Header::GENESIS, 1, Body::default());
    let (honest, leaked) = ([0, 1, 2], 4);
    let certificate = test.certificate(Claim::FastFinal(skipped.id()), &[&honest[..], &[leaked]].concat());
    test.chain.on_begun(test.change([vec![UPGRADE], set_stakes(&[(leaked.into(), 0)])].concat()).number);
    let proof = FinalityProof {
        header: *skipped.header(),
        descendants: Vec::new(),
        finality: Finality::OneRound(certificate),
    };
    assert_eq!(proof.verify(&*test.chain), Err(ProofError::Untied), "a skipped block passes as final");
}

#[test]
fn offline_no_date_or_clock_lets_a_committee_pass_that_a_known_change_retires() {
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let dated = |slot, height, age_s: i64| {
        let time = BlockTime { unix_ms: now_ms.strict_sub_signed(age_s * 1000), ..BlockTime::ZERO };
        Header { slot, height, time, slices: 1, ..Header::GENESIS }
    };
    // The leavers, the ages of the announcement and of the block, and how many blocks lie between that and the next epoch.
    for (leavers, announced_s, age_s, left) in [
        (1, 3600, 0, 500),
        (1, 0, 3600, 500),
        (1, 3600, 250, 500),
        (1, 3600, -250, 500),
        (1, 3600, 1, 1),
        (3, 0, 0, 500),
    ] {
        let test = TestChain::new(&[100; 5]);
        let changes = [vec![UPGRADE], set_stakes(&[(0, 0), (1, 0), (2, 0)][..leavers])].concat();
        let change = test.announce_over(test.approve(test.propose(changes)), 2, &[dated(1, 1, announced_s)]);
        test.chain.extend(change).unwrap();
        let (coming, file) = (test.chain.latest_epoch(), test.chain.epochs_file());
        let header = dated(coming.first_height, coming.first_height - left, age_s);
        let finality = test.finality(header.id(&test.chain.id()));
        let proof = FinalityProof { header, descendants: Vec::new(), finality };
        let check = |verifier: &dyn Verifier| proof.verify(verifier).err();
        let reading = |trusted| {
            let chain = test.chain.at_genesis();
            chain.read_epochs(&file, trusted).unwrap();
            chain
        };

        let (untied, case) = (Some(ProofError::Untied), (leavers, announced_s, age_s, left));
        assert_eq!([check(&reading(None)), check(&AsOf::now(&*test.chain))], [untied; 2], "{case:?}");
        let extended = test.chain.at_genesis();
        extended.extend(EpochChangeProof::clone(coming.proof.as_ref().unwrap())).unwrap();
        assert_eq!(check(&extended), untied, "the plainest call believes retired keys: {case:?}");
        assert_eq!([check(&reading(Some(coming.hash))), check(&AsOf::latest(&*test.chain))], [untied; 2]);
        test.chain.on_begun(coming.number);
        assert_eq!([check(&*test.chain), check(&AsOf::now(&*test.chain))], [untied; 2]);
    }
}
