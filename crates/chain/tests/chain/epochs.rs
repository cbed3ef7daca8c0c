//! A chain of three epochs: what extends it, and what is proven in each.

use std::sync::LazyLock;

use tidewater_chain::testing::{TestChain, entry, validator_keys};
use tidewater_chain::*;

use crate::fixture::{STAKES, TEST, check, edited};

const EPOCH: Slot = SLOTS_PER_EPOCH;

/// The boundary heights of epochs 0 and 1.
const ENDS: [Height; 2] = [1_152, 2_304];

/// Epoch 1 admits validator 10, gives member 1 the keys of validator 11, and removes member 2. Epoch 2 has another block limit
/// and the same committee, and is proven by a suffix block.
pub(crate) static THREE: LazyLock<TestChain> = LazyLock::new(|| {
    let test = TestChain::new(&STAKES);
    test.chain.extend(test.announce(test.approve(first_proposal()), 9, 7)).unwrap();
    let approved = test.approve(test.propose(vec![Change::Set(Parameter::BlockTransfers(50_000))]));
    let change = EpochChange::new(&test.chain, 1, 1_200, approved, &HistoryPeaks::default());
    let header = header(EPOCH + 1_160, ENDS[1]).suffix(
        &test.chain.id(),
        EPOCH + 1_161,
        1,
        change.hash(&test.chain.id()),
    );
    let block = Announcement::Suffix { header, finality: test.finality(header.id(&test.chain.id())) };
    test.chain.extend(EpochChangeProof { change, block }).unwrap();
    test
});

fn first_proposal() -> Proposal {
    TEST.propose(vec![
        Change::Set(Parameter::Protocol(2)),
        admit(10, 40),
        Change::ReplaceKeys { member: 1, entry: entry(11) },
        Change::SetStake { member: 2, stake: 0 },
    ])
}

fn admit(keys: ValidatorId, stake: Stake) -> Change {
    Change::Admit(Member { stake, entry: entry(keys) })
}

fn header(slot: Slot, height: Height) -> Header {
    Header {
        slot,
        height,
        slices: 1,
        parent: BlockId { slot: slot - 1, hash: Hash([7; 32]) },
        ..Header::GENESIS
    }
}

fn proof_of(epoch: u64) -> EpochChangeProof {
    EpochChangeProof::clone(THREE.chain.epoch(epoch).unwrap().proof.as_ref().unwrap())
}

/// A node that knows the first `epochs` of them, and has seen none begin.
fn knowing(epochs: u64) -> Chain {
    let chain = THREE.chain.at_genesis();
    chain.require_known_protocols().unwrap();
    (1..epochs).for_each(|epoch| assert_eq!(chain.extend(proof_of(epoch)), Ok(true)));
    chain
}

fn certified(test: &TestChain, header: Header, descendants: &[Header]) -> FinalityProof {
    let finality = test.finality(descendants.last().unwrap_or(&header).id(&test.chain.id()));
    FinalityProof { header, descendants: descendants.to_vec(), finality }
}

fn child(parent: &Header, slot: Slot) -> Header {
    Header { parent: parent.id(&THREE.chain.id()), ..header(slot, parent.height + 1) }
}

