//! Folders in which a restore has left the files of epochs older than the log.

use std::fs;

use tidewater_chain::*;
use tidewater_ledger::Ledger;
use tidewater_store::Opened;

use crate::epochs::open;
use crate::world::{Backup, Memory, World, append, flip};

/// The height of the block that announces the second change.
const ANNOUNCED: Height = 3;

/// A validator's folder that has leapt to the first block of epoch 1.
struct Case {
    world: World,
    _memory: Memory,
    /// Both files, from before the second change.
    backup: Backup,
    /// The blocks after that one, up to the second of epoch 2, each with its records.
    history: Vec<(Block, Vec<Record>)>,
    first: Height,
    /// What a leap leads to.
    ledger: Ledger,
}

impl Case {
    fn new() -> Self {
        let (mut world, memory) = (World::new(0, 0), Memory::new());
        world.owner = Some(memory.owner(0));
        let (test, chain) = (&world.test, &world.test.chain);
        let epoch = test.change(vec![Change::Set(Parameter::Protocol(2))]);
        let seal = |parent: &Header| {
            let slot = (parent.slot + 1).max(chain.epoch_at_height(parent.height + 1).first_slot());
            Block::seal(&chain.id(), slot, parent, 1, Body::default())
        };
        let mut ledger = Ledger::genesis(chain, test.allocations.iter().copied(), 0).unwrap();
        while ledger.tip().height < epoch.first_height {
            ledger.finalize(&seal(ledger.tip())).unwrap();
        }
        let (mut store, first, mut parent) = (world.open(), epoch.first_height, *ledger.tip());
        append(&mut store, &[Record::Trust, Record::Epoch(EpochRecord::Proof(epoch.proof.clone().unwrap()))]);
        store.log.leap(ledger.snapshot(), None).unwrap();
        drop(store);

        let approved = test.approve(test.propose(vec![Change::Set(Parameter::BlockTransfers(500))]));
        let proof = test.announce(approved, parent.slot + ANNOUNCED, first + ANNOUNCED);
        chain.extend(proof.clone()).unwrap();
        let mut history = Vec::new();
        while parent.height <= chain.latest_epoch().first_height {
            let (mut block, mut records) = (seal(&parent), Vec::new());
            if block.header().height == first + ANNOUNCED {
                let header = Header { register: chain.latest_epoch().hash, ..*block.header() };
                block = Block::join(&chain.id(), header, Body::default()).unwrap();
                records.push(Record::Epoch(EpochRecord::Proof(proof.clone().into())));
            }
            parent = *block.header();
            records.push(Record::Final { block: block.clone().into(), finality: None });
            history.push((block, records));
        }
        let backup = Backup::of(&world, &["epochs", "spare-epochs"]);
        Self { world, _memory: memory, backup, history, first, ledger }
    }

    /// Writes so many more blocks.
    fn advance(&self, blocks: usize) -> Opened {
        let mut store = self.world.open();
        for (block, records) in &self.history[..blocks] {
            append(&mut store, records);
            store.ledger.finalize(block).unwrap();
        }
        store.log.sync().unwrap();
        store
    }

    /// Its chain ends in the activation delay or beyond the boundary, with or without a checkpoint there.
    fn each() -> impl Iterator<Item = (Self, Height)> {
        [(false, false), (false, true), (true, false), (true, true)].into_iter().map(
            |(crosses, has_checkpoint)| {
                let case = Self::new();
                let mut store = case.advance(if crosses { case.history.len() } else { 20 });
                if has_checkpoint {
                    store.log.checkpoint(store.ledger.snapshot());
                }
                (case, store.archive.height())
            },
        )
    }

    fn proof(&self, epoch: u64) -> EpochRecord {
        EpochRecord::Proof(self.world.test.chain.epoch(epoch).unwrap().proof.clone().unwrap())
    }

    /// Leaves the folder as release 0.2.0 does, with no record of epochs in the log or in a checkpoint.
    fn strip(&self) {
        let find = |bytes: &[u8], epoch| {
            let wanted = borsh::to_vec(&self.proof(epoch)).unwrap();
            bytes.windows(wanted.len()).position(|it| it == wanted).unwrap()
        };
        flip(&self.world.segment(), find(&fs::read(self.world.segment()).unwrap(), 2));
        let salt =
            u64::from_le_bytes(fs::read(self.world.path("label")).unwrap()[32..40].try_into().unwrap());
        for path in self.world.files_in("checkpoints") {
            let height: Height = path.file_name().unwrap().to_str().unwrap().parse().unwrap();
            let mut bytes = fs::read(&path).unwrap();
            bytes.truncate(find(&bytes, 1) - size_of::<u32>());
            bytes.extend(xxhash_rust::xxh3::xxh3_64_with_seed(&bytes, salt ^ height).to_le_bytes());
            fs::write(path, bytes).unwrap();
        }
    }

    /// The latest epoch and the height that a start finds, and whether it may vote on its log.
    fn start(&self) -> (EpochNumber, Height, bool) {
        let (Opened { recovered, ledger, .. }, chain) = open(&self.world);
        (
            chain.latest_epoch().number,
            ledger.tip().height,
            recovered.is_anchored && recovered.fence.is_some() && !recovered.may_lack_change,
        )
    }
}

