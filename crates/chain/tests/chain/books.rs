//! Saved snapshots. This also pins `docs/snapshot-vectors.json` to the code. After a deliberate change of format, rewrite that with
//! `UPDATE_VECTORS=1`.

use const_hex::encode as hex;
use serde_json::{Value, json};
use tidewater_chain::merkle::{self, Tree};
use tidewater_chain::testing::{TestChain, entry};
use tidewater_chain::*;

use crate::vectors::render;

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/snapshot-vectors.json");

/// The bytes from one place to another, and what takes their place.
type Splice = (usize, usize, Vec<u8>);

fn address(first: u8) -> Address {
    Address([first; 32])
}

/// The head and the two parts of a file. Its pages are of unusual lengths, so that it is short and has accounts in both parts.
fn pieces(test: &TestChain, signers: &[ValidatorId]) -> [Vec<u8>; 3] {
    let page = |listed: &[(u8, u64)]| {
        let list = |&(first, balance): &(u8, u64)| Listing {
            address: address(first),
            number: first.into(),
            balance,
        };
        Page::Accounts(AccountPage { accounts: listed.iter().map(list).collect(), next: None }).encode()
    };
    let mut pages = vec![page(&[(10, 1000), (20, 1 << 60), (25, 0)])];
    pages.resize(512, vec![200]);
    pages.extend([page(&[(30, 7)]), page(&[(40, 400)]), Page::Numbers(41).encode()]);
    let tree = Tree::new(&Vec::from_iter(pages.iter().map(|it| merkle::leaf(it))));
    let time = BlockTime { unix_ms: 1_800_000_000_000, ..Header::GENESIS.time };
    let header = Header { slot: 5, height: 4, slices: 1, time, ..Header::GENESIS };
    let (manifest, id) = (Manifest { header, pages: pages.len() as u32, root: tree.root() }, test.chain.id());
    let attest = |&signer: &ValidatorId| test.signer(signer).attest(header.slot, &manifest.digest(&id));
    let signature = test.chain.sum(&Vec::from_iter(signers.iter().map(attest))).unwrap();
    let attested =
        Aggregate { signers: test.chain.genesis_committee().signers(signers.iter().copied()), signature };
    let part = |index| Books::part(index, &Bundle::of(&tree, index, |at| pages[at].clone()).unwrap());
    [Books::head(&id, &SnapshotCertificate { manifest, attested }), part(0), part(1)]
}

fn founded() -> TestChain {
    let test = TestChain::new(&[1; 5]);
    TestChain {
        chain: Chain::reopen(Genesis { protocol: 2, ..test.chain.genesis().clone() }).unwrap().into(),
        ..test
    }
}

/// The epochs file after so many members have replaced their keys.
fn after_replacing(members: u32) -> Vec<u8> {
    let test = founded();
    let replace = |member| Change::ReplaceKeys { member, entry: entry(member as ValidatorId + 5) };
    test.change((0..members).map(replace).collect());
    test.chain.epochs_file()
}

fn verdict(file: &[u8], addresses: &[Address], chain: &Chain) -> Result<Books, String> {
    Books::read(file, addresses, &AsOf::latest(chain)).map_err(|error| match error {
        BooksError::Proof(error) => format!("{error:?}"),
        error => format!("{error:?}").split('(').next().unwrap().to_owned(),
    })
}

