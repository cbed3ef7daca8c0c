//! Fetches a certified snapshot from the top of its tree down. No fragment is asked for before its hash is known.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_chain::merkle;
use tidewater_chain::{Hash, Manifest, ValidatorId};
use tidewater_rotor::{Burst, Pacer, Time};

use crate::message::{GROUP, TIER_LEVELS, top_tier};
use crate::sources::Sources;
use crate::{Fragment, Request};

/// A source loses its seat when it has been of no use for so many timeouts.
const TIMEOUTS_PER_SEAT: u32 = 3;

/// A peer has sent a fragment that is not the certified one.
#[derive(Debug, PartialEq, Eq)]
pub struct Lie;

/// A tier, and the index of the fragment above.
type GroupId = (u8, u32);

/// Fragments whose hashes are known, and of which some are missing.
#[derive(Debug)]
struct Group {
    hashes: Vec<Hash>,
    /// A bit for each place.
    missing: u32,
}

#[derive(Debug, Clone, Copy)]
struct Asked {
    peer: ValidatorId,
    places: u32,
    at: Time,
    /// How long its first fragment took.
    answered_after: Option<Duration>,
}

/// A snapshot on its way here.
#[derive(Debug)]
pub struct Download {
    manifest: Manifest,
    /// How long a request may take.
    timeout: Duration,
    /// Those that have come and not been taken, each with its index.
    pages: Vec<(u32, Vec<u8>)>,
    pages_held: u32,
    groups: BTreeMap<GroupId, Group>,
    /// Each group is in one of these two.
    unasked: BTreeSet<GroupId>,
    asked: BTreeMap<GroupId, Asked>,
    sources: Sources,
    pacer: Pacer,
    burst: Burst,
    moved_at: Time,
}

impl Download {
    /// Begins to fetch the snapshot of a `manifest` whose certificate has been verified.
    pub fn new(now: Time, manifest: Manifest, timeout: Duration) -> Self {
        let tier = top_tier(manifest.pages);
        let padding = merkle::depth(manifest.pages as usize)..usize::from(tier) * TIER_LEVELS;
        let top = padding.fold(manifest.root, |hash, _| merkle::node(&hash, &Hash::ZERO));
        let (groups, unasked, asked, sources, pacer, burst) = Default::default();
        let pages = Vec::new();
        let mut download = Self {
            manifest,
            timeout,
            pages,
            pages_held: 0,
            groups,
            unasked,
            asked,
            sources,
            pacer,
            burst,
            moved_at: now,
        };
        download.want((tier, 0), vec![top]);
        download
    }

    /// What it fetches.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// When it began, or a fragment last came.
    pub fn moved_at(&self) -> Time {
        self.moved_at
    }

    /// Whether most of the pages are here.
    pub fn is_half_done(&self) -> bool {
        self.pages_held > self.manifest.pages / 2
    }

    /// Whether all are.
    pub fn is_done(&self) -> bool {
        self.groups.is_empty()
    }

    /// The pages that have come since the last call, each with its index, for an [`crate::Assembly`].
    pub fn take_pages(&mut self) -> impl Iterator<Item = (u32, Vec<u8>)> {
        self.pages.drain(..)
    }

    /// The requests to send now. `draw` gives up to so many peers at random. To be called on every tick.
    pub fn poll(
        &mut self,
        now: Time,
        draw: impl FnOnce(usize) -> Vec<ValidatorId>,
    ) -> Vec<(ValidatorId, Request)> {
        let timeout = self.timeout + self.pacer.grace();
        let overdue = self.asked.iter().filter(|(_, it)| now >= it.at + timeout).map(|(&id, _)| id);
        Vec::from_iter(overdue).into_iter().for_each(|id| self.settle(now, id));
        self.sources.renew(now, timeout * TIMEOUTS_PER_SEAT, draw);
        self.pacer.recount(self.asked.values().map(|it| (it.peer, it.places.count_ones() as usize)));
        let mut requests = Vec::new();
        // The higher tiers go first, for the lower ones wait for them.
        while let Some(&id @ (tier, group)) = self.unasked.last()
            && let Some(Group { missing, .. }) = self.groups.get(&id)
            && let places = self.burst.first_of(*missing)
            && let Some(peer) = self.sources.engage(&mut self.pacer, places.count_ones() as usize)
        {
            self.unasked.remove(&id);
            self.asked.insert(id, Asked { peer, places, at: now, answered_after: None });
            requests.push((peer, Request { height: self.manifest.header.height, tier, group, places }));
        }
        requests
    }

