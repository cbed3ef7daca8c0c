//! What every validator keeps whole of a volume: its blocks' headers and certificates, and the root of all its cells.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_chain::merkle::Tree;
use tidewater_chain::{
    Batch, Block, Body, Domain, Finality, Hash, Header, Height, TRANSFER_BYTES, Transfer, ValidatorId, merkle,
};

use crate::context::{Context, Terms};
use crate::index::{KEY_BYTES, Key};
use crate::policy::{STRIPE_BYTES, STRIPE_KEYS};
use crate::{Disk, Grade};

/// All honest validators make the same one of a volume, so its digest can be taken from any stake that must include one.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub(crate) headers: Vec<Header>,
    /// The first key of each stripe of the index.
    pub(crate) first_keys: Vec<Key>,
    /// Of a tree with a leaf for each validator, which is the root of a tree with a leaf for each of its cells.
    pub(crate) root: Hash,
}

/// The places of the blocks in each stripe that holds blocks. Empty ones at the end are in none.
pub(crate) fn block_stripes(headers: &[Header]) -> Vec<Range<usize>> {
    let (mut stripes, mut start) = (Vec::new(), 0);
    for end in 1..=headers.len() {
        let bytes = bytes_of(&headers[start..end]);
        if bytes >= STRIPE_BYTES || (end == headers.len() && bytes > 0) {
            stripes.push(std::mem::replace(&mut start, end)..end);
        }
    }
    stripes
}

pub(crate) fn bytes_of(headers: &[Header]) -> usize {
    headers.iter().map(|header| header.transfers as usize * TRANSFER_BYTES).sum()
}

pub(crate) fn decode_transfers(bytes: &[u8]) -> impl Iterator<Item = Transfer> {
    bytes.as_chunks().0.iter().map(Transfer::from_bytes)
}

/// The block of `header`, if it is still in memory.
pub(crate) fn recent_block(disk: &dyn Disk, header: &Header) -> Option<Arc<Block>> {
    disk.recent(header.height).filter(|block| block.header() == header)
}

struct TransfersOf(Arc<Block>);

impl AsRef<[u8]> for TransfersOf {
    fn as_ref(&self) -> &[u8] {
        Transfer::bytes_of(self.0.body().transfers())
    }
}

/// As [`read_stripe`], but with no copy where it is one block that is still in memory, as it is under load.
pub(crate) fn borrow_stripe(disk: &dyn Disk, headers: &[Header]) -> Option<Bytes> {
    let only = if let [header] = headers { recent_block(disk, header) } else { None };
    only.map(|block| Bytes::from_owner(TransfersOf(block)))
        .or_else(|| read_stripe(disk, headers).map(Bytes::from))
}

/// These blocks' transfers, if our log has them all.
pub(crate) fn read_stripe(disk: &dyn Disk, headers: &[Header]) -> Option<Vec<u8>> {
    let mut bytes = Vec::with_capacity(bytes_of(headers));
    for header in headers.iter().filter(|header| header.transfers > 0) {
        let mut add = |transfers: &[Transfer]| bytes.extend_from_slice(Transfer::bytes_of(transfers));
        match recent_block(disk, header) {
            Some(block) => add(block.body().transfers()),
            None => add(&disk.transfers(header.height)?),
        }
    }
    Some(bytes)
}

/// The block of `header`, if these are its `transfers`.
pub(crate) fn decode_block(chain_id: &Hash, header: Header, transfers: &[u8]) -> Option<Block> {
    let batch = Batch::new(chain_id, decode_transfers(transfers).collect());
    Block::join(chain_id, header, Body::from(&batch))
}

/// The tree that a manifest has the root of, from the `leaves` of all validators' cells of each stripe.
pub(crate) fn tree_of_shares(terms: &Terms, leaves: &[Vec<Hash>]) -> Tree {
    let root = |holder| Tree::new(&Vec::from_iter(leaves.iter().map(|all| all[holder]))).root();
    Tree::new(&Vec::from_iter((0..terms.committee().size()).map(root)))
}

impl Manifest {
    pub(crate) fn digest(&self, chain_id: &Hash) -> Hash {
        Domain::Volume.hash(chain_id, self)
    }

    /// The size of each stripe: those of the blocks, then those of the index.
    pub(crate) fn lengths(&self) -> Vec<usize> {
        let blocks = block_stripes(&self.headers).into_iter().map(|places| bytes_of(&self.headers[places]));
        let keys = bytes_of(&self.headers) / TRANSFER_BYTES;
        let index = (0..keys).step_by(STRIPE_KEYS).map(|start| (keys - start).min(STRIPE_KEYS) * KEY_BYTES);
        blocks.chain(index).collect()
    }

    /// The size of `holder`'s share as a gift.
    pub(crate) fn gift_bytes(&self, terms: &Terms, holder: ValidatorId) -> usize {
        let cells = self.lengths().into_iter().map(|length| terms.code.cell_bytes(holder, length));
        cells.sum::<usize>() + merkle::depth(terms.committee().size()) * size_of::<Hash>()
    }

