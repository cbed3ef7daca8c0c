//! What a payout has signed, and what came of it.
//!
//! A journal is a folder of numbered steps. Each is a file that appears whole or not at all, is on the disk before anything
//! that it tells of is sent, and is never changed. So there is no torn end to repair, and any damage is an error.
//! Each checksum covers the one before, so steps from before and after a restore cannot be mixed.
//!
//! It is a cache of the chain. What it says is true, but what it lacks may have happened all the same.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::{Hash, Height, Receipt};
use tidewater_lock::Locked;

use super::plan::{FORMAT, FORMAT_WITHOUT_ID, Order, Plan, encode};
use crate::files;
use crate::table::{self, Row};

/// A copy of the rows, for a user whose file has since been sorted, edited or lost.
pub(super) const ROWS_NAME: &str = "begun-with.csv";

/// Where one row stands. It is signed again only after it is `Expired`, so at most one of its transfers can ever take effect.
#[derive(Debug, Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) enum State {
    Unsigned,
    /// A transfer with this last height may have left.
    Signed(Height),
    /// The transfer with this last height is proven not to pay it. That says nothing of other periods.
    Expired(Height),
    /// Its receipt is on that line, from 1, of the receipts of that step.
    Paid {
        /// As it was signed, so that of a payment which was made in another way may hold a nonce.
        expires: u64,
        height: Height,
        step: u32,
        line: u32,
    },
}

/// Every step after the [`Plan`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Step {
    pub(super) disowned: Height,
    pub(super) changes: Vec<(u32, State)>,
    #[borsh(deserialize_with = "recorded_height")]
    pub(super) searched: Option<Height>,
}

/// The steps of release 0.2.0 end before this field. Those of 0.3.0 and 0.4.0 have a bare height, which may build on a guess.
fn recorded_height(reader: &mut impl io::Read) -> io::Result<Option<Height>> {
    let mut rest = Vec::new();
    if [0, size_of::<Height>()].contains(&reader.read_to_end(&mut rest)?) {
        Ok(None)
    } else {
        borsh::from_slice(&rest)
    }
}

/// What becomes of a new step.
enum Access {
    /// It stays in memory, as in a dry run.
    Read,
    Write {
        _lock: Locked,
        /// A step that failed may be on the disk or not, so neither its number nor the next can be used.
        has_failed: bool,
    },
}

pub(super) struct Journal {
    folder: PathBuf,
    plan: Plan,
    /// By row.
    states: Vec<State>,
    /// Up to here, no payment that was made in another way stands for a row: whole blocks show none, or a user of release 0.2.0
    /// has said that they are other payouts'.
    disowned: Height,
    /// Up to here, no block holds the payout's own transfer for a row that has no receipt.
    searched: Height,
    /// How many steps are on the disk.
    steps: u32,
    /// That of the last of them.
    checksum: Hash,
    access: Access,
}

impl Journal {
    /// Whether `folder` has a trace of a step, or cannot be read.
    pub(super) fn may_exist(folder: &Path) -> bool {
        last_step(folder).map_or(true, |last| last.is_some())
    }

    /// The plan of the journal in `folder`, if there is one. It must be for `order`.
    pub(super) fn plan_in(folder: &Path, order: &Order) -> Result<Option<Plan>> {
        if last_step(folder)?.is_none() {
            return Ok(None);
        }
        let (plan @ Plan { format, order: found, .. }, _) = read_step(folder, 0, Hash::ZERO)?;
        let name = folder.display();
        ensure!(
            [FORMAT_WITHOUT_ID, FORMAT].contains(&format),
            "{name} was written by another version of this program; use that"
        );
        ensure!(
            found.chain_id == order.chain_id,
            "{name} is of another chain, {}; use its genesis",
            found.chain_id
        );
        ensure!(
            found.sender == order.sender,
            "{name} pays from another account, {}; use its key",
            found.sender
        );
        ensure!(
            found.rows == order.rows,
            "{name} was begun with other lines, or in another order, and some may be paid. Finish it with the file \
             as it was, or with its copy {}, and put new or unpaid lines in another file, with an id and a journal of \
             its own",
            folder.join(ROWS_NAME).display()
        );
        Ok(Some(plan))
    }

