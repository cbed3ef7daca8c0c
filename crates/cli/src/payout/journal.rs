//! What a payout has signed, and what came of it.
//!
//! A journal is a folder of numbered steps. Each is a file that appears whole or not at all, is on the disk before anything
//! that it tells of is sent, and is never changed. So there is no torn end to repair, and any damage is an error.
//! Each checksum covers the one before, so steps from before and after a restore cannot be mixed.
//!
//! The user's state folder has a copy of step 0. Only that tells a journal which has lost every step from a new one.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::{Address, Chain, Hash, Height, Payment, Receipt, Reference};

use crate::files;
use crate::table::{Row, reference_cell};

const FORMAT: u16 = 4;
/// A copy of the rows, for a user whose file has since been sorted, edited or lost.
const ROWS_NAME: &str = "begun-with.csv";
const HALF_NAME: usize = size_of::<Hash>() / 2;

/// Where one row stands. It is signed again only after it is `Expired`, so at most one of its transfers can ever take effect.
#[derive(Debug, Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) enum State {
    Unsigned,
    /// A transfer with this last height may have left.
    Signed(Height),
    /// The row is proven to be unpaid up to that height, and that transfer cannot pay it.
    Expired(Height),
    /// Its receipt is on that line, from 1, of the receipts of that step.
    Paid {
        expires: Height,
        height: Height,
        step: u32,
        line: u32,
    },
}

/// Step 0, which ties a journal to one payout.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Plan {
    format: u16,
    chain_id: Hash,
    sender: Address,
    /// The hash of the rows, which does not depend on how the file was saved.
    rows: Hash,
    /// Random. It gives each row that has no reference one of its own, and tells this journal's steps from another's.
    salt: Hash,
    /// A proven height from before anything was signed. Equal payments up to there are other payouts'.
    begun: Height,
    /// The last height of the first [period](super::periods).
    first_expiry: Height,
    /// What the copy of this step was named when the payout began, which a move of the journal does not change.
    first_name: Hash,
}

impl Plan {
    pub(super) fn new(chain_id: Hash, sender: Address, rows: &[Row]) -> Self {
        let add = |before: Hash, row: &Row| {
            Hash::of(&[&before.0, &encode(&(row.address, row.amount, row.reference))])
        };
        Self {
            format: FORMAT,
            chain_id,
            sender,
            rows: rows.iter().fold(Hash::ZERO, add),
            salt: Hash(rand::random()),
            begun: 0,
            first_expiry: 0,
            first_name: Hash::ZERO,
        }
    }

    /// The name of the copy of this step for the journal in `folder`. Its first half follows from the folder alone.
    fn spare_name(&self, folder: &Path) -> Option<Hash> {
        let mut name = folder_name(folder)?;
        let whole = Hash::of(&[&encode(&(self.chain_id, self.sender, self.rows)), &name.0]);
        name.0[HALF_NAME..].copy_from_slice(&whole.0[HALF_NAME..]);
        Some(name)
    }
}

/// The same for every way to spell the path of `folder`.
fn folder_name(folder: &Path) -> Option<Hash> {
    // It may be gone, and so may some of the folders above it.
    let path = std::path::absolute(folder).ok()?;
    let resolve = |above: &Path| Some(above.canonicalize().ok()?.join(path.strip_prefix(above).ok()?));
    let path = PathBuf::from_iter(path.ancestors().find_map(resolve)?.components());
    Some(Hash::of(&[path.as_os_str().as_encoded_bytes()]))
}

fn spares_folder() -> Option<PathBuf> {
    Some(crate::checked::state_folder()?.join("payouts"))
}

/// Where a copy of step 0 is kept, if the user has a home.
fn spare_folder(name: Hash) -> Option<PathBuf> {
    Some(spares_folder()?.join(name.to_string()))
}

fn existing_spare(name: Hash) -> Option<PathBuf> {
    spare_folder(name).filter(|spare| step_path(spare, 0).exists())
}

/// Every later step.
#[derive(BorshSerialize, BorshDeserialize)]
struct Step {
    disowned: Height,
    changes: Vec<(u32, State)>,
}

pub(super) struct Journal {
    folder: PathBuf,
    plan: Plan,
    /// By row.
    states: Vec<State>,
    /// See [`Self::disown`].
    disowned: Height,
    /// How many steps are on the disk.
    steps: u32,
    /// That of the last of them.
    checksum: Hash,
    _lock: Option<File>,
}

impl Journal {
    /// The folder with the copy of step 0, if this same payout has ever begun under `folder`.
    pub(super) fn remains(folder: &Path, plan: &Plan) -> Option<PathBuf> {
        plan.spare_name(folder).and_then(existing_spare)
    }

