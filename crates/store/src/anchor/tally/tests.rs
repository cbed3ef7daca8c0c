//! Tries every short sequence of starts, writes, backups and restores, with a kill or a power cut at any step of them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashSet};

use super::{Count, Log, Name, Names, Tally};
use crate::error::Result;

const KEY: u64 = 7;
const LOGS: [Log; 2] = [Log { file: 1, folder: 1 }, Log { file: 1, folder: 2 }];

/// Whether each name is a copy.
type Listing = BTreeMap<Name, bool>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct File {
    says: Count,
    is_restored: bool,
    is_touched: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Run {
    /// There is none if it was belied.
    says: Option<Count>,
    has_moved: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct World {
    is_on_device: bool,
    /// What each has been since its last sync, of which a power cut leaves any one.
    files: Vec<File>,
    listings: Vec<Listing>,
    run: Option<Run>,
    backups: BTreeSet<(Count, Vec<Name>)>,
    written: BTreeSet<Count>,
    /// Votes have left since the anchor last said these.
    old: BTreeSet<Count>,
    /// This run's marks that the anchor has held since the names were synced.
    recent: BTreeSet<Count>,
    /// The limits of the design: those that were recent in a power cut, or whose log a restore has left with no name at all.
    forgotten: BTreeSet<Count>,
}

impl World {
    fn file(&self) -> File {
        *self.files.last().unwrap()
    }

    fn listing(&self) -> &Listing {
        self.listings.last().unwrap()
    }

    fn sync_file(&mut self) {
        self.files = vec![self.file()];
    }

    fn sync_names(&mut self) {
        let says = self.file().says;
        self.listings = vec![self.listing().clone()];
        self.recent.retain(|&it| it == says);
    }

    /// Runs the real tally. Gives the world after each step of it.
    fn steps(&self, act: impl FnOnce(&mut Tally<Steps>, Steps)) -> Vec<Self> {
        let worlds = RefCell::new(vec![self.clone()]);
        let those = |copy| Vec::from_iter(self.listing().iter().filter(|it| *it.1 == copy).map(|it| *it.0));
        let has_moved = self.run.as_ref().is_some_and(|it| it.has_moved);
        let (names, copies) = (those(false), those(true));
        act(&mut Tally { kept: Steps(&worlds), key: KEY, names, copies, has_moved }, Steps(&worlds));
        worlds.into_inner()
    }

    fn start(&self) -> Vec<Self> {
        let File { says, is_touched, .. } = self.file();
        self.steps(|tally, steps| {
            let is_belied = tally.belies(says, is_touched);
            steps.take(Self::sync_file);
            tally.settle(says, is_belied).unwrap();
            steps.take(|it| {
                it.recent.clear();
                it.run = Some(Run { says: (!is_belied).then_some(says), has_moved: false });
            });
        })
    }

    fn write(&self, says: Option<Count>, next: Count) -> Vec<Self> {
        let worlds = self.steps(|tally, steps| {
            steps.take(|it| it.run = None);
            let store = || {
                steps.take(|it| {
                    it.files.push(File { says: next, is_restored: false, is_touched: false });
                    it.written.insert(next);
                    it.recent.extend((says != Some(next)).then_some(next));
                });
                steps.take(Self::sync_file);
                Ok(())
            };
            tally.write(says, next, store).unwrap();
            steps.take(|it| {
                it.old = BTreeSet::from_iter(it.written.iter().copied().filter(|&it| it != next));
                it.run = Some(Run { says: Some(next), has_moved: tally.has_moved });
            });
        });
        worlds[1..].into()
    }

    fn restore(&self, (says, names): &(Count, Vec<Name>), tool: [bool; 3]) -> Self {
        let ([keeps_times, brings_names, deletes], mut it) = (tool, self.clone());
        let (brought, mut listing) = (if brings_names { &names[..] } else { &[] }, self.listing().clone());
        listing.retain(|name, _| !deletes || brought.contains(name));
        for &name in brought {
            listing.entry(name).or_insert(true);
        }
        it.forgotten.extend(self.written.iter().filter(|it| listing.keys().all(|name| name.log != it.log)));
        it.files = vec![File { says: *says, is_restored: true, is_touched: keeps_times }];
        it.listings = vec![listing];
        it
    }

    fn power_cuts(&self) -> impl Iterator<Item = Self> {
        let left = self.files.iter().flat_map(|file| self.listings.iter().map(move |names| (file, names)));
        left.filter(|_| self.is_on_device).map(|(file, names)| Self {
            files: vec![*file],
            listings: vec![names.clone()],
            run: None,
            recent: BTreeSet::new(),
            forgotten: &self.forgotten | &self.recent,
            ..self.clone()
        })
    }

    fn backed_up(mut self) -> Self {
        self.backups.insert((self.file().says, Vec::from_iter(self.listing().keys().copied())));
        self
    }

    /// A backup is made after each of them, and the validator may be killed.
    fn successors(&self) -> Vec<Self> {
        let mut worlds = Vec::new();
        if let Some(Run { says, .. }) = self.run {
            let (last, sum) = (self.file().says, self.written.len() as u64 + 1);
            let other = LOGS[usize::from(last.log == LOGS[0])];
            let places =
                [(last.log, last.end + 2), (last.log, last.end), (last.log, last.end - 1), (other, 20)];
            let nexts = places.map(|(log, end)| Count { log, end, sum });
            worlds.extend(nexts.into_iter().chain(says).flat_map(|next| self.write(says, next)));
        } else {
            worlds.extend(self.start());
        }
        let stopped = Self { run: None, ..self.clone() };
        for backup in &self.backups {
            worlds.extend((0..8).map(|bits| stopped.restore(backup, [1, 2, 4].map(|bit| bits & bit != 0))));
        }
        let cuts = Vec::from_iter(worlds.iter().flat_map(Self::power_cuts));
        Vec::from_iter(worlds.into_iter().chain(cuts).map(Self::backed_up))
    }

    fn check(&self) {
        let File { says, is_restored, is_touched } = self.file();
        self.steps(|tally, _| {
            if tally.belies(says, is_touched) {
                assert!(is_restored, "a sound anchor is belied: {self:#?}");
            } else {
                let is_excused = self.forgotten.contains(&says);
                assert!(!self.old.contains(&says) || is_excused, "an old anchor vouches: {self:#?}");
            }
        });
    }
}

#[derive(Clone, Copy)]
struct Steps<'a>(&'a RefCell<Vec<World>>);

impl Steps<'_> {
    fn take(self, step: impl FnOnce(&mut World)) {
        let mut world = self.0.borrow().last().unwrap().clone();
        step(&mut world);
        if !world.is_on_device {
            world.sync_file();
            world.sync_names();
            world.recent.clear();
        }
        self.0.borrow_mut().push(world);
    }

    fn change(self, change: impl FnOnce(&mut Listing)) {
        self.take(|world| {
            let mut listing = world.listing().clone();
            change(&mut listing);
            world.listings.push(listing);
        });
    }
}

