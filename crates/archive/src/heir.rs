//! Copies the shares that a change of committee has made ours from those who hold them, and deletes those that are ours no more.
//!
//! A copy costs the share's size, where remaking it costs the whole volume. Each cell is checked against the volume's root. If too few
//! come, or only a former committee vouches for that root, the epoch's shares are remade as after a lost disk, until a copy succeeds again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use tidewater_chain::ValidatorId;
use tidewater_rotor::Time;

use crate::catalogue::{Catalogue, Cell, Part, Parts, Pattern};
use crate::context::Context;
use crate::download::{Line, Pace, Throttle};
use crate::gather::Sources;
use crate::library::Library;
use crate::maker::messages_to_all;
use crate::policy::{CHECK_RATE, PATIENCE, READ_COST_BYTES, STRIPE_BYTES, TIMEOUT, time_for};
use crate::rationing::Rationing;
use crate::shelf::Shelf;
use crate::{Counter, Parcel, Run, Space, Volume};

/// How many volumes are copied at once, and how many parcels of each may be on their way.
const COPIES: usize = 8;
const PARCELS_AHEAD: usize = 32;

/// One run's cells of one stripe of the new file.
struct Stretch {
    stripe: u8,
    run: Run,
    pattern: Pattern,
    sources: Sources,
    /// Once they are here, and true.
    cells: Option<Vec<Cell>>,
}

/// A new file in the making, of the shares that we hold and those that we lack.
struct Draft {
    catalogue: Arc<Catalogue>,
    parts: Parts,
    /// About how large it will be.
    bytes: usize,
    /// Its runs, and who may hold each of those that we lack.
    runs: Vec<(Run, Option<BTreeSet<ValidatorId>>)>,
    /// The stretches that are yet to be sent for, by their numbers, and those before them that are yet to be written.
    coming: Range<usize>,
    stretches: VecDeque<Stretch>,
}

#[derive(Default)]
struct Copy {
    /// `None` until the catalogue is here.
    draft: Option<Draft>,
    /// When a request failed, and how many stretches were yet to be sent for. All that were on their way must come within
    /// [`PATIENCE`], or a holder could keep us for ever with one cell now and then.
    failure: Option<(Time, usize)>,
}

impl Copy {
    /// Says whether to give up.
    fn judge(&mut self, now: Time, has_failed: bool) -> bool {
        let (coming, awaited) =
            self.draft.as_ref().map_or((usize::MAX - 1, 1), |it| (it.coming.len(), it.stretches.len()));
        self.failure.take_if(|(_, left)| coming + awaited <= *left);
        has_failed && now >= self.failure.get_or_insert((now, coming)).0 + PATIENCE
    }
}

impl Draft {
    fn new(cx: &mut Context, library: &mut Library, volume: Volume) -> Option<Self> {
        let (catalogue, layout) = (library.catalogue(cx, volume)?, cx.terms.layout(volume));
        let held = library.shelf.held(cx, volume);
        let parts = Parts::from_iter(layout.due.union(&held).map(|&share| (share, Part::default())));
        let mut runs = Vec::<(Run, _)>::new();
        for &share in parts.keys() {
            let holders = (!held.contains(&share)).then(|| layout.holders_of(share, cx.terms.me));
            match runs.last_mut().filter(|_| layout.code.has_shards()) {
                Some((run, same)) if run.shares().end == share && *same == holders => run.count += 1,
                _ => runs.push((Run::one(share), holders)),
            }
        }
        let coming = 0..catalogue.manifest.lengths().len() * runs.len();
        let bytes = catalogue.manifest.gift_bytes(&layout, &layout.due) + cx.disk.size(volume)? as usize;
        Some(Self { catalogue, parts, bytes, runs, coming, stretches: VecDeque::new() })
    }