    /// Opens a journal to write it, and keeps other runs out. It makes one if there is none.
    pub(super) fn open(folder: &Path, plan: Plan, rows: &[Row]) -> Result<Self> {
        let lock = || -> io::Result<Locked> {
            fs::create_dir_all(folder)?;
            let lock = Locked::try_new(File::create(folder.join("lock"))?)?;
            // A run that was killed may have left a step, or a new folder, that a power cut would still take back.
            File::open(folder)?.sync_all()?;
            for above in folder.canonicalize()?.ancestors().skip(1).filter_map(|it| File::open(it).ok()) {
                // Not every file system above it can be synced.
                let _ = above.sync_all();
            }
            Ok(lock)
        };
        let lock = match lock() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                bail!("another `tidewater pay` is using {}; let it finish", folder.display())
            }
            lock => lock.with_context(|| format!("cannot use {} as a journal", folder.display()))?,
        };
        let mut journal = Self {
            access: Access::Write { _lock: lock, has_failed: false },
            ..Self::read(folder, plan, rows.len())?
        };
        if journal.steps == 0 {
            let path = folder.join(ROWS_NAME);
            files::replace(&path, table::write(rows).as_bytes())
                .with_context(|| format!("cannot write {}", path.display()))?;
            journal.write_step(&plan, &[])?;
        }
        Ok(journal)
    }

    /// Reads a journal, and never changes it on the disk.
    pub(super) fn read(folder: &Path, plan: Plan, rows: usize) -> Result<Self> {
        let mut journal = Self {
            folder: folder.to_owned(),
            plan,
            states: vec![State::Unsigned; rows],
            disowned: 0,
            searched: 0,
            steps: 0,
            checksum: Hash::ZERO,
            access: Access::Read,
        };
        let Some(last) = last_step(folder)? else { return Ok(journal) };
        ensure!(
            journal.read_next::<Plan>()? == plan,
            "{} is the journal of another payout; keep the id, and name another folder with --journal",
            folder.display()
        );
        while journal.steps <= last {
            let step = journal.read_next()?;
            journal.apply(&step)?;
        }
        Ok(journal)
    }

    pub(super) fn folder(&self) -> &Path {
        &self.folder
    }

    /// Fails if a file of receipts is gone, or cut short.
    pub(super) fn check_receipts(&self) -> Result<()> {
        let mut counts = BTreeMap::<u32, usize>::new();
        for state in &self.states {
            if let State::Paid { step, .. } = state {
                *counts.entry(*step).or_default() += 1;
            }
        }
        let answer = if self.plan.began_without_id() { ", with `--claim-unmarked`" } else { "" };
        counts.into_iter().try_for_each(|(step, count)| {
            let path = self.folder.join(receipts_name(step));
            check_lines(&path, count).with_context(|| {
                format!(
                    "cannot read the receipts in {}. Put that file back, or fetch them again: copy 000000.step to an \
                     empty folder, and name that with --journal{answer}",
                    path.display()
                )
            })
        })
    }

    pub(super) fn states(&self) -> &[State] {
        &self.states
    }

    /// Up to this height, a payment that equals a row without a receipt is another payout's, unless it bears our mark.
    pub(super) fn begun(&self) -> Height {
        self.plan.begun.max(self.disowned)
    }

    /// The height up to which the runs that wrote these steps have searched the chain, for every row that is not paid. With
    /// `for_equals`, that is for payments which were made in another way too.
    pub(super) fn searched(&self, for_equals: bool) -> Height {
        // Every run of a payout without an id has had to answer for such payments.
        if for_equals && !self.plan.began_without_id() {
            self.disowned
        } else {
            self.disowned.max(self.searched)
        }
    }

    /// Has the next step say that a search has come to `height`.
    pub(super) fn note_search(&mut self, height: Height, for_equals: bool) {
        self.searched = self.searched.max(height);
        if for_equals && !self.plan.began_without_id() {
            self.disowned = self.disowned.max(height);
        }
    }

    /// Notes that these rows are about to be signed.
    pub(super) fn sign(&mut self, places: &[usize], expires: Height) -> Result<()> {
        let is_free = |&place: &usize| matches!(self.states[place], State::Unsigned | State::Expired(_));
        assert!(places.iter().all(is_free), "a row that may be paid is never signed again");
        self.record(places.iter().map(|&place| (place as u32, State::Signed(expires))).collect(), &[])
    }

    /// Saves what [`Self::note_search`] was told.
    pub(super) fn save_search(&mut self) -> Result<()> {
        self.record(Vec::new(), &[])
    }

    /// Notes proven outcomes, and saves the receipts.
    pub(super) fn settle(&mut self, paid: &[(usize, Receipt)], expired: &[(usize, Height)]) -> Result<()> {
        let step = self.steps;
        let states = paid.iter().zip(1..).map(|((place, receipt), line)| {
            let (expires, height) = (receipt.transfer.payment.expires, receipt.block.header.height);
            (*place as u32, State::Paid { expires, height, step, line })
        });
        let expired = expired.iter().map(|&(place, at)| (place as u32, State::Expired(at)));
        let changes = Vec::from_iter(states.chain(expired));
        if changes.is_empty() { Ok(()) } else { self.record(changes, paid) }
    }

    fn record(&mut self, changes: Vec<(u32, State)>, paid: &[(usize, Receipt)]) -> Result<()> {
        let step = Step { disowned: self.disowned, changes, searched: Some(self.searched) };
        self.write_step(&step, paid)?;
        self.apply(&step)
    }

    fn apply(&mut self, step: &Step) -> Result<()> {
        (self.disowned, self.searched) = (step.disowned, step.searched.unwrap_or_default());
        for &(place, state) in &step.changes {
            *self.states.get_mut(place as usize).context("the journal names a row that the file lacks")? =
                state;
        }
        Ok(())
    }

    fn write_step(&mut self, value: &impl BorshSerialize, paid: &[(usize, Receipt)]) -> Result<()> {
        let has_failed = match &mut self.access {
            Access::Read => return Ok(()),
            Access::Write { has_failed, .. } => has_failed,
        };
        ensure!(
            !std::mem::replace(has_failed, true),
            "an earlier write to {} has failed",
            self.folder.display()
        );
        // Where locks do not work, as on some network disks, this stops a second run.
        let (path, body) = (step_path(&self.folder, self.steps), encode(value));
        ensure!(!path.exists(), "another `tidewater pay` has written {}", path.display());
        if !paid.is_empty() {
            let path = self.folder.join(receipts_name(self.steps));
            save_receipts(&path, paid).with_context(|| format!("cannot write {}", path.display()))?;
        }
        let checksum = checksum(self.checksum, self.steps, &body);
        tidewater_node::files::create(&path, &[&checksum.0[..], &body].concat(), 0o666)
            .with_context(|| format!("cannot write {}", path.display()))?;
        (self.steps, self.checksum, *has_failed) = (self.steps + 1, checksum, false);
        Ok(())
    }

    fn read_next<T: BorshDeserialize>(&mut self) -> Result<T> {
        let (value, checksum) = read_step(&self.folder, self.steps, self.checksum)?;
        (self.steps, self.checksum) = (self.steps + 1, checksum);
        Ok(value)
    }
}

