//! Copies the shares that a change of committee has made ours from those who hold them, and deletes those that are ours no more.
//!
//! A copy costs the share's size, where remaking it costs the whole volume. Each cell is checked against the volume's root. If too few
//! come, or only a former committee vouches for that root, the epoch's shares are remade as after a lost disk, until a copy succeeds again.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use tidewater_chain::ValidatorId;
use tidewater_rotor::Time;

use crate::catalogue::{Catalogue, Part, Parts, Pattern};
use crate::context::Context;
use crate::download::{Line, Pace, Throttle};
use crate::gather::{Source, Sources};
use crate::library::Library;
use crate::maker::messages_to_all;
use crate::policy::{CHECK_RATE, PATIENCE, READ_COST_BYTES, STRIPE_BYTES, TIMEOUT, time_for};
use crate::rationing::Rationing;
use crate::shelf::Shelf;
use crate::{Counter, Parcel, ShareId, Space, Volume};

/// How many volumes are copied at once, and how many cells of each may be on their way.
const COPIES: usize = 8;
const CELLS_AHEAD: usize = 32;

/// One cell of the new file.
struct Cell {
    stripe: u8,
    share: ShareId,
    pattern: Pattern,
    sources: Sources,
    /// Once it is here, and true.
    parcel: Option<Vec<u8>>,
}

/// A new file in the making, of the shares that we hold and those that we lack.
struct Draft {
    catalogue: Arc<Catalogue>,
    parts: Parts,
    /// About how large it will be.
    bytes: usize,
    /// Who may hold each share that we lack.
    sources: BTreeMap<ShareId, Vec<Source>>,
    /// The cells that are yet to be sent for, and those before them that are yet to be written.
    coming: VecDeque<(u8, ShareId)>,
    cells: VecDeque<Cell>,
}

#[derive(Default)]
struct Copy {
    /// `None` until the catalogue is here.
    draft: Option<Draft>,
    /// When a request failed, and how many cells were yet to be sent for. All that were on their way must come within
    /// [`PATIENCE`], or a holder could keep us for ever with one cell now and then.
    failure: Option<(Time, usize)>,
}

impl Copy {
    /// Says whether to give up.
    fn judge(&mut self, now: Time, has_failed: bool) -> bool {
        let (coming, awaited) =
            self.draft.as_ref().map_or((usize::MAX - 1, 1), |it| (it.coming.len(), it.cells.len()));
        self.failure.take_if(|(_, left)| coming + awaited <= *left);
        has_failed && now >= self.failure.get_or_insert((now, coming)).0 + PATIENCE
    }
}

impl Draft {
    fn new(cx: &mut Context, library: &mut Library, volume: Volume) -> Option<Self> {
        let (catalogue, layout) = (library.catalogue(cx, volume)?, cx.terms.layout(volume));
        let held = library.shelf.held(cx, volume);
        let sources =
            layout.due.difference(&held).map(|&it| (it, layout.sources_of(it, cx.terms.me))).collect();
        let parts = Parts::from_iter(layout.due.union(&held).map(|&share| (share, Part::default())));
        let stripes = (0..=u8::MAX).take(catalogue.manifest.lengths().len());
        let coming = stripes.flat_map(|stripe| parts.keys().map(move |&share| (stripe, share))).collect();
        let bytes = catalogue.manifest.gift_bytes(&layout, &layout.due) + cx.disk.size(volume)? as usize;
        Some(Self { catalogue, parts, bytes, sources, coming, cells: VecDeque::new() })
    }

    /// Sends for the next cells, or reads them from our own file. Says whether any has just failed to come.
    fn fetch(&mut self, cx: &mut Context, shelf: &mut Shelf, line: &mut Line, volume: Volume) -> bool {
        while self.cells.len() < CELLS_AHEAD
            && self.cells.iter().map(|it| it.pattern.parcel_bytes(it.share)).sum::<usize>() < STRIPE_BYTES
            && let Some((stripe, share)) = self.coming.pop_front()
        {
            let pattern = Pattern::of(cx.terms, &self.catalogue.manifest, stripe).expect("it has the stripe");
            let sources = self.sources.get(&share).cloned();
            let parcel = sources.is_none().then(|| shelf.cell(cx, volume, stripe, share)).flatten();
            let sources = Sources::of_shares(Parcel::Cell(volume, stripe), sources.unwrap_or_default(), line);
            self.cells.push_back(Cell { stripe, share, pattern, sources, parcel });
        }
        let mut has_failed = false;
        for Cell { pattern, sources, .. } in self.cells.iter_mut().filter(|it| it.parcel.is_none()) {
            let failed = sources.pump(cx, line, 1, |share| (1, Some(pattern.parcel_bytes(share))));
            has_failed |= failed > 0 || sources.are_done();
        }
        has_failed
    }

    /// Writes the cells that are next in the file. Says whether those were the last.
    fn write(&mut self, cx: &mut Context, volume: Volume) -> io::Result<bool> {
        while let Some(Cell { share, pattern, parcel: Some(parcel), .. }) = self.cells.front() {
            let cell = pattern.unpack(parcel, self.parts.entry(*share).or_default());
            cx.disk.append(volume, cell)?;
            self.cells.pop_front();
        }
        Ok(self.cells.is_empty() && self.coming.is_empty())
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
        if let Some(cell) = cell_of(&mut self.copies, from, parcel) {
            cell.sources.on_refused((from, cell.share));
        }
    }

    pub(crate) fn on_chunk(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        parcel: Parcel,
        chunk: (u32, u16, &[u8]),
    ) {
        let Some(cell) = cell_of(&mut self.copies, from, parcel) else { return };
        let Some(bytes) = cell.sources.on_chunk(cx.now, &mut self.line, (from, cell.share), chunk) else {
            return;
        };
        if cell.pattern.fits(cell.share, &bytes) {
            cx.count(Counter::BytesInherited, bytes.len());
            cell.parcel = Some(bytes);
            cell.sources.forget(cell.share);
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
        taken: [Option<Volume>; 2],
    ) -> io::Result<()> {
        let is_free = |volume: &Volume| !taken.contains(&Some(*volume));
        self.copies.retain(|volume, _| library.shelf.copying.contains(volume));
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
        if cx.now >= self.delete_at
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
        let cells = self.copies.values().flat_map(|it| &it.draft).flat_map(|it| &it.cells);
        self.line.begin_turn(cx.now, cells.map(|it| it.sources.awaited()).sum());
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

/// The cell that `parcel` is of, if it is awaited.
fn cell_of(copies: &mut BTreeMap<Volume, Copy>, from: ValidatorId, parcel: Parcel) -> Option<&mut Cell> {
    let (Parcel::Cell(volume, stripe), share) = parcel.split(from) else { return None };
    copies
        .get_mut(&volume)?
        .draft
        .as_mut()?
        .cells
        .iter_mut()
        .find(|it| (it.stripe, it.share) == (stripe, share))
}
