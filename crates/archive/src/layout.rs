//! How an epoch's volumes are coded, and who keeps each of their shares.
//!
//! A volume is coded once, for the committee of its own epoch. Lay that committee and a later one each along the line from 0 to 1, by
//! stake and in the order of member numbers. **A later member keeps every share that its stretch overlaps.** The shares of any 40% of
//! the later stake then cover 40% of the line, and so decode.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use tidewater_chain::{Chain, Committee, Epoch, EpochNumber, Height, ValidatorId};

use crate::Code;

/// Names one of a volume's shares: the validator that it was coded for.
pub type ShareId = ValidatorId;

/// Each of `keepers` with each share that it keeps of the volumes that were `coded` for a committee, along the line.
pub fn overlaps(coded: &Committee, keepers: &Committee) -> Vec<(ValidatorId, ShareId)> {
    fn ends(of: &Committee, scale: u64) -> impl Iterator<Item = (ValidatorId, u128)> {
        of.by_member().scan(0, move |end, id| {
            *end += u128::from(of.stake(id)) * u128::from(scale);
            Some((id, *end))
        })
    }
    let (mut shares, mut stretches) =
        (ends(coded, keepers.total()).peekable(), ends(keepers, coded.total()).peekable());
    let mut pairs = Vec::new();
    while let Some((&(keeper, keeper_end), &(share, share_end))) = stretches.peek().zip(shares.peek()) {
        pairs.push((keeper, share));
        stretches.next_if(|_| keeper_end <= share_end);
        shares.next_if(|_| share_end <= keeper_end);
    }
    pairs
}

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

/// For all the volumes of one epoch.
pub(crate) struct Layout {
    /// Whose stake they are coded for.
    pub(crate) committee: Arc<Committee>,
    pub(crate) code: Code,
    pub(crate) first_height: Height,
    /// The committees that may hold their shares, the latest first.
    pub(crate) keepers: Vec<(EpochNumber, Arc<Committee>)>,
    /// The shares that we are to hold.
    pub(crate) due: BTreeSet<ShareId>,
    roster: OnceLock<Arc<Committee>>,
    sources: OnceLock<BTreeSet<(ValidatorId, ShareId)>>,
}

impl Layout {
    pub(crate) fn new(chain: &Chain, epoch: &Epoch, era: Era, me: ValidatorId) -> Self {
        let numbers = (epoch.number.max(era.settled)..=epoch.number.max(era.latest)).rev();
        let mut layout = Self {
            committee: epoch.committee.clone(),
            code: Code::new(&epoch.committee),
            first_height: epoch.first_height,
            keepers: numbers.filter_map(|it| Some((it, chain.epoch(it.into())?.committee.clone()))).collect(),
            due: BTreeSet::new(),
            roster: OnceLock::new(),
            sources: OnceLock::new(),
        };
        let present = layout.keepers.iter().filter(|(number, _)| *number == era.present);
        layout.due =
            present.flat_map(|(_, it)| layout.shares_in(it, me)).chain(layout.shares_of(me)).collect();
        layout
    }

    fn shares_in(&self, keepers: &Committee, keeper: ValidatorId) -> BTreeSet<ShareId> {
        overlaps(&self.committee, keepers).into_iter().filter(|it| it.0 == keeper).map(|it| it.1).collect()
    }

    /// What `keeper` keeps in the last committee that has it.
    pub(crate) fn shares_of(&self, keeper: ValidatorId) -> BTreeSet<ShareId> {
        let last = self.keepers.iter().find(|(_, it)| it.contains(keeper));
        last.map(|(_, it)| self.shares_in(it, keeper)).unwrap_or_default()
    }

    /// Whether `keeper` is in no committee from the `present` epoch on.
    pub(crate) fn has_left(&self, keeper: ValidatorId, present: EpochNumber) -> bool {
        !self.keepers.iter().take_while(|(number, _)| *number >= present).any(|(_, it)| it.contains(keeper))
    }

    /// The latest epoch, and its committee.
    pub(crate) fn latest(&self) -> (EpochNumber, &Committee) {
        (self.keepers[0].0, &self.keepers[0].1)
    }

    /// All the keepers, weighed for draws.
    pub(crate) fn roster(&self) -> &Arc<Committee> {
        self.roster
            .get_or_init(|| Committee::union(&Vec::from_iter(self.keepers.iter().rev().map(|it| &it.1))))
    }

    /// Each keeper with each share that it may hold.
    pub(crate) fn sources(&self) -> impl Iterator<Item = (ValidatorId, ShareId)> {
        let all = || self.keepers.iter().flat_map(|(_, it)| overlaps(&self.committee, it)).collect();
        self.sources.get_or_init(all).iter().copied()
    }

    /// Those of them from which `me` could copy `share`.
    pub(crate) fn sources_of(&self, share: ShareId, me: ValidatorId) -> Vec<(ValidatorId, ShareId)> {
        self.sources().filter(|it| it.1 == share && it.0 != me).collect()
    }

    /// Whether any other committee than its own keeps them.
    pub(crate) fn is_handed_on(&self) -> bool {
        self.keepers[0].1.id() != self.committee.id()
    }
}