pub(super) fn checksum(before: Hash, step: u32, body: &[u8]) -> Hash {
    Hash::of(&[&before.0, &step.to_le_bytes(), body])
}

/// Reads the step that follows the checksum `before`, and gives its own too.
fn read_step<T: BorshDeserialize>(folder: &Path, step: u32, before: Hash) -> Result<(T, Hash)> {
    let path = step_path(folder, step);
    let read = || match fs::read(&path)?.split_first_chunk() {
        Some((sum, body)) if *sum == checksum(before, step, body).0 => {
            Ok((borsh::from_slice(body)?, Hash(*sum)))
        }
        _ => bail!("it is damaged, or a backup was copied over the journal instead of into an empty folder"),
    };
    read().with_context(|| {
        format!(
            "cannot read {}, so it is not known which lines are paid. Put that file back, or run with the same --id and \
             a new folder for --journal. If release 0.2.0 began the payout, first copy 000000.step there",
            path.display()
        )
    })
}

/// What a killed run left at `path` has no step, so nothing refers to it.
fn save_receipts(path: &Path, paid: &[(usize, Receipt)]) -> io::Result<()> {
    fs::create_dir_all(files::folder_of(path))?;
    let mut file = BufWriter::with_capacity(1 << 20, File::create(path)?);
    for (_, receipt) in paid {
        serde_json::to_writer(&mut file, receipt)?;
        file.write_all(b"\n")?;
    }
    file.flush().and_then(|()| files::sync(path))
}

fn check_lines(path: &Path, count: usize) -> Result<()> {
    let (mut file, mut line) = (BufReader::new(File::open(path)?), Vec::new());
    for _ in 0..count {
        line.clear();
        file.read_until(b'\n', &mut line)?;
        ensure!(line.ends_with(b"\n"), "it is cut short");
    }
    Ok(())
}

fn is_absent(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
}

pub(super) fn step_path(folder: &Path, step: u32) -> PathBuf {
    folder.join(format!("{step:06}.step"))
}

/// Where the receipts of `step` are, within the journal.
pub(super) fn receipts_name(step: u32) -> String {
    format!("receipts/{step:06}.jsonl")
}

