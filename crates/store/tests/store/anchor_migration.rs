//! A start takes over from the anchors of release 0.1.0, and retires them.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, lchown, symlink};
use std::path::{Path, PathBuf};

use tidewater_chain::{Hash, Record};
use tidewater_store::{Error, Owner};
use xxhash_rust::xxh3::xxh3_64_with_seed as checksum;

use crate::anchor::open;
use crate::world::{Backup, Memory, World, append};

/// Where a mark says that it vouches for nothing.
const IS_LEFT_BEHIND: usize = 16;
const FOLDER_ID: usize = 18;
const MARK_BYTES: usize = 24;

struct Upgrade {
    world: World,
    memory: Memory,
    owner: Owner,
    usual: PathBuf,
}

impl Upgrade {
    /// A validator that has voted. Tests share a genesis, so each has a number of its own.
    fn new() -> Self {
        let (world, memory) = (World::new(8, 1), Memory::new());
        let usual =
            |validator| PathBuf::from(format!("/dev/shm/tidewater-{}-{validator}", world.test.chain.id()));
        let validator = (1000..).find(|&validator| File::create_new(usual(validator)).is_ok()).unwrap();
        let it = Self { owner: memory.owner(validator), usual: usual(validator), world, memory };
        it.vote(1);
        it
    }

    fn vote(&self, height: u64) {
        let mut store = open(&self.world, &self.owner).unwrap();
        append(&mut store, &[Record::Trust, Record::Vote(self.world.vote(height))]);
        store.log.sync().unwrap();
    }

    fn anchor(&self) -> PathBuf {
        self.owner.anchor(self.world.test.chain.id())
    }

    fn seed(&self, is_on_device: bool) -> u64 {
        let boot = (!is_on_device).then(|| fs::read("/proc/sys/kernel/random/boot_id").unwrap());
        checksum(&borsh::to_vec(&(self.world.test.chain.id(), self.owner.validator, boot)).unwrap(), 0)
    }

    /// Writes the anchor's mark to `path`, as release 0.1.0 did.
    fn copy_mark(&self, path: &Path, is_on_device: bool) {
        let label = fs::read(self.world.path("label")).unwrap();
        let (_chain, salt): (Hash, u64) = borsh::BorshDeserialize::deserialize(&mut &label[..]).unwrap();
        let folder = (checksum(&[], salt) as u32).to_le_bytes();
        let mark = &[&fs::read(self.anchor()).unwrap()[..FOLDER_ID], &folder, &[0; 2]].concat()[..];
        fs::write(path, [mark, &checksum(mark, self.seed(is_on_device)).to_le_bytes()].concat()).unwrap();
    }

    /// As if release 0.1.0 had cast the votes so far.
    fn move_mark(&self, path: &Path, is_on_device: bool) {
        self.copy_mark(path, is_on_device);
        fs::remove_file(self.anchor()).unwrap();
    }

    /// The link that release 0.1.0 left to a named anchor in memory.
    fn link_to(&self, named: &Path) -> PathBuf {
        let file = named.metadata().unwrap();
        let link = self.usual.with_extension(format!("for-1-2-{:x}-{:x}", file.dev(), file.ino()));
        symlink(named, &link).unwrap();
        link
    }

    /// The link by which release 0.1.0 noted a user of the key.
    fn take_turn(&self, number: u64) -> PathBuf {
        let memory = rustix::fs::statvfs("/dev/shm").unwrap().f_fsid;
        let memory = if memory == 0 { self.seed(false) } else { memory }.to_le_bytes();
        let secret =
            Hash::of(&[&self.owner.former_secret.0, self.usual.to_str().unwrap().as_bytes(), &memory]);
        let proof = Hash::of(&[&secret.0, &number.to_le_bytes()]);
        let link = self.usual.with_extension(format!("turn-{number}-{proof}"));
        symlink(&self.usual, &link).unwrap();
        link
    }

    fn is_anchored(&self) -> bool {
        open(&self.world, &self.owner).unwrap().recovered.is_anchored
    }

