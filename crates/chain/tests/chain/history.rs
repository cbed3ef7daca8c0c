//! The root of history in a change, and paths to it. This also pins `docs/history-vectors.json` to the code. After a deliberate
//! change of format, rewrite that with `UPDATE_VECTORS=1 cargo test -p tidewater-chain vectors`.

use std::sync::LazyLock;

use const_hex::encode as hex;
use serde_json::{Value, json};
use tidewater_chain::testing::{self, TestChain, entry};
use tidewater_chain::*;

use crate::fixture::edited;
use crate::vectors::{judged, render};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/history-vectors.json");

/// A chain of protocol 2 that moves to protocol 3, replaces all its keys, and then changes nothing.
struct Story {
    test: TestChain,
    /// From height 1 up to the last reconfiguration block.
    headers: Vec<Header>,
}

static STORY: LazyLock<Story> = LazyLock::new(|| {
    let mut test = TestChain::new(&[1; 4]);
    let genesis = edited(test.chain.genesis(), |it| (it.protocol, it.parameters.replay_window) = (2, 4));
    test.chain = Chain::new(genesis).unwrap().into();
    let (id, mut headers) = (test.chain.id(), Vec::<Header>::new());
    let upgrade = vec![Change::Set(Parameter::Protocol(3))];
    let new_keys =
        (0..4).map(|member| Change::ReplaceKeys { member, entry: entry(4 + member as u16) }).collect();
    for (changes, announced_at) in [(upgrade.clone(), 3), (new_keys, 23), (upgrade, 43)] {
        let mut changes = Some(changes);
        for height in headers.len() as Height + 1..=announced_at {
            let parent = headers.last().unwrap_or(&Header::GENESIS);
            let slot = test.chain.epoch_at_height(height).first_slot().max(parent.slot + 1);
            headers.push(match changes.take_if(|_| height == announced_at) {
                None => Header { slot, height, parent: parent.id(&id), slices: 1, ..Header::GENESIS },
                Some(changes) => {
                    let proof = test.announce_over(test.approve(test.propose(changes)), slot, &headers);
                    test.chain.extend(proof.clone()).unwrap();
                    announcing(&proof)
                }
            });
        }
    }
    Story { test, headers }
});

fn announcing(proof: &EpochChangeProof) -> Header {
    let Announcement::Reconfiguration(block) = &proof.block else { unreachable!() };
    block.header
}

fn proof_of(epoch: u64) -> EpochChangeProof {
    STORY.test.chain.epoch(epoch).unwrap().proof.as_deref().unwrap().clone()
}

/// The chain for one who knows the first so many epochs, all of which have begun.
fn knowing(epochs: u32) -> Chain {
    let chain = STORY.test.chain.at_genesis();
    (1..epochs).for_each(|epoch| assert!(chain.extend(proof_of(epoch.into())).unwrap()));
    chain.on_begun(epochs - 1);
    chain
}

fn change_cases() -> Vec<(&'static str, u32, EpochChangeProof, Result<(), EpochError>)> {
    let Story { test, .. } = &*STORY;
    let (id, root) = (test.chain.id(), test.chain.history_root(2));
    let certified = |epoch, history, by_suffix: bool| {
        let change = EpochChange { history, ..proof_of(epoch).change };
        let header = Header { register: change.hash(&id), ..announcing(&proof_of(epoch)) };
        let boundary = Header { height: change.boundary_height, register: Hash::ZERO, ..header };
        let header =
            if by_suffix { boundary.suffix(&id, header.slot + 40, 1, header.register) } else { header };
        let finality = test.finality(header.id(&id));
        let block = match by_suffix {
            true => Announcement::Suffix { header, finality },
            false => {
                Announcement::Reconfiguration(FinalityProof { header, descendants: Vec::new(), finality })
            }
        };
        EpochChangeProof { change, block }
    };
    let other_root = edited(&proof_of(2), |it| it.change.history.as_mut().unwrap().root.0[0] ^= 1);
    let other_count = edited(&proof_of(2), |it| it.change.history.as_mut().unwrap().blocks -= 1);
    let wrong = || Err(EpochError::WrongBlock);
    vec![
        ("the upgrade, which has no root", 1, proof_of(1), Ok(())),
        ("the first change of protocol 3", 2, proof_of(2), Ok(())),
        ("the same, by a suffix block", 2, certified(2, root, true), Ok(())),
        ("a change of nothing else", 3, proof_of(3), Ok(())),
        ("a root in protocol 2", 1, certified(1, root, false), wrong()),
        ("a root in protocol 2, by a suffix block", 1, certified(1, root, true), wrong()),
        ("no root in protocol 3", 2, certified(2, None, false), wrong()),
        ("no root in protocol 3, by a suffix block", 2, certified(2, None, true), wrong()),
        ("another root than was announced", 2, other_root, wrong()),
        ("another count of blocks than was announced", 2, other_count, wrong()),
    ]
}

