//! A note, outside the data folder and every backup of it, of where the log ended when it was last synced.
//!
//! A folder that was rolled back looks sound, and peers cannot always tell. But no vote leaves before the anchor is past
//! it, so a log that reaches its anchor has all that was sent.
//!
//! That rests on one rule: **no run of a key votes without updating the anchor that a later run believes.** So a key has
//! one anchor on a machine, whatever its user, config or data folder, and does not run without the lock on it.

mod disk;
mod former;
mod lock;
mod machine;
mod note;
mod place;
mod signing;
mod tally;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_chain::{Hash, SigningState, ValidatorId};

use self::former::FormerAnchors;
pub use self::lock::AnchorLock;
pub use self::machine::former_machine;
pub use self::signing::SigningFile;
use crate::error::{Context, Error, Result};
use crate::folder::Folder;
use crate::head::{HEAD_BYTES, Head};
use crate::reads::PAGE_BYTES;
use crate::seal::checksum;
use crate::segments::{Position, Segments};

/// The machine's folder of anchors.
pub const ANCHORS: &str = "/run/tidewater";

/// Memory that every user can write to.
pub const SHARED_MEMORY: &str = "/dev/shm";

const BYTES: usize = 32;

/// So much of the log's end is hashed, to tell it from a copy that has since grown as long.
pub(crate) const TAIL_BYTES: usize = PAGE_BYTES as usize;

/// The validator whose votes a data folder holds.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Owner {
    /// Its place in the genesis.
    pub validator: ValidatorId,
    /// The folder of its anchor. It must be the same for every run of the key, so no setting may choose it.
    pub anchors: PathBuf,
    /// Whether that folder is on a device that is never restored. If so, the anchor outlasts a reboot.
    pub is_on_device: bool,
    /// Whether that device may be the data folder's own, which is then never rolled back. The anchor is sealed to its serial.
    pub is_sealed_to_disk: bool,
    /// Something that only its key gives.
    pub secret: Hash,
}

impl Owner {
    /// A validator whose anchor is in the folder `anchors` until the next reboot.
    pub fn new(validator: ValidatorId, anchors: PathBuf) -> Self {
        Self { validator, anchors, is_on_device: false, is_sealed_to_disk: false, secret: Hash::ZERO }
    }

    /// The file of its anchor.
    pub fn anchor(&self, chain: Hash) -> PathBuf {
        self.anchors.join(format!("{chain}-{}", self.validator))
    }

    /// Tells its key from the others that have had its index, and gives no secret away.
    fn key_id(&self) -> u64 {
        checksum(0, &Hash::of(&[b"tidewater/tally", &self.secret.0]).0)
    }

    /// How long ago its anchor last followed a log with votes. That is for ever, if it shows none.
    pub fn absence(&self, chain: Hash) -> Duration {
        let since_vote = || {
            let (file, mut bytes) = (place::options().open(self.anchor(chain)).ok()?, [0; BYTES]);
            std::io::Read::read_exact(&mut &file, &mut bytes).ok().filter(|()| Mark::shows_vote(&bytes))?;
            file.metadata().ok()?.modified().ok()?.elapsed().ok()
        };
        since_vote().unwrap_or(Duration::MAX)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Mark {
    end: Position,
    tail: Digest,
    /// A log has been seen to go on without it, or to have no fence. It can still show a copy to be old, but no more.
    is_left_behind: bool,
    has_voted: bool,
    /// Tells the log from one of another folder, which may long since have dropped the bytes before `end`.
    folder: u32,
}

/// The checksums of a log's last bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Digest {
    bytes: u32,
    /// Of the frames' heads among them, or zero if there are none. Each head has its body's checksum, so this outlasts damage to a body.
    heads: u32,
}

impl Digest {
    /// That of the `tail` of a log that has this `end`.
    fn of(salt: u64, tail: &[u8], end: Position) -> Self {
        let places = (end - tail.len() as Position..).zip(tail.windows(HEAD_BYTES));
        let heads = places.filter(|&(at, bytes)| Head::decode(salt, at, bytes).is_some());
        let heads = heads.fold(0, |so_far, (_, bytes)| checksum(so_far, bytes));
        Self { bytes: checksum(salt, tail) as u32, heads: heads as u32 }
    }
}

impl Mark {
    /// This needs no seal. A key that has voted has done so for good, however old the `bytes` that show it.
    fn shows_vote(mut bytes: &[u8]) -> bool {
        Self::deserialize(&mut bytes).is_ok_and(|mark| mark.has_voted)
    }
}

/// What an anchor says of a log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// It is the very log that was last synced.
    Whole,
    /// It is a copy, and lacks what came later.
    Old,
    /// There is no anchor, the log has gone on without it, or either cannot be read.
    Unknown,
}

