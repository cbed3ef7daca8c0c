//! What we know of one source.

use std::time::{Duration, Instant};

use futures_util::stream::{self, Stream};
use parking_lot::Mutex;
use tidewater_api::{Code, SourceStatus};
use tidewater_chain::Height;
use tidewater_client::{Endpoint, Fault};
use tokio::sync::watch;

use super::BARRIER_LIFE;

/// A source's last time counts half as much with each of these, so that one which was slow gets another chance.
const HALF_LIFE: Duration = Duration::from_secs(30);
/// A failure counts as having taken this much longer.
const PENALTY: Duration = Duration::from_secs(2);
/// Differences below this are noise.
const LEAST_TIME: Duration = Duration::from_millis(1);

/// The proxy of `ops/haproxy.cfg` allows an address 200 requests a second, and other programs may share ours.
const PROXY_SPACING: Duration = Duration::from_millis(10);

const NO_RELAY: &str = "takes no transfers from us, for it";

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Contact {
    Untried,
    Lost,
    /// It has come to `height`, and if it `is_moving`, its next block is worth waiting for.
    At {
        height: Height,
        is_moving: bool,
    },
}

struct Record {
    /// How long its last block took, and when that was.
    took: Duration,
    at: Instant,
    /// How many blocks it is being asked for.
    asked: u32,
    blocks: u64,
    lies: u64,
    forged_at: Option<Instant>,
    /// When we asked for the last barrier of its that we have reached, unless it has refused one since.
    confirmed_at: Option<Instant>,
    fault: Option<Fault>,
    /// Whether transfers can be passed on to it, once that has been tried.
    relay: Option<Result<(), Fault>>,
    /// Whether it says that it cannot pass them on in its turn.
    is_dead_end: bool,
}

impl Record {
    fn takes_transfers(&self) -> bool {
        self.relay == Some(Ok(())) && !self.is_dead_end
    }

    fn barrier_age(&self) -> Option<Duration> {
        self.confirmed_at.map(|at| at.elapsed()).filter(|&age| age <= BARRIER_LIFE)
    }

    fn expected(&self) -> Duration {
        self.took.mul_f64(0.5f64.powf(self.at.elapsed().div_duration_f64(HALF_LIFE))).max(LEAST_TIME)
    }
}

/// For so long after a forgery, no lesser fault takes its place in the status.
const FORGERY_SHOWN: Duration = Duration::from_secs(2);

pub(super) struct Source {
    pub(super) endpoint: Endpoint,
    contact: watch::Sender<Contact>,
    record: Mutex<Record>,
    /// When it may next be asked for a block, if it is behind a proxy. No node speaks TLS itself.
    next_turn: Option<tokio::sync::Mutex<tokio::time::Instant>>,
}

impl Source {
    pub(super) fn new(endpoint: Endpoint) -> Self {
        let record = Record {
            took: Duration::ZERO,
            at: Instant::now(),
            asked: 0,
            blocks: 0,
            lies: 0,
            forged_at: None,
            confirmed_at: None,
            fault: None,
            relay: None,
            is_dead_end: false,
        };
        Self {
            next_turn: endpoint.to_string().starts_with("https:").then(|| tokio::time::Instant::now().into()),
            endpoint: endpoint.abridged(),
            contact: watch::Sender::new(Contact::Untried),
            record: record.into(),
        }
    }

    /// Waits until it may be asked for one more block or proof.
    pub(super) async fn take_turn(&self) {
        if let Some(next_turn) = &self.next_turn {
            let mut next_turn = next_turn.lock().await;
            tokio::time::sleep_until(*next_turn).await;
            *next_turn = tokio::time::Instant::now() + PROXY_SPACING;
        }
    }

    /// How far it has come, if we are in contact.
    pub(super) fn height(&self) -> Option<Height> {
        if let Contact::At { height, .. } = *self.contact.borrow() { Some(height) } else { None }
    }

    /// It has come to a `height` that is proven.
    pub(super) fn on_height(&self, height: Height, is_moving: bool) {
        if self.contact.send_replace(Contact::At { height, is_moving }) == Contact::Lost {
            self.record.lock().fault = None;
        }
    }

    /// A barrier that we `asked_at` this time has ended. Unless there is a `fault`, we have reached it.
    pub(super) fn on_barrier(&self, asked_at: Instant, fault: Option<&Fault>) {
        if fault.is_none_or(|it| it.code() == Some(Code::CatchingUp)) {
            self.record.lock().confirmed_at = fault.is_none().then_some(asked_at);
        }
    }

    /// Waits until it is heard.
    pub(super) async fn in_contact(&self) {
        let _ = self.contact.subscribe().wait_for(|contact| matches!(contact, Contact::At { .. })).await;
    }

    pub(super) fn on_lost(&self, fault: Fault) {
        self.contact.send_replace(Contact::Lost);
        self.blame(fault);
    }

    /// Counts a lie, and logs a fault unless it is of the same kind as the last.
    pub(super) fn blame(&self, fault: Fault) {
        let mut record = self.record.lock();
        record.lies += u64::from(matches!(fault, Fault::Forged(_) | Fault::Wrong(_)));
        let shows_forgery = matches!(record.fault, Some(Fault::Forged(_)));
        if matches!(fault, Fault::Forged(_)) {
            record.forged_at = Some(Instant::now());
        } else if shows_forgery && record.forged_at.is_some_and(|at| at.elapsed() < FORGERY_SHOWN) {
            return;
        }
        if record.fault.as_ref().map(std::mem::discriminant) != Some(std::mem::discriminant(&fault)) {
            tracing::warn!(source = %self.endpoint, "this source {fault}");
        }
        record.fault = Some(fault);
    }

