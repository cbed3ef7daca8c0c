//! What every part of the archivist works with.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use rand_chacha::ChaCha8Rng;
use tidewater_chain::{
    Chain, Committee, Epoch, EpochNumber, Finality, FinalityProof, Hash, Header, Height, ValidatorId,
    ValidatorSet, Verifier,
};
use tidewater_rotor::Time;

use crate::layout::{Era, Layout};
use crate::policy::{CALLS_AHEAD, MAX_PROOF_HEADERS, MOST_VOLUMES_AHEAD, SWAMPED_COST};
use crate::{Code, Counter, Custody, Dealer, Disk, Message, Outlook, Output};

/// Volume `v` holds the blocks from height `v * volume_blocks + 1` on.
pub type Volume = u64;

/// How many blocks make a volume of `chain`. With a quarter of the replay window, a transfer lies in one of five,
/// and every snapshot is of a volume's last block.
pub fn volume_blocks(chain: &Chain) -> Height {
    chain.rules(0).volume_blocks()
}

/// The hash of the block at `height`, if our disk has that block, its child or its hash outside the shares.
pub(crate) fn held_hash(chain_id: &Hash, disk: &dyn Disk, height: Height) -> Option<Hash> {
    let own = disk.header(height).map(|header| header.id(chain_id));
    own.or_else(|| Some(disk.header(height + 1)?.parent))
        .map(|block| block.hash)
        .or_else(|| disk.final_hash(height))
}

/// What changes only with the committee.
pub(crate) struct Terms {
    pub(crate) chain: Arc<Chain>,
    pub(crate) verifier: Arc<dyn Verifier>,
    pub(crate) me: ValidatorId,
    /// That, and the ids of our member's other keys.
    pub(crate) own_ids: Vec<ValidatorId>,
    pub(crate) retained: Height,
    era: Era,
    /// The members whose shards we make up for.
    excused: ValidatorSet,
    dealer: RefCell<Dealer>,
    layouts: RefCell<BTreeMap<EpochNumber, Arc<Layout>>>,
}

impl Terms {
    pub(crate) fn new(
        chain: Arc<Chain>,
        verifier: Arc<dyn Verifier>,
        me: ValidatorId,
        retained: Height,
    ) -> Self {
        let member = chain.epochs().filter_map(|it| it.committee.member(me)).last();
        let ids = chain.epochs().filter_map(|it| it.committee.validator_of(member?));
        let mut own_ids = Vec::from_iter([me].into_iter().chain(ids.filter(|&id| id != me)));
        own_ids.dedup();
        let era = Era { latest: chain.latest_epoch().number, ..Era::default() };
        let (excused, dealer, layouts) = Default::default();
        Self { chain, verifier, me, own_ids, retained, era, excused, dealer, layouts }
    }

    pub(crate) fn era(&self) -> Era {
        self.era
    }

    pub(crate) fn enter(&mut self, era: Era) {
        self.era = era;
        self.layouts.get_mut().clear();
    }

    pub(crate) fn excuse(&mut self, members: ValidatorSet) {
        if members != self.excused {
            self.excused = members;
            self.layouts.get_mut().clear();
        }
    }

    pub(crate) fn is_excusing(&self) -> bool {
        self.excused.iter().next().is_some()
    }

    /// The epoch whose committee is to keep the archive.
    pub(crate) fn latest(&self) -> &Epoch {
        self.chain.epoch(self.era.latest.into()).expect("a chain forgets no epoch")
    }

    /// Whether the committee of the block at `height` has retired, so that its certificates alone prove nothing.
    pub(crate) fn is_retired(&self, height: Height) -> bool {
        self.chain.is_retired(self.chain.epoch_at_height(height))
    }

    pub(crate) fn has_retirement(&self) -> bool {
        self.is_retired(1)
    }

    /// How `volume` is coded, and who keeps it.
    pub(crate) fn layout(&self, volume: Volume) -> Arc<Layout> {
        // Only a succession begins within a volume, which its committee then has to code.
        let epoch = self.chain.epoch_at_height(*self.heights(volume).end());
        let (dealer, view) = (&mut *self.dealer.borrow_mut(), (self.era, &self.excused));
        let new = || Arc::new(Layout::new((&self.chain, dealer), epoch, view, self.me));
        self.layouts.borrow_mut().entry(epoch.number).or_insert_with(new).clone()
    }

    /// The members who gain shards of earlier volumes as the epoch with this `number` begins.
    pub(crate) fn heirs(&self, number: EpochNumber) -> BTreeSet<ValidatorId> {
        let (epochs, mut codes) =
            (Vec::from_iter(self.chain.epochs().take(number as usize + 1)), BTreeSet::new());
        let [.., before, after] = epochs[..] else { return BTreeSet::new() };
        let is_new_code = |it: &&&Epoch| Code::shards_needed(it).is_some_and(|needed| codes.insert(needed));
        let heirs = epochs[..number as usize].iter().filter(is_new_code).flat_map(|coded| {
            let [had, has] = [before, after].map(|keepers| {
                let table = self.dealer.borrow_mut().table(&self.chain, coded, keepers);
                BTreeSet::from_iter(table.iter().flat_map(|&(id, run)| run.shares().map(move |it| (id, it))))
            });
            Vec::from_iter(has.difference(&had).map(|it| it.0))
        });
        heirs.collect()
    }

