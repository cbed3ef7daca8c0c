//! Heavy work, which runs on other threads so that it never delays a vote.

use std::sync::Arc;

use tidewater_chain::{Batch, BlockId, Finality, SignedSlice, Signer, Slot, Transfer, ValidatorId, Verifier};
use tidewater_ledger::Forwarded;
use tidewater_rotor::{CodedSlice, Contents, Rebuild, Redundancy};
use tidewater_votor::{Check, Checked};

/// Which threads a job belongs on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    /// Votes and certificates, which must never wait behind a block.
    Votes,
    /// Our own slices. A leader whose slices waited behind checks would be taken for dead just when it is busiest.
    Slices,
    /// Live blocks, and the search for liars when many lie at once.
    Blocks,
    /// Catching up.
    Background,
}

/// Which transfers of a live block a [`Job::Check`] is about.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SlicePart {
    /// The block's slot.
    pub slot: Slot,
    /// The slice's place in the slot.
    pub slice: u8,
    /// The part's place in the slice.
    pub index: usize,
}

/// A piece of heavy work.
pub enum Job {
    /// Check votes or a certificate.
    Votes(Box<Check>),
    /// Code and sign one of our slices.
    Encode {
        /// Its slot.
        slot: Slot,
        /// Its index.
        index: u8,
        /// Whether it ends the block.
        last: bool,
        /// What it says.
        payload: Vec<u8>,
        /// How many pieces to make.
        redundancy: Redundancy,
        /// Our keys.
        signer: Arc<dyn Signer>,
    },
    /// Rebuild a slice.
    Rebuild(Rebuild),
    /// Hash some of a live slice's transfers, and check their signatures.
    Check(SlicePart, Vec<Transfer>),
    /// Check the signatures in part of a fetched block.
    Signatures(BlockId, Arc<Batch>),
    /// Check transfers that were forwarded to us, each with its forwarder.
    Forwarded(Vec<(ValidatorId, Transfer)>),
    /// Check the certificates of an old block, from this peer.
    Finality(ValidatorId, Box<Finality>),
}

/// What came of a [`Job`].
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "moved once; a box would cost more")]
pub enum Outcome {
    /// For Votor.
    Votes(Box<Checked>),
    /// Our slice, ready to send.
    Encoded(CodedSlice),
    /// Another leader's slice.
    Rebuilt {
        /// Which.
        slice: SignedSlice,
        /// Its pieces, unless they are not a codeword.
        coded: Option<CodedSlice>,
        /// What it says, unless that is malformed.
        contents: Option<Contents>,
    },
    /// That part of the slice, unless it holds a forged transfer.
    Checked(SlicePart, Option<Arc<Batch>>),
    /// Whether all signatures in that part of the block are good.
    Signatures(BlockId, bool),
    /// The forwarded transfers, sorted out.
    Forwarded {
        /// Those that their senders signed.
        genuine: Vec<Forwarded>,
        /// Who forwarded the others.
        forgers: Vec<ValidatorId>,
    },
    /// The certificates from this peer, if they verified.
    Finality(ValidatorId, Option<Box<Finality>>),
}

impl Job {
    /// Which threads it belongs on.
    pub fn lane(&self) -> Lane {
        match self {
            // There are several threads for blocks, and only one for votes.
            Self::Votes(check) if check.is_search() => Lane::Blocks,
            Self::Votes(_) => Lane::Votes,
            Self::Encode { .. } => Lane::Slices,
            Self::Rebuild(_) | Self::Check(..) | Self::Signatures(..) | Self::Forwarded(_) => Lane::Blocks,
            Self::Finality(..) => Lane::Background,
        }
    }

    /// For the work that grows with the load: how many checks of a transfer it is worth.
    pub(crate) fn work(&self) -> Option<usize> {
        match self {
            // A piece costs about half as much. That must count, or junk slices would make the workers seem slow.
            Self::Rebuild(rebuild) => Some(usize::from(rebuild.slice().header.needed) / 2),
            Self::Check(_, transfers) => Some(transfers.len()),
            Self::Signatures(_, batch) => Some(batch.ids().len()),
            Self::Forwarded(transfers) => Some(transfers.len()),
            Self::Votes(_) | Self::Encode { .. } | Self::Finality(..) => None,
        }
    }

