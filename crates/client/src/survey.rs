//! The rule by which a reader has asked enough. Nodes with retired keys would hide their retirement, and may be most of a
//! reader's, and the quickest. So each URL is either heard, or has been truly asked for nine slots.
//!
//! `docs/lease-vectors.json` has the cases, which the TypeScript client runs too.

use std::pin::pin;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::{Mutex, MutexGuard};
use tidewater_api::{Code, Status};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::retries::TRIES;
use crate::{Fault, Timing};

/// So many requests to one URL stay open to the end. Others last for so many slots, which bounds the sockets at a silent URL.
const LASTING_REQUESTS: usize = 3;
const SLOTS_OF_OTHERS: u32 = 5;

/// What a survey asks, and checks the answers with.
pub(crate) trait Nodes {
    /// Leads to the node that has given a status, of those behind its URL.
    type Connection;

    /// A status of this chain. Unless it is the survey's first from that place, it comes over a new connection.
    async fn status(&self, place: usize, is_first: bool) -> Result<(Status, Self::Connection), Fault>;

    /// Whether `status` tells of a change or a boundary that is yet to be proven.
    fn is_news(&self, status: &Status) -> bool;

    /// Has the node prove what its `status` tells of.
    async fn check(&self, node: Self::Connection, status: &Status) -> Result<(), Fault>;

    /// How many changes are proven. It fails once two of them are rivals.
    fn changes(&self) -> Result<u32, Fault>;
}

/// Whether a status stands for its whole URL. A node that is cut off, or catching up, may have missed any change.
pub(crate) fn is_current(status: &Status) -> bool {
    status.healthy && status.serving
}

/// A survey that grants a lease.
#[derive(Debug)]
pub(crate) struct Findings {
    /// By its place, each URL's last status whose epochs are checked. There is at least one.
    pub(crate) statuses: Vec<Option<Status>>,
    /// The places that have given no current one.
    pub(crate) unheard: Vec<usize>,
    /// Whether any of those was excused from its nine slots.
    pub(crate) has_excused: bool,
    /// The time that has been counted.
    pub(crate) asked: Duration,
}

/// What is known of one URL. Its times are counted ones.
#[derive(Default)]
struct Url {
    checked: Option<Status>,
    /// When it first told of something that it has yet to prove.
    news_at: Option<Duration>,
    /// Its answers that were not current, but for `busy`.
    failures: usize,
    is_waiting: bool,
    /// Whether this process has lacked a socket to ask it with.
    was_unasked: bool,
    fault: Option<Fault>,
}

impl Url {
    fn is_heard(&self) -> bool {
        self.checked.as_ref().is_some_and(is_current)
    }

    fn has_failed(&self) -> bool {
        self.failures >= TRIES && !self.is_waiting
    }
}

/// Time in which this process was paused or busy is not held against a node, so it is counted in small steps.
struct State {
    counted: Duration,
    counted_to: Instant,
    /// Until some node has answered, it may be our own network that is down.
    first_checked_at: Option<Duration>,
    last_change_at: Duration,
    urls: Vec<Url>,
}

pub(crate) struct Survey<'a, N> {
    nodes: &'a N,
    timing: Timing,
    /// The places that a survey has given up whose lease still holds. They get one slot.
    excused: &'a [usize],
    state: Mutex<State>,
}

impl<'a, N: Nodes> Survey<'a, N> {
    pub(crate) fn new(nodes: &'a N, urls: usize, timing: Timing, excused: &'a [usize]) -> Self {
        let (urls, zero) = (Vec::from_iter((0..urls).map(|_| Url::default())), Duration::ZERO);
        let state = State {
            counted: zero,
            counted_to: Instant::now(),
            first_checked_at: None,
            last_change_at: zero,
            urls,
        };
        Self { nodes, timing, excused, state: state.into() }
    }

    /// It fails, with each place's fault, if no node gives a status that checks out, or if any shows a rival.
    pub(crate) async fn run(self) -> Result<Findings, Vec<Fault>> {
        let urls = self.state.lock().urls.len();
        let mut asking = FuturesUnordered::from_iter((0..urls).map(|place| self.hear(place)));
        let mut changes = self.nodes.changes();
        loop {
            let known = self.nodes.changes();
            {
                let state = &mut *self.now();
                if std::mem::replace(&mut changes, known.clone()) != known {
                    state.last_change_at = state.counted;
                }
                known.map_err(|rival| vec![rival; urls])?;
                if let Some(verdict) = self.verdict(state) {
                    return verdict;
                }
            }
            tokio::select! {
                biased;
                Some(()) = asking.next() => {}
                () = sleep(self.timing.slot() / 8) => {}
            }
        }
    }