    /// Sends for the next cells, or reads them from our own file. Says whether any has just failed to come.
    fn fetch(&mut self, cx: &mut Context, shelf: &mut Shelf, line: &mut Line, volume: Volume) -> bool {
        while self.stretches.len() < PARCELS_AHEAD
            && self.stretches.iter().map(|it| it.pattern.parcel_bytes(it.run)).sum::<usize>() < STRIPE_BYTES
            && let Some(number) = self.coming.next()
        {
            let (stripe, &(run, ref holders)) =
                ((number / self.runs.len()) as u8, &self.runs[number % self.runs.len()]);
            let pattern = Pattern::of(cx.terms, &self.catalogue.manifest, stripe).expect("it has the stripe");
            let cells = holders.is_none().then(|| shelf.cells(cx, volume, stripe.into(), run)).flatten();
            let cells = cells.filter(|it| it.len() == run.shares().len());
            let sources = holders.iter().flatten().map(|&holder| (holder, run)).collect();
            let sources = Sources::of_shares(Parcel::Cell(volume, stripe), sources, line);
            self.stretches.push_back(Stretch { stripe, run, pattern, sources, cells });
        }
        let mut has_failed = false;
        for Stretch { pattern, sources, .. } in self.stretches.iter_mut().filter(|it| it.cells.is_none()) {
            let failed = sources.pump(cx, line, 1, |run| (1, Some(pattern.parcel_bytes(run))));
            has_failed |= failed > 0 || sources.are_done();
        }
        has_failed
    }

    /// Writes the cells that are next in the file. Says whether those were the last.
    fn write(&mut self, cx: &mut Context, volume: Volume) -> io::Result<bool> {
        while let Some(cells) = self.stretches.front_mut().and_then(|it| it.cells.take()) {
            for Cell { share, bytes, leaf, path, .. } in cells {
                let part = self.parts.entry(share).or_default();
                part.leaves.push(leaf);
                part.path = path;
                cx.disk.append(volume, &bytes)?;
            }
            self.stretches.pop_front();
        }
        Ok(self.stretches.is_empty() && self.coming.is_empty())
    }
}

pub(crate) struct Heir {
    copies: BTreeMap<Volume, Copy>,
    /// The next volume is below this. The newest go first, for peers cannot drop their blocks without them.
    below: Volume,
    begin_at: Time,
    delete_at: Time,
    line: Line,
    throttle: Throttle,
}

impl Heir {
    pub(crate) fn new() -> Self {
        Self {
            copies: BTreeMap::new(),
            below: 0,
            begin_at: Time::ZERO,
            delete_at: Time::ZERO,
            line: Line::new(),
            throttle: Throttle::new(Time::ZERO),
        }
    }

    /// Whether it is writing the draft of `volume`.
    pub(crate) fn has(&self, volume: Volume) -> bool {
        self.copies.contains_key(&volume)
    }

    /// About how much its drafts will take.
    pub(crate) fn promised_bytes(&self) -> u64 {
        self.copies.values().flat_map(|it| &it.draft).map(|it| it.bytes as u64).sum()
    }

    pub(crate) fn on_refused(&mut self, from: ValidatorId, parcel: Parcel) {
        if let Some(stretch) = stretch_of(&mut self.copies, from, parcel) {
            stretch.sources.on_refused((from, stretch.run));
        }
    }

    pub(crate) fn on_chunk(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        parcel: Parcel,
        chunk: (u32, u16, &[u8]),
    ) {
        let Some(Stretch { run, pattern, sources, cells, .. }) = stretch_of(&mut self.copies, from, parcel)
        else {
            return;
        };
        let Some(bytes) = sources.on_chunk(cx.now, &mut self.line, (from, *run), chunk) else { return };
        let size = bytes.len();
        if let Some(true_cells) = pattern.open(*run, bytes.into()) {
            cx.count(Counter::BytesInherited, size);
            *cells = Some(true_cells);
            sources.forget(|_| true);
        } else {
            self.line.on_forgery(cx, from);
        }
    }

    /// The drafts of the volumes that are `taken` are their makers'.
    pub(crate) fn turn(
        &mut self,
        cx: &mut Context,
        library: &mut Library,
        rationing: &Rationing,
        taken: [Option<Volume>; 3],
    ) -> io::Result<()> {
        let is_free = |volume: &Volume| !taken.contains(&Some(*volume));
        self.copies.retain(|volume, _| library.shelf.copying.contains(volume) && is_free(volume));
        for (volume, _) in self.copies.extract_if(.., |volume, _| !library.shelf.short().contains(volume)) {
            cx.disk.discard(volume)?;
        }
        if !cx.outlook.is_behind {
            self.begin(cx, &library.shelf, rationing, is_free);
            self.copy(cx, library, rationing.space)?;
        }
        library.shelf.copying = self.copies.keys().copied().collect();
        let surplus = library.shelf.surplus().iter().copied().filter(is_free);
        let surplus = Vec::from_iter(surplus.take(cx.terms.volumes_ahead().max(1)));
        // While anyone is excused, a volume may count as replaced only thanks to that surplus.
        if cx.now >= self.delete_at
            && !cx.terms.is_excusing()
            && let Some(volume) = library.find_replaced(cx, surplus)
        {
            let bytes = library.shelf.delete_surplus(cx, volume)?;
            self.delete_at = cx.now + time_for(cx.cost(bytes.max(READ_COST_BYTES)), CHECK_RATE);
        }
        Ok(())
    }