    /// Takes a measure of the way to a peer that has been asked for something. See [`Pacer::on_round_trip`].
    pub fn on_round_trip(&mut self, peer: ValidatorId, round_trip: Duration) {
        self.pacer.on_round_trip(peer, round_trip);
    }

    /// `from` will not answer `request`.
    pub fn on_busy(&mut self, from: ValidatorId, request: Request) {
        self.give_up_on(from, (request.tier, request.group));
    }

    fn give_up_on(&mut self, from: ValidatorId, id: GroupId) {
        if let Some(&Asked { places, .. }) = self.asked.get(&id).filter(|asked| asked.peer == from) {
            self.pacer.on_refused(from, places.count_ones() as usize);
            self.asked.remove(&id);
            self.unasked.insert(id);
        }
    }

    /// Takes a fragment if it is missing, whoever sends it and however late.
    pub fn on_fragment(&mut self, now: Time, from: ValidatorId, fragment: Fragment) -> Result<(), Lie> {
        let (id, place) = ((fragment.tier, fragment.index / GROUP), fragment.index % GROUP);
        let is_wanted = |group: &&mut Group| {
            fragment.height == self.manifest.header.height && group.missing >> place & 1 == 1
        };
        let Some(group) = self.groups.get_mut(&id).filter(is_wanted) else { return Ok(()) };
        if fragment.node(self.manifest.pages) != Some(group.hashes[place as usize]) {
            self.sources.dismiss(from);
            self.give_up_on(from, id);
            return Err(Lie);
        }
        group.missing &= !(1 << place);
        self.moved_at = now;
        self.burst.on_answered();
        // Fragments leave in order, so what has not come before the last is lost.
        let is_last = self.asked.get_mut(&id).filter(|asked| asked.peer == from).is_some_and(|asked| {
            asked.answered_after.get_or_insert(now - asked.at);
            asked.places >> place == 1
        });
        if is_last || group.missing == 0 {
            self.settle(now, id);
        }
        match fragment.tier.checked_sub(1) {
            Some(below) => self.want((below, fragment.index), fragment.hashes()),
            None => {
                self.pages.push((fragment.index, fragment.bytes));
                self.pages_held += 1;
            }
        }
        Ok(())
    }

    fn want(&mut self, id: GroupId, hashes: Vec<Hash>) {
        let missing = u32::MAX >> (GROUP - hashes.len() as u32);
        self.groups.insert(id, Group { hashes, missing });
        self.unasked.insert(id);
    }

    /// Ends the request for a group, if there is one. What is still missing will be asked for again.
    fn settle(&mut self, now: Time, id: GroupId) {
        let missing = self.groups[&id].missing;
        if let Some(Asked { peer, places, answered_after, .. }) = self.asked.remove(&id) {
            let [asked, lacking] = [places, missing & places].map(|it| it.count_ones() as usize);
            match lacking {
                0 => self.burst.on_delivered(),
                _ => self.burst.on_cut_short(now),
            }
            if !self.pacer.on_overdue(peer, asked, lacking)
                && let Some(round_trip) = answered_after
            {
                self.pacer.on_delivered(peer, asked, round_trip);
                self.sources.on_useful(now, peer);
            }
        }
        if missing == 0 {
            self.groups.remove(&id);
            self.unasked.remove(&id);
        } else {
            self.unasked.insert(id);
        }
    }
}
