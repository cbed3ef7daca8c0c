//! Proofs of a balance, from a snapshot of two pages of accounts and one other.

use tidewater_chain::merkle::{self, Tree};
use tidewater_chain::*;

use crate::fixture::*;

fn address(first: u8) -> Address {
    Address([first; 32])
}

/// The page at `index`, under the attestations of `signers`.
fn proof(index: usize, signers: &[ValidatorId]) -> BalanceProof {
    let list = |first: u8| Listing {
        address: address(first),
        number: first.into(),
        balance: 100 * u64::from(first),
    };
    let pages = [
        AccountPage { accounts: vec![list(10), list(20)], next: Some(address(30)) },
        AccountPage { accounts: vec![list(30), list(40)], next: None },
    ];
    let all = pages.iter().cloned().map(Page::Accounts).chain([Page::Numbers(41)]);
    let tree = Tree::new(&Vec::from_iter(all.map(|page| merkle::leaf(&page.encode()))));
    let manifest = Manifest { header: *BLOCKS[2].header(), pages: 3, root: tree.root() };
    let attest = |&signer: &ValidatorId| {
        TEST.signer(signer).attest(manifest.header.slot, &manifest.digest(&chain().id()))
    };
    let signature = chain().sum(&Vec::from_iter(signers.iter().map(attest))).unwrap();
    let attested = Aggregate { signers: signers.iter().copied().map(ValidatorIndex).collect(), signature };
    let snapshot = SnapshotCertificate { manifest, attested };
    BalanceProof { page: pages[index].clone(), index: index as u32, path: tree.path(index), snapshot }
}

pub(crate) fn cases() -> Vec<Case<(Address, BalanceProof), u64>> {
    use ProofError::*;
    let of = |first, index| (address(first), proof(index, P60));
    let with = |edit: fn(&mut BalanceProof)| (address(20), edited(&proof(0, P60), edit));
    let votes = TEST.aggregate(Vote::Notar(BLOCKS[2].id()), P60).unwrap();
    vec![
        ("an account", of(20, 0), Ok(2000)),
        ("a page's first account", of(30, 1), Ok(3000)),
        ("no account, below all", of(0, 0), Ok(0)),
        ("no account, within a page", of(15, 0), Ok(0)),
        ("no account, between pages", of(25, 0), Ok(0)),
        ("no account, above all", of(255, 1), Ok(0)),
        ("the page before the account's", of(30, 0), Err(WrongPage)),
        ("the page after the account's", of(20, 1), Err(WrongPage)),
        (
            "a later page as the first",
            (address(20), edited(&proof(1, P60), |it| it.index = 0)),
            Err(WrongPage),
        ),
        ("another balance", with(|it| it.page.accounts[1].balance += 1), Err(WrongPage)),
        ("the account left out", with(|it| it.page.accounts.truncate(1)), Err(WrongPage)),
        ("a page without its end", with(|it| it.page.next = None), Err(WrongPage)),
        ("a short path", with(|it| it.path.truncate(1)), Err(WrongPage)),
        ("another height", with(|it| it.snapshot.manifest.header.height += 1), Err(BadSignature)),
        ("another count of pages", with(|it| it.snapshot.manifest.pages = 4), Err(BadSignature)),
        ("59% of the stake", (address(20), proof(0, P59)), Err(TooLittleStake)),
        (
            "a signer who did not",
            with(|it| _ = it.snapshot.attested.signers.insert(ValidatorIndex(2))),
            Err(BadSignature),
        ),
        (
            "a signer who is no validator",
            with(|it| _ = it.snapshot.attested.signers.insert(ValidatorIndex(10))),
            Err(UnknownSigner),
        ),
        (
            "votes for the block",
            (address(20), edited(&proof(0, P60), |it| it.snapshot.attested = votes)),
            Err(BadSignature),
        ),
    ]
}

#[test]
fn a_balance_is_proven_only_by_its_own_page_of_a_certified_snapshot() {
    check(cases(), |(address, proof)| proof.verify(&address, chain()));
}