/// The highest step of which `folder` has a trace. Receipts are saved just before their own step, and so vouch for the one
/// before it.
fn last_step(folder: &Path) -> Result<Option<u32>> {
    let highest = |folder: &Path, suffix: &str| match fs::read_dir(folder) {
        Ok(mut entries) => entries.try_fold(None, |highest, entry| {
            let number =
                entry?.file_name().to_str().and_then(|it| it.strip_suffix(suffix)?.parse::<u32>().ok());
            Ok(highest.max(number))
        }),
        Err(error) if is_absent(&error) => Ok(None),
        Err(error) => Err(error),
    };
    let highest = |folder: &Path, suffix| {
        highest(folder, suffix).with_context(|| format!("cannot read {}", folder.display()))
    };
    let vouched = highest(&folder.join("receipts"), ".jsonl")?.map(|step| step.saturating_sub(1));
    Ok(highest(folder, ".step")?.max(vouched))
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::TestChain;
    use tidewater_chain::{Address, FinalityProof, Header};

    use super::super::plan::PayoutId;
    use super::*;

    fn plan() -> Plan {
        let order = Order::new(Hash::ZERO, Address([1; 32]), &[]);
        Plan::new(order, PayoutId::new(&order, 0, 150, 0)).unwrap()
    }

    fn open(folder: &Path) -> Journal {
        let row = |line| Row {
            line,
            address: Address([2; 32]),
            tag: None,
            amount: 5.try_into().unwrap(),
            reference: None,
        };
        Journal::open(folder, plan(), &[row(1), row(2)]).unwrap()
    }

    #[test]
    fn a_step_that_is_cut_off_or_changed_anywhere_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let mut journal = open(folder.path());
        journal.sign(&[0, 1], 150).unwrap();
        journal.settle(&[], &[(1, 150)]).unwrap();
        let read = || Journal::read(folder.path(), plan(), 2).map(|it| it.states);
        for path in (0..journal.steps).map(|step| step_path(folder.path(), step)) {
            let whole = fs::read(&path).unwrap();
            for at in 0..whole.len() {
                let mut changed = whole.clone();
                changed[at] ^= 1;
                for bytes in [&whole[..at], &changed] {
                    fs::write(&path, bytes).unwrap();
                    assert!(read().is_err(), "{} at {at}", path.display());
                }
            }
            fs::write(&path, whole).unwrap();
        }
        assert_eq!(read().unwrap(), [State::Signed(150), State::Expired(150)]);
    }

    #[test]
    fn only_a_height_that_was_recorded_counts_as_searched() {
        let folder = tempfile::tempdir().unwrap();
        let searched = || Journal::read(folder.path(), plan(), 2).unwrap().searched(false);
        let mut journal = open(folder.path());
        // As release 0.4.0 wrote it, after a payment by hand with a long life.
        let by_hand = State::Paid { expires: 9000, height: 40, step: 1, line: 1 };
        journal.write_step(&(0_u64, vec![(0_u32, by_hand)], 8744_u64), &[]).unwrap();
        assert_eq!(searched(), 0);
        journal.note_search(150, false);
        journal.sign(&[1], 406).unwrap();
        assert_eq!(searched(), 150);
    }

    #[test]
    fn steps_from_before_and_after_a_restore_are_not_read_as_one_journal() {
        let folder = tempfile::tempdir().unwrap();
        let first = step_path(folder.path(), 1);
        let read = || Journal::read(folder.path(), plan(), 2);
        open(folder.path()).sign(&[0], 150).unwrap();
        let backup = fs::read(&first).unwrap();
        fs::remove_file(&first).unwrap();
        for (place, expires) in [(0, 500), (1, 900)] {
            open(folder.path()).sign(&[place], expires).unwrap();
        }
        assert_eq!(read().unwrap().states, [State::Signed(500), State::Signed(900)]);
        fs::write(&first, backup).unwrap();
        assert!(read().is_err());
    }

    #[test]
    fn a_step_that_failed_but_is_on_the_disk_keeps_its_receipts() {
        let (folder, chain) = (tempfile::tempdir().unwrap(), TestChain::new(&[1]));
        let receipt = |amount| Receipt {
            transfer: chain.transfer(0, 1, amount, 0, 150),
            index: 0,
            path: Vec::new(),
            block: FinalityProof {
                header: Header::GENESIS,
                descendants: Vec::new(),
                finality: chain.finality(Header::GENESIS.id(&chain.chain.id())),
            },
        };
        let mut journal = open(folder.path());
        journal.sign(&[0, 1], 150).unwrap();
        let before = (journal.steps, journal.checksum);
        journal.settle(&[(0, receipt(1))], &[]).unwrap();
        let path = folder.path().join(receipts_name(before.0));
        let saved = fs::read(&path).unwrap();
        // As when the sync fails after the step is linked into place.
        (journal.steps, journal.checksum) = before;
        assert!(journal.settle(&[(1, receipt(2))], &[]).is_err());
        assert_eq!(fs::read(&path).unwrap(), saved);
        // A failing disk may hide the step for a while.
        fs::remove_file(step_path(folder.path(), before.0)).unwrap();
        assert!(journal.settle(&[(1, receipt(2))], &[]).is_err());
        assert_eq!(fs::read(&path).unwrap(), saved);
    }
}