    /// All who may keep any share. Their weights only share out attention.
    pub(crate) fn roster(&self) -> Arc<Committee> {
        self.layout(0).roster().clone()
    }

    /// How many volumes may be sent for beyond the one in hand.
    pub(crate) fn volumes_ahead(&self) -> usize {
        (CALLS_AHEAD / self.roster().count()).min(MOST_VOLUMES_AHEAD)
    }

    /// The volume of a block above the genesis.
    pub(crate) fn volume_of(&self, height: Height) -> Volume {
        height.saturating_sub(1) / volume_blocks(&self.chain)
    }

    /// A peer may name any volume, so this saturates.
    pub(crate) fn heights(&self, volume: Volume) -> RangeInclusive<Height> {
        let blocks = volume_blocks(&self.chain);
        let before = volume.saturating_mul(blocks);
        before.saturating_add(1)..=before.saturating_add(blocks)
    }
}

/// For the length of one call.
pub(crate) struct Context<'a> {
    pub(crate) terms: &'a Terms,
    pub(crate) now: Time,
    pub(crate) outlook: Outlook,
    pub(crate) disk: &'a mut dyn Disk,
    pub(crate) rng: &'a mut ChaCha8Rng,
    pub(crate) out: &'a mut Vec<Output>,
}

impl Context<'_> {
    /// The first block from `height` on that we hold whole, or will.
    pub(crate) fn next_whole(&self, height: Height) -> Height {
        // In this order, or a leap in between would hide what it has left behind.
        let first = self.disk.first();
        let left = self.disk.left_behind().into_iter().find(|blocks| blocks.end > height);
        left.map_or(first, |blocks| blocks.start).max(height)
    }

    /// A block's header and its own certificates from our log, for one who can do without those that cannot be read.
    pub(crate) fn entry(&self, height: Height) -> Option<(Header, Option<Finality>)> {
        Some((self.disk.header(height)?, self.disk.certificates(height).flatten()))
    }

    /// A block's proof from our own disk.
    pub(crate) fn proof(&self, height: Height) -> Option<FinalityProof> {
        let mut headers = Vec::new();
        for height in (height..=self.disk.tip()).take(MAX_PROOF_HEADERS) {
            let (header, finality) = self.entry(height)?;
            headers.push(header);
            if let Some(finality) = finality {
                return Some(FinalityProof { header: headers.remove(0), descendants: headers, finality });
            }
        }
        None
    }

    /// The blocks of `volume` that we hold whole, though they are before the log's first: left behind by a leap, rescued or sampled.
    pub(crate) fn remnants(&self, volume: Volume) -> Vec<Height> {
        let (first, left) = (self.disk.first(), self.disk.left_behind());
        let is_held =
            |height: &Height| left.iter().any(|it| it.contains(height)) || self.is_outside_log(*height);
        self.terms.heights(volume).take_while(|&height| height < first).filter(is_held).collect()
    }

    /// The volume that the next final block belongs to. All before it are complete.
    pub(crate) fn open_volume(&self) -> Volume {
        self.terms.volume_of(self.disk.tip() + 1)
    }

    /// Whether all of a volume's blocks are held outside the log.
    pub(crate) fn is_rescued(&self, volume: Volume) -> bool {
        self.terms.heights(volume).all(|height| self.is_outside_log(height))
    }

    fn is_outside_log(&self, height: Height) -> bool {
        self.disk.next_rescued(height) == Some(height) || self.disk.is_sampled(height)
    }

    pub(crate) fn custody(&self, volume: Volume) -> Custody {
        let (first, last) = self.terms.heights(volume).into_inner();
        if first >= self.disk.first() {
            let has_left = !(self.terms.chain.epochs().skip(self.terms.era.present as usize))
                .any(|it| it.committee.contains(self.terms.me));
            // A leaver's validator soon stops serving blocks.
            if has_left { Custody::LeftBehind } else { Custody::Whole }
        } else if self.is_rescued(volume) {
            Custody::LeftBehind
        } else if first > self.disk.base() {
            Custody::Dropped
        } else if self.disk.left_behind().iter().any(|it| it.contains(&first) && it.contains(&last)) {
            Custody::LeftBehind
        } else {
            Custody::PassedOver
        }
    }

    pub(crate) fn send(&mut self, to: ValidatorId, message: Message) {
        self.out.push(Output::Send(to, vec![message]));
    }

    pub(crate) fn count(&mut self, counter: Counter, amount: usize) {
        self.out.push(Output::Count(counter, amount as u64));
    }

    /// What `bytes` on the wire count for. One who is behind has no live blocks to yield to.
    pub(crate) fn cost(&self, bytes: usize) -> usize {
        if self.outlook.is_swamped && !self.outlook.is_behind { bytes * SWAMPED_COST } else { bytes }
    }
}
