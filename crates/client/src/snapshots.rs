//! What the latest certified snapshot says. An old one has a good certificate too, so one node's answer is not enough.

use std::time::Duration;

use tidewater_chain::{Address, BalanceProof, Header, Height, SnapshotCertificate, Verifier};
use tokio::time::{Instant, sleep};

use crate::{Client, Endpoint, Error, Fault};

/// An answer that is as of a snapshot.
trait OfSnapshot {
    fn header(&self) -> &Header;
}

impl OfSnapshot for SnapshotCertificate {
    fn header(&self) -> &Header {
        &self.manifest.header
    }
}

impl OfSnapshot for (u64, BalanceProof) {
    fn header(&self) -> &Header {
        self.1.snapshot.header()
    }
}

impl Client {
    /// An account's balance in a certified snapshot, and the proof, whose header says as of when.
    ///
    /// An old snapshot has a good proof too, so a majority of the validators must pass a read barrier, and the snapshot is of that
    /// height or later. On a chain that moves it is the next one, which can take a minute, and [`crate::Timing::submit`] at most.
    pub async fn proven_balance(&self, address: &Address) -> Result<(u64, BalanceProof), Error> {
        self.next_snapshot(|validator| self.balance_proof_from(validator, address)).await
    }

    /// Like [`Self::proven_balance`] without the barrier or the wait, for a caller who knows which snapshots are recent. Only those
    /// from height `since` on count towards the majority, and one of them ends the wait after the `grace`. If none comes, the answer is an
    /// older one.
    pub async fn proven_balance_since(
        &self,
        address: &Address,
        since: Height,
        grace: Option<Duration>,
    ) -> Result<(u64, BalanceProof), Error> {
        self.latest_snapshot(since, grace, &|validator| self.balance_proof_from(validator, address)).await
    }

    /// The certificate of a snapshot that is as current as [`Self::proven_balance`], for [`Self::save_snapshot`].
    pub async fn snapshot(&self) -> Result<SnapshotCertificate, Error> {
        self.next_snapshot(|validator| self.certificate_from(validator)).await
    }

    /// The same without the barrier or the wait, as in [`Self::proven_balance_since`]. So it may be older than `since`.
    pub async fn snapshot_since(
        &self,
        since: Height,
        grace: Option<Duration>,
    ) -> Result<SnapshotCertificate, Error> {
        self.latest_snapshot(since, grace, &|validator| self.certificate_from(validator)).await
    }

    async fn next_snapshot<'a, T: OfSnapshot, F: Future<Output = Result<T, Fault>>>(
        &'a self,
        question: impl Fn(&'a Endpoint) -> F,
    ) -> Result<T, Error> {
        let began = Instant::now();
        let barriers = self.roster.median(&self.timing, |validator| self.pass_barrier(validator));
        let (passed, lease) = tokio::join!(barriers, self.lease());
        lease.and(passed.map_err(Error::Unanswered))?;
        let current = self.floor.get();
        // The floor falls if retired keys turn out to have raised it.
        let wanted = || current.min(self.floor.get()).max(self.epochs.least_height());
        loop {
            let error = match self.latest_snapshot(wanted(), Some(Duration::ZERO), &question).await {
                Ok(answer) if answer.header().height >= wanted() => return Ok(answer),
                Ok(old) => self.fail_all(&Fault::Behind { height: old.header().height, wanted: wanted() }),
                // A validator that has just started has no snapshot, but will have the next.
                Err(error) => {
                    self.epochs.check_credible().map(|()| error).map_err(|it| self.fail_all(&it))?
                }
            };
            if began.elapsed() >= self.timing.submit {
                return Err(error);
            }
            sleep(self.timing.patience).await;
        }
    }

    async fn latest_snapshot<'a, T: OfSnapshot, F: Future<Output = Result<T, Fault>>>(
        &'a self,
        since: Height,
        grace: Option<Duration>,
        question: &impl Fn(&'a Endpoint) -> F,
    ) -> Result<T, Error> {
        self.lease().await?;
        let wait = |answers: &[&T]| {
            let recent = answers.iter().filter(|it| it.header().height >= since).count();
            self.wait_for_more(answers.len(), recent, grace)
        };
        let mut answers =
            self.roster.survey(&self.timing, question, wait).await.map_err(Error::Unanswered)?;
        let lease = self.lease().await?;
        // A slow validator may have shown that a quick one's signers had retired.
        answers.sort_by_key(|it| it.header().height);
        let mut fault = Fault::Absent;
        while let Some(latest) = answers.pop() {
            let header = latest.header();
            match self.chain().check_place(header).and(lease.verifier().check_not_overturned(header.slot)) {
                Ok(()) => return Ok(latest),
                Err(error) => fault = error.into(),
            }
        }
        Err(self.fail_all(&fault))
    }

    async fn certificate_from(&self, validator: &Endpoint) -> Result<SnapshotCertificate, Fault> {
        let certificate = self.timing.persist_slowly(|| validator.snapshot()).await?;
        self.epochs.cover_slot(validator, certificate.header().slot).await?;
        certificate.verify(&*self.unleased)?;
        self.on_final(certificate.height());
        Ok(certificate)
    }

    /// How much longer a survey lasts, once so many have `answered`, and so many of their answers are `recent`.
    fn wait_for_more(&self, answered: usize, recent: usize, grace: Option<Duration>) -> Option<Duration> {
        match recent {
            0 => None,
            _ if self.roster.is_majority(recent) => Some(Duration::ZERO),
            // One validator of two may be paused.
            _ if 2 * answered >= self.roster.len() => grace.into_iter().chain([self.timing.patience]).min(),
            _ => grace,
        }
    }

    async fn balance_proof_from(
        &self,
        validator: &Endpoint,
        address: &Address,
    ) -> Result<(u64, BalanceProof), Fault> {
        let proof = self.timing.persist_slowly(|| validator.balance_proof(address)).await?;
        self.epochs.cover_slot(validator, proof.snapshot.manifest.header.slot).await?;
        Ok((proof.verify(address, &*self.unleased)?, proof))
            .inspect(|it| self.on_final(it.1.snapshot.height()))
    }
}
