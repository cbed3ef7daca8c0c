//! Single blocks of a volume that has too few shares, from whoever holds one whole.
//!
//! A leap or damage can leave a validator with part of a volume, which it can neither code nor serve as stripes. Each block
//! proves itself or is tied by its child, so it takes nobody's word. If all of a volume's blocks are somewhere, its shares are made again from them.

use bytes::Bytes;
use tidewater_chain::{Finality, FinalityProof, Hash, Header, Height, ValidatorId};
use tidewater_rotor::{Time, Urn};

use super::{Gathering, Library, holds_blocks};
use crate::catalogue::read_stripe;
use crate::context::Context;
use crate::download::Line;
use crate::gather::{CATALOGUE_COPIES, Sources};
use crate::outline::Outline;
use crate::policy::TIMEOUT;
use crate::{Parcel, Volume};

/// How many of a volume's proofs, or of a stripe's blocks, are sent for at once.
const AT_ONCE: usize = 4;

pub(super) struct ProofGathering {
    pub(super) sources: Sources,
    height: Height,
    /// The hash that the block must have, if its committee has retired.
    hash: Option<Hash>,
    pub(super) proof: Option<FinalityProof>,
    ends_at: Time,
}

impl ProofGathering {
    fn new(cx: &mut Context, line: &Line, (height, hash): (Height, Option<Hash>), holders: &Urn) -> Self {
        let sources = Sources::new(Parcel::Proof(height), holders.draw(cx.rng, 4 * CATALOGUE_COPIES), line);
        Self { sources, height, hash, proof: None, ends_at: cx.now + 4 * TIMEOUT }
    }

    /// Says whether the parcel is true.
    pub(super) fn take(&mut self, cx: &Context, parcel: &[u8]) -> bool {
        let is_true = |it: &FinalityProof| {
            it.header.height == self.height
                && it
                    .verify_signed(&*cx.terms.verifier)
                    .is_ok_and(|block| self.hash.is_none_or(|it| it == block.hash))
        };
        borsh::from_slice(parcel).ok().filter(is_true).map(|proof| self.proof = Some(proof)).is_some()
    }

    /// Says whether it is over. Until then it asks for more.
    pub(super) fn pump(&mut self, cx: &mut Context, line: &mut Line) -> bool {
        let is_over = self.proof.is_some() || cx.now >= self.ends_at;
        if !is_over {
            self.sources.pump(cx, line, 1, |_| (1, None));
        }
        is_over
    }
}

/// What `get` has of `items` by now, and whether that is all. It stops once it has sent for a few.
fn those_here<I, T>(
    items: impl IntoIterator<Item = I>,
    mut get: impl FnMut(I) -> Option<T>,
) -> (Vec<T>, bool) {
    let (mut here, mut awaited) = (Vec::new(), 0);
    for item in items {
        match get(item) {
            Some(it) => here.push(it),
            None => awaited += 1,
        }
        if awaited == AT_ONCE {
            break;
        }
    }
    (here, awaited == 0)
}

fn is_ours(cx: &Context, height: Height) -> bool {
    cx.remnants(cx.terms.volume_of(height)).contains(&height)
}

impl Library {
    pub(crate) fn on_remnants(&mut self, from: ValidatorId, volume: Volume, blocks: u64) {
        self.rolls.peek(volume).into_iter().for_each(|roll| roll.on_remnants(from, blocks));
    }

    /// Whether a roll that is being called shows too few shares of `volume`, or its cells fail whatever that says. None is called for
    /// a volume whose cells come.
    pub(crate) fn shows_loss(&mut self, cx: &Context, volume: Volume) -> bool {
        let mut stripes = self.gatherings.0.range(Parcel::Cell(volume, 0)..=Parcel::Cell(volume, u8::MAX));
        let is_failing = stripes.any(|(_, (_, it))| matches!(it, Gathering::Stripe(it) if it.is_failing()));
        self.rolls
            .peek(volume)
            .is_some_and(|roll| roll.shows_loss(cx) || (is_failing && roll.has_waited(cx.now)))
    }

    /// Whom to ask for the block at `height` by itself, if anyone. Those who offer its stripe are asked only once that
    /// `has_failed`, as it does if another of its blocks is damaged.
    fn remnant_holders(&mut self, cx: &Context, height: Height, has_failed: bool) -> Option<Urn> {
        let volume = Some(cx.terms.volume_of(height)).filter(|&it| self.shows_loss(cx, it))?;
        let roll = self.rolls.peek(volume)?;
        let holders =
            roll.urn_for(cx.terms, height, |word| holds_blocks(word) && (word.share.is_none() || has_failed));
        (holders.total() > 0).then_some(holders)
    }

