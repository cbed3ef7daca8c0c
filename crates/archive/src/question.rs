//! A client's question, worked on until it has an answer.

use std::mem::{Discriminant, discriminant};
use std::ops::Range;
use std::sync::Arc;

use tidewater_chain::{Block, FinalityProof, Header, Height, Slot, TRANSFER_BYTES, TransferId};

use crate::catalogue::block_stripes;
use crate::context::{Context, Terms};
use crate::library::Library;
use crate::outline::Outline;
use crate::{Answer, Parcel, Question, Volume, index};

pub(crate) enum Inquiry {
    /// The first block in `slot` or after it is in one of these volumes.
    Slot {
        slot: Slot,
        volumes: Range<Volume>,
        wants_block: bool,
    },
    /// The `volumes` are yet to be searched, but for the blocks of each that have a bit, and so are the blocks at `heights`.
    Transfer {
        id: TransferId,
        volumes: Vec<(Volume, u64)>,
        heights: Vec<Height>,
    },
    Block(Height),
    /// `headers` lead from the block at `height` towards the first that has certificates.
    Proof {
        height: Height,
        headers: Vec<Header>,
        block: Option<Arc<Block>>,
    },
}

impl Inquiry {
    /// `first` is the first block that we hold whole.
    pub(crate) fn new(terms: &Terms, first: Height, question: Question) -> Self {
        match question {
            Question::Proof(height) => Self::proof(height, None),
            Question::Block(height) => Self::Block(height),
            Question::Slot(slot) => {
                Self::Slot { slot, volumes: 0..terms.volume_of(first - 1) + 1, wants_block: false }
            }
            Question::Transfer { id, expires, before } => {
                let earliest = terms.chain.first_height_for(expires);
                let latest = expires.min(before.saturating_sub(1));
                let volumes =
                    (terms.volume_of(earliest)..=terms.volume_of(latest)).filter(|_| earliest <= latest);
                Self::Transfer {
                    id,
                    volumes: volumes.map(|volume| (volume, 0)).collect(),
                    heights: Vec::new(),
                }
            }
        }
    }

    fn proof(height: Height, block: Option<Arc<Block>>) -> Self {
        Self::Proof { height, headers: Vec::new(), block }
    }

    /// Changes whenever it comes nearer to its answer.
    pub(crate) fn stage(&self) -> (Discriminant<Self>, [usize; 3]) {
        let counts = match self {
            Self::Slot { volumes, .. } => [(volumes.end - volumes.start) as usize, 0, 0],
            Self::Transfer { volumes, heights, .. } => [
                volumes.len(),
                volumes.iter().map(|(_, passed)| passed.count_ones() as usize).sum(),
                heights.len(),
            ],
            Self::Block(_) => [0; 3],
            Self::Proof { headers, .. } => [headers.len(), 0, 0],
        };
        (discriminant(self), counts)
    }

    /// Whether a block that it waits for is on its way, which the stage does not show.
    pub(crate) fn is_fed(&self, terms: &Terms, library: &Library) -> bool {
        match self {
            Self::Block(height) => library.is_flowing(terms.volume_of(*height)),
            Self::Transfer { volumes, heights, .. } => {
                let of_blocks = heights.iter().map(|&height| terms.volume_of(height));
                volumes.iter().map(|it| it.0).chain(of_blocks).any(|volume| library.is_flowing(volume))
            }
            Self::Slot { .. } | Self::Proof { .. } => false,
        }
    }

    /// About how much memory it holds.
    pub(crate) fn bytes(&self) -> usize {
        let Self::Proof { headers, block, .. } = self else { return 0 };
        size_of_val(&headers[..]) + block.as_ref().map_or(0, |it| it.body().ids().len() * TRANSFER_BYTES)
    }

    /// Goes as far as what is here allows.
    pub(crate) fn pursue(&mut self, cx: &mut Context, library: &mut Library) -> Option<Answer> {
        loop {
            *self = match self {
                Self::Slot { volumes, .. } if volumes.is_empty() => return Some(Answer::Unavailable),
                Self::Slot { slot, volumes, wants_block } => match narrow(cx, library, *slot, volumes)? {
                    Some(height) if *wants_block => Self::Block(height),
                    Some(height) => Self::proof(height, None),
                    None => continue,
                },
                Self::Transfer { id, volumes, heights } => {
                    // One volume at a time is scanned, so that this takes no more of the line than another question.
                    let mut may_scan = true;
                    volumes.retain_mut(|(volume, passed)| {
                        let found = search(cx, library, (*volume, passed), id, &mut may_scan);
                        found.map(|it| heights.extend(it)).is_none()
                    });
                    let Some(&height) = heights.last() else {
                        return volumes.is_empty().then_some(Answer::Absent);
                    };
                    let block = library.block(cx, height)?;
                    heights.pop();
                    if !block.body().ids().contains(id) {
                        continue;
                    }
                    Self::proof(height, Some(block))
                }
                Self::Block(height) => {
                    library.read_ahead(cx, *height);
                    Self::proof(*height, Some(library.block(cx, *height)?))
                }
                Self::Proof { height, headers, block } => {
                    let proof = prove(cx, library, *height, headers)?;
                    return Some(match block.take() {
                        Some(block) => Answer::Block(block, proof),
                        None => Answer::Proof(proof),
                    });
                }
            };
        }
    }
}

