//! A folder, a made-up chain to write into it, and a check of all that the store then says.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tempfile::TempDir;
use tidewater_chain::testing::TestChain;
use tidewater_chain::*;
use tidewater_ledger::Ledger;
use tidewater_store::{Archive, Error, Limits, Opened, Owner};

/// Small enough that a test sees many runs and merges.
const LIMITS: Limits =
    Limits { checkpoint_transfers: 2048, recent_ids: 1024, segment_bytes: 1 << 28, patience: Duration::ZERO };

/// Stands for a machine's `/run`.
pub(crate) struct Memory(TempDir);

impl Memory {
    pub(crate) fn new() -> Self {
        Self(tempfile::tempdir_in("/dev/shm").unwrap())
    }

    pub(crate) fn path(&self) -> &Path {
        self.0.path()
    }

    pub(crate) fn owner(&self, validator: ValidatorId) -> Owner {
        Owner::new(validator, self.path().join("tidewater"))
    }
}

pub(crate) struct World {
    pub(crate) test: TestChain,
    pub(crate) limits: Limits,
    pub(crate) owner: Option<Owner>,
    root: TempDir,
    /// The block at height `h` is `blocks[h - 1]`, in slot `2 * h`.
    blocks: Vec<Arc<Block>>,
}

impl World {
    /// An initialised folder, and `height` blocks of `transfers` each that are not yet in it.
    pub(crate) fn new(height: Height, transfers: u64) -> Self {
        let (test, root) = (TestChain::new(&[1, 1]), tempfile::tempdir().unwrap());
        let mut world = Self { test, limits: LIMITS, owner: None, root, blocks: Vec::new() };
        let accounts =
            world.test.allocations.iter().flat_map(|allocation| borsh::to_vec(allocation).unwrap());
        fs::write(world.accounts(), accounts.collect::<Vec<_>>()).unwrap();
        tidewater_store::init(world.path(""), &world.test.chain).unwrap();
        for height in 1..=height {
            let transfers = (0..transfers).map(|n| world.transfer(height, n)).collect();
            let (chain_id, parent) = (world.test.chain.id(), world.header(height - 1));
            let body = Body::from(&Batch::new(&chain_id, transfers));
            world.blocks.push(Arc::new(Block::seal(&chain_id, 2 * height, &parent, 1, body)));
        }
        world
    }

    /// The store checks no signatures, so these have none. Every other one opens an account.
    fn transfer(&self, height: Height, n: u64) -> Transfer {
        let funded = |n: u64| self.test.allocations[n as usize % self.test.allocations.len()].address;
        let fresh = Address(Hash::of(&[&height.to_le_bytes(), &n.to_le_bytes()]).0);
        let payment = Payment {
            sender: funded(height + n),
            receiver: if n.is_multiple_of(2) { fresh } else { funded(3 * n) },
            amount: 1 + n % 7,
            reference: Reference(u128::from(height << 32 | n).to_le_bytes()),
            expires: height + [DEFAULT_REPLAY_WINDOW - 1, 0, 9][n as usize % 3],
        };
        Transfer { payment, signature: Signature([7; 64]) }
    }

    pub(crate) fn accounts(&self) -> PathBuf {
        self.root.path().join("accounts")
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.root.path().join("data").join(name)
    }

    pub(crate) fn segment(&self) -> PathBuf {
        self.path("log/00000000")
    }

    pub(crate) fn log_bytes(&self) -> usize {
        self.segment().metadata().unwrap().len() as usize
    }

    pub(crate) fn files_in(&self, name: &str) -> Vec<PathBuf> {
        let mut files: Vec<_> =
            fs::read_dir(self.path(name)).unwrap().map(|file| file.unwrap().path()).collect();
        files.retain(|file| file.extension().is_none());
        files.sort();
        files
    }

    pub(crate) fn try_open(&self) -> Result<Opened, Error> {
        let (owner, chain) = (self.owner.as_ref(), self.test.chain.clone());
        tidewater_store::open_as(owner, self.path(""), chain, &self.accounts(), 1, self.limits)
    }

