//! Piecing together a block that may be damaged in every log, each time in another place.
//!
//! A transfer's signature, or a half's checksum, shows which version of it is sound, and the header's root shows whether all are right. A liar can offer
//! another signed transfer in a damaged place, which spoils that try. The next draws its peers afresh.

use tidewater_chain::{Header, Height, TRANSFER_BYTES, Transfer, ValidatorId, Verifier};
use tidewater_rotor::{Time, Urn};

use crate::catalogue::{bytes_of, decode_block};
use crate::context::Context;
use crate::download::{Download, Headway, Line, Pace};
use crate::in_use::InUse;
use crate::policy::{LEAST_REMAKING_RATE, LINGER, PATIENCE, STRIPE_BYTES};
use crate::{Output, Parcel};

/// How many peers one try asks, and how many requests each may fail for a stripe's worth.
const PEERS: usize = 8;
const FAILURES: usize = 2;
/// For how many transfers of one copy blends are tried. Each may take a few hundred checks of a signature.
const BLENDED_TRANSFERS: usize = 16;
/// Two versions that differ in no more bits than this are blended in every way.
const FEW_BITS: usize = 8;

type Version = [u8; TRANSFER_BYTES];

struct Job {
    header: Header,
    begins_at: Time,
    /// The best that we have so far, once it has begun.
    draft: Option<Vec<u8>>,
    /// The last is being asked.
    peers: Vec<ValidatorId>,
    download: Download,
    failures: usize,
    copy: Option<Vec<u8>>,
}

pub(crate) struct Patchwork {
    job: Option<Job>,
    /// Those that have just been tried in vain, and give way to others.
    failed: InUse<Height, ()>,
    line: Line,
}

impl Patchwork {
    pub(crate) fn new() -> Self {
        let mut line = Line::new();
        line.pace = Pace::fetching(LEAST_REMAKING_RATE);
        Self { job: None, failed: InUse::new(), line }
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.job.is_some()
    }

    /// It waits a little first, for nearly always a sound copy comes.
    pub(crate) fn offer(&mut self, now: Time, header: Header) {
        if self.job.is_none() && self.failed.peek(header.height).is_none() {
            let (begins_at, download) = (now + LINGER, Download::new(Some(bytes_of(&[header]))));
            self.job = Some(Job {
                header,
                begins_at,
                draft: None,
                peers: Vec::new(),
                download,
                failures: 0,
                copy: None,
            });
        }
    }

    fn awaiting(&mut self, from: ValidatorId, parcel: Parcel) -> Option<&mut Job> {
        self.job
            .as_mut()
            .filter(|it| parcel == Parcel::Scraps(it.header.height) && it.peers.last() == Some(&from))
    }

    pub(crate) fn on_refused(&mut self, from: ValidatorId, parcel: Parcel) {
        self.awaiting(from, parcel).into_iter().for_each(|job| job.download.on_refused());
    }

    pub(crate) fn on_chunk(
        &mut self,
        now: Time,
        from: ValidatorId,
        parcel: Parcel,
        chunk: (u32, u16, &[u8]),
    ) {
        if let Some(job) = self.awaiting(from, parcel).filter(|it| it.copy.is_none()) {
            job.copy = job.download.on_chunk(now, chunk.0 as usize, chunk.1.into(), chunk.2);
        }
    }

    pub(crate) fn turn(&mut self, cx: &mut Context) {
        self.failed.sweep(cx.now, PATIENCE);
        let Some(mut job) = self.job.take_if(|job| cx.now >= job.begins_at) else { return };
        let (header, mut is_new) = (job.header, job.draft.is_none());
        if is_new {
            let roster = cx.terms.roster();
            let others: Urn =
                roster.ids().filter(|&id| id != cx.terms.me).map(|id| (id, roster.stake(id))).collect();
            job.peers = others.draw(cx.rng, PEERS).into_iter().rev().collect();
        }
        let own = || cx.disk.scraps(header.height).unwrap_or_else(|| vec![0; bytes_of(&[header])]);
        let draft = job.draft.get_or_insert_with(own);
        if job.copy.is_some() || job.failures >= FAILURES * (1 + draft.len() / STRIPE_BYTES) {
            is_new = job.copy.take().is_some_and(|copy| patch(&*cx.terms.verifier, draft, &copy));
            (job.download, job.failures) = (Download::new(Some(draft.len())), 0);
            job.peers.pop();
        }
        if is_new && let Some(block) = decode_block(&cx.terms.chain.id(), header, draft) {
            return cx.out.push(Output::Block(block.into(), None));
        }
        let Some(&peer) = job.peers.last() else { return self.failed.insert(cx.now, header.height, ()) };
        self.line.begin_turn(cx.now, job.download.awaited());
        let headway = job.download.pump(cx, &mut self.line, peer, Parcel::Scraps(header.height));
        job.failures += usize::from(headway == Headway::Failed);
        self.job = Some(job);
    }
}