/// Looks at one of `volumes`. Gives the block's height if it is there, and else narrows them. That is the middle one, unless it is
/// lost.
fn narrow(
    cx: &mut Context,
    library: &mut Library,
    slot: Slot,
    volumes: &mut Range<Volume>,
) -> Option<Option<Height>> {
    let decides = |header: &Header| header.parent.slot < slot && slot <= header.slot;
    let (mut probes, mut rest) = (probes(volumes.clone()), Some(volumes.clone()));
    // If all of those are lost, any share of our own has its volume's headers.
    while let Some(volume) = probes.next().or_else(|| library.shelf.first_held(rest.take()?)) {
        if let Some(outline) = library.outline(cx, volume) {
            match outline.headers().iter().find(|header| header.slot >= slot) {
                Some(header) if decides(header) => return Some(Some(header.height)),
                Some(_) => volumes.end = volume,
                None => volumes.start = volume + 1,
            }
            return Some(None);
        }
        if let Some((header, _)) = library.remnant_entries(cx, volume).0.iter().find(|it| decides(&it.0)) {
            return Some(Some(header.height));
        }
        if volume == middle(volumes) && !library.shows_loss(cx, volume) {
            break;
        }
    }
    None
}

fn middle(volumes: &Range<Volume>) -> Volume {
    volumes.start.midpoint(volumes.end - 1)
}

/// The middle one of `volumes`, and then some on each side of it, ever nearer to the ends.
fn probes(volumes: Range<Volume>) -> impl Iterator<Item = Volume> {
    let (first, middle, last) = (volumes.start, middle(&volumes), volumes.end - 1);
    let sides =
        [2, 8, Volume::MAX].map(|part| [first + (middle - first) / part, last - (last - middle) / part]);
    [middle].into_iter().chain(sides.into_iter().flatten())
}

/// The heights in `volume` that may hold `id`, of which some blocks have been `passed`.
fn search(
    cx: &mut Context,
    library: &mut Library,
    (volume, passed): (Volume, &mut u64),
    id: &TransferId,
    may_scan: &mut bool,
) -> Option<Vec<Height>> {
    let Some(catalogue) = library.catalogue(cx, volume) else {
        return scan(cx, library, (volume, passed), id, may_scan);
    };
    let manifest = &catalogue.manifest;
    let (before, mut heights) = (block_stripes(&manifest.headers).len(), Vec::new());
    for stripe in index::stripes_for(&manifest.first_keys, id).map(|stripe| (before + stripe) as u8) {
        let Some(keys) = library.stripe(cx, volume, stripe) else {
            // Nobody holds the index whole. It is still asked for meanwhile, for it is far the shorter way.
            let must_scan = library.is_held_only_whole(cx, volume, stripe);
            return must_scan.then(|| scan(cx, library, (volume, passed), id, may_scan)).flatten();
        };
        heights.extend(index::places(&keys, id).map(|place| manifest.headers[usize::from(place)].height));
    }
    Some(heights)
}

/// Looks for `id` in the blocks themselves. It hashes one at most, so that no turn takes long.
fn scan(
    cx: &mut Context,
    library: &mut Library,
    (volume, passed): (Volume, &mut u64),
    id: &TransferId,
    may_scan: &mut bool,
) -> Option<Vec<Height>> {
    let (outline, heights) = (library.outline(cx, volume), cx.terms.heights(volume));
    let bit = |height: Height| 1 << (height - heights.start());
    outline
        .iter()
        .flat_map(Outline::headers)
        .filter(|it| it.transfers == 0)
        .for_each(|it| *passed |= bit(it.height));
    let left = Vec::from_iter(heights.clone().filter(|&it| *passed & bit(it) == 0));
    if left.is_empty() {
        return Some(Vec::new());
    }
    let mut held = library.remnants(cx, volume);
    held.retain(|it| left.contains(it));
    if outline.is_some() && (library.is_hearsay(volume) || library.is_held_whole(cx, volume)) {
        held.extend(left);
    }
    (!held.is_empty() && std::mem::take(may_scan)).then_some(())?;
    for height in held {
        if let Some(block) = library.whole_block(cx, height) {
            *passed |= bit(height);
            return block.body().ids().contains(id).then(|| vec![height]);
        }
        // One that does not come is never passed, but the transfer may be in a later one.
        if !library.has_failed(Parcel::Block(height)) {
            break;
        }
    }
    None
}

fn prove(
    cx: &mut Context,
    library: &mut Library,
    height: Height,
    headers: &mut Vec<Header>,
) -> Option<FinalityProof> {
    let finality = loop {
        let next = height + headers.len() as Height;
        let (own, volume) = (cx.entry(next), cx.terms.volume_of(next));
        if own.is_none()
            && let Some(unproven) = library.unproven(cx, volume)
        {
            headers.extend(unproven.iter().filter(|header| header.height >= next));
            continue;
        }
        let Some((header, finality)) = own.or_else(|| Some(library.outline(cx, volume)?.entry(next))) else {
            if let Some(FinalityProof { header, descendants, finality }) = library.remnant_proof(cx, next) {
                headers.extend([header].into_iter().chain(descendants));
                break finality;
            }
            // One certificate can settle many volumes, and each takes round trips. So it sends for as many again.
            let passed = (volume - cx.terms.volume_of(height)).min(cx.terms.volumes_ahead() as Volume);
            for ahead in volume + 1..cx.terms.volume_of(cx.disk.first()).min(volume + 1 + passed) {
                library.unproven(cx, ahead);
            }
            return None;
        };
        headers.push(header);
        if let Some(finality) = finality {
            break finality;
        }
    };
    Some(FinalityProof { header: headers.remove(0), descendants: std::mem::take(headers), finality })
}