    #[track_caller]
    fn takes_over_from(&self, former: &Path) {
        assert!(self.is_anchored() && self.is_anchored(), "it waits for its operator");
        assert_eq!(fs::read(former).unwrap()[IS_LEFT_BEHIND], 1, "the old anchor still vouches");
    }
}

impl Drop for Upgrade {
    fn drop(&mut self) {
        let files = fs::read_dir("/dev/shm").unwrap().flatten().map(|entry| entry.path());
        let kin = files.filter(|file| *file != self.usual && file.with_extension("") == self.usual);
        kin.chain([self.usual.clone()]).for_each(|file| drop(fs::remove_file(file)));
    }
}

#[test]
fn an_upgrade_takes_over_from_the_usual_anchor_or_a_spare() {
    for ending in ["", "5e5e"] {
        let it = Upgrade::new();
        it.take_turn(0);
        it.move_mark(&it.usual.with_extension(ending), false);
        it.takes_over_from(&it.usual.with_extension(ending));
    }
}

#[test]
fn an_upgrade_takes_over_from_a_named_anchor_whether_or_not_the_config_still_names_it() {
    for (is_on_device, is_in_config) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut it = Upgrade::new();
        let named = it.memory.path().join("named");
        it.move_mark(&named, is_on_device);
        it.owner.former_anchor = is_in_config.then(|| named.clone());
        match (is_on_device, is_in_config) {
            (false, _) => drop(it.link_to(&named)),
            (true, false) => {
                fs::write(it.world.path("anchored-at"), named.to_str().unwrap()).unwrap();
                symlink(&named, it.usual.with_extension("for-1-2-device")).unwrap();
            }
            (true, true) => {}
        }
        it.takes_over_from(&named);
        assert!(!it.world.path("anchored-at").exists());
    }
}

#[test]
fn an_upgrade_finds_out_a_restored_folder_and_refuses_init() {
    let it = Upgrade::new();
    let backup = Backup::of_all(&it.world);
    it.vote(2);
    it.move_mark(&it.usual, false);
    let init = tidewater_store::init_as(Some(&it.owner), it.memory.path().join("new"), &it.world.test.chain);
    assert!(matches!(init, Err(Error::HasVoted(_))));
    backup.restore();
    assert!(open(&it.world, &it.owner).unwrap().was_found_old);
}

#[test]
fn an_upgrade_does_not_believe_a_named_anchor_whose_link_is_down_or_gone() {
    for is_gone in [false, true] {
        let mut it = Upgrade::new();
        let named = it.memory.path().join("named");
        it.move_mark(&named, false);
        if !is_gone {
            fs::rename(it.link_to(&named), it.usual.with_extension("for-1-2-none")).unwrap();
        }
        it.owner.former_anchor = Some(named);
        assert!(!it.is_anchored());
    }
}

#[test]
fn an_upgrade_does_not_believe_an_anchor_after_a_change_of_user() {
    let it = Upgrade::new();
    it.move_mark(&it.usual, false);
    (0..2).for_each(|number| drop(it.take_turn(number)));
    assert!(!it.is_anchored());
}

#[test]
fn an_upgrade_waits_for_the_anchor_of_another_user_of_the_key_but_not_for_a_stranger() {
    let it = Upgrade::new();
    it.move_mark(&it.usual, false);
    let (turn, forged) = (it.take_turn(0), it.usual.with_extension(format!("turn-1-{}", Hash::ZERO)));
    symlink(&it.usual, &forged).unwrap();
    if [&turn, &forged].iter().try_for_each(|link| lchown(link, Some(4321), None)).is_err() {
        return eprintln!("skipped: this user cannot give a file away");
    }
    assert!(matches!(open(&it.world, &it.owner), Err(Error::AnchorUnfit { .. })));
    lchown(turn, Some(0), None).unwrap();
    it.takes_over_from(&it.usual);
}

#[test]
fn the_new_anchor_vouches_for_no_copy_after_the_old_release_has_voted_again() {
    let it = Upgrade::new();
    let (backup, before) = (Backup::of_all(&it.world), fs::read(it.anchor()).unwrap());
    it.vote(2);
    it.copy_mark(&it.usual, false);
    fs::write(it.anchor(), before).unwrap();
    backup.restore();
    assert!(!it.is_anchored() && !it.is_anchored(), "an old log is anchored");
}

