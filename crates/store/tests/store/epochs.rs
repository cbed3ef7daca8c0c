//! A log that runs from one epoch into the next.

use std::fs;
use std::sync::Arc;

use tidewater_chain::testing::{TestChain, entry};
use tidewater_chain::*;
use tidewater_store::Opened;

use crate::bad_sectors::{heal, spoil};
use crate::world::{Backup, World, append, certificate, locate};

fn changes() -> Vec<Change> {
    vec![Change::Set(Parameter::Protocol(2)), Change::Admit(Member { stake: 1, entry: entry(2) })]
}

/// As a new process does, which knows only the genesis.
pub(crate) fn open(world: &World) -> (Opened, Arc<Chain>) {
    let chain = Arc::new(world.test.chain.at_genesis());
    (
        tidewater_store::open_as(
            world.owner.as_ref(),
            world.path(""),
            chain.clone(),
            &world.accounts(),
            1,
            world.limits,
        )
        .unwrap(),
        chain,
    )
}

/// For each block in turn, all that a validator writes. The first announces the change, and the last three are of the new epoch.
fn history(test: &TestChain) -> Vec<Vec<Record>> {
    let (chain, mut parent, mut history) = (&test.chain, Header::GENESIS, Vec::new());
    let proof = test.announce(test.approve(test.propose(changes())), 1, 1);
    chain.extend(proof.clone()).unwrap();
    let next = chain.latest_epoch();
    for height in 1..next.first_height + 3 {
        let slot = if height == next.first_height { next.first_slot() + 1 } else { parent.slot + 1 };
        let transfers =
            Vec::from_iter((height > 1).then(|| test.transfer(0, 1, 1, height.into(), height + 9)));
        let mut block =
            Block::seal(&chain.id(), slot, &parent, 1, Body::from(&Batch::new(&chain.id(), transfers)));
        let mut records = Vec::new();
        if height == 1 {
            let header = Header { register: next.hash, ..*block.header() };
            block = Block::join(&chain.id(), header, Body::default()).unwrap();
            let both =
                [EpochRecord::Change(proof.change.clone().into()), EpochRecord::Proof(proof.clone().into())];
            records.extend(both.map(Record::Epoch));
        }
        let (id, finality) = (block.id(), Finality::OneRound(certificate(Claim::FastFinal(block.id()))));
        parent = *block.header();
        let batch = Arc::new(Batch::new(&chain.id(), block.body().transfers().to_vec()));
        records.extend([
            Record::Part { id: height, slot, batch },
            Record::Block { header: parent, parts: vec![height] },
        ]);
        records.push(Record::Vote(SignedVote { vote: Vote::Notar(id), signature: VoteSignature([9; 96]) }));
        let end = EndProof { boundary: parent, suffix: None, finality: finality.clone() };
        records.extend(chain.is_boundary(&parent).then(|| Record::Epoch(EpochRecord::End(end.into()))));
        records.push(Record::Final { block: block.into(), finality: Some(finality) });
        history.push(records);
    }
    history
}

#[test]
fn a_restart_after_any_record_around_a_boundary_gives_back_the_epochs_the_votes_and_the_ledger() {
    let world = World::new(0, 0);
    let history = history(&world.test);
    let next = world.test.chain.latest_epoch();
    let (mut store, _) = open(&world);
    let (mut tip, mut last_vote, mut epochs, mut end) = (Header::GENESIS, None, 1, None);
    for (height, record) in
        (1..).zip(&history).flat_map(|(height, all)| all.iter().map(move |it| (height, it)))
    {
        append(&mut store, std::slice::from_ref(record));
        match record {
            Record::Final { block, .. } => tip = *block.header(),
            Record::Vote(vote) => last_vote = Some(vote),
            Record::Epoch(EpochRecord::Proof(_)) => epochs = 2,
            Record::Epoch(EpochRecord::End(proof)) => end = Some(proof.boundary.slot),
            Record::Part { .. } => continue,
            _ => {}
        }
        if !(3..next.first_height - 2).contains(&height) {
            store.log.sync().unwrap();
            drop(store);
            let chain;
            (store, chain) = open(&world);
            assert_eq!(
                (chain.epochs().count(), chain.timeline().end_of(0)),
                (epochs, end),
                "at height {height}"
            );
            assert_eq!((store.ledger.tip(), store.recovered.votes.last()), (&tip, last_vote));
            assert_eq!(store.recovered.fence, Some(0));
            // The last starts then rest on a checkpoint of either epoch.
            if matches!(record, Record::Final { .. }) && height % 2 == 0 {
                store.log.checkpoint(store.ledger.snapshot());
            }
        }
    }

    let (boundary, archive) = (next.first_height - 1, &store.archive);
    for (slot, height) in
        [(boundary, boundary), (boundary + 1, boundary + 1), (next.first_slot() + 2, boundary + 2)]
    {
        assert_eq!(archive.height_from_slot(slot).unwrap(), Some(height));
    }
    let paid_at_boundary =
        world.test.transfer(0, 1, 1, boundary.into(), boundary + 9).id(&world.test.chain.id());
    assert_eq!(locate(archive, &paid_at_boundary).unwrap(), Some((boundary, 0)));
    assert!(
        store.ledger.is_spent(&paid_at_boundary, boundary + 9),
        "it could be paid again in the new epoch"
    );
    assert_eq!(archive.block(1).unwrap().unwrap().header().kind(), BlockKind::Reconfiguration(next.hash));
}

#[test]
fn a_newcomers_folder_has_its_epochs_from_init_on_and_keeps_its_log_without_them() {
    let world = World::new(0, 0);
    let hash = world.test.change(changes()).hash;
    fs::remove_dir_all(world.path("")).unwrap();
    tidewater_store::init(world.path(""), &world.test.chain).unwrap();
    let latest = || {
        let chain = world.test.chain.at_genesis();
        tidewater_store::read_epochs(&world.path(""), &chain).map(|()| chain.latest_epoch().hash)
    };
    assert_eq!(latest().unwrap(), hash);
    ["epochs", "spare-epochs"].into_iter().for_each(|name| fs::remove_file(world.path(name)).unwrap());
    assert_eq!(latest().unwrap(), world.test.chain.id());
    let recovered = open(&world).0.recovered;
    assert_eq!((recovered.fence, recovered.epochs.len()), (Some(0), 0));
}

/// A fence beyond the boundary block shows nothing of the next epoch, and one in that epoch would.
#[test]
fn a_fence_that_is_logged_again_after_a_failed_read_stays_in_its_own_epoch() {
    const FENCE: Slot = 0x7a7a;
    let world = World::new(0, 0);
    let history = history(&world.test);
    let (early, late) = history.split_at(history.len() - 4);
    let mut store = open(&world).0;
    append(&mut store, &early.concat());
    store.log.sync().unwrap();
    drop(store);
    let (watermark, mut store) = (Backup::of(&world, &["synced"]), open(&world).0);
    append(&mut store, &[&[Record::Fence(FENCE)], &late.concat()[..]].concat());
    store.log.sync().unwrap();
    drop(store);
    watermark.restore();
    let segment = world.files_in("log").pop().unwrap();
    let place = fs::read(&segment).unwrap().windows(8).rposition(|it| it == FENCE.to_le_bytes()).unwrap();
    spoil(&segment, place);
    drop(open(&world));
    heal(&world.path(""));
    for _ in 0..2 {
        let store = open(&world).0;
        assert_eq!((epoch_of(store.ledger.tip().slot), store.recovered.fence), (1, Some(FENCE)));
    }
}
