//! How an epoch's volumes are coded, and who keeps each of their shares now.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use tidewater_chain::{Chain, Committee, Epoch, EpochNumber, Height, ValidatorId, ValidatorSet};

use crate::dealer::overlaps;
use crate::run::Source;
use crate::{Code, Dealer, ShareId, Table};

/// The epochs that decide who keeps what.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Era {
    /// That of our last final block.
    pub(crate) present: EpochNumber,
    /// The last that is known. Its committee is to keep the archive, though it may not have begun.
    pub(crate) latest: EpochNumber,
    /// The last whose committee is known to have taken the archive over. Earlier ones need keep nothing.
    pub(crate) settled: EpochNumber,
}

/// The shards that each member is to adopt.
pub(crate) type Adoptions = BTreeMap<ValidatorId, BTreeSet<ShareId>>;

/// For all the volumes of one epoch.
pub(crate) struct Layout {
    /// That epoch's.
    pub(crate) committee: Arc<Committee>,
    pub(crate) code: Code,
    pub(crate) first_height: Height,
    /// The committees that may hold their shares, the latest first, and the table of each if those are shards.
    pub(crate) keepers: Vec<(EpochNumber, Arc<Committee>)>,
    dealt: Vec<Arc<Table>>,
    /// The shares that we are to hold.
    pub(crate) due: BTreeSet<ShareId>,
    /// Those that any of those committees gives us, if they are shards.
    pub(crate) ever_due: BTreeSet<ShareId>,
    /// Each member's part of the shards of those whom we have excused, and our own.
    pub(crate) adoptions: Adoptions,
    pub(crate) adopted: BTreeSet<ShareId>,
    roster: OnceLock<Arc<Committee>>,
    sources: OnceLock<BTreeSet<Source>>,
}

fn shares_in(table: &Table, is_keeper: impl Fn(ValidatorId) -> bool) -> BTreeSet<ShareId> {
    table.iter().filter(|it| is_keeper(it.0)).flat_map(|it| it.1.shares()).collect()
}

impl Layout {
    pub(crate) fn new(
        (chain, dealer): (&Chain, &mut Dealer),
        epoch: &Epoch,
        (era, excused): (Era, &ValidatorSet),
        me: ValidatorId,
    ) -> Self {
        let numbers = (epoch.number.max(era.settled)..=epoch.number.max(era.latest)).rev();
        let keepers = Vec::from_iter(numbers.filter_map(|it| chain.epoch(it.into())));
        let code = Code::of(epoch);
        let dealt =
            keepers.iter().filter(|_| code.has_shards()).map(|it| dealer.table(chain, epoch, it)).collect();
        let mut layout = Self {
            committee: epoch.committee.clone(),
            code,
            first_height: epoch.first_height,
            keepers: keepers.iter().map(|it| (it.number, it.committee.clone())).collect(),
            dealt,
            due: BTreeSet::new(),
            ever_due: BTreeSet::new(),
            adoptions: Adoptions::new(),
            adopted: BTreeSet::new(),
            roster: OnceLock::new(),
            sources: OnceLock::new(),
        };
        let present = keepers.iter().position(|it| it.number == era.present);
        let due = present.into_iter().flat_map(|place| shares_in(&layout.table(place), |it| it == me));
        layout.due = due.chain(layout.shares_of(me)).collect();
        if layout.code.has_shards() {
            layout.ever_due = layout.dealt.iter().flat_map(|table| shares_in(table, |it| it == me)).collect();
            layout.adoptions = layout.share_out(excused);
            layout.adopted = layout.adoptions.get(&me).cloned().unwrap_or_default();
        }
        layout
    }

    /// Those who are not `absent` share out the shards of those who are, by stake and in the order of member numbers.
    pub(crate) fn share_out(&self, absent: &ValidatorSet) -> Adoptions {
        let vacant = Vec::from_iter(shares_in(&self.table(0), |it| absent.contains(it)));
        let committee = self.latest().1;
        let heard = || committee.by_member().filter(|&it| !absent.contains(it));
        let (all, mut before) = (heard().map(|it| u128::from(committee.stake(it))).sum::<u128>(), 0);
        let place = |stake: u128| (stake * vacant.len() as u128 / all.max(1)) as usize;
        let parts = heard().map(|id| {
            let start = place(before);
            before += u128::from(committee.stake(id));
            (id, BTreeSet::from_iter(vacant[start..place(before)].iter().copied()))
        });
        parts.filter(|it| !it.1.is_empty()).collect()
    }

    /// What `keeper` keeps in the last committee that has it.
    pub(crate) fn shares_of(&self, keeper: ValidatorId) -> BTreeSet<ShareId> {
        let last = self.keepers.iter().position(|(_, it)| it.contains(keeper));
        last.map(|last| shares_in(&self.table(last), |it| it == keeper)).unwrap_or_default()
    }

    /// Whether `keeper` is in no committee from the `present` epoch on.
    pub(crate) fn has_left(&self, keeper: ValidatorId, present: EpochNumber) -> bool {
        !self.keepers.iter().take_while(|(number, _)| *number >= present).any(|(_, it)| it.contains(keeper))
    }

    /// The latest epoch, and its committee.
    pub(crate) fn latest(&self) -> (EpochNumber, &Committee) {
        (self.keepers[0].0, &self.keepers[0].1)
    }

    /// That of the keepers at this `place` among them. One that is not dealt is quicker to work out again than to keep.
    pub(crate) fn table(&self, place: usize) -> Arc<Table> {
        self.dealt
            .get(place)
            .cloned()
            .unwrap_or_else(|| overlaps(&self.committee, &self.keepers[place].1).into())
    }

    /// All the keepers, weighed for draws.
    pub(crate) fn roster(&self) -> &Arc<Committee> {
        self.roster
            .get_or_init(|| Committee::union(&Vec::from_iter(self.keepers.iter().rev().map(|it| &it.1))))
    }

    /// Each keeper with each run of shares that it may hold.
    pub(crate) fn sources(&self) -> impl Iterator<Item = Source> {
        let all = || (0..self.keepers.len()).flat_map(|it| Arc::unwrap_or_clone(self.table(it))).collect();
        self.sources.get_or_init(all).iter().copied()
    }

    /// The keepers from which `me` could copy `share`.
    pub(crate) fn holders_of(&self, share: ShareId, me: ValidatorId) -> BTreeSet<ValidatorId> {
        self.sources().filter(|it| it.1.shares().contains(&share) && it.0 != me).map(|it| it.0).collect()
    }

    /// Whether any other committee than its own keeps them.
    pub(crate) fn is_handed_on(&self) -> bool {
        self.keepers[0].1.id() != self.committee.id()
    }
}
