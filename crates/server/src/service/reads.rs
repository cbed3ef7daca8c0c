//! Reading final blocks and their proofs, from the disk or from the coded archive.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select_ok;
use futures_util::{FutureExt, TryFutureExt};
use tidewater_api::{Code, Problem};
use tidewater_archive::{Answer, Question};
use tidewater_chain::{Block, Excerpt, FinalityProof, Header, Height, Register, TransferId};
use tidewater_store::{Archive, Error};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::Service;
use crate::backend::{Asked, Backend, PATIENCE, explain, report_failure};
use crate::gate::{Gate, Pass};

/// A disk that is in doubt has this long before peers are asked too.
const HEAD_START: Duration = Duration::from_millis(50);

impl Service {
    /// Runs `read` on a thread that may block, once the archive holds the block at `height`. Whole blocks are for
    /// [`Self::read_block`].
    pub(crate) async fn read<T: Send + 'static>(
        &self,
        height: Height,
        read: impl FnOnce(&Archive) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Problem> {
        self.read_held(height, read).await?.map_err(|_| Code::Unavailable.into())
    }

    /// Like [`Self::read`]. If the answer is among the blocks that are not held whole, it gives the first that is.
    pub(crate) async fn read_held<T: Send + 'static>(
        &self,
        height: Height,
        read: impl FnOnce(&Archive) -> Result<T, Error> + Send + 'static,
    ) -> Result<Result<T, Height>, Problem> {
        timeout(PATIENCE, self.archived(height)).await.map_err(|_| Code::Busy)?;
        self.check_tied()?;
        let (archive, (reply, answer)) = (self.archive.clone(), oneshot::channel());
        // Work for a client that has left is skipped.
        let pulse = self.reading.clone();
        tokio::task::spawn_blocking(move || {
            (!reply.is_closed()).then(|| drop(reply.send(pulse.time(|| read(&archive)))))
        });
        let outcome = timeout(PATIENCE, answer).await.ok().and_then(Result::ok).ok_or(Code::Busy)?;
        match outcome {
            Ok(found) => Ok(Ok(found)),
            Err(Error::Pruned { first }) => Ok(Err(first)),
            Err(error) => {
                report_failure(&error, &*self.backend);
                Err(Code::Unavailable.into())
            }
        }
    }

    /// Whether the disk may be unable to give the block at `height`.
    fn is_in_doubt(&self, height: Height) -> bool {
        let is_unwritten = height > self.archive.height();
        self.reading.has_stopped() || (is_unwritten && (height > self.height() || self.writing.has_stopped()))
    }

    /// The answer of the disk or of the peers, whichever has one first. One read that hangs says nothing of the others.
    async fn own_or_borrowed(
        &self,
        (height, question): (Height, Question),
        own: impl Future<Output = Result<Answer, Problem>> + Send,
    ) -> Result<(Answer, Option<Pass>), Problem> {
        let own = (height <= self.height()).then(|| own.map_ok(|answer| (answer, None)).boxed());
        let borrowed = async {
            sleep(HEAD_START).await;
            match self.ask_in_turn(&self.borrowers, question, Backend::recall_from_peers).await? {
                (found @ (Answer::Block(..) | Answer::Proof(_)), seat) => Ok((found, Some(seat))),
                (other, _) => Err(refusal(&other)),
            }
        };
        Ok(select_ok(own.into_iter().chain([borrowed.boxed()])).await?.0)
    }

    async fn recall(&self, question: Question) -> Result<(Answer, Pass), Problem> {
        self.check_tied()?;
        self.ask_in_turn(&self.seats, question, Backend::recall).await
    }

    /// Asks the coded archive in the asker's turn. If the work goes on though the client leaves, the seat stays taken.
    async fn ask_in_turn(
        &self,
        seats: &Gate,
        question: Question,
        ask: for<'a> fn(&'a (dyn Backend + 'static), Question) -> Asked<'a, Answer>,
    ) -> Result<(Answer, Pass), Problem> {
        let (seat, backend) = (seats.enter().await?, self.backend.clone());
        let asking = async move { Ok((ask(&*backend, question).await?, seat)) };
        if self.backend.passes_questions_on() {
            return asking.await;
        }
        tokio::spawn(asking).await.map_err(|_| Code::Unavailable)?
    }

    /// Has the coded archive find a proof.
    pub(crate) async fn recall_proof(&self, question: Question) -> Result<FinalityProof, Problem> {
        match self.recall(question).await?.0 {
            Answer::Proof(proof) => Ok(proof),
            other => Err(refusal(&other)),
        }
    }

    /// Has the coded archive rebuild a block. `None` is certain: there is no such block.
    pub(crate) async fn recall_block(
        &self,
        question: Question,
    ) -> Result<Option<(Arc<Block>, FinalityProof)>, Problem> {
        match self.recall(question).await?.0 {
            Answer::Block(block, proof) => Ok(Some((block, self.renew(proof).await))),
            Answer::Absent => Ok(None),
            other => Err(refusal(&other)),
        }
    }

    /// The header of the final block at `height`.
    pub(crate) async fn header(&self, height: Height) -> Result<Header, Problem> {
        match self.read_held(height, move |archive| archive.header(height)).await {
            Ok(Ok(Some(header))) => Ok(header),
            _ => Ok(self.proof(height).await?.header),
        }
    }

    /// The proof of the final block at `height`, as it is stored.
    pub(crate) async fn proof(&self, height: Height) -> Result<FinalityProof, Problem> {
        if !self.is_in_doubt(height) {
            return self.own_proof(height).await;
        }
        match self
            .own_or_borrowed((height, Question::Proof(height)), self.own_proof(height).map_ok(Answer::Proof))
            .await?
            .0
        {
            Answer::Proof(proof) => Ok(proof),
            other => Err(refusal(&other)),
        }
    }

    async fn own_proof(&self, height: Height) -> Result<FinalityProof, Problem> {
        if let Some(proof) = timeout(PATIENCE, self.provable(height)).await.map_err(|_| Code::Busy)? {
            return Ok(Arc::unwrap_or_clone(proof.whole()));
        }
        match self.read_held(height, move |archive| archive.proof(height)).await? {
            Ok(proof) => proof.ok_or(Code::Unavailable.into()),
            Err(_) => self.recall_proof(Question::Proof(height)).await,
        }
    }

    /// The page that lists `id`, or would, of the register of the final block at `height`.
    pub(crate) async fn excerpt(&self, height: Height, id: TransferId) -> Result<Excerpt, Problem> {
        if let Some(excerpt) = self.registers.excerpt(height, &id) {
            return Ok(excerpt);
        }
        let (header, register) = self.register(height).await?;
        // After a restart, the latest blocks are read only for the first who asks.
        self.registers.keep(&header, &register);
        Ok(register.excerpt(header, &id))
    }

    async fn register(&self, height: Height) -> Result<(Header, Arc<Register>), Problem> {
        if height >= self.archive.first() {
            let turn = self.block_reads.enter().await?;
            let read = self.read_held(height, move |archive| {
                let _held = turn;
                archive.register(height)
            });
            if let Ok(Some((header, register))) = read.await? {
                return Ok((header, register.into()));
            }
        }
        let block = self.read_block(height, async { Ok(|block, _| block) }).await?;
        Ok((*block.header(), block.register().clone()))
    }

    /// Reads a whole final block and its proof, and runs what `prepare` gives on the same thread. A full block takes many
    /// milliseconds to rebuild, so only a few are read at once.
    ///
    /// `prepare` may wait for room. An old block is fetched first, so that a crowd which waits for seats holds none.
    pub(crate) async fn read_block<
        T: Send + 'static,
        F: FnOnce(Arc<Block>, FinalityProof) -> T + Send + 'static,
    >(
        &self,
        height: Height,
        prepare: impl Future<Output = Result<F, Code>>,
    ) -> Result<T, Problem> {
        if !self.is_in_doubt(height) {
            return self.read_own_block(height, prepare).await;
        }
        let own = self.read_own_block(height, async { Ok(Answer::Block) });
        let (answer, seat) = self.own_or_borrowed((height, Question::Block(height)), own).await?;
        let Answer::Block(block, proof) = answer else { return Err(refusal(&answer)) };
        let (then, (reply, outcome)) = (prepare.await?, oneshot::channel());
        // Every thread of the pool may be waiting for the disk.
        drop(std::thread::Builder::new().spawn(move || drop((reply.send(then(block, proof)), seat))));
        outcome.await.map_err(|_| Code::Unavailable.into())
    }

    async fn read_own_block<T: Send + 'static, F: FnOnce(Arc<Block>, FinalityProof) -> T + Send + 'static>(
        &self,
        height: Height,
        prepare: impl Future<Output = Result<F, Code>>,
    ) -> Result<T, Problem> {
        if height < self.archive.first() {
            let (answer, _seat) = self.recall(Question::Block(height)).await?;
            let Answer::Block(block, proof) = answer else { return Err(refusal(&answer)) };
            let then = prepare.await?;
            let outcome = tokio::task::spawn_blocking(move || then(block, proof)).await;
            return outcome.map_err(|_| Code::Unavailable.into());
        }
        let (then, turn) = (prepare.await?, self.block_reads.enter().await?);
        let outcome = self.read_held(height, move |archive| {
            let _held = turn;
            Ok(archive.block(height)?.zip(archive.proof(height)?).map(|(block, proof)| then(block, proof)))
        });
        // If it was dropped just now, the next try goes to the coded archive.
        outcome.await?.map_err(|_| Code::Busy)?.ok_or(Code::Unavailable.into())
    }
}

fn refusal(answer: &Answer) -> Problem {
    match answer {
        Answer::Busy => Code::Busy.into(),
        _ => explain(Code::Unavailable, "too few peers have sent their shares of that block"),
    }
}