#[test]
fn a_saved_snapshot_gives_its_books_only_if_it_is_whole_and_its_signers_still_count() {
    let test = founded();
    let ([head, first, last], [thin_head, ..]) = (pieces(&test, &[0, 1, 2]), pieces(&test, &[0, 1]));
    let (file, addresses) =
        ([&head[..], &first, &last].concat(), [40, 5, 20, 25, 35, 10, 40, 255].map(address));
    let (parts, second, end) = (head.len(), head.len() + first.len(), file.len());
    let flip = |at: usize| (at, at + 1, vec![file[at] ^ 1]);
    let (as_it_is, cut) = ((0, 0, Vec::new()), |at| (at, end, Vec::new()));
    let cases = [
        ("whole", as_it_is.clone(), None, None),
        ("its parts in another order", (parts, end, [&last[..], &first].concat()), None, None),
        ("one key of five has retired", as_it_is.clone(), Some(1), None),
        ("all keys have retired", as_it_is, Some(5), Some("Untied")),
        ("damaged, and all keys have retired", flip(end - 1), Some(5), Some("Damaged")),
        ("empty", cut(0), None, Some("Cut")),
        ("cut in the certificate", cut(parts - 1), None, Some("Cut")),
        ("cut between two parts", cut(second), None, Some("Cut")),
        ("cut by one byte", cut(end - 1), None, Some("Cut")),
        ("one byte more", (end, end, vec![0]), None, Some("Damaged")),
        ("another mark", flip(0), None, Some("NotOne")),
        ("another chain", flip(16), None, Some("OtherChain")),
        ("a certificate of 16 MB", flip(51), None, Some("Damaged")),
        ("another height", flip(52 + 8), None, Some("BadSignature")),
        ("40% of the stake", (0, parts, thin_head), None, Some("TooLittleStake")),
        ("another balance", flip(parts + 16 + 5 + 36), None, Some("Damaged")),
        ("another page that lists no account", flip(second - 37), None, Some("Damaged")),
        ("a part of 16 MB", flip(parts + 7), None, Some("Damaged")),
        ("a part under another index", flip(parts), None, Some("Damaged")),
        ("one part twice", (parts, second, last.clone()), None, Some("Damaged")),
    ];
    let judge = |(name, (from, to, put), replaced, error): (_, Splice, Option<u32>, Option<&str>)| {
        let (chain, epochs_file) = (test.chain.at_genesis(), replaced.map(after_replacing));
        epochs_file.iter().for_each(|it| chain.read_epochs(it, None).unwrap());
        let found = verdict(&[&file[..from], &put, &file[to..]].concat(), &addresses, &chain);
        assert_eq!(found.as_ref().err().map(String::as_str), error, "{name}");
        let input = json!({ "splice": [from, to, hex(put)], "epochs_file": epochs_file.map(hex) });
        let Ok(Books { manifest: Manifest { header, root, .. }, accounts, supply, balances }) = found else {
            return json!({ "name": name, "input": input, "valid": false, "error": error });
        };
        assert_eq!(
            (accounts, supply, &balances[..]),
            (4, (1 << 60) + 1407, &[400, 0, 1 << 60, 0, 0, 1000, 400, 0][..])
        );
        let result = json!({ "height": header.height, "unix_ms": header.time.unix_ms, "root": root, "accounts": accounts,
            "supply": supply.to_string(), "balances": Vec::from_iter(balances.iter().map(u64::to_string)) });
        json!({ "name": name, "input": input, "valid": true, "result": result })
    };
    let sections = [
        ("genesis", json!(test.chain.genesis())),
        ("file", json!(hex(&file))),
        ("addresses", json!(addresses)),
        ("cases", Value::from_iter(cases.map(judge))),
    ];
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(PATH, render(&sections)).unwrap();
    }
    assert!(
        std::fs::read_to_string(PATH).unwrap() == render(&sections),
        "the format has changed, which breaks every client"
    );
}

#[test]
fn no_saved_snapshot_passes_with_a_byte_changed_or_its_end_missing() {
    let test = founded();
    let file = pieces(&test, &[0, 1, 2]).concat();
    // Most of the middle is the same page over and over.
    for at in (0..file.len()).filter(|at| !(700..file.len() - 300).contains(at) || at % 97 == 0) {
        let mut changed = file.clone();
        changed[at] ^= 1 << (at % 8);
        assert!(verdict(&changed, &[], &test.chain).is_err(), "at byte {at}");
        assert_eq!(verdict(&file[..at], &[], &test.chain), Err("Cut".to_owned()), "at byte {at}");
    }
}
