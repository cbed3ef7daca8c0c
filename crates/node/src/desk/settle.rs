//! Answers from the archive.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_api::{Code, Problem};
use tidewater_chain::{Block, FinalityProof, Height, Receipt, TransferId};

use super::{Outcome, Placed, Waiter};
use crate::service::Service;

/// Answers transfers that, as of `height`, are either final or past their last height.
///
/// This is the only place that says "expired", and it takes nobody's word for it: the archive must be complete up
/// to the transfer's last height, and lack it.
pub(super) async fn settle(node: Arc<Service>, height: Height, waiters: Vec<Waiter>) {
    let ids: Vec<_> = waiters.iter().map(|waiter| waiter.id).collect();
    let places: Result<Vec<_>, _> =
        node.read(height, move |archive| ids.iter().map(|id| archive.locate(id)).collect()).await;
    let places = match places {
        Ok(places) => places,
        Err(problem) => return reject(waiters, &problem),
    };
    let mut blocks = BTreeMap::<Height, Vec<(Waiter, u32)>>::new();
    for (waiter, place) in waiters.into_iter().zip(places) {
        match place {
            Some((height, index)) => blocks.entry(height).or_default().push((waiter, index)),
            None if waiter.transfer.payment.expires <= height => waiter.answer(Outcome::Expired),
            None => waiter.answer(Outcome::rejected(Code::Unavailable)),
        }
    }
    // Once one block is refused as busy, waiting as long for each of the others would only hold the seats.
    let mut blocks =
        blocks.into_iter().filter(|(_, found)| found.iter().any(|(it, _)| !it.client.is_closed()));
    while let Some((height, found)) = blocks.next() {
        match proven_block(&node, height).await {
            Ok((block, proof)) => found.into_iter().for_each(|(waiter, index)| {
                let outcome = match block.body().ids().get(index as usize) == Some(&waiter.id) {
                    true => Outcome::Final(Placed::new(&waiter.transfer, &block, &proof, index as usize)),
                    false => Outcome::rejected(Code::Unavailable),
                };
                waiter.answer(outcome);
            }),
            Err(problem) if problem.code == Code::Busy => {
                let rest = found.into_iter().chain(blocks.flat_map(|(_, found)| found));
                return reject(rest.map(|(waiter, _)| waiter), &problem);
            }
            Err(problem) => reject(found.into_iter().map(|(waiter, _)| waiter), &problem),
        }
    }
}

/// The receipt of the transfer `id`, if it is final at `height`.
pub(crate) async fn receipt(
    node: &Service,
    height: Height,
    id: TransferId,
) -> Result<Option<Receipt>, Problem> {
    let Some((height, index)) = node.read(height, move |archive| archive.locate(&id)).await? else {
        return Ok(None);
    };
    let (block, proof) = proven_block(node, height).await?;
    let transfer = *block.body().transfers().get(index as usize).ok_or(Code::Unavailable)?;
    Ok(Some(Placed::new(&transfer, &block, &proof, index as usize).into_receipt(transfer)))
}

/// A block in memory costs nothing, so a merchant who asks again for a fresh receipt waits behind no reader of old ones.
pub(crate) async fn proven_block(
    node: &Service,
    height: Height,
) -> Result<(Arc<Block>, Arc<FinalityProof>), Problem> {
    match node.cached_block(height) {
        Some(block) => Ok((block, node.proof(height).await?.into())),
        None => node.read_block(height, |block, proof| (block, proof.into())).await,
    }
}

fn reject(waiters: impl IntoIterator<Item = Waiter>, problem: &Problem) {
    waiters.into_iter().for_each(|waiter| waiter.answer(Outcome::rejected(problem.code)));
}
