//! A node with retired keys would hide their retirement, so all are asked for their epochs twice in the time that a change takes.

use std::time::Duration;

use tidewater_api::{Code, Status};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::backoff::pause_after;
use crate::{Client, Endpoint, Error, Fault};

#[derive(Debug)]
pub(crate) struct Survey {
    /// When it ended, or else began.
    at: Instant,
    /// Its sender is dropped at the end.
    running: watch::Receiver<()>,
}

impl Client {
    /// Gives [`Self::chain`] every epoch that a majority of the validators knows, even one that has yet to begin. Other calls fetch
    /// what they need by themselves.
    pub async fn sync_epochs(&self) -> Result<(), Error> {
        let question = |validator| self.epochs_from(validator);
        // One that is behind, is cut off or has left may lack a change, and must not cut short the wait for those that have it.
        let wait = |answers: &[&Status]| match answers.iter().filter(|it| it.healthy).count() {
            healthy if self.roster.is_majority(healthy) => Some(Duration::ZERO),
            _ => (!answers.is_empty()).then_some(self.objection_wait()),
        };
        let answers = self.roster.survey(&self.timing, question, wait).await;
        self.check_no_rival().and(answers.map(drop).map_err(Error::Unanswered))
    }

    /// One that is busy counts as slow.
    async fn epochs_from(&self, validator: &Endpoint) -> Result<Status, Fault> {
        let end = Instant::now() + self.objection_wait();
        loop {
            match self.status_from(validator).await {
                Err(fault) if fault.code() == Some(Code::Busy) && Instant::now() < end => {
                    sleep(pause_after(&fault).min(self.objection_wait() / 3)).await
                }
                answer => return answer,
            }
        }
    }

    /// Begins a survey if one is due.
    pub(crate) fn begin_survey(&self) -> watch::Receiver<()> {
        let interval = self.chain().slot_time() * (self.chain().activation_delay() / 2) as u32;
        let mut last = self.survey.lock();
        last.take_if(|it| it.running.has_changed().is_err() && it.at.elapsed() > interval);
        let begin = || {
            let (client, (sender, running)) = (self.clone(), watch::channel(()));
            if self.roster.len() > 1 {
                tokio::spawn(async move {
                    let _ = timeout(client.objection_wait(), client.sync_epochs()).await;
                    client.on_surveyed();
                    drop(sender);
                });
            }
            Survey { at: Instant::now(), running }
        };
        last.get_or_insert_with(begin).running.clone()
    }

    pub(crate) fn on_surveyed(&self) {
        *self.survey.lock() = Some(Survey { at: Instant::now(), running: watch::channel(()).1 });
    }

    /// Comes before one validator's proof is believed.
    pub(crate) async fn refresh_epochs(&self) {
        let _ = self.begin_survey().changed().await;
    }

    /// The same for the receipt of a transfer that this call has sent, which a silent node must not keep back until time is up.
    pub(crate) async fn refresh_epochs_in_time(&self) {
        let _ = timeout(self.timing.submit / 2, self.refresh_epochs()).await;
    }
}