    /// The blocks that are to be had by themselves, if `volume` has too few shares.
    pub(crate) fn remnants(&mut self, cx: &Context, volume: Volume) -> Vec<Height> {
        if !self.shows_loss(cx, volume) {
            return Vec::new();
        }
        let ours = cx.remnants(volume);
        cx.terms
            .heights(volume)
            .filter(|it| ours.contains(it) || self.remnant_holders(cx, *it, false).is_some())
            .collect()
    }

    /// Whether those are all of its blocks.
    pub(super) fn is_in_remnants(&mut self, cx: &Context, volume: Volume) -> bool {
        self.remnants(cx, volume).into_iter().eq(cx.terms.heights(volume))
    }

    /// A peer's proof of one.
    pub(crate) fn remnant_proof(&mut self, cx: &mut Context, height: Height) -> Option<FinalityProof> {
        if let Some(proof) = self.proofs.touch(cx.now, height) {
            return Some(proof.clone());
        }
        let (parcel, holders) = (Parcel::Proof(height), self.remnant_holders(cx, height, false)?);
        if self.gatherings.touch(cx.now, parcel).is_none() {
            let hash = if cx.terms.is_retired(height) { Some(self.remnant_hash(cx, height)?) } else { None };
            let gathering = ProofGathering::new(cx, &self.line, (height, hash), &holders);
            self.gatherings.insert(cx.now, parcel, Gathering::Proof(gathering.into()));
        }
        None
    }

    /// Its header and its own certificates.
    fn remnant_entry(&mut self, cx: &mut Context, height: Height) -> Option<(Header, Option<Finality>)> {
        is_ours(cx, height).then(|| cx.entry(height)).flatten().or_else(|| {
            let proof = self.remnant_proof(cx, height)?;
            Some((proof.header, proof.descendants.is_empty().then_some(proof.finality)))
        })
    }

    /// Those entries of the remnants of `volume` that have come, and whether all have.
    pub(crate) fn remnant_entries(
        &mut self,
        cx: &mut Context,
        volume: Volume,
    ) -> (Vec<(Header, Option<Finality>)>, bool) {
        those_here(self.remnants(cx, volume), |height| self.remnant_entry(cx, height))
    }

    pub(super) fn outline_from_remnants(&mut self, cx: &mut Context, volume: Volume) -> Option<Outline> {
        let (entries, are_all) = self.is_in_remnants(cx, volume).then(|| self.remnant_entries(cx, volume))?;
        are_all.then(|| Outline::of_proven(entries))
    }

    fn remnant_transfers(&mut self, cx: &mut Context, header: Header, has_failed: bool) -> Option<Bytes> {
        let height = header.height;
        if let Some(bytes) = self.remnants.touch(cx.now, height) {
            return Some(bytes.clone());
        }
        if (header.transfers == 0 || is_ours(cx, height))
            && let Some(bytes) = read_stripe(cx.disk, &[header]).map(Bytes::from)
        {
            self.remnants.insert(cx.now, height, bytes.clone());
            return Some(bytes);
        }
        let holders = self.remnant_holders(cx, height, has_failed)?;
        self.gather_whole(cx, Parcel::Block(height), &[header], &holders);
        None
    }

    /// Whether a block or a stripe has been asked for whole, in vain so far.
    pub(crate) fn has_failed(&mut self, parcel: Parcel) -> bool {
        matches!(self.gatherings.peek(parcel), Some(Gathering::Whole(it)) if it.has_failed)
    }

    /// The header and the transfers of the block at `height`, by itself.
    pub(super) fn remnant(&mut self, cx: &mut Context, height: Height) -> Option<(Header, Bytes)> {
        let volume = cx.terms.volume_of(height);
        let (header, stripe) = match self.outline(cx, volume) {
            Some(outline) => (outline.entry(height).0, outline.locate(height)),
            None => (self.remnant_entry(cx, height)?.0, None),
        };
        let has_failed = stripe.is_some_and(|(stripe, _)| self.has_failed(Parcel::Stripe(volume, stripe)));
        Some((header, self.remnant_transfers(cx, header, has_failed)?))
    }

    /// The stripe of these `headers`, if each of its blocks is somewhere.
    pub(super) fn stripe_from_remnants(
        &mut self,
        cx: &mut Context,
        volume: Volume,
        headers: &[Header],
    ) -> Option<Vec<u8>> {
        let (held, needed) = (self.remnants(cx, volume), headers.iter().filter(|it| it.transfers > 0));
        needed.clone().all(|header| held.contains(&header.height)).then_some(())?;
        let (blocks, are_all) = those_here(needed, |&header| self.remnant_transfers(cx, header, false));
        are_all.then(|| blocks.concat())
    }
}
