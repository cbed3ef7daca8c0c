//! What is too heavy for the thread that votes.

use std::sync::Arc;

use tidewater_chain::{Header, SnapshotCertificate, ValidatorId, Verifier};
use tidewater_ledger::{OpeningError, Restored, Snapshot};

use crate::{Assembly, Attestations, Certified, Image};

/// A job for a thread that nothing waits for.
pub enum Work {
    /// Make an image, with the help of an earlier one, and free these older ones.
    Hash(Box<Snapshot>, Option<Arc<Image>>, Vec<Arc<Image>>),
    /// Make a certificate.
    Certify(Box<Attestations>),
    /// Check a certificate from this peer.
    Check(ValidatorId, Box<SnapshotCertificate>),
    /// Make a ledger of these pages.
    Restore(Box<Assembly>),
}

/// What came of some [`Work`].
#[derive(Debug)]
pub enum Done {
    /// The image.
    Hashed(Arc<Image>),
    /// A certificate whose signatures are good. Its signers may have retired.
    Certified(Box<SnapshotCertificate>),
    /// There is none, because of these peers.
    Forged(Vec<ValidatorId>),
    /// The ledger.
    Restored(Box<Restored>),
    /// The pages name an epoch change whose proof must be fetched first.
    UnknownEpoch,
    /// The certified pages for this block are no ledger.
    Unsound(Box<Header>),
    /// What the driver has found on its disk, by [`Certified::load`].
    Loaded(Option<Box<Certified>>),
}

impl Work {
    /// Does it.
    pub fn run(self, verifier: &dyn Verifier) -> Done {
        self.run_paced(verifier, &mut |_| {})
    }

    /// The same. While it makes an image, which all validators do at once, it often calls `rest` with the share that is done.
    pub fn run_paced(self, verifier: &dyn Verifier, rest: &mut dyn FnMut(f32)) -> Done {
        match self {
            Self::Hash(snapshot, earlier, retired) => {
                drop(retired);
                Done::Hashed(Arc::new(Image::paced(earlier.as_deref(), *snapshot, rest).on(verifier.chain())))
            }
            Self::Certify(attestations) => {
                attestations.certify(verifier).map_or_else(Done::Forged, |it| Done::Certified(Box::new(it)))
            }
            Self::Check(_, certificate) if certificate.verify_signed(verifier).is_ok() => {
                Done::Certified(certificate)
            }
            Self::Check(from, _) => Done::Forged(vec![from]),
            Self::Restore(assembly) => {
                let header = assembly.manifest().header;
                match assembly.finish(verifier.chain()) {
                    Ok(restored) => Done::Restored(Box::new(restored)),
                    Err(OpeningError::UnknownEpoch) => Done::UnknownEpoch,
                    Err(_) => Done::Unsound(Box::new(header)),
                }
            }
        }
    }
}

impl std::fmt::Debug for Work {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Hash(snapshot, ..) => write!(f, "Hash(height {})", snapshot.tip().height),
            Self::Certify(_) => write!(f, "Certify"),
            Self::Check(from, certificate) => write!(f, "Check(height {} from {from})", certificate.height()),
            Self::Restore(it) => write!(f, "Restore(height {})", it.manifest().header.height),
        }
    }
}