    /// Does the work.
    pub fn run(self, verifier: &dyn Verifier) -> Outcome {
        let chain_id = verifier.chain().id();
        let all_signed = |batch: &Batch| verifier.check_all_transfers(batch.transfers());
        match self {
            Self::Votes(check) => Outcome::Votes(Box::new(check.run(verifier))),
            Self::Encode { slot, index, last, payload, redundancy, signer } => {
                Outcome::Encoded(CodedSlice::encode(slot, index, last, payload, redundancy, &*signer))
            }
            Self::Rebuild(rebuild) => {
                let coded = rebuild.run();
                let contents = coded.as_ref().and_then(|coded| Contents::parse(coded.payload()));
                Outcome::Rebuilt { slice: *rebuild.slice(), coded, contents }
            }
            Self::Check(part, transfers) => Outcome::Checked(
                part,
                Some(Batch::new(&chain_id, transfers)).filter(all_signed).map(Arc::new),
            ),
            Self::Signatures(block, batch) => Outcome::Signatures(block, all_signed(&batch)),
            Self::Forwarded(forwarded) => {
                let transfers: Vec<_> = forwarded.iter().map(|&(_, transfer)| transfer).collect();
                let (mut genuine, mut forgers) = (Vec::with_capacity(transfers.len()), Vec::new());
                for ((forwarder, transfer), signed) in
                    forwarded.into_iter().zip(verifier.check_transfers(&transfers))
                {
                    if signed {
                        genuine.push(Forwarded { forwarder, id: transfer.id(&chain_id), transfer })
                    } else {
                        forgers.push(forwarder)
                    }
                }
                Outcome::Forwarded { genuine, forgers }
            }
            Self::Finality(from, finality) => {
                Outcome::Finality(from, finality.verify(verifier).is_ok().then_some(finality))
            }
        }
    }
}

impl Outcome {
    /// Whether its job had any [`Job::work`].
    pub(crate) fn is_of_work(&self) -> bool {
        matches!(
            self,
            Self::Rebuilt { .. } | Self::Checked(..) | Self::Signatures(..) | Self::Forwarded { .. }
        )
    }
}

impl std::fmt::Debug for Job {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Votes(check) => check.fmt(f),
            Self::Encode { slot, index, last, .. } => write!(f, "Encode({slot}.{index}, last: {last})"),
            Self::Rebuild(rebuild) => write!(f, "Rebuild({:?})", rebuild.slice().header),
            Self::Check(part, _) => write!(f, "Check({part:?})"),
            Self::Signatures(block, _) => write!(f, "Signatures({block:?})"),
            Self::Forwarded(transfers) => write!(f, "Forwarded({} transfers)", transfers.len()),
            Self::Finality(from, finality) => write!(f, "Finality({:?} from {from})", finality.block()),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::TestChain;

    use super::*;

    #[test]
    fn one_forged_transfer_fails_a_slice_or_a_fetched_block_and_names_its_forwarder() {
        let test = TestChain::new(&[1; 4]);
        let genuine = test.transfer(0, 1, 1, 0, 9);
        let forged = Transfer { payment: test.transfer(0, 1, 2, 0, 9).payment, ..genuine };
        for (second, is_good) in [(genuine, true), (forged, false)] {
            let jobs = [
                Job::Check(SlicePart { slot: 1, slice: 0, index: 0 }, vec![genuine, second]),
                Job::Signatures(
                    test.chain.genesis_block(),
                    Arc::new(Batch::new(&test.chain.id(), vec![genuine, second])),
                ),
                Job::Forwarded(vec![(1, genuine), (2, second)]),
            ];
            let [
                Outcome::Checked(_, batch),
                Outcome::Signatures(_, is_signed),
                Outcome::Forwarded { forgers, .. },
            ] = jobs.map(|job| job.run(&*test.chain))
            else {
                panic!("each job has its own outcome")
            };
            assert_eq!((batch.is_some(), is_signed), (is_good, is_good));
            assert_eq!(forgers, if is_good { vec![] } else { vec![2] });
        }
    }
}