impl Names for Steps<'_> {
    fn put(&mut self, old: Option<Name>, name: Name) -> Result<Option<Name>> {
        let world = self.0.borrow().last().unwrap().clone();
        let births =
            world.backups.iter().flat_map(|it| &it.1).chain(world.listing().keys()).map(|it| it.birth);
        let name = Name { birth: old.map_or(births.max().unwrap_or(0) + 1, |it| it.birth), ..name };
        self.change(|listing| {
            listing.retain(|&it, _| Some(it) != old);
            listing.insert(name, false);
        });
        Ok(Some(name))
    }

    fn remove(&mut self, name: Name) {
        self.change(|listing| listing.retain(|&it, _| it != name));
    }

    fn sync(&mut self) -> Result<()> {
        self.take(World::sync_names);
        Ok(())
    }
}

/// It begins with a validator that has just started on an anchor of release 0.2.0.
fn explore(is_on_device: bool, depth: usize) {
    let says = Count { log: LOGS[0], end: 20, sum: 1 };
    let first = World {
        is_on_device,
        files: vec![File { says, is_restored: false, is_touched: false }],
        listings: vec![Listing::new()],
        run: None,
        backups: BTreeSet::new(),
        written: [says].into(),
        old: BTreeSet::new(),
        recent: BTreeSet::new(),
        forgotten: BTreeSet::new(),
    };
    let mut worlds = HashSet::from([first.start().pop().unwrap().backed_up()]);
    for left in (0..depth).rev() {
        let next = worlds.iter().flat_map(World::successors).inspect(World::check);
        worlds = next.filter(|_| left > 0).collect();
    }
}

#[test]
fn a_tally_in_memory_belies_every_old_anchor_and_no_sound_one() {
    explore(false, 4);
}

#[test]
fn a_tally_on_a_device_belies_every_old_anchor_and_no_sound_one_across_power_cuts() {
    explore(true, 4);
}