    /// The state, with the time since its last use counted.
    fn now(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        let step = std::mem::replace(&mut state.counted_to, Instant::now()).elapsed();
        state.counted += step.min(self.timing.slot() / 4);
        state
    }

    fn verdict(&self, state: &mut State) -> Option<Result<Findings, Vec<Fault>>> {
        let State { counted, first_checked_at, last_change_at, ref mut urls, .. } = *state;
        let may_prove = |url: &Url| {
            url.news_at.is_some_and(|at| counted < at.max(last_change_at) + self.timing.proof_wait())
        };
        let Some(waited) = first_checked_at.map(|at| counted - at) else {
            let is_over = |url: &Url| url.has_failed() || (counted >= self.timing.request && !may_prove(url));
            return urls.iter().all(is_over).then(|| Err(faults_of(urls)));
        };
        let has_excused = waited < self.timing.objection_wait();
        let is_given_up = |place: &usize| {
            let url = &urls[*place];
            let is_excused =
                self.excused.contains(place) && (url.has_failed() || waited >= self.timing.slot());
            !may_prove(url) && (is_excused || !has_excused)
        };
        let unheard = Vec::from_iter((0..urls.len()).filter(|&place| !urls[place].is_heard()));
        unheard.iter().all(is_given_up).then_some(())?;
        if unheard.iter().any(|&place| urls[place].was_unasked) {
            return Some(Err(faults_of(urls)));
        }
        let statuses = urls.iter_mut().map(|url| url.checked.take()).collect();
        Some(Ok(Findings {
            statuses,
            has_excused: has_excused && !unheard.is_empty(),
            unheard,
            asked: counted,
        }))
    }

    /// Asks one URL until a current node answers there. Requests that are open stay so, for each may be at another node.
    async fn hear(&self, place: usize) {
        let (slot, mut open) = (self.timing.slot(), FuturesUnordered::new());
        let request = |is_first, beside: usize| async move {
            let life = if beside < LASTING_REQUESTS { Duration::MAX } else { slot * SLOTS_OF_OTHERS };
            timeout(life, self.nodes.status(place, is_first)).await
        };
        open.push(request(true, 0));
        let mut next_request = pin!(sleep_until(Instant::now() + slot));
        loop {
            self.state.lock().urls[place].is_waiting = !open.is_empty();
            let pause = tokio::select! {
                biased;
                Some(answer) = open.next() => {
                    let Ok(answer) = answer else { continue };
                    let Some(pause) = self.judge(place, answer).await else { return };
                    pause
                }
                () = &mut next_request => Duration::ZERO,
            };
            open.extend(pause.is_zero().then(|| request(false, open.len())));
            next_request.as_mut().reset(Instant::now() + if pause.is_zero() { slot } else { pause });
        }
    }

    /// Gives the pause before the URL is asked again, unless it is heard.
    async fn judge(&self, place: usize, answer: Result<(Status, N::Connection), Fault>) -> Option<Duration> {
        let checked = async {
            let (status, node) = answer?;
            let is_news = self.nodes.is_news(&status);
            if is_news {
                let State { counted, urls, .. } = &mut *self.now();
                urls[place].news_at.get_or_insert(*counted);
            }
            self.nodes.check(node, &status).await.map(|()| (status, is_news))
        };
        let checked = checked.await;
        let State { counted, first_checked_at, urls, .. } = &mut *self.now();
        let (url, is_busy) =
            (&mut urls[place], checked.as_ref().is_err_and(|it| it.code() == Some(Code::Busy)));
        match checked {
            Ok((status, was_news)) => {
                first_checked_at.get_or_insert(*counted);
                // A stale node behind the same URL settles nothing.
                url.news_at.take_if(|_| was_news);
                url.checked = Some(status);
            }
            Err(fault) => {
                url.was_unasked |= fault.is_lack_of_files();
                url.fault = Some(fault);
            }
        }
        url.failures += usize::from(!is_busy);
        let is_at_once = !is_busy && url.failures < TRIES;
        (!url.is_heard()).then(|| if is_at_once { Duration::ZERO } else { self.timing.slot() / 2 })
    }
}

fn faults_of(urls: &[Url]) -> Vec<Fault> {
    urls.iter().map(|url| url.fault.clone().unwrap_or(Fault::TimedOut)).collect()
}

#[cfg(test)]
mod tests;