fn lose_both_files(world: &World) {
    ["epochs", "spare-epochs"].into_iter().for_each(|name| fs::remove_file(world.path(name)).unwrap());
}

#[test]
fn a_final_change_outlasts_a_restore_of_both_files_of_epochs() {
    for (case, tip) in Case::each() {
        let newer = fs::read(case.world.path("epochs")).unwrap();
        case.backup.restore();
        assert_eq!(case.start(), (2, tip, true));
        assert_eq!(fs::read(case.world.path("epochs")).unwrap(), newer);
    }
}

#[test]
fn a_log_that_has_the_changes_outlasts_the_loss_of_both_files_of_epochs() {
    for (case, tip) in Case::each() {
        lose_both_files(&case.world);
        assert_eq!(case.start(), (2, tip, true));
    }
}

#[test]
fn a_start_takes_the_newer_of_two_files_of_epochs() {
    for name in ["epochs", "spare-epochs"] {
        let case = Case::new();
        drop(case.advance(20));
        case.strip();
        let newer = Backup::of(&case.world, &[name]);
        case.backup.restore();
        newer.restore();
        assert_eq!([case.start(), case.start()], [(2, case.first + 20, true); 2], "{name}");
    }
}

#[test]
fn a_folder_of_0_2_0_ends_its_chain_before_a_change_that_it_lacks_until_that_is_fetched() {
    for (case, tip) in Case::each() {
        case.strip();
        case.backup.restore();
        assert_eq!(case.start(), (1, case.first + ANNOUNCED - 1, true));
        append(&mut open(&case.world).0, &[Record::Epoch(case.proof(2))]);
        assert_eq!(case.start(), (2, tip, true));
    }
}

#[test]
fn a_folder_of_0_2_0_says_if_it_may_have_leapt_over_a_change_that_it_lacks() {
    let mut case = Case::new();
    let mut store = case.advance(0);
    case.history[..20].iter().for_each(|(block, _)| case.ledger.finalize(block).unwrap());
    append(&mut store, &[Record::Epoch(case.proof(2))]);
    store.log.leap(case.ledger.snapshot(), None).unwrap();
    drop(store);
    case.strip();
    case.backup.restore();
    assert_eq!(case.start(), (1, case.first + 20, false));
    let (mut store, _) = open(&case.world);
    store.log.checkpoint(store.ledger.snapshot());
    drop(store);
    assert_eq!(case.start(), (1, case.first + 20, false), "a new checkpoint has hidden the doubt");
    for (height, is_settled) in [(case.first + 18, false), (case.first + 20, true)] {
        append(&mut open(&case.world).0, &[Record::ChangesKnown(height)]);
        assert_eq!(case.start(), (1, case.first + 20, is_settled), "peers have answered for height {height}");
    }
}

#[test]
fn a_log_remembers_how_far_it_had_come_in_an_epoch_whose_end_it_has_leapt_over() {
    let mut case = Case::new();
    let (mut store, chain) = (case.advance(0), case.world.test.chain.clone());
    let late =
        Block::seal(&chain.id(), store.ledger.tip().slot + 100_000, store.ledger.tip(), 1, Body::default());
    let (slot, record) = (late.id().slot, Record::Final { block: late.into(), finality: None });
    case.history.iter().for_each(|(block, _)| case.ledger.finalize(block).unwrap());
    append(&mut store, &[record, Record::Epoch(case.proof(2))]);
    store.log.leap(case.ledger.snapshot(), None).unwrap();
    drop(store);
    let (store, chain) = open(&case.world);
    let soonest_end = slot + (chain.latest_epoch().first_height - 1) - (case.first + 1);
    let lasts = [soonest_end, soonest_end + 1].map(|it| store.recovered.reached.lasts_until(&chain, it));
    assert_eq!(lasts, [true, false]);
}

#[test]
fn changes_that_0_2_0_has_learned_outlast_the_loss_of_both_files_after_an_upgrade() {
    for (case, tip) in Case::each() {
        case.strip();
        assert_eq!(case.start(), (2, tip, true));
        lose_both_files(&case.world);
        assert_eq!(case.start(), (2, tip, true));
    }
}

/// The backup has listed the folder before the chain's first change, and read its label afterwards.
#[test]
fn a_log_from_before_the_first_change_is_kept_beside_a_later_label() {
    let world = World::new(2, 1);
    let mut store = world.open();
    append(&mut store, &world.records(1));
    store.log.sync().unwrap();
    let before = [world.segment(), world.path("synced")].map(|path| (fs::read(&path).unwrap(), path));
    let proof = world.test.change(vec![Change::Set(Parameter::Protocol(2))]).proof.clone().unwrap();
    append(&mut store, &[Record::Epoch(EpochRecord::Proof(proof))]);
    drop(store);
    before.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    lose_both_files(&world);
    assert_eq!(open(&world).0.ledger.tip().height, 1);
}
