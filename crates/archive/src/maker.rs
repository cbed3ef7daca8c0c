//! Making our share of a volume, a stripe at a time. What our log has comes from there, and the rest from peers.
//!
//! All cells are coded and hashed though only ours is kept, for each validator works the root out for itself.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_chain::merkle::Tree;
use tidewater_chain::{Finality, Hash, Header};
use tidewater_rotor::Time;

use crate::catalogue::{Catalogue, Manifest, block_stripes, decode_transfers, read_stripe};
use crate::context::Context;
use crate::index::{self, Key};
use crate::library::Library;
use crate::policy::{PATIENCE, REQUEST_COST_BYTES, STRIPE_KEYS, time_for};
use crate::shelf::Label;
use crate::{Counter, Volume};

/// A share in the making.
struct Draft {
    volume: Volume,
    headers: Vec<Header>,
    certificates: Vec<Option<Finality>>,
    stripes: Vec<Range<usize>>,
    keys: Vec<Key>,
    /// For each stripe so far, the leaf of each validator's cell.
    leaves: Vec<Vec<Hash>>,
    is_from_peers: bool,
}

impl Draft {
    fn begin(cx: &mut Context, library: &mut Library, volume: Volume) -> Option<Self> {
        let own: Option<(Vec<_>, Vec<_>)> =
            cx.terms.heights(volume).map(|height| cx.disk.entry(height)).collect();
        let is_from_peers = own.is_none();
        let (headers, certificates) = own.or_else(|| {
            let Catalogue { manifest, certificates } = Arc::unwrap_or_clone(library.catalogue(cx, volume)?);
            Some((manifest.headers, certificates))
        })?;
        let (stripes, keys, leaves) = (block_stripes(&headers), Vec::new(), Vec::new());
        Some(Self { volume, headers, certificates, stripes, keys, leaves, is_from_peers })
    }

    fn is_done(&self) -> bool {
        self.leaves.len() == self.stripes.len() + self.keys.len().div_ceil(STRIPE_KEYS)
    }

    fn next_stripe(&mut self, cx: &mut Context, library: &mut Library) -> Option<Bytes> {
        let Some(places) = self.stripes.get(self.leaves.len()).cloned() else {
            let keys = self.keys.chunks(STRIPE_KEYS).nth(self.leaves.len() - self.stripes.len())?;
            return Some(index::encode(keys).into());
        };
        let own =
            (!self.is_from_peers).then(|| read_stripe(cx.disk, &self.headers[places.clone()])).flatten();
        self.is_from_peers = own.is_none();
        let stripe =
            own.map(Bytes::from).or_else(|| library.stripe(cx, self.volume, self.leaves.len() as u8))?;
        let (mut transfers, chain_id) = (decode_transfers(&stripe), cx.terms.chain.id());
        for place in places {
            let of_block = transfers.by_ref().take(self.headers[place].transfers as usize);
            self.keys.extend(of_block.map(|transfer| index::key(&transfer.id(&chain_id), place as u8)));
        }
        if self.leaves.len() + 1 == self.stripes.len() {
            self.keys.sort_unstable();
        }
        drop(transfers);
        Some(stripe)
    }

    fn into_label(self, cx: &Context) -> Label {
        let of_holder = |holder: u16| Vec::from_iter(self.leaves.iter().map(|all| all[usize::from(holder)]));
        let roots: Vec<_> =
            cx.terms.committee().ids().map(|holder| Tree::new(&of_holder(holder)).root()).collect();
        let (tree, leaves) = (Tree::new(&roots), of_holder(cx.terms.me));
        let first_keys = self.keys.iter().copied().step_by(STRIPE_KEYS).collect();
        let manifest = Manifest { headers: self.headers, first_keys, root: tree.root() };
        let catalogue = Arc::new(Catalogue { manifest, certificates: self.certificates });
        Label { catalogue, leaves, path: tree.path(cx.terms.me.into()) }
    }
}

/// What it counts for to have asked each validator, as even the smallest stripe or catalogue from peers may have.
fn messages_to_all(cx: &Context) -> usize {
    cx.terms.committee().size() * REQUEST_COST_BYTES
}

/// Works through the shares that are lacking, one at a time and at a steady pace.
pub(crate) struct Maker {
    /// Bytes of history a second.
    rate: u64,
    volume: Option<Volume>,
    draft: Option<Draft>,
    /// The last volume that it took up, so that one which cannot be made holds up no other.
    last: Option<Volume>,
    next_at: Time,
    gives_up_at: Time,
}

impl Maker {
    pub(crate) fn new(rate: u64) -> Self {
        Self { rate, volume: None, draft: None, last: None, next_at: Time::ZERO, gives_up_at: Time::ZERO }
    }

    /// The volume in hand.
    pub(crate) fn volume(&self) -> Option<Volume> {
        self.volume
    }

    /// If it has nothing in hand, takes up the one of `candidates` that follows its last, or else the first.
    pub(crate) fn offer(&mut self, now: Time, mut candidates: impl FnMut(Option<Volume>) -> Option<Volume>) {
        if self.volume.is_none() && now >= self.next_at {
            self.volume = candidates(self.last).or_else(|| candidates(None));
            (self.last, self.gives_up_at) = (self.volume, now + PATIENCE);
        }
    }

    /// Codes one stripe, if it is time and the stripe is here.
    pub(crate) fn step(&mut self, cx: &mut Context, library: &mut Library) -> io::Result<()> {
        let Some(volume) = self.volume.filter(|_| cx.now >= self.next_at) else { return Ok(()) };
        if self.draft.is_none() {
            self.draft = Draft::begin(cx, library, volume);
        }
        if let Some(draft) = self.draft.as_mut().filter(|draft| !draft.is_done())
            && let Some(stripe) = draft.next_stripe(cx, library)
        {
            let (cell, leaves) = cx.terms.code.encode(&stripe, cx.terms.me);
            cx.disk.append(volume, &cell)?;
            draft.leaves.push(leaves);
            // Remaking yields to live blocks but never stops, for peers may be unable to drop theirs without it.
            let cost =
                if draft.is_from_peers { cx.cost(stripe.len() + messages_to_all(cx)) } else { stripe.len() };
            self.rest(cx, cost);
        }
        if let Some(draft) = self.draft.take_if(|draft| draft.is_done()) {
            cx.count(Counter::SharesRemade, usize::from(draft.is_from_peers));
            library.shelf.put(cx, volume, &draft.into_label(cx))?;
            self.volume = None;
            self.rest(cx, messages_to_all(cx));
        } else if cx.now >= self.gives_up_at {
            (self.volume, self.draft) = (None, None);
            cx.disk.discard(volume)?;
        }
        Ok(())
    }

    fn rest(&mut self, cx: &Context, bytes: usize) {
        self.next_at = self.next_at.max(cx.now) + time_for(bytes, self.rate);
        self.gives_up_at = self.next_at + PATIENCE;
    }
}
