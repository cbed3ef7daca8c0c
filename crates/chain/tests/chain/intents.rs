//! An intent outlasts other changes, but only with the meaning that it had.

use tidewater_chain::testing::{TestChain, entry};
use tidewater_chain::{Change, Entry, Hash, Intent, IntentError, Member, Parameter, ProposalError};

fn stake(member: u32, stake: u64) -> Change {
    Change::SetStake { member, stake }
}

fn admit(id: u16, stake: u64) -> Change {
    Change::Admit(Member { stake, entry: entry(id) })
}

/// What becomes of an intent for these `changes` once the `others` have been enacted, one after the other.
fn fate(changes: &[Change], others: &[Change]) -> Result<(), IntentError> {
    let test = TestChain::with_protocol(&[100; 10], 3);
    let intent = Intent::from(test.propose(changes.to_vec()));
    intent.proposal(&test.chain, 0).unwrap();
    others.iter().for_each(|other| _ = test.change(vec![other.clone()]));
    let (proposal, _) = intent.proposal(&test.chain, 0)?;
    assert_eq!((proposal.previous, proposal.changes), (test.chain.latest_epoch().hash, intent.changes));
    Ok(())
}

#[test]
fn an_intent_outlasts_changes_to_other_members_and_other_rules() {
    let others = [stake(1, 50), admit(10, 100), Change::Set(Parameter::BlockTransfers(999))];
    for change in [stake(0, 0), stake(0, 130), admit(11, 10), Change::Set(Parameter::MaxAccounts(99))] {
        assert_eq!(fate(&[change], &others), Ok(()));
    }
}

#[test]
fn an_intent_lapses_for_good_once_another_change_has_touched_its_subject() {
    let new_keys = |id| Change::ReplaceKeys { member: 0, entry: entry(id) };
    let namesake = Change::Admit(Member { stake: 1, entry: Entry { name: entry(10).name, ..entry(11) } });
    for (change, other) in [
        (stake(0, 120), stake(0, 150)),
        (stake(0, 0), new_keys(10)),
        (new_keys(11), new_keys(10)),
        (namesake, admit(10, 1)),
        (Change::Set(Parameter::BlockTransfers(999)), Change::Set(Parameter::SlotMs(200))),
        (Change::Set(Parameter::MaxFee(5)), Change::Set(Parameter::MaxAccounts(99))),
    ] {
        assert_eq!(fate(&[change], &[stake(5, 101), other, stake(6, 101)]), Err(IntentError::Overtaken(2)));
    }
}

#[test]
fn an_intent_takes_effect_once_though_a_later_change_undoes_it() {
    assert_eq!(fate(&[stake(0, 120)], &[stake(0, 120), stake(0, 100)]), Err(IntentError::Enacted(1)));
}

#[test]
fn a_stake_never_comes_to_mean_another_share() {
    let (shrinking, limit) = ([stake(1, 0), stake(2, 99), stake(3, 201)], Parameter::BlockTransfers(999));
    assert_eq!(fate(&[admit(10, 100)], &shrinking[..1]), Ok(()));
    assert_eq!(fate(&[admit(10, 100)], &shrinking), Err(IntentError::Diluted(2)));
    assert_eq!(fate(&[stake(0, 1)], &[stake(1, 201)]), Err(IntentError::Diluted(1)));
    assert_eq!(fate(&[Change::Set(limit)], &shrinking), Ok(()));
}

#[test]
fn an_intent_that_names_no_stake_outlasts_a_move_of_the_total() {
    for change in [stake(0, 0), Change::ReplaceKeys { member: 0, entry: entry(10) }] {
        assert_eq!(fate(&[change], &[stake(1, 201)]), Ok(()));
    }
}

#[test]
fn no_approval_outlasts_its_intent_or_holds_for_over_512_blocks() {
    let test = TestChain::with_protocol(&[1; 4], 3);
    let intent = Intent { until: 1_100, ..Intent::from(test.propose(vec![stake(0, 2)])) };
    let expiry = |height| intent.proposal(&test.chain, height).map(|it| it.0.expires);
    assert_eq!(
        [0, 255, 767, 768].map(expiry),
        [Ok(512), Ok(512), Ok(1_024), Err(IntentError::Expired(1_100))]
    );
}

#[test]
fn an_intent_is_refused_that_needs_new_keys_to_run_or_is_of_another_chain_or_protocol() {
    let test = TestChain::with_protocol(&[2; 4], 3);
    let refusal = |change| Intent::from(test.propose(vec![change])).proposal(&test.chain, 0).err();
    assert_eq!([refusal(admit(4, 2)), refusal(admit(4, 3))], [None, Some(IntentError::Newcomers)]);
    assert_eq!(refusal(Change::Set(Parameter::Protocol(4))), Some(ProposalError::NewProtocol(4).into()));
    let foreign = Intent { written_for: Hash::ZERO, ..Intent::from(test.propose(vec![stake(0, 1)])) };
    assert_eq!(foreign.proposal(&test.chain, 0).err(), Some(IntentError::UnknownEpoch));
}

#[test]
fn operators_who_give_the_same_changes_in_another_order_and_epoch_have_one_intent() {
    let test = TestChain::with_protocol(&[100; 4], 3);
    let first = Intent::from(test.propose(vec![stake(0, 1), stake(1, 2)]));
    test.change(vec![stake(2, 101)]);
    let second = Intent::from(test.propose(vec![stake(1, 2), stake(0, 1)]));
    let proposal = |intent: &Intent| intent.proposal(&test.chain, 0).unwrap().0;
    assert_eq!((first.id(), proposal(&first)), (second.id(), proposal(&second)));
}

#[test]
fn an_intent_that_one_epoch_could_not_enact_is_not_revived_by_the_next() {
    let (shrunk, regrown) = (stake(1, 50), stake(1, 100));
    assert_eq!(fate(&[admit(10, 245)], std::slice::from_ref(&shrunk)), Err(IntentError::Newcomers));
    assert_eq!(fate(&[admit(10, 245)], &[shrunk, regrown]), Err(IntentError::Newcomers));
}
