//! What every validator keeps whole of a volume: its blocks' headers and certificates, and the root of all its cells.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_chain::merkle::Tree;
use tidewater_chain::{
    Batch, Block, Body, Domain, Finality, Hash, Header, Height, TRANSFER_BYTES, Transfer, merkle,
};

use crate::context::{Context, Terms};
use crate::index::{KEY_BYTES, Key};
use crate::layout::Layout;
use crate::policy::{STRIPE_BYTES, stripe_keys};
use crate::{Disk, Grade, Run, ShareId, Volume};

/// All honest validators make the same one of a volume, so its digest can be taken from any stake that must include one.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub(crate) headers: Vec<Header>,
    /// The first key of each stripe of the index.
    pub(crate) first_keys: Vec<Key>,
    /// Of a tree with a leaf for each share, which is the root of a tree with a leaf for each of its cells.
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

/// What proves the cells of one share.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Part {
    pub(crate) leaves: Vec<Hash>,
    /// From their root to the manifest's.
    pub(crate) path: Vec<Hash>,
}

impl Part {
    /// Whether it is that of `share`, under the `root` of a volume with this `layout`.
    pub(crate) fn leads_to(&self, root: Hash, layout: &Layout, share: ShareId) -> bool {
        merkle::climb(Tree::new(&self.leaves).root(), share.into(), layout.code.shares(), &self.path)
            == Some(root)
    }
}

pub(crate) type Parts = BTreeMap<ShareId, Part>;

/// Some shares that are in memory, each with its cells.
pub(crate) type Shares<'a> = BTreeMap<ShareId, (Part, Vec<&'a [u8]>)>;

impl Manifest {
    pub(crate) fn digest(&self, chain_id: &Hash) -> Hash {
        Domain::Volume.hash(chain_id, self)
    }

    /// The hash of the last header, if they are a chain that fills `volume`. That hash then vouches for them all.
    pub(crate) fn last_hash(&self, terms: &Terms, volume: Volume) -> Option<Hash> {
        let (headers, chain_id) = (&self.headers, terms.chain.id());
        let is_chain = headers.iter().map(|header| header.height).eq(terms.heights(volume))
            && headers.is_sorted_by(|parent, child| child.parent == parent.id(&chain_id));
        headers.last().filter(|_| is_chain).map(|header| header.id(&chain_id).hash)
    }

    /// The size of each stripe: those of the blocks, then those of the index.
    pub(crate) fn lengths(&self) -> Vec<usize> {
        let blocks = block_stripes(&self.headers).into_iter().map(|places| bytes_of(&self.headers[places]));
        let keys = bytes_of(&self.headers) / TRANSFER_BYTES;
        let each = stripe_keys(keys);
        let index = (0..keys).step_by(each).map(|start| (keys - start).min(each) * KEY_BYTES);
        blocks.chain(index).collect()
    }

    /// The size of some `shares` as a gift.
    pub(crate) fn gift_bytes(&self, layout: &Layout, shares: &BTreeSet<ShareId>) -> usize {
        let (lengths, path) = (self.lengths(), merkle::depth(layout.code.shares()) * size_of::<Hash>());
        let cells =
            |share| lengths.iter().map(|&length| layout.code.cell_bytes(share, length)).sum::<usize>();
        shares.iter().map(|&share| cells(share) + path).sum()
    }

    /// The shares in a `gift`, if they are truly those that are due to us.
    pub(crate) fn open_gift<'a>(&self, layout: &Layout, mut gift: &'a [u8]) -> Option<Shares<'a>> {
        let mut shares = Shares::from_iter(layout.due.iter().map(|&share| (share, Default::default())));
        for length in self.lengths() {
            for (&share, (part, cells)) in &mut shares {
                let cell = gift.split_off(..layout.code.cell_bytes(share, length))?;
                part.leaves.push(merkle::leaf(cell));
                cells.push(cell);
            }
        }
        for (&share, (part, _)) in &mut shares {
            part.path = hashes(gift.split_off(..merkle::depth(layout.code.shares()) * size_of::<Hash>())?);
            part.leads_to(self.root, layout, share).then_some(())?;
        }
        Some(shares)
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

