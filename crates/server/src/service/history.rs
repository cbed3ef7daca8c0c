//! Renewing the proofs of blocks whose committee has retired, with a path to the root of history.

use std::sync::Arc;

use tidewater_api::{Code, Problem};
use tidewater_chain::{Finality, FinalityProof, Header, Height};

use super::Service;
use crate::backend::explain;

impl Service {
    /// Proves the final block of `header` by its path, which a known root must cover.
    pub(crate) async fn history_proof(&self, header: Header) -> Result<FinalityProof, Problem> {
        let (chain, height, block) = (self.chain.clone(), header.height, header.id(&self.chain.id()));
        let own = self.read(0, move |archive| Ok(archive.history_path(&chain, height, block))).await?;
        let path = match own {
            Some(path) => path,
            None => {
                let lacking =
                    || explain(Code::Unavailable, "this node lacks that part of the history so far");
                let path = self.backend.recall_path(height, block).await.ok_or_else(lacking)?;
                let chain = self.chain.clone();
                self.read(0, move |archive| {
                    archive.keep_history_path(&chain, height, &path);
                    Ok(path)
                })
                .await?
            }
        };
        Ok(FinalityProof { header, descendants: Vec::new(), finality: Finality::History(path) })
    }

    /// Whether the certificates of the block at `height` prove nothing any more, and a path can take their place.
    pub(crate) fn is_renewable(&self, height: Height) -> bool {
        self.chain.is_retired(self.chain.epoch_at_height(height))
            && self.chain.history_root_over(height).is_some()
    }

    /// The proof to give a client. It is left as it is if no path is needed, or none is to be had here.
    pub(crate) async fn renew(&self, proof: FinalityProof) -> FinalityProof {
        self.renewed(&proof).await.unwrap_or(proof)
    }

    /// The same for one that is shared.
    pub(crate) async fn renew_shared(&self, proof: Arc<FinalityProof>) -> Arc<FinalityProof> {
        self.renewed(&proof).await.map_or(proof, Arc::new)
    }

    async fn renewed(&self, proof: &FinalityProof) -> Option<FinalityProof> {
        let has_path = matches!(proof.finality, Finality::History(_));
        (!has_path && self.is_renewable(proof.header.height)).then_some(())?;
        self.history_proof(proof.header).await.ok()
    }
}
