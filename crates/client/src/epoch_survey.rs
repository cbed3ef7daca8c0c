//! A node with retired keys would hide their retirement, so all are asked for their epochs twice in the time that a change takes,
//! and again when its boundary is due.

use std::time::Duration;

use parking_lot::Mutex;
use tidewater_api::{Code, Status};
use tidewater_chain::{Epoch, Height};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::backoff::pause_after;
use crate::grace::time_of;
use crate::moment::Moment;
use crate::{Client, Endpoint, Error, Fault};

#[derive(Debug)]
pub(crate) struct Survey {
    /// When it ended, or else began.
    at: Moment,
    /// For how long after that no boundary can pass unheard of.
    holds_for: Duration,
    /// Its sender is dropped at the end.
    running: watch::Receiver<()>,
}

impl Client {
    /// Gives [`Self::chain`] every epoch that a majority of the validators knows, even one that has yet to begin. Other calls fetch
    /// what they need by themselves.
    pub async fn sync_epochs(&self) -> Result<(), Error> {
        self.gather_epochs(&Mutex::default(), false).await
    }

    /// Asks every node for its epochs, and waits for the slow and the busy as long as [`crate::Timing::objection_wait`], however
    /// many others have answered. Says whether any did.
    pub async fn survey_all(&self) -> bool {
        self.survey(true).await
    }

    async fn survey(&self, hears_all: bool) -> bool {
        let heard = Mutex::default();
        let _ = timeout(self.objection_wait(), self.gather_epochs(&heard, hears_all)).await;
        let heard = heard.into_inner();
        let boundary = self.chain().latest_epoch().first_height.checked_sub(1);
        let before = heard.iter().filter(|it| it.healthy && it.boundary_height == boundary).count();
        match heard.iter().map(|status| status.height).max() {
            Some(height) => {
                // One node alone may be the very one with the retired keys.
                if self.roster.len() > 1 {
                    self.epochs.on_heights(height, self.roster.is_majority(before));
                }
                self.on_surveyed(height);
            }
            None => *self.survey.lock() = None,
        }
        !heard.is_empty()
    }

    async fn gather_epochs(&self, heard: &Mutex<Vec<Status>>, hears_all: bool) -> Result<(), Error> {
        let question = async |validator| {
            let status = self.epochs_from(validator).await?;
            let is_healthy = status.healthy;
            heard.lock().push(status);
            Ok(is_healthy)
        };
        // One that is behind, is cut off or has left may lack a change, and must not cut short the wait for those that have it.
        // Nor must a majority that may be of the very keys that are retiring.
        let wait = |answers: &[&bool]| {
            let is_majority = self.roster.is_majority(answers.iter().filter(|it| ***it).count());
            match is_majority && !hears_all && !self.epochs.is_overturning() {
                true => Some(Duration::ZERO),
                false => (!answers.is_empty()).then_some(self.objection_wait()),
            }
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

    /// How long the slow are given to tell of a change that the quick may hide.
    fn objection_wait(&self) -> Duration {
        if self.at_till { self.timing.patience } else { self.timing.objection_wait() }
    }

    /// Begins a survey if one is due.
    pub(crate) fn begin_survey(&self) -> watch::Receiver<()> {
        let mut last = self.survey.lock();
        let interval =
            |it: &Survey| if self.epochs.is_overdue() { self.timing.patience } else { it.holds_for };
        last.take_if(|it| it.running.has_changed().is_err() && it.at.elapsed() > interval(it));
        let begin = || {
            let (client, (sender, running)) = (self.clone(), watch::channel(()));
            if self.roster.len() > 1 {
                tokio::spawn(async move {
                    client.survey(false).await;
                    drop(sender);
                });
            }
            Survey { at: Moment::now(), holds_for: self.survey_interval(0), running }
        };
        last.get_or_insert_with(begin).running.clone()
    }

    /// The nodes have told of their epochs, and none has claimed more than this `height`.
    pub(crate) fn on_surveyed(&self, height: Height) {
        let holds_for = self.survey_interval(height);
        *self.survey.lock() = Some(Survey { at: Moment::now(), holds_for, running: watch::channel(()).1 });
    }

    fn survey_interval(&self, height: Height) -> Duration {
        let usual = time_of(self.chain(), self.chain().activation_delay() / 2);
        let left = |coming: &Epoch| time_of(self.chain(), coming.first_height.saturating_sub(height));
        self.epochs.coming_retirement().map_or(usual, |it| left(it).max(self.timing.patience).min(usual))
    }

    /// Comes before one validator's proof is believed.
    pub(crate) async fn refresh_epochs(&self) {
        let _ = self.begin_survey().changed().await;
    }

    /// The same for a receipt that may be old. Its proof tells of no later change, so even a client's only node is asked.
    pub(crate) async fn refresh_epochs_at(&self, validator: &Endpoint) {
        match self.roster.len() {
            1 => drop(timeout(self.timing.patience, self.status_from(validator)).await),
            _ => self.refresh_epochs().await,
        }
    }

    /// The same for the receipt of a transfer that this call has sent, which a silent node must not keep back until time is up.
    pub(crate) async fn refresh_epochs_in_time(&self) {
        let _ = timeout(self.timing.submit / 2, self.refresh_epochs()).await;
    }
}