fn hashes(bytes: &[u8]) -> Vec<Hash> {
    bytes.as_chunks().0.iter().copied().map(Hash).collect()
}

/// What a parcel of cells of a stripe must be like. For each share of its run it has two Merkle paths, then the cell.
#[derive(Clone)]
pub(crate) struct Pattern {
    pub(crate) layout: Arc<Layout>,
    root: Hash,
    stripe: usize,
    stripes: usize,
    /// The stripe's size.
    pub(crate) length: usize,
}

impl Pattern {
    pub(crate) fn of(terms: &Terms, manifest: &Manifest, stripe: u8) -> Option<Self> {
        let (lengths, stripe) = (manifest.lengths(), usize::from(stripe));
        let layout = terms.layout(terms.volume_of(manifest.headers.first()?.height));
        Some(Self {
            layout,
            root: manifest.root,
            stripe,
            stripes: lengths.len(),
            length: *lengths.get(stripe)?,
        })
    }

    fn path_bytes(&self) -> usize {
        (merkle::depth(self.stripes) + merkle::depth(self.layout.code.shares())) * size_of::<Hash>()
    }

    pub(crate) fn parcel_bytes(&self, run: Run) -> usize {
        let code = &self.layout.code;
        self.path_bytes() * run.shares().len() + code.piece_bytes(self.length) * code.pieces_in(run).len()
    }

    /// The cells in a `parcel`, if all are true.
    pub(crate) fn open(&self, run: Run, mut parcel: Bytes) -> Option<Vec<Cell>> {
        (parcel.len() == self.parcel_bytes(run)).then_some(())?;
        let (code, piece_bytes) = (&self.layout.code, self.layout.code.piece_bytes(self.length));
        let cell = |share| {
            let mut inner = hashes(&parcel.split_to(self.path_bytes()));
            let (path, bytes) = (
                inner.split_off(merkle::depth(self.stripes)),
                parcel.split_to(piece_bytes * code.pieces(share).len()),
            );
            let leaf = merkle::leaf(&bytes);
            let root = merkle::climb(leaf, self.stripe, self.stripes, &inner)?;
            (merkle::climb(root, share.into(), code.shares(), &path)? == self.root).then_some(Cell {
                share,
                bytes,
                leaf,
                path,
                stripes: self.stripes,
            })
        };
        run.shares().map(cell).collect()
    }
}

/// A true cell, and what it adds to its share's [`Part`].
pub(crate) struct Cell {
    pub(crate) share: ShareId,
    pub(crate) bytes: Bytes,
    pub(crate) leaf: Hash,
    pub(crate) path: Vec<Hash>,
    /// How many stripes its volume has.
    pub(crate) stripes: usize,
}

impl Cell {
    /// With both its paths.
    pub(crate) fn size(&self) -> usize {
        self.bytes.len() + (merkle::depth(self.stripes) + self.path.len()) * size_of::<Hash>()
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

#[cfg(test)]
mod tests {
    use tidewater_chain::{DEFAULT_BLOCK_LIMIT, MAX_BLOCK_LIMIT};

    use super::*;
    use tidewater_chain::MAX_VOLUME_BLOCKS;

    #[test]
    fn the_stripes_of_the_fullest_volume_are_numbered_in_one_byte() {
        let stripes = |transfers: usize| {
            let headers =
                vec![Header { transfers: transfers as u32, ..Header::GENESIS }; MAX_VOLUME_BLOCKS as usize];
            Manifest { headers, first_keys: Vec::new(), root: Hash::ZERO }.lengths().len()
        };
        assert_eq!([stripes(DEFAULT_BLOCK_LIMIT), stripes(MAX_BLOCK_LIMIT)], [111, 255]);
    }
}