    /// The contact, once it has answered or failed for the first time, and then whenever that may have changed.
    pub(super) fn contacts(&self) -> impl Stream<Item = Contact> + use<> {
        let mut contact = self.contact.subscribe();
        if *contact.borrow() != Contact::Untried {
            contact.mark_changed();
        }
        stream::unfold(contact, async |mut contact| {
            contact.changed().await.ok()?;
            let latest = *contact.borrow_and_update();
            Some((latest, contact))
        })
    }

    /// Waits until it has the block at `height`, or stands still below it, or contact is lost. Says whether it has the block.
    pub(super) async fn comes_to(&self, height: Height) -> bool {
        let has_it = |contact: &Contact| matches!(*contact, Contact::At { height: at, .. } if at >= height);
        let is_decided = |contact: &Contact| {
            has_it(contact) || matches!(contact, Contact::Lost | Contact::At { is_moving: false, .. })
        };
        self.contact.subscribe().wait_for(is_decided).await.is_ok_and(|contact| has_it(&contact))
    }

    pub(super) fn on_relay(&self, state: Result<(), Fault>) {
        let before = self.record.lock().relay.replace(state.clone());
        if let (Err(fault), None | Some(Ok(()))) = (state, before) {
            tracing::warn!(source = %self.endpoint, "this source {NO_RELAY} {fault}");
        }
    }

    pub(super) fn takes_transfers(&self) -> bool {
        self.record.lock().takes_transfers()
    }

    pub(super) fn set_dead_end(&self, is_dead_end: bool) {
        self.record.lock().is_dead_end = is_dead_end;
    }

    /// The lower, the sooner it is asked.
    pub(super) fn rank(&self) -> (bool, Duration) {
        let record = self.record.lock();
        (self.height().is_none(), record.expected() * (record.asked + 1))
    }

    /// Begins to time a request for a block.
    pub(super) fn time(&self) -> Stopwatch<'_> {
        self.record.lock().asked += 1;
        Stopwatch { source: self, began: Instant::now(), succeeded: None }
    }

    pub(super) fn describe(&self) -> SourceStatus {
        let record = self.record.lock();
        let age = record.barrier_age();
        let no_relay = record.relay.clone().and_then(Result::err).map(|fault| format!("{NO_RELAY} {fault}"));
        SourceStatus {
            url: self.endpoint.to_string(),
            height: self.height(),
            standing: self.height().is_some() && age.is_none(),
            since_moved_ms: age.map(|age| age.as_millis() as u64),
            blocks: record.blocks,
            lies: record.lies,
            fault: record.fault.as_ref().map(Fault::to_string).or(no_relay),
            takes_no_transfers: !record.takes_transfers(),
        }
    }
}

/// Dropping it records the time, also of a request that is given up because another source was quicker.
pub(super) struct Stopwatch<'a> {
    source: &'a Source,
    began: Instant,
    succeeded: Option<bool>,
}

impl Stopwatch<'_> {
    pub(super) fn stop(mut self, succeeded: bool) {
        self.succeeded = Some(succeeded);
    }
}

impl Drop for Stopwatch<'_> {
    fn drop(&mut self) {
        let (mut record, elapsed) = (self.source.record.lock(), self.began.elapsed());
        record.took = match self.succeeded {
            Some(true) => elapsed,
            Some(false) => elapsed + PENALTY,
            None => elapsed.max(record.expected()),
        };
        if self.succeeded == Some(true) {
            (record.blocks, record.fault) = (record.blocks + 1, None);
        }
        (record.at, record.asked) = (Instant::now(), record.asked - 1);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_source_behind_a_proxy_gets_half_of_what_the_proxy_allows_and_any_other_is_not_paced() {
        for (url, seconds) in [("https://node.example", 10), ("http://node.example", 0)] {
            let (source, began) = (Source::new(url.parse().unwrap()), tokio::time::Instant::now());
            join_all((0..=1000).map(|_| source.take_turn())).await;
            assert_eq!(began.elapsed().as_secs(), seconds, "{url}");
        }
    }

    /// A known issue. `ops/haproxy.cfg` allows an address 2,000 requests in 10 s.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "they use it all")]
    async fn two_followers_at_one_address_leave_it_some_of_what_the_proxy_allows() {
        let sources = ["https://node.example"; 2].map(|url| Source::new(url.parse().unwrap()));
        let began = tokio::time::Instant::now();
        join_all(sources.iter().flat_map(|source| (0..1000).map(|_| source.take_turn()))).await;
        assert!(began.elapsed() > Duration::from_secs(10), "they use it all");
    }

    #[test]
    fn a_lesser_fault_does_not_at_once_hide_a_forgery() {
        let source = Source::new("127.0.0.1:1".parse().unwrap());
        let forgery = Fault::Forged(tidewater_chain::ProofError::NotInHistory);
        source.blame(forgery.clone());
        source.blame(Fault::TimedOut);
        assert_eq!(source.record.lock().fault, Some(forgery));
        source.record.lock().forged_at = Instant::now().checked_sub(FORGERY_SHOWN);
        source.blame(Fault::TimedOut);
        assert_eq!(source.record.lock().fault, Some(Fault::TimedOut));
    }
}