    /// The cells in a `gift`, their leaves and their path, if they are truly ours.
    pub(crate) fn open_gift<'a>(
        &self,
        terms: &Terms,
        gift: &'a [u8],
    ) -> Option<(&'a [u8], Vec<Hash>, Vec<Hash>)> {
        let mut rest = gift;
        let leaf = |length| rest.split_off(..terms.code.cell_bytes(terms.me, length)).map(merkle::leaf);
        let leaves: Vec<_> = self.lengths().into_iter().map(leaf).collect::<Option<_>>()?;
        let path: Vec<_> = rest.as_chunks().0.iter().copied().map(Hash).collect();
        let root = merkle::climb(Tree::new(&leaves).root(), terms.me.into(), terms.committee().size(), &path);
        (root == Some(self.root)).then_some((&gift[..gift.len() - rest.len()], leaves, path))
    }

    /// The place in the volume of one of its blocks.
    pub(crate) fn place(&self, height: Height) -> usize {
        (height - self.headers[0].height) as usize
    }

    /// The stripe that holds a block's transfers, and where in it. An empty block needs none.
    pub(crate) fn locate(&self, place: usize) -> Option<(u8, Range<usize>)> {
        let mut stripes = (0..).zip(block_stripes(&self.headers));
        let (stripe, places) = stripes.find(|(_, places)| places.contains(&place))?;
        let bytes =
            bytes_of(&self.headers[places.start..place])..bytes_of(&self.headers[places.start..=place]);
        (!bytes.is_empty()).then_some((stripe, bytes))
    }

    /// The headers of the blocks in `stripe`, unless it is one of the index.
    pub(crate) fn headers_in(&self, stripe: u8) -> Option<&[Header]> {
        Some(&self.headers[block_stripes(&self.headers).into_iter().nth(stripe.into())?])
    }
}

/// What any one holder's cell of a stripe must be like, as a parcel: its two Merkle paths, then its bytes.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Pattern {
    root: Hash,
    stripe: usize,
    stripes: usize,
    /// The stripe's size.
    pub(crate) length: usize,
}

impl Pattern {
    pub(crate) fn of(manifest: &Manifest, stripe: u8) -> Option<Self> {
        let (lengths, stripe) = (manifest.lengths(), usize::from(stripe));
        Some(Self { root: manifest.root, stripe, stripes: lengths.len(), length: *lengths.get(stripe)? })
    }

    pub(crate) fn path_bytes(&self, terms: &Terms) -> usize {
        (merkle::depth(self.stripes) + merkle::depth(terms.committee().size())) * size_of::<Hash>()
    }

    pub(crate) fn parcel_bytes(&self, terms: &Terms, holder: ValidatorId) -> usize {
        self.path_bytes(terms) + terms.code.cell_bytes(holder, self.length)
    }

    pub(crate) fn fits(&self, terms: &Terms, holder: ValidatorId, parcel: &[u8]) -> bool {
        let Some((path, cell)) = parcel.split_at_checked(self.path_bytes(terms)) else { return false };
        let path: Vec<_> = path.as_chunks().0.iter().copied().map(Hash).collect();
        let (inner, outer) = path.split_at(merkle::depth(self.stripes));
        let share = merkle::climb(merkle::leaf(cell), self.stripe, self.stripes, inner);
        share.and_then(|share| merkle::climb(share, holder.into(), terms.committee().size(), outer))
            == Some(self.root)
    }
}

/// A manifest, and each block's own certificates. Those differ from one validator to the next, so they cannot be coded,
/// but they prove themselves.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Catalogue {
    pub(crate) manifest: Manifest,
    pub(crate) certificates: Vec<Option<Finality>>,
}

const BEST_RANK: u8 = 2;

/// One round is better than two, and two than none.
fn rank(finality: &Option<Finality>) -> u8 {
    finality.as_ref().map_or(0, |it| if matches!(it, Finality::OneRound(_)) { BEST_RANK } else { 1 })
}

impl Catalogue {
    pub(crate) fn bare(manifest: Manifest) -> Self {
        Self { certificates: vec![None; manifest.headers.len()], manifest }
    }

    pub(crate) fn entry(&self, height: Height) -> (Header, Option<Finality>) {
        let place = self.manifest.place(height);
        (self.manifest.headers[place], self.certificates[place].clone())
    }

    /// With any better certificates that our log has by now, and whether all that might be better could be read.
    pub(crate) fn updated(&self, cx: &Context) -> (Self, bool) {
        let (mut updated, mut is_all_read) = (self.clone(), true);
        for (held, &Header { height, .. }) in updated.certificates.iter_mut().zip(&self.manifest.headers) {
            if rank(held) < BEST_RANK && cx.next_whole(height) == height {
                match cx.disk.certificates(height) {
                    Some(logged) if rank(&logged) > rank(held) => *held = logged,
                    Some(_) => {}
                    None => is_all_read = false,
                }
            }
        }
        (updated, is_all_read)
    }

    pub(crate) fn grade(&self) -> Grade {
        let count = |least| self.certificates.iter().filter(|it| rank(it) >= least).count() as u8;
        Grade { certified: count(1), one_round: count(BEST_RANK) }
    }

    /// Whether no other copy could add to it.
    pub(crate) fn is_best(&self) -> bool {
        self.certificates.iter().all(|it| rank(it) == BEST_RANK)
    }

    /// Takes those of a peer's certificates that are better than ours. Says no at the first that is forged.
    pub(crate) fn improve(&mut self, terms: &Terms, offered: Vec<Option<Finality>>) -> bool {
        for ((held, offered), header) in self.certificates.iter_mut().zip(offered).zip(&self.manifest.headers)
        {
            if rank(&offered) > rank(held) {
                let proven = offered.as_ref().and_then(|it| it.verify(&*terms.verifier).ok());
                if proven != Some(header.id(&terms.chain.id())) {
                    return false;
                }
                *held = offered;
            }
        }
        true
    }
}
