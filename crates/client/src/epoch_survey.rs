//! Nodes with retired keys would hide their retirement, and may be most of a client's, and the quickest. So all are heard on their
//! epochs twice in the time that a change takes, and again when its boundary is due. See journal/retiring-every-committee.md.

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

#[derive(Debug, Default)]
pub(crate) struct Survey {
    /// When the last one ended, and for how long after that no boundary can pass unheard of.
    last: Option<(Moment, Duration)>,
    /// Its sender is dropped at the end.
    running: Option<watch::Receiver<()>>,
}

impl Client {
    /// Gives [`Self::chain`] every epoch that any validator knows, even one that has yet to begin. Once one has answered, the slow
    /// are given [`crate::Timing::objection_wait`]. Other calls fetch what they need by themselves.
    pub async fn sync_epochs(&self) -> Result<(), Error> {
        let heard = Mutex::default();
        self.gather_epochs(&heard, false).await.inspect(|()| _ = self.on_surveyed(&heard.lock()))
    }

    /// The same for a call that may come often. It waits for the slow only if a survey is due, or a majority is not to be had.
    pub(crate) async fn update_epochs(&self) -> Result<(), Error> {
        let heard = Mutex::default();
        let (answer, ()) = tokio::join!(self.gather_epochs(&heard, true), self.refresh_epochs());
        self.check_no_rival().and(answer)
    }

    /// Asks every node for its epochs, and waits for the slow and the busy as long as [`crate::Timing::objection_wait`], however
    /// many others have answered. Says whether any did.
    pub async fn survey_all(&self) -> bool {
        let heard = Mutex::default();
        let _ = timeout(self.timing.objection_wait(), self.gather_epochs(&heard, false)).await;
        self.on_surveyed(&heard.into_inner())
    }

    /// All have had their time. Says whether any was `heard`.
    fn on_surveyed(&self, heard: &[Status]) -> bool {
        let boundary = self.chain().latest_epoch().first_height.checked_sub(1);
        let before = heard.iter().filter(|it| it.healthy && it.boundary_height == boundary).count();
        let Some(height) = heard.iter().map(|status| status.height).max() else { return false };
        // One node alone may be the very one with the retired keys.
        if self.roster.len() > 1 {
            self.epochs.on_heights(height, self.roster.is_majority(before));
        }
        self.survey.lock().last = Some((Moment::now(), self.survey_interval(height)));
        true
    }

    async fn gather_epochs(&self, heard: &Mutex<Vec<Status>>, most_will_do: bool) -> Result<(), Error> {
        let question = async |validator| self.epochs_from(validator).await.map(|it| heard.lock().push(it));
        let wait = |answers: &[&()]| match heard.lock().iter().filter(|it| it.healthy).count() {
            healthy if most_will_do && self.roster.is_majority(healthy) => Some(Duration::ZERO),
            _ => (!answers.is_empty()).then_some(self.timing.objection_wait()),
        };
        let answers = self.roster.survey(&self.timing, question, wait).await;
        self.check_no_rival().and(answers.map(drop).map_err(Error::Unanswered))
    }

    /// One that is busy counts as slow.
    async fn epochs_from(&self, validator: &Endpoint) -> Result<Status, Fault> {
        let end = Instant::now() + self.timing.objection_wait();
        loop {
            match self.status_from(validator).await {
                Err(fault) if fault.code() == Some(Code::Busy) && Instant::now() < end => {
                    sleep(pause_after(&fault).min(self.timing.objection_wait() / 3)).await
                }
                answer => return answer,
            }
        }
    }

    /// Begins a survey once half of the last one's time is up, so that a client in use never waits for a second. Gives its end, if
    /// no proof may be believed before that.
    pub(crate) fn begin_survey(&self) -> Option<watch::Receiver<()>> {
        let Survey { last, running } = &mut *self.survey.lock();
        let interval = |holds_for| if self.epochs.is_overdue() { self.timing.patience } else { holds_for };
        let held = last.map(|(at, holds_for)| (at.elapsed(), interval(holds_for)));
        running.take_if(|it| it.has_changed().is_err());
        if self.roster.len() > 1 && running.is_none() && held.is_none_or(|(age, most)| age > most / 2) {
            let (client, (sender, end)) = (self.clone(), watch::channel(()));
            *running = Some(end);
            tokio::spawn(async move {
                client.survey_all().await;
                drop(sender);
            });
        }
        running.clone().filter(|_| held.is_none_or(|(age, most)| age > most))
    }

    fn survey_interval(&self, height: Height) -> Duration {
        let usual = time_of(self.chain(), self.chain().activation_delay() / 2);
        let left = |coming: &Epoch| time_of(self.chain(), coming.first_height.saturating_sub(height));
        self.epochs.coming_retirement().map_or(usual, |it| left(it).max(self.timing.patience).min(usual))
    }

    /// Comes before one validator's proof is believed.
    pub(crate) async fn refresh_epochs(&self) {
        if let Some(mut end) = self.begin_survey() {
            let _ = end.changed().await;
        }
    }

    /// The same for a receipt that may be old. Its proof tells of no later change, so even a client's only node is asked.
    pub(crate) async fn refresh_epochs_at(&self, validator: &Endpoint) {
        match self.roster.len() {
            1 => drop(timeout(self.timing.patience, self.status_from(validator)).await),
            _ => self.refresh_epochs().await,
        }
    }

    /// The same for a transfer's receipt, which a silent node must not keep back until the call that `began` then has timed out.
    pub(crate) async fn refresh_epochs_in_time(&self, began: Instant) {
        let left = (self.timing.submit / 4 * 3).saturating_sub(began.elapsed());
        let _ = timeout(left, self.refresh_epochs()).await;
    }
}