/// The key may have voted on another folder, between two reboots.
#[test]
fn an_upgrade_does_not_believe_a_device_that_only_the_data_folder_names() {
    let it = Upgrade::new();
    let named = it.memory.path().join("named");
    it.move_mark(&named, true);
    fs::write(it.world.path("anchored-at"), named.to_str().unwrap()).unwrap();
    assert!(!it.is_anchored());
    assert_eq!(fs::read(named).unwrap()[IS_LEFT_BEHIND], 1, "the old anchor still vouches");
}

/// This does what that release does at its start. Its own anchor may then be cleared away.
#[test]
fn the_old_release_can_find_and_withdraw_the_new_anchor() {
    let it = Upgrade::new();
    let noted = fs::read_to_string(it.world.path("anchored-in-memory-at")).unwrap();
    let mut mark = fs::read(&noted).unwrap();
    let seal = |mark: &[u8]| checksum(mark, it.seed(false)).to_le_bytes();
    assert_eq!(mark.split_off(MARK_BYTES), seal(&mark));
    mark[IS_LEFT_BEHIND] = 1;
    fs::write(noted, [&mark[..], &seal(&mark)].concat()).unwrap();
    assert!(!it.is_anchored());
}

/// The operator may then go back to the old release, which could not find the new anchor.
#[test]
fn an_upgrade_that_cannot_note_the_new_anchor_leaves_both_as_they_were() {
    let it = Upgrade::new();
    it.move_mark(&it.usual, false);
    let (before, note) = (fs::read(&it.usual).unwrap(), it.world.path("anchored-in-memory-at"));
    fs::remove_file(&note).and_then(|()| fs::create_dir(&note)).unwrap();
    assert!(open(&it.world, &it.owner).is_err());
    assert_eq!([fs::read(&it.usual).unwrap(), fs::read(it.anchor()).unwrap()], [before, vec![0; 32]]);
}

/// That user could not withdraw the new anchor.
#[test]
fn a_start_waits_for_the_anchor_of_another_user_who_has_run_the_old_release_since() {
    let it = Upgrade::new();
    if lchown(it.take_turn(0), Some(4321), None).is_err() {
        return eprintln!("skipped: this user cannot give a file away");
    }
    assert!(matches!(open(&it.world, &it.owner), Err(Error::AnchorUnfit { .. })));
}

#[test]
fn a_false_init_by_the_old_release_does_not_cost_the_true_log_its_anchor() {
    let (it, other) = (Upgrade::new(), Memory::new());
    let (owner, chain) = (other.owner(it.owner.validator), &it.world.test.chain);
    let truth = fs::read(it.anchor()).unwrap();
    tidewater_store::init_as(Some(&owner), other.path().join("new"), chain).unwrap();
    fs::copy(owner.anchor(chain.id()), it.anchor()).unwrap();
    it.copy_mark(&it.usual, false);
    fs::write(it.anchor(), truth).unwrap();
    it.takes_over_from(&it.usual);
}

#[test]
fn an_upgrade_does_not_start_beside_the_old_release_or_without_its_device() {
    let mut it = Upgrade::new();
    let running = File::open(&it.usual).unwrap();
    let running = tidewater_lock::Locked::wait(running).unwrap();
    assert!(matches!(open(&it.world, &it.owner), Err(Error::AnchorInUse(_))));
    drop(running);
    it.owner.former_anchor = Some("/mnt/unmounted/anchor".into());
    assert!(matches!(open(&it.world, &it.owner), Err(Error::FormerAnchor { .. })));
}

#[test]
fn a_signing_state_from_before_a_downgrade_is_forgotten() {
    let it = Upgrade::new();
    open(&it.world, &it.owner).unwrap().log.signing_file().unwrap().write(&Default::default()).unwrap();
    it.move_mark(&it.usual, false);
    let recovered = open(&it.world, &it.owner).unwrap().recovered;
    assert_eq!((recovered.is_anchored, recovered.signing), (true, None));
}