/// Mends those of the `draft`'s transfers that are damaged, as far as another `copy` can. Says whether it has mended any.
fn patch(verifier: &dyn Verifier, draft: &mut [u8], copy: &[u8]) -> bool {
    // A transfer of nothing but zeros passes the check, for its key is of small order.
    let are_signed =
        |all: &mut dyn Iterator<Item = &Version>| {
            let all = Vec::from_iter(all.map(Transfer::from_bytes));
            let checked = verifier.check_transfers(&all).into_iter().zip(&all);
            Vec::from_iter(checked.map(|(holds, transfer)| {
                (holds && transfer.signature.0 != [0; 64]) || transfer.is_intact_half()
            }))
        };
    let pairs = draft.as_chunks_mut().0.iter_mut().zip(copy.as_chunks().0);
    let pairs = Vec::from_iter(pairs.filter(|(ours, theirs)| *ours != *theirs));
    let sound = are_signed(&mut pairs.iter().map(|(ours, _)| &**ours));
    let damaged = Vec::from_iter(pairs.into_iter().zip(sound).filter(|it| !it.1).map(|it| it.0));
    let sound = are_signed(&mut damaged.iter().map(|(_, theirs)| *theirs));
    let (mut tries, mut has_mended) = (0..BLENDED_TRANSFERS, false);
    for ((ours, theirs), is_sound) in damaged.into_iter().zip(sound) {
        let mended = is_sound.then_some(*theirs).or_else(|| {
            let blends = tries.next().map(|_| blends(ours, theirs))?;
            Some(blends[are_signed(&mut blends.iter()).into_iter().position(|it| it)?])
        });
        has_mended |= mended.inspect(|mended| *ours = *mended).is_some();
    }
    has_mended
}

/// What a transfer may have been, if these versions are damaged in different places.
fn blends(ours: &Version, theirs: &Version) -> Vec<Version> {
    let bits = Vec::from_iter(
        (0..8 * TRANSFER_BYTES).filter(|bit| (ours[bit / 8] ^ theirs[bit / 8]) >> (bit % 8) & 1 == 1),
    );
    let flipped = |choice: usize| {
        let mut blend = *ours;
        bits.iter()
            .enumerate()
            .for_each(|(nth, bit)| blend[bit / 8] ^= ((choice >> nth & 1) as u8) << (bit % 8));
        blend
    };
    let spliced = |cut| {
        [[ours, theirs], [theirs, ours]]
            .map(|ends| std::array::from_fn(|at| ends[usize::from(at >= cut)][at]))
    };
    match bits.len() {
        count @ ..=FEW_BITS => (0..1 << count).map(flipped).collect(),
        _ => (0..TRANSFER_BYTES).filter(|&at| ours[at] != theirs[at]).flat_map(spliced).collect(),
    }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::TestChain;

    use super::*;

    #[test]
    fn two_copies_that_are_damaged_in_different_places_give_the_sound_one() {
        let test = TestChain::new(&[1]);
        let whole = [1, 2, 3, 4].map(|amount| test.transfer(0, 1, amount, 0, 9));
        type Harm = fn(&mut [u8], &mut [u8]);
        let harms: [Harm; 5] = [
            |ours, theirs| (ours[3], theirs[200]) = (!ours[3], !theirs[200]),
            |ours, theirs| (ours[100], theirs[100]) = (ours[100] ^ 1, theirs[100] ^ 4),
            |ours, theirs| {
                ours[..250].fill(0);
                theirs[250..].fill(0);
            },
            |ours, theirs| {
                ours[400..].fill(0xff);
                theirs[10..390].fill(7);
            },
            |ours, theirs| {
                ours[..160].fill(0);
                theirs.copy_within(..160, 160);
            },
        ];
        for sound in [&whole[..], &test.halved(&whole)].map(Transfer::bytes_of) {
            for (number, harm) in harms.into_iter().enumerate() {
                let (mut ours, mut theirs) = (sound.to_vec(), sound.to_vec());
                harm(&mut ours, &mut theirs);
                assert!(patch(&*test.chain, &mut ours, &theirs) && ours == sound, "{number}");
            }
        }
    }
}