fn proof_cases() -> Vec<(&'static str, u32, FinalityProof, Result<(), ProofError>)> {
    use ProofError::*;
    let Story { test, headers } = &*STORY;
    let (id, header) = (test.chain.id(), |height: Height| headers[height as usize - 1]);
    let by_path = |height| testing::history_proof(&test.chain, headers, height).unwrap();
    let signed =
        |height| FinalityProof { finality: test.finality(header(height).id(&id)), ..by_path(height) };
    let with = |height, edit: &dyn Fn(&mut HistoryPath)| {
        edited(&by_path(height), |it| {
            let Finality::History(path) = &mut it.finality else { unreachable!() };
            edit(path);
        })
    };
    let leaves = Vec::from_iter(headers[..42].iter().map(|it| history_leaf(&it.id(&id).hash)));
    let later = with(5, &|it| (it.epoch, it.path) = (3, merkle::Tree::new(&leaves).path(4)));
    let forged = Header { slices: 2, ..header(5) };
    let moved = Header { height: 6, ..header(5) };
    let stand_in = |header: Header| FinalityProof { header, ..with(5, &|it| it.block = header.id(&id)) };
    let through = FinalityProof { header: header(4), descendants: vec![header(5)], ..by_path(5) };
    vec![
        ("the first block", 3, by_path(1), Ok(())),
        ("the last block under the first root", 3, by_path(22), Ok(())),
        ("the reconfiguration block, under the next root", 4, by_path(23), Ok(())),
        ("a boundary block", 4, by_path(40), Ok(())),
        ("the last block under the second root", 4, by_path(42), Ok(())),
        ("a path to a later root than the first", 4, later, Ok(())),
        ("through a descendant that has a path", 3, through, Ok(())),
        ("certificates, while their keys are in office", 2, signed(5), Ok(())),
        ("certificates of retired keys", 3, signed(5), Err(Untied)),
        ("certificates of the present keys", 4, signed(41), Ok(())),
        ("a root that is not known", 3, by_path(23), Err(UnknownEpoch)),
        ("a change that has no root", 3, with(1, &|it| it.epoch = 1), Err(NotInHistory)),
        ("the genesis as the change", 3, with(1, &|it| it.epoch = 0), Err(NotInHistory)),
        ("a block above the root", 4, with(23, &|it| it.epoch = 2), Err(NotInHistory)),
        ("a wrong sibling", 3, with(5, &|it| it.path[2].0[0] ^= 1), Err(NotInHistory)),
        ("a short path", 3, with(5, &|it| _ = it.path.pop()), Err(NotInHistory)),
        ("a long path", 3, with(5, &|it| it.path.push(Hash::ZERO)), Err(NotInHistory)),
        ("a forged block with a true path", 3, stand_in(forged), Err(NotInHistory)),
        ("a block at another height", 3, stand_in(moved), Err(NotInHistory)),
        (
            "a forged header over a true block's path",
            3,
            FinalityProof { header: forged, ..by_path(5) },
            Err(BrokenChain),
        ),
        ("a path that names another slot", 3, with(5, &|it| it.block.slot += 1), Err(BrokenChain)),
    ]
}

#[test]
fn a_change_has_a_root_of_history_exactly_if_protocol_3_announces_it() {
    for (name, known, proof, verdict) in change_cases() {
        assert_eq!(knowing(known).extend(proof).map(drop), verdict, "{name}");
    }
    let covered = [1, 2, 3].map(|epoch| STORY.test.chain.history_root(epoch).map(|it| it.blocks));
    assert_eq!(covered, [None, Some(22), Some(42)]);
}

#[test]
fn a_path_of_history_proves_only_the_chains_own_block_at_its_height() {
    for (name, known, proof, verdict) in proof_cases() {
        assert_eq!(proof.verify(&knowing(known)).map(drop), verdict, "{name}");
    }
}

#[test]
fn the_published_history_vectors_are_what_the_code_makes() {
    let Story { test, headers } = &*STORY;
    let (id, mut peaks) = (test.chain.id(), HistoryPeaks::default());
    let blocks = headers.iter().map(|header| {
        peaks.push(&header.id(&id).hash);
        json!({ "header": header, "hash": header.id(&id).hash, "root": peaks.root().root })
    });
    let epochs = (1..4).map(proof_of).map(|proof| {
        json!({ "proof": proof, "proof_bytes": hex(borsh::to_vec(&proof).unwrap()), "hash": proof.change.hash(&id) })
    });
    let finality = testing::history_proof(&test.chain, headers, 5).unwrap().finality;
    let changes = change_cases().into_iter();
    let proofs = proof_cases().into_iter();
    let sections: [(&str, Value); 7] = [
        ("genesis", json!(test.chain.genesis())),
        ("blocks", blocks.collect()),
        ("epochs", epochs.collect()),
        ("epochs_file", json!(hex(test.chain.epochs_file()))),
        ("finality", json!({ "finality": finality, "bytes": hex(borsh::to_vec(&finality).unwrap()) })),
        (
            "changes",
            changes
                .map(|(name, known, it, is)| judged(name, json!({ "known": known, "proof": it }), is))
                .collect(),
        ),
        (
            "proofs",
            proofs
                .map(|(name, known, it, is)| judged(name, json!({ "known": known, "proof": it }), is))
                .collect(),
        ),
    ];
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(PATH, render(&sections)).unwrap();
    }
    assert!(
        std::fs::read_to_string(PATH).unwrap() == render(&sections),
        "the format has changed, which breaks every client"
    );
}