/// Each input is how many epochs the verifier knows, and a proof.
pub(crate) fn proof_cases() -> Vec<crate::fixture::Case<(u64, FinalityProof)>> {
    use ProofError::*;
    let own = |slot, height| certified(&THREE, header(slot, height), &[]);
    let (id, boundary) = (THREE.chain.id(), header(1_200, ENDS[0]));
    let suffix = boundary.suffix(&id, 1_201, 1, THREE.chain.epoch(1).unwrap().hash);
    let signed_by = |voters: &[ValidatorId]| {
        let claim = Claim::FastFinal(header(EPOCH + 1, ENDS[0] + 1).id(&id));
        FinalityProof {
            finality: Finality::OneRound(THREE.certificate(claim, voters)),
            ..own(EPOCH + 1, ENDS[0] + 1)
        }
    };
    // Without member 1, these are 75% of the genesis. That is enough for two rounds there, and 46% of epoch 1.
    let founders = {
        let block = header(EPOCH + 1, ENDS[0] + 1);
        let [notarization, finalization] = [Claim::Notar(block.id(&id)), Claim::Final(block.slot)]
            .map(|claim| THREE.certificate(claim, &[0, 2, 3, 4, 5, 6, 7, 8, 9]));
        FinalityProof {
            header: block,
            descendants: vec![],
            finality: Finality::TwoRounds { notarization, finalization },
        }
    };
    let Announcement::Reconfiguration(reconfiguration) = proof_of(1).block else { unreachable!() };
    vec![
        ("a reconfiguration block", (3, reconfiguration), Ok(())),
        ("a boundary block", (3, own(1_200, ENDS[0])), Ok(())),
        ("the first block of a new committee", (2, own(EPOCH + 1, ENDS[0] + 1)), Ok(())),
        (
            "through the next epoch's first block",
            (2, certified(&THREE, boundary, &[child(&boundary, EPOCH + 5)])),
            Ok(()),
        ),
        ("beyond the file, by the same committee", (2, own(2 * EPOCH + 1, ENDS[1] + 1)), Ok(())),
        ("beyond the file, by another committee", (1, own(EPOCH + 1, ENDS[0] + 1)), Err(UnknownEpoch)),
        ("votes of the new epoch that would be enough in the old", (1, founders), Err(UnknownEpoch)),
        (
            "the old committee in the new epoch",
            (2, certified(&TEST, header(EPOCH + 1, ENDS[0] + 1), &[])),
            Err(UnknownSigner),
        ),
        ("a bit of one who has left", (2, signed_by(&[0, 2, 3, 4, 10, 11])), Err(UnknownSigner)),
        ("a bit of keys that were replaced", (2, signed_by(&[0, 1, 3, 4, 10, 11])), Err(UnknownSigner)),
        ("too little of the new stake", (2, signed_by(&[0, 3, 4, 5, 6, 7, 8, 9, 11])), Err(TooLittleStake)),
        ("retired keys above their boundary", (2, own(1_201, ENDS[0] + 1)), Err(WrongEpoch)),
        ("a new epoch below its first height", (2, own(EPOCH + 1, ENDS[0])), Err(WrongEpoch)),
        (
            "through a descendant above the boundary",
            (2, certified(&THREE, boundary, &[child(&boundary, 1_201)])),
            Err(WrongEpoch),
        ),
        ("a suffix block", (1, certified(&THREE, suffix, &[])), Err(WrongEpoch)),
        ("through a suffix block", (2, certified(&THREE, boundary, &[suffix])), Err(BrokenChain)),
    ]
}

#[test]
fn each_proof_is_judged_by_the_committee_and_the_heights_of_its_epoch() {
    check(proof_cases(), |(epochs, proof)| proof.verify(&knowing(epochs)).map(drop));
}

/// Proposals that cannot end epoch 1.
pub(crate) fn bad_proposals() -> Vec<(&'static str, Proposal, ProposalError)> {
    use ProposalError::*;
    let previous = THREE.chain.epoch(1).unwrap().hash;
    let of = |changes: &[Change]| Proposal { previous, expires: 5_000, changes: changes.to_vec() };
    let stake = |member, stake| Change::SetStake { member, stake };
    let rekey = |member, keys| Change::ReplaceKeys { member, entry: entry(keys) };
    let used = |keys| UsedKey(entry(keys).name);
    let copied = Entry::new(&validator_keys(12), "v12".into(), String::new(), entry(0).link_key);
    let members = [0, 1, 3, 4, 5, 6, 7, 8, 9, 10];
    vec![
        ("one that has passed", first_proposal(), WrongEpoch),
        ("no changes", of(&[]), Size),
        ("a member who has left", of(&[stake(2, 5)]), UnknownMember(2)),
        ("two stakes for one member", of(&[stake(0, 5), stake(0, 6)]), Conflict),
        ("new keys twice", of(&[rekey(0, 12), rekey(0, 13)]), Conflict),
        ("new keys, and then removal", of(&[rekey(0, 12), stake(0, 0)]), Conflict),
        ("removal, and then new keys", of(&[stake(0, 0), rekey(0, 12)]), Conflict),
        (
            "one parameter twice",
            of(&[250, 300].map(|it| Change::Set(Parameter::BlockTransfers(it)))),
            Conflict,
        ),
        ("another member's entry", of(&[rekey(0, 10)]), used(10)),
        ("a vote key that was replaced", of(&[admit(1, 5)]), used(1)),
        ("one entry twice", of(&[admit(12, 5), admit(12, 5)]), used(12)),
        ("another member's link key", of(&[Change::Admit(Member { stake: 5, entry: copied })]), used(12)),
        ("nobody left", of(&members.map(|member| stake(member, 0))), Members),
        ("a newcomer with no stake", of(&[admit(12, 0)]), Stake),
        ("too much stake", of(&[stake(0, 1 << 52), stake(1, 1 << 52)]), Stake),
        ("a falling protocol", of(&[Change::Set(Parameter::Protocol(1))]), OldProtocol),
        ("an unknown protocol", of(&[Change::Set(Parameter::Protocol(999))]), NewProtocol(999)),
        (
            "a block limit that is too low",
            of(&[Change::Set(Parameter::BlockTransfers(249))]),
            BlockLimit(249),
        ),
    ]
}