    pub(crate) fn open(&self) -> Opened {
        self.try_open().unwrap()
    }

    pub(crate) fn block(&self, height: Height) -> &Arc<Block> {
        &self.blocks[height as usize - 1]
    }

    fn header(&self, height: Height) -> Header {
        if height == 0 { Header::GENESIS } else { *self.block(height).header() }
    }

    pub(crate) fn peaks(&self, blocks: Height) -> HistoryPeaks {
        let mut peaks = HistoryPeaks::default();
        (1..=blocks).for_each(|height| peaks.push(&self.block(height).id().hash));
        peaks
    }

    pub(crate) fn vote(&self, height: Height) -> SignedVote {
        SignedVote { vote: Vote::Notar(self.block(height).id()), signature: VoteSignature([9; 96]) }
    }

    pub(crate) fn finality(&self, height: Height) -> Finality {
        Finality::OneRound(certificate(Claim::FastFinal(self.block(height).id())))
    }

    /// A block as two parts and its record.
    pub(crate) fn copy_of(&self, height: Height) -> Vec<Record> {
        let (header, transfers) = (self.header(height), self.block(height).body().transfers());
        let part = |id, transfers: &[Transfer]| Record::Part {
            id,
            slot: header.slot,
            batch: Arc::new(Batch::new(&self.test.chain.id(), transfers.to_vec())),
        };
        let ((left, right), id) = (transfers.split_at(transfers.len() / 2), 2 * height);
        vec![part(id, left), part(id + 1, right), Record::Block { header, parts: vec![id, id + 1] }]
    }

    pub(crate) fn final_record(&self, height: Height) -> Record {
        Record::Final { block: self.block(height).clone(), finality: Some(self.finality(height)) }
    }

    /// All that a validator writes for one block.
    pub(crate) fn records(&self, height: Height) -> Vec<Record> {
        [self.copy_of(height), vec![Record::Vote(self.vote(height)), self.final_record(height)]].concat()
    }

    /// Writes, syncs and applies the blocks up to `height`.
    pub(crate) fn advance(&self, store: &mut Opened, height: Height) {
        for height in store.archive.height() + 1..=height {
            append(store, &self.records(height));
            store.ledger.finalize(self.block(height)).unwrap();
        }
        store.log.sync().unwrap();
    }

    /// Reopens, advances to `height` and closes, which waits for the checkpoint.
    pub(crate) fn checkpoint_at(&self, height: Height) {
        let mut store = self.open();
        self.advance(&mut store, height);
        store.log.checkpoint(store.ledger.snapshot());
    }

    /// Where the first copy of a block's first transfer lies in the log.
    pub(crate) fn place_of(&self, height: Height) -> usize {
        let wanted = self.block(height).body().transfers()[0].to_bytes();
        fs::read(self.segment()).unwrap().windows(wanted.len()).position(|bytes| bytes == wanted).unwrap()
    }

    /// Flips a bit in a block's row, and in the entry of the log from which that could be made again.
    pub(crate) fn damage_row(&self, height: Height) {
        let (header, log) = (borsh::to_vec(&self.header(height)).unwrap(), fs::read(self.segment()).unwrap());
        flip(&self.segment(), log.windows(header.len()).rposition(|bytes| bytes == header).unwrap());
        flip(&self.path("heights"), height as usize * 192 + 3);
    }

    /// Checks that the ledger is exactly what the blocks up to its tip make it.
    pub(crate) fn check_ledger(&self, store: &Opened) {
        let tip = store.archive.height();
        assert_eq!(*store.ledger.tip(), self.header(tip));
        let mut balances: BTreeMap<_, _> =
            self.test.allocations.iter().map(|a| (a.address, a.balance)).collect();
        for block in &self.blocks {
            let is_final = block.header().height <= tip;
            for (id, Transfer { payment, .. }) in block.body().ids().iter().zip(block.body().transfers()) {
                assert_eq!(store.ledger.is_spent(id, payment.expires), is_final && payment.expires > tip);
                *balances.entry(payment.receiver).or_default() += payment.amount * u64::from(is_final);
                *balances.entry(payment.sender).or_default() -= payment.amount * u64::from(is_final);
            }
        }
        for (address, balance) in balances {
            assert_eq!(store.ledger.balance(&address), balance);
        }
        self.check_numbers(&store.ledger);
    }

