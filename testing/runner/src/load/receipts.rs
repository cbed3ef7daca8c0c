//! Verifies receipts cheaply, so that a generator which plays many merchants adds little to the waits that it measures.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tidewater_api::{Inclusion, StreamEvent};
use tidewater_chain::{AsOf, Chain, FinalityProof, Header, Height, Transfer, merkle};

/// The verdicts on the proofs of so many heights are kept.
const KEPT_HEIGHTS: usize = 16;

/// How validators begin the line of a receipt, and of a refusal.
const RECEIPT_START: &[u8] = br#"{"type":"final","#;
const REFUSAL_START: &[u8] = br#"{"type":"rejected","#;

/// Reads a line of a stream. The JSON library copies a tagged value before it reads it, which those two are spared.
pub(super) fn parse(line: &[u8]) -> anyhow::Result<StreamEvent> {
    let text = std::str::from_utf8(line)?;
    Ok(match line {
        _ if line.starts_with(RECEIPT_START) => StreamEvent::Final(serde_json::from_str(text)?),
        _ if line.starts_with(REFUSAL_START) => StreamEvent::Rejected(serde_json::from_str(text)?),
        _ => serde_json::from_str(text)?,
    })
}

type Verdict = (Arc<FinalityProof>, Arc<OnceLock<bool>>);

/// The latest proofs that any merchant of this host was shown. Most are shown the same ones.
#[derive(Default)]
pub(super) struct Proofs(Mutex<BTreeMap<Height, Vec<Verdict>>>);

impl Proofs {
    /// Whether `proof` holds. If another merchant is checking the very same one, this waits for its verdict.
    pub(super) fn verify(&self, chain: &Chain, proof: &Arc<FinalityProof>) -> bool {
        // That verdict is not kept, for the same proof may hold once its epoch is known.
        if !knows_epoch_of(chain, proof) {
            return proof.verify(&AsOf::genesis(chain)).is_ok();
        }
        let verdict = {
            let mut heights = self.0.lock();
            if heights.len() > KEPT_HEIGHTS {
                heights.pop_first();
            }
            let known = heights.entry(proof.header.height).or_default();
            let place = known.iter().position(|(it, _)| it == proof).unwrap_or_else(|| {
                known.push((proof.clone(), Arc::default()));
                known.len() - 1
            });
            known[place].1.clone()
        };
        *verdict.get_or_init(|| proof.verify(&AsOf::genesis(chain)).is_ok())
    }
}

/// Whether `chain` has the committee that certified `proof`.
pub(super) fn knows_epoch_of(chain: &Chain, proof: &FinalityProof) -> bool {
    chain.knows_epoch_of(proof.descendants.last().unwrap_or(&proof.header).slot)
}

/// For each transfer, whether its receipt's path leads to the root in `header`. All climb together, a level at a time.
pub(super) fn are_included(header: &Header, transfers: &[Transfer], receipts: &[Inclusion]) -> Vec<bool> {
    let depth = merkle::depth(header.transfers as usize);
    let mut nodes = Transfer::leaves(transfers);
    for level in 0..depth {
        // Neighbours soon climb through the very same pairs, each of which is hashed once.
        let mut pairs = Vec::with_capacity(nodes.len());
        let places =
            Vec::from_iter(nodes.iter().zip(receipts).map(|(&own, Inclusion { index, path, .. })| {
                let sibling = path.get(level).copied().unwrap_or(own);
                let pair = if (index >> level) & 1 == 0 { [own, sibling] } else { [sibling, own] };
                if pairs.last() != Some(&pair) {
                    pairs.push(pair);
                }
                pairs.len() - 1
            }));
        let parents = merkle::nodes(pairs.len(), |place| pairs[place]);
        nodes = places.into_iter().map(|place| parents[place]).collect();
    }
    let fits = |receipt: &Inclusion| receipt.index < header.transfers && receipt.path.len() == depth;
    receipts.iter().zip(nodes).map(|(receipt, root)| fits(receipt) && root == header.root).collect()
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::TestChain;
    use tidewater_chain::{Batch, Block, Body, Change, Claim, Finality, Hash, Parameter};

    use super::*;

    fn block(test: &TestChain) -> Block {
        let transfers = (0..37).map(|reference| test.transfer(0, 1, 1, reference, 9)).collect();
        Block::seal(
            &test.chain.id(),
            1,
            &Header::GENESIS,
            1,
            Body::from(&Batch::new(&test.chain.id(), transfers)),
        )
    }

    #[test]
    fn receipts_that_climb_together_are_judged_as_each_would_be_alone() {
        let block = block(&TestChain::new(&[1]));
        let (header, body) = (block.header(), block.body());
        let mut receipts = Vec::from_iter(body.ids().iter().zip(0..).map(|(&id, index)| Inclusion {
            id,
            height: 1,
            index,
            path: body.tree().path(index as usize),
            signature: None,
        }));
        receipts[1].index += 64;
        receipts[2].index += 1;
        receipts[3].path.pop();
        receipts[4].path.push(Hash::ZERO);
        receipts[5].path[5] = Hash::ZERO;
        let alone =
            |(transfer, it): (_, &Inclusion)| header.check_inclusion(transfer, it.index, &it.path).is_ok();
        let alone = Vec::from_iter(body.transfers().iter().zip(&receipts).map(alone));
        assert_eq!(alone.iter().filter(|&&it| !it).count(), 5);
        assert_eq!(are_included(header, body.transfers(), &receipts), alone);

        let mut line = Vec::new();
        tidewater_api::write_line(&StreamEvent::Final(receipts[0].clone()), &mut line);
        assert!(line.starts_with(RECEIPT_START));
        assert_eq!(parse(&line).unwrap(), StreamEvent::Final(receipts[0].clone()));
    }

    #[test]
    fn a_good_proof_does_not_vouch_for_a_bad_one_of_the_same_block() {
        let (test, proofs) = (TestChain::new(&[1; 5]), Proofs::default());
        let block = block(&test);
        let verdicts = [&[0, 1, 2, 3][..], &[0], &[0, 1, 2, 3]].map(|signers| {
            let finality = Finality::OneRound(test.certificate(Claim::FastFinal(block.id()), signers));
            let proof = FinalityProof { header: *block.header(), descendants: Vec::new(), finality };
            proofs.verify(&test.chain, &Arc::new(proof))
        });
        assert_eq!(verdicts, [true, false, true]);
    }

    #[test]
    fn a_proof_that_came_before_its_epoch_was_known_holds_afterwards() {
        let ([ahead, behind], proofs) = ([(); 2].map(|()| TestChain::new(&[1; 5])), Proofs::default());
        let epoch =
            ahead.change(vec![Change::Set(Parameter::Protocol(2)), Change::SetStake { member: 0, stake: 2 }]);
        let header =
            Header { slot: epoch.first_slot(), height: epoch.first_height, ..*block(&ahead).header() };
        let finality = ahead.finality(header.id(&ahead.chain.id()));
        let proof = Arc::new(FinalityProof { header, descendants: Vec::new(), finality });
        assert!(!proofs.verify(&behind.chain, &proof));
        assert!(proofs.verify(&ahead.chain, &proof));
    }
}
