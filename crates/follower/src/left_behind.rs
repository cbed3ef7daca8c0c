//! The blocks that the log still has from before its latest snapshot. They may be the last copies.

use tidewater_api::FinalBlock;
use tidewater_archive::{Answer, Question};
use tidewater_chain::{AsOf, Chain, FinalityProof, Height};
use tidewater_client::ProvenBlock;
use tidewater_store::Archive;

/// Reads the disk. If it gives none, the sources are to be asked.
pub(crate) fn answer(archive: &Archive, chain: &Chain, question: Question) -> Option<Answer> {
    match question {
        Question::Proof(height) => proof(archive, height).map(Answer::Proof),
        Question::Block(height) => {
            let read =
                FinalBlock { proof: proof(archive, height)?, transfers: archive.transfers(height).ok()? };
            // It was tied, if need be, before it was stored.
            let (block, proof) = ProvenBlock::check(read, height, &AsOf::genesis(chain)).ok()?.into_parts();
            Some(Answer::Block(block.into(), proof))
        }
        Question::Slot(_) | Question::Transfer { .. } => None,
    }
}

fn proof(archive: &Archive, mut height: Height) -> Option<FinalityProof> {
    let (header, mut descendants) = (archive.header(height).ok()??, Vec::new());
    loop {
        if let Some(finality) = archive.finality(height).ok()? {
            return Some(FinalityProof { header, descendants, finality });
        }
        height += 1;
        descendants.push(archive.header(height).ok()??);
    }
}