    /// Whether any payout is noted to have begun under `folder`. It takes no key, table or chain.
    pub(super) fn is_name_noted(folder: &Path) -> bool {
        let search = || {
            let name = folder_name(folder)?.to_string();
            let mut spares = fs::read_dir(spares_folder()?).ok()?.flatten();
            spares.find(|it| it.file_name().to_string_lossy().starts_with(&name[..2 * HALF_NAME]))
        };
        search().is_some()
    }

    /// Whether anything may have been sent under the journal in `folder`.
    pub(super) fn may_have_begun(folder: &Path) -> bool {
        last_step(folder).map_or(true, |last| last.is_some())
    }

    /// Opens a journal to write it, and keeps other runs out. It may be new.
    pub(super) fn open(folder: &Path, plan: Plan, rows: usize) -> Result<Self> {
        let lock = || -> io::Result<File> {
            fs::create_dir_all(folder)?;
            let lock = File::create(folder.join("lock"))?;
            lock.try_lock().map_err(|error| match error {
                TryLockError::Error(error) => error,
                TryLockError::WouldBlock => io::ErrorKind::WouldBlock.into(),
            })?;
            // A run that was killed may have left a step, or a new folder, that a power cut would still take back.
            File::open(folder)?.sync_all()?;
            for above in folder.canonicalize()?.ancestors().skip(1).filter_map(|it| File::open(it).ok()) {
                // Not every file system above it can be synced.
                let _ = above.sync_all();
            }
            Ok(lock)
        };
        match lock() {
            Ok(lock) => Ok(Self { _lock: Some(lock), ..Self::read(folder, plan, rows)? }),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                Err(crate::failure::Failure::unfinished(anyhow::anyhow!(
                    "another `tidewater pay` is using {}; let it finish",
                    folder.display()
                )))
            }
            Err(error) => Err(error).with_context(|| format!("cannot use {} as a journal", folder.display())),
        }
    }

    /// Gives a journal without steps its step 0 back, from its [`Self::remains`].
    pub(super) fn recover(mut self, remains: &Path) -> Result<Self> {
        if !self.has_begun() {
            self.plan = Self::read(remains, self.plan.clone(), 0)?.plan;
            self.write_step(&self.plan.clone())?;
        }
        Ok(self)
    }

    /// Reads a journal, and changes nothing.
    pub(super) fn read(folder: &Path, plan: Plan, rows: usize) -> Result<Self> {
        let mut journal = Self {
            folder: folder.to_owned(),
            plan,
            states: vec![State::Unsigned; rows],
            disowned: 0,
            steps: 0,
            checksum: Hash::ZERO,
            _lock: None,
        };
        let Some(last) = last_step(folder).with_context(|| format!("cannot read {}", folder.display()))?
        else {
            return Ok(journal);
        };
        let (found, given, name) = (journal.read_step::<Plan>()?, &journal.plan, folder.display());
        ensure!(found.format == FORMAT, "{name} was written by another version of this program; use that");
        ensure!(
            found.chain_id == given.chain_id,
            "{name} is of another chain, {}; use its genesis",
            found.chain_id
        );
        ensure!(
            found.sender == given.sender,
            "{name} pays from another account, {}; use its key",
            found.sender
        );
        ensure!(
            found.rows == given.rows,
            "{name} was begun with other lines, or in another order, and some may be paid. Finish it with the file \
             as it was, or with its copy {}, and put new or unpaid lines in another file, with a journal of its own",
            folder.join(ROWS_NAME).display()
        );
        journal.plan = found;
        while journal.steps <= last {
            let step = journal.read_step()?;
            journal.apply(&step)?;
        }
        Ok(journal)
    }

    pub(super) fn states(&self) -> &[State] {
        &self.states
    }

    pub(super) fn has_begun(&self) -> bool {
        self.steps > 0
    }

    /// Whether another journal has begun these same rows in this folder, or in the one where this began. A search would miss the
    /// references that it gave them.
    pub(super) fn is_superseded(&self) -> Result<bool> {
        let spares = [Self::remains(&self.folder, &self.plan), existing_spare(self.plan.first_name)];
        for spare in spares.into_iter().flatten() {
            if Self::read(&spare, self.plan.clone(), 0)?.plan.salt != self.plan.salt {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Up to this height, a payment that equals a row without a receipt is another payout's.
    pub(super) fn begun(&self) -> Height {
        self.plan.begun.max(self.disowned)
    }

    /// Takes the user's word that nothing up to `height` has paid the unpaid rows. The next step keeps it. No row may be signed.
    pub(super) fn disown(&mut self, height: Height) {
        self.disowned = self.disowned.max(height);
    }

    pub(super) fn first_expiry(&self) -> Height {
        self.plan.first_expiry
    }

    /// The height up to which the runs that wrote these steps had searched the chain, for every row that is not paid.
    pub(super) fn searched(&self, chain: &Chain) -> Height {
        let expiry = |state: &State| match *state {
            State::Unsigned => 0,
            State::Signed(expires) | State::Expired(expires) | State::Paid { expires, .. } => expires,
        };
        let latest = self.states.iter().map(expiry).max().unwrap_or_default();
        (chain.first_height_for(latest) - 1).max(self.begun())
    }

    /// Makes a new journal ready for its first step.
    pub(super) fn prepare(&mut self, rows: &[Row], begun: Height, first_expiry: Height) -> Result<()> {
        let first_name = self.plan.spare_name(&self.folder).unwrap_or(Hash::ZERO);
        self.plan = Plan { begun, first_expiry, first_name, ..self.plan };
        let path = self.folder.join(ROWS_NAME);
        let write = || -> Result<()> {
            let mut table = csv::Writer::from_path(&path)?;
            // With the amount last, no reference can be taken for more of its digits.
            table.write_record(["address", "reference", "amount"])?;
            for row in rows {
                let reference = row.reference.as_ref().map(reference_cell).unwrap_or_default();
                table.write_record([row.address.to_string(), reference, row.amount.to_string()])?;
            }
            Ok(table.into_inner()?.sync_all()?)
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    /// The payment of the row at `place`. It follows from the journal, so it is the same transfer however often it is signed.
    pub(super) fn payment(&self, place: usize, row: &Row, expires: Height) -> Payment {
        let reference = row.reference.unwrap_or_else(|| {
            let hash = Hash::of(&[&self.plan.salt.0, &(place as u64).to_le_bytes()]);
            Reference(*hash.0.first_chunk().expect("a hash has 32 bytes"))
        });
        Payment {
            sender: self.plan.sender,
            receiver: row.address,
            amount: row.amount.get(),
            reference,
            expires,
        }
    }

    /// Notes that these rows are about to be signed.
    pub(super) fn sign(&mut self, places: &[usize], expires: Height) -> Result<()> {
        let is_free = |&place: &usize| matches!(self.states[place], State::Unsigned | State::Expired(_));
        assert!(places.iter().all(is_free), "a row that may be paid is never signed again");
        if !self.has_begun() {
            self.write_step(&self.plan.clone())?;
        }
        if self.steps == 1 {
            self.copy_plan()?;
        }
        self.record(places.iter().map(|&place| (place as u32, State::Signed(expires))).collect())
    }

    /// Notes a journal that was moved or copied under its new name too.
    pub(super) fn note_name(&self) -> Result<()> {
        match self.has_begun() && Self::remains(&self.folder, &self.plan).is_none() {
            true => self.copy_plan(),
            false => Ok(()),
        }
    }

    /// Copies step 0 to the state folder. A home that cannot be written, such as a service's, stops no payout. But it is an error
    /// if an earlier journal's copy may be left, for a search by that salt would miss this one's transfers.
    fn copy_plan(&self) -> Result<()> {
        let bytes = fs::read(step_path(&self.folder, 0))?;
        let failure = match self.plan.spare_name(&self.folder).and_then(spare_folder) {
            None => io::Error::other("there is no home folder"),
            Some(folder) => {
                let path = step_path(&folder, 0);
                let write = || {
                    fs::create_dir_all(&folder)?;
                    files::replace(&path, &bytes)?;
                    files::sync(&folder)
                };
                let Err(error) = write() else { return Ok(()) };
                ensure!(
                    path.metadata().is_err_and(|it| is_absent(&it)),
                    "cannot write {}: {error}; mend that, or set XDG_STATE_HOME to another folder",
                    path.display()
                );
                error
            }
        };
        crate::output::note(&format!(
            "warning: cannot note this payout outside its journal ({failure}), so the loss of the whole journal would \
             go unnoticed; set XDG_STATE_HOME to a folder that can be written"
        ));
        Ok(())
    }

    /// Notes proven outcomes, and saves the receipts.
    pub(super) fn settle(&mut self, paid: &[(usize, Receipt)], expired: &[(usize, Height)]) -> Result<()> {
        let step = self.steps;
        let path = self.folder.join(receipts_name(step));
        let save = || {
            fs::create_dir_all(files::folder_of(&path))?;
            // What a killed run left under this name has no step, so nothing refers to it.
            let mut file = BufWriter::with_capacity(1 << 20, File::create(&path)?);
            for (_, receipt) in paid {
                serde_json::to_writer(&mut file, receipt)?;
                file.write_all(b"\n")?;
            }
            file.flush().and_then(|()| files::sync(&path))
        };
        if !paid.is_empty() {
            save().with_context(|| format!("cannot write {}", path.display()))?;
        }
        let paid = paid.iter().zip(1..).map(|((place, receipt), line)| {
            let (expires, height) = (receipt.transfer.payment.expires, receipt.block.header.height);
            (*place as u32, State::Paid { expires, height, step, line })
        });
        self.record(
            paid.chain(expired.iter().map(|&(place, at)| (place as u32, State::Expired(at)))).collect(),
        )
    }

    fn record(&mut self, changes: Vec<(u32, State)>) -> Result<()> {
        if changes.is_empty() {
            return Ok(());
        }
        let step = Step { disowned: self.disowned, changes };
        self.write_step(&step)?;
        self.apply(&step)
    }

    fn apply(&mut self, step: &Step) -> Result<()> {
        self.disowned = step.disowned;
        for &(place, state) in &step.changes {
            *self.states.get_mut(place as usize).context("the journal names a row that the file lacks")? =
                state;
        }
        Ok(())
    }

    fn next_checksum(&self, body: &[u8]) -> Hash {
        Hash::of(&[&self.checksum.0, &self.steps.to_le_bytes(), body])
    }

    /// It fails if the step exists. So where locks do not work, as on some network disks, a second run stops before it sends.
    fn write_step(&mut self, value: &impl BorshSerialize) -> Result<()> {
        let (path, body) = (step_path(&self.folder, self.steps), encode(value));
        let checksum = self.next_checksum(&body);
        tidewater_node::files::create(&path, &[&checksum.0[..], &body].concat(), 0o666)
            .with_context(|| format!("cannot write {}", path.display()))?;
        (self.steps, self.checksum) = (self.steps + 1, checksum);
        Ok(())
    }

    /// Reads the next one.
    fn read_step<T: BorshDeserialize>(&mut self) -> Result<T> {
        let path = step_path(&self.folder, self.steps);
        let mut read = || match fs::read(&path)?.split_first_chunk() {
            Some((sum, body)) if *sum == self.next_checksum(body).0 => {
                (self.steps, self.checksum) = (self.steps + 1, Hash(*sum));
                Ok(borsh::from_slice(body)?)
            }
            _ => bail!(
                "it is damaged, or a backup was copied over the journal instead of into an empty folder"
            ),
        };
        read().with_context(|| {
            format!(
                "cannot read {}, so it is not known which lines are paid. Put that file back, or check the sender's \
                 statement before you pay any of them again",
                path.display()
            )
        })
    }
}

fn is_absent(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
}

fn step_path(folder: &Path, step: u32) -> PathBuf {
    folder.join(format!("{step:06}.step"))
}

/// Where the receipts of `step` are, within the journal.
pub(super) fn receipts_name(step: u32) -> String {
    format!("receipts/{step:06}.jsonl")
}

/// The highest step of which `folder` has a trace. Receipts are saved just before their own step, and so vouch for the one
/// before it.
fn last_step(folder: &Path) -> io::Result<Option<u32>> {
    let highest = |folder: &Path, suffix: &str| match fs::read_dir(folder) {
        Ok(mut entries) => entries.try_fold(None, |highest, entry| {
            let number =
                entry?.file_name().to_str().and_then(|it| it.strip_suffix(suffix)?.parse::<u32>().ok());
            Ok(highest.max(number))
        }),
        Err(error) if is_absent(&error) => Ok(None),
        Err(error) => Err(error),
    };
    let vouched = highest(&folder.join("receipts"), ".jsonl")?.map(|step| step.saturating_sub(1));
    Ok(highest(folder, ".step")?.max(vouched))
}

fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

#[test]
fn a_step_that_is_cut_off_or_changed_anywhere_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let plan = Plan::new(Hash::ZERO, Address([1; 32]), &[]);
    let mut journal = Journal::open(folder.path(), plan.clone(), 2).unwrap();
    journal.sign(&[0, 1], 150).unwrap();
    journal.settle(&[], &[(1, 150)]).unwrap();
    let read = || Journal::read(folder.path(), plan.clone(), 2).map(|it| it.states);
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
fn steps_from_before_and_after_a_restore_are_not_read_as_one_journal() {
    let folder = tempfile::tempdir().unwrap();
    let (plan, first) = (Plan::new(Hash::ZERO, Address([1; 32]), &[]), step_path(folder.path(), 1));
    let read = || Journal::read(folder.path(), plan.clone(), 2);
    read().unwrap().write_step(&plan).unwrap();
    read().unwrap().record(vec![(0, State::Signed(150))]).unwrap();
    let backup = fs::read(&first).unwrap();
    fs::remove_file(&first).unwrap();
    for (place, expires) in [(0, 500), (1, 900)] {
        read().unwrap().record(vec![(place, State::Signed(expires))]).unwrap();
    }
    assert_eq!(read().unwrap().states, [State::Signed(500), State::Signed(900)]);
    fs::write(&first, backup).unwrap();
    assert!(read().is_err());
}