/// What an anchor is claimed for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// To follow a new log, which says that its validator has signed nothing.
    Init,
    Run,
}

pub(crate) struct Anchor {
    pub(crate) lock: Arc<AnchorLock>,
    pub(crate) signing: Arc<SigningFile>,
    /// The data folder, until it has been told that this machine's anchor follows it.
    unnoted: Option<PathBuf>,
    salt: u64,
    /// The log's last bytes as we wrote them, for its files may be swapped under us.
    tail: Vec<u8>,
    follows: bool,
    /// The bytes that it marks could not be read, so the verdict is left to a later start.
    is_undecided: bool,
    /// Whether it also says that the log which it follows is whole.
    vouches: bool,
    has_voted: bool,
}

impl Anchor {
    pub(crate) fn claim(owner: &Owner, folder: &Folder, purpose: Purpose) -> Result<Self> {
        let lock = Arc::new(AnchorLock::take(owner, folder, purpose)?);
        let former = FormerAnchors::find(folder, &lock)?;
        let vote = lock.shows_vote().then_some(&lock.place.path).or(former.with_vote());
        // Before anything changes, so that a refusal costs nothing and can be repeated.
        if let (Purpose::Init, Some(path)) = (purpose, vote) {
            return Err(Error::HasVoted(path.clone()));
        }
        let has_voted = vote.is_some();
        let signing = SigningFile::open(&lock)?;
        if purpose == Purpose::Init {
            signing.write(&SigningState::default())?;
        }
        former.retire(folder, has_voted)?;
        note::replace(&folder.dir, &lock.place)?;
        Ok(Self {
            lock,
            signing: Arc::new(signing),
            unnoted: Some(folder.dir.clone()),
            salt: folder.label.salt,
            tail: Vec::new(),
            follows: purpose == Purpose::Init,
            is_undecided: false,
            vouches: true,
            has_voted,
        })
    }

    /// Where this log ended at its last sync, if it vouches for all up to there. Nothing beyond has been relied on.
    pub(crate) fn vouched_end(&self, segments: &Segments) -> Result<Option<Position>> {
        let mark = self.lock.mark().filter(|it| it.folder == folder_id(self.salt) && !it.is_left_behind);
        let Some(Mark { end, tail, .. }) = mark else { return Ok(None) };
        Ok(tail_of(segments, end)?.filter(|it| Digest::of(self.salt, it, end) == tail).map(|_| end))
    }