#[test]
fn a_bad_proposal_is_refused_with_its_reason() {
    let chain = knowing(2);
    for (name, proposal, error) in bad_proposals() {
        assert_eq!(proposal.preview(&chain).err(), Some(error), "{name}");
    }
    let refusal = |changes| TEST.propose(changes).preview(&TEST.chain).err();
    let mut unsigned = entry(10);
    unsigned.name.push('!');
    let changes =
        vec![Change::Set(Parameter::Protocol(2)), Change::ReplaceKeys { member: 0, entry: unsigned }];
    assert_eq!(refusal(changes), Some(ProposalError::Possession("v10!".into())));
    assert_eq!(refusal(vec![admit(10, 1)]), Some(ProposalError::OldProtocol));
    assert_eq!(refusal(vec![admit(10, 1); 600]), Some(ProposalError::Size));
    let upgrade = TEST.propose(vec![Change::Set(Parameter::Protocol(2))]);
    let expiring = |expires| Proposal { expires, ..upgrade.clone() }.preview(&TEST.chain).err();
    assert_eq!([(1 << 53) - 1, 1 << 53].map(expiring), [None, Some(ProposalError::FarExpiry)]);
}

/// Each input is how many epochs the verifier knows, and a proof that is to add one.
pub(crate) type ChangeCase = (&'static str, (u64, EpochChangeProof), Result<(), EpochError>);

pub(crate) fn change_cases() -> Vec<ChangeCase> {
    use EpochError::*;
    let (id, good) = (TEST.chain.id(), proof_of(1));
    let approved =
        |edit: &dyn Fn(&mut ApprovedProposal)| TEST.announce(edited(&good.change.approved, edit), 9, 7);
    let by = |test: &TestChain, change: EpochChange, header: Header| {
        let header = Header { register: change.hash(&id), ..header };
        EpochChangeProof { change, block: Announcement::Reconfiguration(certified(test, header, &[])) }
    };
    let sum = |voters: &[ValidatorId]| {
        let sign =
            |&voter: &ValidatorId| Approval::new(&id, &first_proposal(), &validator_keys(voter)).signature;
        let signature = TEST.chain.sum(&Vec::from_iter(voters.iter().map(sign))).unwrap();
        Aggregate { signers: voters.iter().copied().map(ValidatorIndex).collect(), signature }
    };
    let ordinary = Announcement::Reconfiguration(certified(&TEST, header(9, 7), &[]));
    let installed = {
        let Announcement::Reconfiguration(proof) = good.block.clone() else { unreachable!() };
        let votes = THREE.aggregate(Vote::Notar(proof.header.id(&id)), &[0, 3, 4, 10, 11]);
        let certificate =
            Certificate { claim: Claim::FastFinal(proof.header.id(&id)), votes, fallback_votes: None };
        Announcement::Reconfiguration(FinalityProof { finality: Finality::OneRound(certificate), ..proof })
    };
    let other_suffix = edited(&proof_of(2), |it| it.change.boundary_height += 128);
    let rival = TEST.announce(TEST.approve(TEST.propose(vec![Change::Set(Parameter::Protocol(2))])), 9, 7);
    let late = TEST.approve(edited(&first_proposal(), |it| it.expires = 6));
    vec![
        ("by a reconfiguration block", (1, good.clone()), Ok(())),
        ("by a suffix block", (2, proof_of(2)), Ok(())),
        (
            "with exactly 60% of each committee",
            (1, approved(&|it| (it.present, it.coming) = (sum(&[0, 1, 5, 9]), sum(&[0, 6, 10])))),
            Ok(()),
        ),
        ("with an epoch left out", (1, proof_of(2)), Err(Gap(2))),
        ("by an ordinary block", (1, edited(&good, |it| it.block = ordinary)), Err(WrongBlock)),
        ("by a suffix block of another change", (2, other_suffix), Err(WrongBlock)),
        (
            "by a block of the epoch that it begins",
            (1, by(&THREE, good.change.clone(), header(EPOCH + 9, 7))),
            Err(WrongBlock),
        ),
        (
            "with a boundary one block late",
            (1, by(&TEST, edited(&good.change, |it| it.boundary_height += 1), header(9, 7))),
            Err(WrongBlock),
        ),
        (
            "by the committee that it installs",
            (1, edited(&good, |it| it.block = installed)),
            Err(Proof(ProofError::UnknownSigner)),
        ),
        ("after it has expired", (1, TEST.announce(late, 9, 7)), Err(Proposal(ProposalError::Expired(6)))),
        (
            "with 59% of the present stake",
            (1, approved(&|it| it.present = sum(&[0, 1, 5]))),
            Err(Proposal(ProposalError::FewPresent)),
        ),
        (
            "with too little of the coming stake",
            (1, approved(&|it| it.coming = sum(&[0, 7, 10]))),
            Err(Proposal(ProposalError::FewComing)),
        ),
        (
            "with the approvals of another proposal",
            (1, approved(&|it| it.proposal.expires -= 1)),
            Err(Proposal(ProposalError::BadApprovals)),
        ),
        ("beside another that is known", (2, rival), Err(Rival(1))),
    ]
}

#[test]
fn only_a_final_and_approved_change_extends_a_chain() {
    for (name, (epochs, proof), verdict) in change_cases() {
        let chain = knowing(epochs);
        assert_eq!(chain.extend(proof).map(drop), verdict, "{name}");
        assert_eq!(chain.epochs().count() as u64, epochs + u64::from(verdict.is_ok()), "{name}");
    }
    assert_eq!(knowing(3).extend(proof_of(1)), Ok(false));
}

#[test]
fn members_keep_their_numbers_and_new_keys_take_unused_ids() {
    let [first, second, third] = [0, 1, 2].map(|number| THREE.chain.epoch(number).unwrap());
    let committee = &second.committee;
    assert_eq!(Vec::from_iter(committee.by_member()), [0, 11, 3, 4, 5, 6, 7, 8, 9, 10]);
    assert_eq!([11, 10, 1, 2].map(|id| committee.member(id)), [Some(1), Some(10), None, None]);
    assert_eq!((committee.size(), committee.count(), committee.total()), (12, 10, 120));
    assert_eq!([first, second, third].map(|it| it.committee.id()), [first.hash, second.hash, second.hash]);
    assert_eq!([first, second, third].map(|it| it.first_height), [0, ENDS[0] + 1, ENDS[1] + 1]);
    assert_eq!(
        [1, EPOCH + 1, 2 * EPOCH + 1].map(|slot| THREE.chain.block_limit(slot)),
        [24_000, 24_000, 50_000]
    );
    assert_eq!([1, EPOCH + 1].map(|slot| THREE.chain.time_rule(slot).protocol), [1, 2]);
    assert_eq!(
        [1, 11, 12].map(|id| THREE.chain.validator_with(&entry(id).vote_key)),
        [Some(1), Some(11), None]
    );
    assert_eq!([ENDS[0], ENDS[0] + 1].map(|height| THREE.chain.epoch_at_height(height).number), [0, 1]);
}

#[test]
fn new_keys_move_no_turn_and_a_small_change_of_stake_few() {
    let test = TestChain::new(&[100; 20]);
    let rekey = |member, keys| Change::ReplaceKeys { member, entry: entry(keys) };
    let changes =
        [vec![Change::Set(Parameter::Protocol(2)), rekey(0, 20)], vec![rekey(3, 21)], vec![admit(22, 1)]];
    let [before, rekeyed, restaked] = changes.map(|changes| {
        let committee = test.change(changes).committee.clone();
        Vec::from_iter(
            (1..=2_000).map(|window| committee.member(committee.leader(Window(window).first())).unwrap()),
        )
    });
    assert_eq!(before, rekeyed);
    assert!(before.iter().zip(&restaked).filter(|(a, b)| a != b).count() < 30);
    for member in 0..20 {
        assert!((60..140).contains(&before.iter().filter(|&&it| it == member).count()), "member {member}");
    }
}

/// The entries are not signed, which only those who approve would notice.
#[test]
fn once_every_id_has_been_used_new_keys_take_the_longest_free() {
    let test = TestChain::new(&[1_000_000, 1, 1]);
    let made_up = |number: u16| {
        let key = |purpose: u8| Hash::of(&[&[purpose], &number.to_le_bytes()]).0;
        let vote_key = VoteKey([key(0); 3].concat().try_into().unwrap());
        let entry = Entry { vote_key, slice_key: SliceKey(key(1)), link_key: LinkKey(key(2)), ..entry(0) };
        Change::Admit(Member { stake: 1, entry })
    };
    let extend = |changes| {
        let proposal = test.propose(changes);
        let signature = Approval::new(&test.chain.id(), &proposal, &validator_keys(0)).signature;
        let sum = Aggregate { signers: [ValidatorIndex(0)].into_iter().collect(), signature };
        let (latest, approved) =
            (test.chain.latest_epoch(), ApprovedProposal { proposal, present: sum.clone(), coming: sum });
        let change = EpochChange::new(
            &test.chain,
            latest.number,
            latest.first_height + 1,
            approved,
            &HistoryPeaks::default(),
        );
        let header = Header {
            register: change.hash(&test.chain.id()),
            ..header(latest.first_slot(), latest.first_height + 1)
        };
        let finality =
            Finality::OneRound(test.certificate(Claim::FastFinal(header.id(&test.chain.id())), &[0]));
        let block = Announcement::Reconfiguration(FinalityProof { header, descendants: vec![], finality });
        test.chain.extend(EpochChangeProof { change, block })
    };
    let remove = |member| Change::SetStake { member, stake: 0 };
    extend(vec![Change::Set(Parameter::Protocol(2)), remove(2)]).unwrap();
    for some in Vec::from_iter(3..MAX_VALIDATORS as u16).chunks(420) {
        extend(some.iter().copied().map(made_up).collect()).unwrap();
    }
    assert_eq!(extend(vec![remove(1), made_up(5_000), made_up(5_001)]), Err(ProposalError::Members.into()));
    extend(vec![remove(1)]).unwrap();
    extend(vec![made_up(5_000)]).unwrap();
    let committee = &test.chain.latest_epoch().committee;
    assert_eq!([1, 2].map(|id| committee.member(id)), [None, Some(2_048)]);
    assert_eq!([1, 2].map(|id| test.chain.validator_with(&entry(id).vote_key)), [Some(1), None]);
}

#[test]
fn bad_and_foreign_approvals_spoil_nothing() {
    let (id, proposal) = (TEST.chain.id(), first_proposal());
    let good = |voter| Approval::new(&id, &proposal, &validator_keys(voter));
    let other = Approval::new(&id, &edited(&proposal, |it| it.expires -= 1), &validator_keys(3));
    let forged = |voter| Approval { vote_key: entry(voter).vote_key, ..good(12) };
    let approvals = [forged(0), good(0), good(1), other, forged(4), good(2), good(12), good(0), good(10)];
    let tally = ApprovalTally::new(&TEST.chain, &proposal, &approvals).unwrap();
    let stakes =
        [tally.preview.present.stake_of(&tally.present), tally.preview.coming.stake_of(&tally.coming)];
    assert_eq!((stakes, tally.refused), ([75, 70], vec![0, 3, 4, 6]));
    assert_eq!(tally.approved.err(), Some(ProposalError::FewComing));
    assert!((tally.preview.voting_power_change() - 1.0 / 3.0).abs() < 1e-9);
    let enough = ApprovalTally::new(&TEST.chain, &proposal, &[&approvals[..], &[good(11)]].concat()).unwrap();
    assert!(enough.approved.unwrap().verify(&TEST.chain).is_ok());
}

/// A name, a file, the trusted hash, and how many epochs are then known.
pub(crate) type FileCase = (&'static str, Vec<u8>, Option<Hash>, Result<usize, EpochsFileError>);

pub(crate) fn file_cases() -> Vec<FileCase> {
    use EpochsFileError::*;
    let (file, empty) = (THREE.chain.epochs_file(), TEST.chain.epochs_file());
    let of = |proofs: &[EpochChangeProof]| {
        empty
            .iter()
            .copied()
            .chain(proofs.iter().flat_map(|it| borsh::to_vec(it).unwrap()))
            .collect::<Vec<_>>()
    };
    let hash = |epoch| THREE.chain.epoch(epoch).unwrap().hash;
    let rival = TEST.announce(TEST.approve(TEST.propose(vec![Change::Set(Parameter::Protocol(2))])), 9, 7);
    let forged = edited(&file, |it| *it.iter_mut().nth_back(1).unwrap() ^= 1);
    let bad_signature = Invalid(2, ProofError::BadSignature.into());
    let other = crate::fixture::other_chain();
    vec![
        ("no changes", empty.clone(), None, Ok(1)),
        ("two changes", file.clone(), None, Ok(3)),
        ("beyond the trusted hash", file.clone(), Some(hash(1)), Ok(3)),
        ("some other file", b"{}".to_vec(), None, Err(NotOne)),
        ("another chain's", other.epochs_file(), None, Err(OtherChain(other.id()))),
        ("cut short", file[..file.len() - 1].to_vec(), None, Err(Damaged(2))),
        ("out of order", of(&[proof_of(2), proof_of(1)]), None, Err(Invalid(1, EpochError::Gap(2)))),
        ("a wrong signature after the trusted hash", forged, Some(hash(1)), Err(bad_signature)),
        ("short of the trusted hash", of(&[proof_of(1)]), Some(hash(2)), Err(Untrusted(hash(2)))),
        (
            "forged with retired keys",
            of(std::slice::from_ref(&rival)),
            Some(hash(1)),
            Err(Untrusted(hash(1))),
        ),
        (
            "forged below the trusted hash",
            of(&[rival, proof_of(2)]),
            Some(hash(2)),
            Err(Invalid(2, ProposalError::WrongEpoch.into())),
        ),
    ]
}

#[test]
fn an_epochs_file_is_taken_whole_or_not_at_all() {
    for (name, file, trusted, verdict) in file_cases() {
        let chain = knowing(1);
        let read = chain.read_epochs(&file, trusted).map(|()| chain.epochs().count());
        assert_eq!(read, verdict, "{name}");
        assert_eq!(chain.epochs_file(), if read.is_ok() { file } else { TEST.chain.epochs_file() }, "{name}");
    }
    let rival = TestChain::new(&STAKES);
    rival.change(vec![Change::Set(Parameter::Protocol(2))]);
    let refusal = knowing(2).read_epochs(&rival.chain.epochs_file(), None);
    assert_eq!(refusal, Err(EpochsFileError::Invalid(1, EpochError::Rival(1))));
}

#[test]
fn only_the_boundary_block_or_its_suffix_proves_the_end() {
    let (chain, id) = (knowing(2), THREE.chain.id());
    let (boundary, change) = (header(1_200, ENDS[0]), chain.latest_epoch().hash);
    let proof = |boundary: Header, suffix: Option<Header>| EndProof {
        boundary,
        suffix,
        finality: THREE.finality(suffix.unwrap_or(boundary).id(&id)),
    };
    let second = boundary.suffix(&id, 1_201, 1, change).suffix(&id, 1_205, 1, change);
    for good in [proof(boundary, None), proof(boundary, Some(second))] {
        assert_eq!(good.verify(&chain), Ok(boundary.id(&id)));
        assert_eq!(good.verify(&knowing(1)), Err(ProofError::UnknownEpoch));
    }
    let wrong = [
        proof(header(1_200, ENDS[0] - 1), None),
        proof(header(1_199, ENDS[0]), Some(second)),
        proof(second, None),
        proof(boundary, Some(child(&boundary, 1_201))),
    ];
    wrong.iter().for_each(|it| assert_eq!(it.verify(&chain), Err(ProofError::WrongEpoch)));
    let uncertified = EndProof { suffix: None, ..proof(boundary, Some(second)) };
    assert_eq!(uncertified.verify(&chain), Err(ProofError::BrokenChain));
    chain.on_final(&boundary);
    assert_eq!(chain.timeline().next(1_200), EPOCH + 1);
}

#[test]
fn a_snapshot_is_attested_by_its_own_epoch_and_within_its_heights() {
    let attested = |slot, height| {
        let manifest = Manifest { header: header(slot, height), pages: 1, root: Hash::ZERO };
        let (committee, digest) = (THREE.chain.committee(slot), manifest.digest(&THREE.chain.id()));
        let signatures = Vec::from_iter(committee.ids().map(|id| THREE.signer(id).attest(slot, &digest)));
        let attested = Aggregate {
            signers: committee.signers(committee.ids()),
            signature: THREE.chain.sum(&signatures).unwrap(),
        };
        SnapshotCertificate { manifest, attested }
    };
    assert_eq!(attested(1_200, ENDS[0]).verify(&knowing(2)), Ok(()));
    assert_eq!(attested(1_400, ENDS[0] + 128).verify(&knowing(2)), Err(ProofError::WrongEpoch));
    assert_eq!(attested(EPOCH + 200, ENDS[0] + 128).verify(&knowing(2)), Ok(()));
    assert_eq!(attested(EPOCH + 200, ENDS[0] + 128).verify(&knowing(1)), Err(ProofError::UnknownEpoch));
}

#[test]
fn threads_that_extend_one_chain_add_each_epoch_once() {
    let chain = knowing(1);
    let added: usize = std::thread::scope(|scope| {
        let extend = || [1, 2].into_iter().filter(|&epoch| chain.extend(proof_of(epoch)).unwrap()).count();
        [(); 4].map(|()| scope.spawn(extend)).into_iter().map(|it| it.join().unwrap()).sum()
    });
    assert_eq!((added, chain.epochs_file()), (2, THREE.chain.epochs_file()));
}

#[test]
fn evidence_convicts_only_keys_that_were_in_the_committee_of_its_slot() {
    let verdict = |keys, voter, slot| {
        let votes = [Vote::Skip(slot), Vote::Final(slot)].map(|vote| THREE.signer(keys).sign_vote(vote));
        Evidence::Votes { voter, votes }.verify(&*THREE.chain).ok()
    };
    assert_eq!([verdict(1, 1, 5), verdict(11, 11, EPOCH + 5)], [Some(1), Some(11)]);
    assert_eq!([verdict(1, 1, EPOCH + 5), verdict(1, 11, EPOCH + 5), verdict(1, 11, 5)], [None; 3]);
}

/// Receipts of the founders' last block, which holds only that transfer, for one who knows two epochs.
pub(crate) fn receipt_cases() -> Vec<crate::fixture::Case<Receipt, ()>> {
    let receipt = |expires| {
        let (id, transfer) = (TEST.chain.id(), TEST.transfer(0, 1, 5, 0, expires));
        let body = (&Batch::new(&id, vec![transfer])).into();
        let block = Block::seal(&id, 2_000, &header(1_999, ENDS[0] - 1), 1, body);
        Receipt { transfer, index: 0, path: Vec::new(), block: certified(&TEST, *block.header(), &[]) }
    };
    let last = ENDS[0] + TEST.chain.replay_window() - 1;
    vec![
        ("the latest transfer that its epoch could hold", receipt(last), Ok(())),
        ("a transfer that only a later epoch could hold", receipt(last + 1), Err(ProofError::WrongEpoch)),
    ]
}

/// A sound epochs file whose one change is not the first of the three.
pub(crate) fn rival_file() -> Vec<u8> {
    let rival = change_cases().into_iter().find(|case| case.2 == Err(EpochError::Rival(1))).unwrap();
    TEST.chain.epochs_file_of([&rival.1.1])
}

#[test]
fn an_epochs_rules_turn_time_into_whole_slots_and_back() {
    let rules = Rules { slot_ms: 150, ..*THREE.chain.rules(1) };
    let ms = std::time::Duration::from_millis;
    assert_eq!([149, 150, 60_000].map(|span| rules.slots_in(ms(span))), [0, 1, 400]);
    assert_eq!([400, u64::MAX].map(|slots| rules.time_of(slots)), [ms(60_000), ms(u64::MAX)]);
}

/// Retired keys can end their epoch at any height.
#[test]
fn a_change_that_is_announced_beyond_a_known_changes_boundary_is_its_rival() {
    let other = TEST.approve(TEST.propose(vec![Change::Set(Parameter::Protocol(2))]));
    let late = TEST.announce(other, 5_000, ENDS[0] + 100);
    for epochs in [2, 3] {
        assert_eq!(knowing(epochs).extend(late.clone()), Err(EpochError::Rival(1)));
    }
    assert_eq!(knowing(1).extend(late), Ok(true));
}