    fn begin(
        &mut self,
        cx: &Context,
        shelf: &Shelf,
        rationing: &Rationing,
        is_free: impl Fn(&Volume) -> bool,
    ) {
        let round = shelf.short().range(..self.below).rev().chain(shelf.short().range(self.below..).rev());
        // A liar may keep calling for a volume that never comes, so the round always has half of the copies.
        let is_room = self.copies.keys().filter(|it| rationing.awaited.contains(it)).count() < COPIES / 2;
        let awaited = rationing.awaited.iter().filter(|it| is_room && shelf.copied().contains(it));
        if cx.now >= self.begin_at
            && self.copies.len() < COPIES
            && rationing.space == Space::Ample
            && let Some(volume) = awaited.chain(round).copied().find(|it| is_free(it) && !self.has(*it))
        {
            // Without a file, the catalogue takes a roll call.
            let calls = if cx.disk.size(volume) == Some(0) { messages_to_all(cx) } else { 0 };
            self.begin_at = cx.now + time_for(cx.cost(calls), self.throttle.rate / 2);
            self.below = if rationing.awaited.contains(&volume) { self.below } else { volume };
            self.copies.insert(volume, Copy::default());
        }
    }

    fn copy(&mut self, cx: &mut Context, library: &mut Library, space: Space) -> io::Result<()> {
        self.throttle.adjust(cx, self.copies.values().all(|it| it.draft.is_none()));
        self.line.pace = Pace::copying(self.throttle.rate / 2);
        let stretches = self.copies.values().flat_map(|it| &it.draft).flat_map(|it| &it.stretches);
        self.line.begin_turn(cx.now, stretches.map(|it| it.sources.awaited()).sum());
        let mut promised = self.promised_bytes();
        for (volume, mut copy) in std::mem::take(&mut self.copies).into_iter().rev() {
            if copy.draft.is_none()
                && let Some(draft) = Draft::new(cx, library, volume)
            {
                // Only now is its size known, which can be many times that of our file.
                if cx.disk.space(promised + draft.bytes as u64) == Space::Exhausted {
                    self.begin_at = cx.now + TIMEOUT;
                    continue;
                }
                promised += draft.bytes as u64;
                library.shelf.begin(cx, volume)?;
                copy.draft = Some(draft);
            }
            let fetch = |draft: &mut Draft| draft.fetch(cx, &mut library.shelf, &mut self.line, volume);
            let has_failed = copy.draft.as_mut().is_none_or(fetch);
            let is_done = copy.draft.as_mut().map_or(Ok(false), |draft| draft.write(cx, volume))?;
            let first = cx.terms.volume_of(cx.terms.layout(volume).first_height);
            if let Some(Draft { catalogue, parts, .. }) = copy.draft.take_if(|_| is_done) {
                library.shelf.put(cx, volume, catalogue.updated(cx).0, parts)?;
                cx.count(Counter::SharesInherited, 1);
                library.shelf.resume_copying(first..=volume);
            } else if copy.judge(cx.now, has_failed) || (copy.draft.is_none() && library.is_hearsay(volume)) {
                cx.disk.discard(volume)?;
                // The same peers hold all the volumes of an epoch, so the other epochs go first now.
                self.below = first;
                if space == Space::Ample {
                    library.shelf.remake(first..=volume);
                }
            } else {
                self.copies.insert(volume, copy);
            }
        }
        Ok(())
    }
}

/// The stretch that `parcel` is of, if it is awaited.
fn stretch_of(
    copies: &mut BTreeMap<Volume, Copy>,
    from: ValidatorId,
    parcel: Parcel,
) -> Option<&mut Stretch> {
    let (Parcel::Cell(volume, stripe), run) = parcel.split(from) else { return None };
    copies
        .get_mut(&volume)?
        .draft
        .as_mut()?
        .stretches
        .iter_mut()
        .find(|it| (it.stripe, it.run) == (stripe, run))
}