    /// Judges a log that has been synced up to its `watermark` at least, and goes on to `end`. Follows it if it is whole.
    pub(crate) fn judge(
        &mut self,
        segments: &Segments,
        (watermark, end): (Position, Position),
        has_damage_in_no_pledge: impl FnOnce(Range<Position>) -> Result<bool>,
    ) -> Result<Verdict> {
        // What a log that was cut short lacks will read as zeros, once it has gone on.
        let length = end.min(TAIL_BYTES as Position);
        self.tail = segments.read(end - length, length as usize)?.or_fail().context("read", &segments.dir)?;
        self.tail.resize(length as usize, 0);
        let Some(mark) = self.lock.mark() else { return Ok(Verdict::Unknown) };
        let found = tail_of(segments, mark.end)?.map(|tail| Digest::of(self.salt, &tail, mark.end));
        let mut is_same = found.map(|it| it.bytes == mark.tail.bytes);
        // After damage that has touched no pledge, the heads can show that it is the same log, but not that it is another.
        let hashed = mark.end.saturating_sub(TAIL_BYTES as Position)..mark.end;
        if is_same != Some(true) && has_damage_in_no_pledge(hashed)? {
            is_same = found.filter(|it| it.heads != 0 && it.heads == mark.tail.heads).map(|_| true);
        }
        let is_of_folder = mark.folder == folder_id(self.salt);
        let is_current = is_of_folder && watermark <= mark.end && !mark.is_left_behind;
        Ok(match is_same {
            _ if end < mark.end => Verdict::Old,
            Some(false) => Verdict::Old,
            None if !is_of_folder => Verdict::Old,
            Some(true) if is_current => {
                self.follows = true;
                Verdict::Whole
            }
            None if is_current && found.is_none() && segments.reads.all_read().is_none() => {
                self.is_undecided = true;
                Verdict::Unknown
            }
            _ => self.lock.write(Mark { is_left_behind: true, ..mark }).map(|()| Verdict::Unknown)?,
        })
    }

    /// What the key has signed beyond its log. Unless that `is_whole`, the key may have signed elsewhere, so this is forgotten.
    /// So is a record that is not believed here, for the machine that wrote it would believe it if the anchor's device came back.
    pub(crate) fn signing_state(&self, is_whole: bool) -> Result<Option<SigningState>> {
        let state = self.signing.read().filter(|_| is_whole && self.lock.seeds.can_tell_boots_apart());
        state.map_or_else(|| self.signing.clear().map(|()| None), |state| Ok(Some(state)))
    }

    /// The validator is about to sign on the strength of this log, so from now on no other is whole.
    pub(crate) fn cast(&mut self, vouches: bool) {
        self.bind();
        (self.vouches, self.has_voted) = (vouches || self.vouches, true);
    }

    /// From now on no other log is whole, and this one only if it was.
    pub(crate) fn bind(&mut self) {
        (self.vouches, self.follows) = (self.follows && self.vouches, true);
    }

    /// Whether a later start may yet find the log whole, for nothing has been signed since its unreadable mark.
    pub(crate) fn is_undecided(&self) -> bool {
        self.is_undecided && !self.follows
    }

    /// Peers have shown that the log lacks a vote.
    pub(crate) fn on_revoked(&mut self) {
        self.is_undecided = false;
    }

    pub(crate) fn on_appended(&mut self, bytes: &[u8]) {
        self.tail.extend_from_slice(&bytes[bytes.len().saturating_sub(TAIL_BYTES)..]);
        self.tail.drain(..self.tail.len().saturating_sub(TAIL_BYTES));
    }

    /// To be called after each sync, before anything that waited for it leaves.
    pub(crate) fn follow(&mut self, end: Position) -> Result<()> {
        if !self.follows {
            return Ok(());
        }
        self.unnoted.take().map_or(Ok(()), |dir| machine::note(&dir))?;
        let tail = Digest::of(self.salt, &self.tail, end);
        let (has_voted, folder) = (self.has_voted, folder_id(self.salt));
        self.lock.write(Mark { end, tail, is_left_behind: !self.vouches, has_voted, folder })
    }
}

fn folder_id(salt: u64) -> u32 {
    checksum(salt, &[]) as u32
}

/// There is none if the log lacks those bytes, or they cannot be read.
fn tail_of(segments: &Segments, end: Position) -> Result<Option<Vec<u8>>> {
    let length = end.min(TAIL_BYTES as Position);
    Ok(segments
        .read(end - length, length as usize)?
        .if_read()
        .filter(|tail| tail.len() as Position == length))
}