    /// Checks the oldest and the newest numbering against a ledger that never restarted.
    fn check_numbers(&self, ledger: &Ledger) {
        let mut unbroken =
            Ledger::genesis(&self.test.chain, self.test.allocations.iter().copied(), 2).unwrap();
        let transfers = self.blocks.iter().flat_map(|block| block.body().transfers());
        let receivers: Vec<_> = transfers.map(|transfer| transfer.payment.receiver).collect();
        for height in [ledger.tip().height.saturating_sub(MAX_NUMBERING_AGE), ledger.tip().height] {
            (unbroken.tip().height + 1..=height)
                .for_each(|next| unbroken.finalize(self.block(next)).unwrap());
            let [found, expected] = [ledger, &unbroken].map(|ledger| ledger.numbering(height).unwrap());
            receivers.iter().for_each(|address| assert_eq!(found.number(address), expected.number(address)));
        }
    }

    /// Checks the ledger, and that the archive holds exactly the blocks up to `tip`.
    pub(crate) fn check(&self, store: &Opened, tip: Height) {
        assert_eq!(store.archive.height(), tip);
        self.check_ledger(store);
        for block in &self.blocks {
            let height = block.header().height;
            for (index, id) in (0..).zip(block.body().ids()) {
                assert_eq!(locate(&store.archive, id).unwrap(), (height <= tip).then_some((height, index)));
            }
            assert_eq!(store.archive.block(height).unwrap().as_ref(), (height <= tip).then_some(block));
        }
    }
}

pub(crate) fn certificate(claim: Claim) -> Certificate {
    Certificate { claim, votes: None, fallback_votes: None }
}

pub(crate) fn append(store: &mut Opened, records: &[Record]) {
    records.iter().try_for_each(|record| store.log.append(record)).unwrap();
    store.log.flush().unwrap();
}

/// Waits for `condition`, for far longer than it should take.
pub(crate) fn eventually(mut condition: impl FnMut() -> bool) {
    let mut tries = (0..60_000).inspect(|&tries| std::thread::sleep(Duration::from_millis(tries.min(1))));
    assert!(tries.any(|_| condition()), "it never happened");
}

/// Waits out a rebuilding of the index.
pub(crate) fn locate(archive: &Archive, id: &TransferId) -> Result<Option<(Height, u32)>, Error> {
    eventually(|| !matches!(archive.locate(id), Err(Error::Reindexing)));
    archive.locate(id)
}

pub(crate) fn flip(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1 << (offset % 8);
    fs::write(path, bytes).unwrap();
}

/// Files as they were at one moment.
pub(crate) struct Backup(Vec<(PathBuf, Vec<u8>)>);

impl Backup {
    pub(crate) fn of(world: &World, names: &[&str]) -> Self {
        Self(names.iter().map(|name| (world.path(name), fs::read(world.path(name)).unwrap())).collect())
    }

    /// Of the anchor, and all in the folder but the index of ids and the shares.
    pub(crate) fn of_all(world: &World) -> Self {
        let files = ["", "log", "checkpoints"].into_iter().flat_map(|name| world.files_in(name));
        let files = files.chain(world.owner.iter().map(|owner| owner.anchor(world.test.chain.id())));
        Self(files.filter(|it| it.is_file()).map(|path| (path.clone(), fs::read(path).unwrap())).collect())
    }

    /// Also removes all else from the folder.
    pub(crate) fn restore_alone(&self, world: &World) {
        fs::remove_dir_all(world.path("")).unwrap();
        self.0.iter().try_for_each(|(path, _)| fs::create_dir_all(path.parent().unwrap())).unwrap();
        self.restore();
    }

    pub(crate) fn restore(&self) {
        self.0.iter().try_for_each(|(path, bytes)| fs::write(path, bytes)).unwrap();
    }
}
