//! A volume's headers and certificates, where too few validators have its catalogue to vouch for it.
//!
//! Those prove themselves, or are tied by their child, so one copy is enough, whoever sends it. The rest of a catalogue does not: the root of the cells and
//! the index are worked out again from the whole blocks.

use std::ops::Range;
use std::sync::Arc;

use tidewater_chain::{Finality, Hash, Header, Height};
use tidewater_rotor::{Time, Urn};

use crate::catalogue::{Catalogue, Manifest};
use crate::context::Context;
use crate::download::Line;
use crate::gather::{CATALOGUE_COPIES, Sources};
use crate::policy::TIMEOUT;
use crate::{Parcel, Volume};

/// The part of a catalogue that takes nobody's word. The rest may be false.
#[derive(Clone)]
pub(crate) struct Outline(Arc<Catalogue>);

impl From<Arc<Catalogue>> for Outline {
    fn from(catalogue: Arc<Catalogue>) -> Self {
        Self(catalogue)
    }
}

impl Outline {
    /// From all of a volume's blocks, each proven by itself.
    pub(crate) fn of_proven(entries: Vec<(Header, Option<Finality>)>) -> Self {
        let (headers, certificates) = entries.into_iter().unzip();
        let manifest = Manifest { headers, first_keys: Vec::new(), root: Hash::ZERO };
        Self(Arc::new(Catalogue { manifest, certificates }))
    }

    /// All of the catalogue that it came from. Its root only helps to find blocks, which must then match the headers.
    pub(crate) fn unproven(&self) -> &Arc<Catalogue> {
        &self.0
    }

    pub(crate) fn headers(&self) -> &[Header] {
        &self.0.manifest.headers
    }

    pub(crate) fn certificates(&self) -> &[Option<Finality>] {
        &self.0.certificates
    }

    pub(crate) fn entry(&self, height: Height) -> (Header, Option<Finality>) {
        self.0.entry(height)
    }

    pub(crate) fn headers_in(&self, stripe: u8) -> Option<&[Header]> {
        self.0.manifest.headers_in(stripe)
    }

    /// The stripe that holds a block's transfers, and where in it. An empty block needs none.
    pub(crate) fn locate(&self, height: Height) -> Option<(u8, Range<usize>)> {
        self.0.manifest.locate(self.0.manifest.place(height))
    }
}

pub(crate) struct OutlineGathering {
    pub(crate) sources: Sources,
    volume: Volume,
    /// Each is a chain of headers with true certificates, after the hash of its last block.
    copies: Vec<(Hash, Catalogue)>,
    /// The volume's true last block, by its child, or by certificates of a committee that has not retired.
    pub(crate) last: Option<Hash>,
    ends_at: Time,
}

impl OutlineGathering {
    pub(crate) fn new(cx: &mut Context, line: &Line, volume: Volume, holders: &Urn) -> Self {
        let peers = holders.draw(cx.rng, 4 * CATALOGUE_COPIES);
        let sources = Sources::new(Parcel::Catalogue(volume), peers, line);
        Self { sources, volume, copies: Vec::new(), last: None, ends_at: cx.now + 4 * TIMEOUT }
    }

    /// Says whether the parcel may be true.
    pub(crate) fn take(&mut self, cx: &Context, parcel: &[u8]) -> bool {
        let Ok(Catalogue { manifest, certificates }) = borsh::from_slice(parcel) else { return false };
        let Some(last) = manifest.last_hash(cx.terms, self.volume) else { return false };
        let mut copy = Catalogue::bare(manifest);
        if !copy.improve(cx.terms, certificates) {
            return false;
        }
        if matches!(copy.certificates.last(), Some(Some(_)))
            && !cx.terms.is_retired(copy.manifest.headers[0].height)
        {
            self.last = Some(last);
        }
        self.copies.push((last, copy));
        true
    }

    /// Whether only the next volume can tell if any copy is true.
    pub(crate) fn needs_child(&self) -> bool {
        self.last.is_none() && !self.copies.is_empty()
    }

    /// Says whether it is over. It hears all its sources out, for a liar can leave certificates out.
    pub(crate) fn pump(&mut self, cx: &mut Context, line: &mut Line) -> bool {
        let is_over = cx.now >= self.ends_at || (self.sources.are_done() && self.last.is_some());
        if !is_over {
            self.sources.pump(cx, line, CATALOGUE_COPIES, |_| (1, None));
        }
        is_over
    }

    /// The true copies, merged.
    pub(crate) fn take_proven(&mut self, cx: &Context) -> Option<Outline> {
        let proven = self.copies.drain(..).filter(|(last, _)| Some(*last) == self.last).map(|(_, copy)| copy);
        let merged = proven.reduce(|mut best, copy| {
            best.improve(cx.terms, copy.certificates);
            best
        });
        Some(Outline(Arc::new(merged?)))
    }
}
