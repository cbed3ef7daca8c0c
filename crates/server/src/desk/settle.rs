//! Answers from the archive.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::iter::from_fn;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use rand::seq::SliceRandom;
use tidewater_api::{Code, Problem};
use tidewater_archive::Question;
use tidewater_chain::{Block, FinalityProof, Height, Receipt, TransferId};
use tidewater_store::{Archive, Error};
use tokio::time::{Instant, sleep, timeout};

use super::{Outcome, Placed, Waiter};
use crate::backend::{RETRY_AFTER, explain, report_failure};
use crate::service::{Proven, Service};

/// For so long the archive is asked again after a transfer that was taken here. Just after a leap it cannot answer yet.
const PERSISTENCE: Duration = Duration::from_secs(30);

/// How long one pass may spend on look-ups that fail. A follower fails on every old transfer that is unpaid, and holds a seat meanwhile.
const MOST_TIME_IN_VAIN: Duration = Duration::from_secs(5);

/// Answers transfers that, as of `height`, are either final or past their last height.
///
/// This is the only place that says "expired", and it takes nobody's word for it: the archive must be complete up
/// to the transfer's last height, and lack it.
pub(super) async fn settle(node: Arc<Service>, height: Height, mut waiters: Vec<Waiter>) {
    let began = Instant::now();
    while began.elapsed() < PERSISTENCE {
        waiters = try_to_settle(&node, height, waiters).await;
        if waiters.is_empty() {
            return;
        }
        sleep(RETRY_AFTER).await;
    }
    waiters.into_iter().for_each(|waiter| waiter.answer(Outcome::Undecided(Code::Unavailable)));
}

/// Returns those for which to try again, as do its parts.
async fn try_to_settle(node: &Service, height: Height, waiters: Vec<Waiter>) -> Vec<Waiter> {
    let ids: Vec<_> =
        waiters.iter().map(|it| (it.id, life(node, it.transfer.payment.last_height()))).collect();
    let places = node.read(height, move |archive| {
        Ok(Vec::from_iter(ids.iter().map(|(id, life)| locate(archive, id, life))))
    });
    let places = match places.await {
        Ok(places) => places,
        Err(problem) => return reject(waiters, &problem),
    };
    // Each waits in its own turns, and is told `busy` alone. But the connections of one address share the reads of blocks.
    let (mut held, mut old) = (BTreeMap::<_, BTreeMap<_, Vec<_>>>::new(), BTreeMap::<_, Vec<_>>::new());
    places
        .iter()
        .filter_map(|it| it.as_ref().err())
        .take(1)
        .for_each(|error| report_failure(error, &*node.backend));
    let mut failed = Vec::new();
    for (waiter, place) in waiters.into_iter().zip(places) {
        let Ok(place) = place else {
            failed.push(waiter);
            continue;
        };
        let (asker, expires) = (waiter.asker, waiter.transfer.payment.last_height());
        match place {
            Place::At(height, index) => {
                held.entry(asker.origin).or_default().entry(height).or_default().push((waiter, index))
            }
            Place::NotFrom(first) if may_lie_below(node, first, expires) => {
                old.entry(asker).or_default().push((waiter, first))
            }
            Place::NotFrom(_) => answer_absent(waiter, height),
        }
    }
    let failed = reject(failed, &Code::Unavailable.into());
    let held = held.into_values().map(|blocks| settle_held(node, blocks));
    let old = old.into_iter().map(|(asker, waiters)| asker.scope(settle_archived(node, height, waiters)));
    let (held, old) = join(join_all(held), join_all(old)).await;
    held.into_iter().chain(old).flatten().chain(failed).collect()
}

fn answer_absent(waiter: Waiter, height: Height) {
    let has_expired = waiter.transfer.payment.last_height() <= height;
    waiter.answer(if has_expired { Outcome::Expired } else { Outcome::rejected(Code::Unavailable) });
}

/// Where a transfer is, as far as the blocks that are held whole show.
enum Place {
    At(Height, u32),
    /// In no block from this height on.
    NotFrom(Height),
}

/// The heights at which a transfer with this last height is valid.
fn life(node: &Service, expires: Height) -> RangeInclusive<Height> {
    node.chain.first_height_for(expires)..=expires
}

fn locate(archive: &Archive, id: &TransferId, life: &RangeInclusive<Height>) -> Result<Place, Error> {
    match archive.locate_within(id, life.clone()) {
        Ok(place) => Ok(place.map_or(Place::NotFrom(1), |(height, index)| Place::At(height, index))),
        Err(Error::Pruned { first }) => Ok(Place::NotFrom(first)),
        Err(error) => Err(error),
    }
}

/// Whether a block below `first` could hold a transfer with this last height.
fn may_lie_below(node: &Service, first: Height, expires: Height) -> bool {
    node.chain.first_height_for(expires) < first
}

/// Asks the coded archive after one transfer at a time. A block that it gives answers all others in it too.
async fn settle_archived(node: &Service, height: Height, mut waiters: Vec<(Waiter, Height)>) -> Vec<Waiter> {
    let (mut again, mut in_vain) = (Vec::new(), Duration::ZERO);
    // Or else a batch that is sent again would spend its time on the same ones.
    waiters.shuffle(&mut rand::rng());
    while let Some((waiter, before)) = waiters.pop() {
        if waiter.client.is_closed() {
            continue;
        }
        let question =
            Question::Transfer { id: waiter.id, expires: waiter.transfer.payment.last_height(), before };
        let (id, asked) = (waiter.id, Instant::now());
        match node.recall_block(question).await {
            Ok(None) => answer_absent(waiter, height),
            Ok(Some((block, proof))) => {
                waiters.push((waiter, before));
                answer_those_in(&block, proof, &mut waiters);
                // It is not asked after twice, whatever block has come.
                again.extend(reject(
                    waiters.pop_if(|(it, _)| it.id == id).map(|it| it.0),
                    &Code::Unavailable.into(),
                ));
            }
            // Only `busy` says anything of the others. Those that there is no time for are told the same.
            Err(problem) => {
                in_vain += asked.elapsed();
                again.extend(reject([waiter], &problem));
                if in_vain >= MOST_TIME_IN_VAIN && node.backend.is_follower() {
                    let _ = timeout(MOST_TIME_IN_VAIN, read_lives(node, height, &mut waiters)).await;
                }
                if problem.code == Code::Busy || in_vain >= MOST_TIME_IN_VAIN {
                    again.extend(reject(waiters.drain(..).map(|(other, _)| other), &Code::Busy.into()));
                }
            }
        }
    }
    again
}

fn answer_those_in(block: &Arc<Block>, proof: FinalityProof, waiters: &mut Vec<(Waiter, Height)>) {
    let (proof, places): (_, HashMap<_, _>) = (Arc::new(proof), block.body().ids().iter().zip(0..).collect());
    for (waiter, _) in waiters.extract_if(.., |(it, _)| places.contains_key(&it.id)) {
        let placed = Placed::new(&waiter.transfer, block, &proof, places[&waiter.id]);
        waiter.answer(Outcome::Final(placed));
    }
}

/// Answers `waiters` from the dropped blocks of their lives, until one does not come. A batch's transfers mostly share those.
async fn read_lives(node: &Service, height: Height, waiters: &mut Vec<(Waiter, Height)>) -> Option<()> {
    let mut read = BTreeSet::from([0]);
    loop {
        let (waiter, before) = waiters.last().filter(|(it, _)| !it.client.is_closed())?;
        let mut dropped = life(node, waiter.transfer.payment.last_height()).take_while(|it| it < before);
        if let Some(next) = dropped.find(|it| !read.contains(it)) {
            let (block, proof) = node.recall_block(Question::Block(next)).await.ok()??;
            answer_those_in(&block, proof, waiters);
            read.insert(next);
        } else {
            answer_absent(waiters.pop()?.0, height);
        }
    }
}

async fn settle_held(node: &Service, blocks: BTreeMap<Height, Vec<(Waiter, u32)>>) -> Vec<Waiter> {
    let mut again = Vec::new();
    let mut rest = Vec::from_iter(blocks.into_iter().flat_map(|(height, mut found)| {
        found.sort_by_key(|(_, index)| *index);
        found.into_iter().map(move |(waiter, index)| (height, index, waiter))
    }))
    .into_iter()
    .filter(|(.., waiter)| !waiter.client.is_closed())
    .peekable();
    while let Some(&(height, index, Waiter { asker, .. })) = rest.peek() {
        match asker.scope(node.proven(height, index)).await {
            Ok((proven, proof)) => {
                let is_here =
                    |(at, index, _): &(Height, u32, Waiter)| *at == height && proven.places().contains(index);
                while let Some((_, index, waiter)) = rest.next_if(is_here) {
                    let (sent, held) = (&waiter.transfer, proven.transfer(index));
                    let outcome = match held.payment == sent.payment {
                        true => {
                            Outcome::Final(Placed::with_path(sent, held, &proof, index, proven.path(index)))
                        }
                        false => Outcome::rejected(Code::Unavailable),
                    };
                    waiter.answer(outcome);
                }
            }
            // Once one is refused as busy, waiting as long for each of the others would only hold the seats.
            Err(problem) => {
                let refused =
                    from_fn(|| rest.next_if(|(at, ..)| *at == height || problem.code == Code::Busy));
                again.extend(reject(refused.map(|(.., waiter)| waiter), &problem));
            }
        }
    }
    again
}

/// The receipt of the transfer `id`, if it is final at `height`.
pub(crate) async fn receipt(
    node: &Service,
    height: Height,
    id: TransferId,
    expires: Option<Height>,
) -> Result<Option<Receipt>, Problem> {
    let life = expires.map_or(1..=Height::MAX, |expires| life(node, expires));
    let ((proven, proof), index) =
        match (node.read(height, move |archive| locate(archive, &id, &life)).await?, expires) {
            (Place::At(height, index), _) => (node.proven(height, index).await?, index),
            (Place::NotFrom(before @ 2..), None) => {
                return Err(explain(
                    Code::ExpiryNeeded,
                    format!("it is in no block from height {before} on"),
                ));
            }
            (Place::NotFrom(before), Some(expires)) if may_lie_below(node, before, expires) => {
                let found = node.recall_block(Question::Transfer { id, expires, before }).await?;
                let Some((block, proof)) = found else { return Ok(None) };
                let index =
                    block.body().ids().iter().position(|held| *held == id).ok_or(Code::Unavailable)?;
                ((Proven::Block(block), proof.into()), index as u32)
            }
            (Place::NotFrom(_), _) => return Ok(None),
        };
    let transfer =
        Some(*proven.transfer(index)).filter(|it| it.id(&node.chain.id()) == id).ok_or(Code::Unavailable)?;
    Ok(Some(Receipt { transfer, index, path: proven.path(index), block: Arc::unwrap_or_clone(proof) }))
}

/// Returns those that were taken, and whose clients still wait.
fn reject(waiters: impl IntoIterator<Item = Waiter>, problem: &Problem) -> Vec<Waiter> {
    let (taken, others): (Vec<_>, _) =
        waiters.into_iter().partition(|it| it.is_taken && !it.client.is_closed());
    others.into_iter().for_each(|waiter| waiter.answer(Outcome::rejected(problem.code)));
    taken
}
