//! Asks one validator after another until one gives an answer that checks out, or asks them all.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::future::OptionFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidewater_chain::Chain;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::backoff::{RETRY_PAUSE, RetryQueue, backoff, pause_after};
use crate::retries::{TRIES, may_be_one_nodes};
use crate::{Endpoint, Error, Fault, Stretches, Timing};

/// Each validator's address, and what went wrong there.
pub(crate) type Faults = Vec<(String, Fault)>;

/// By its place, the last thing that went wrong at each validator that has failed.
pub(crate) type Heard = watch::Sender<BTreeMap<usize, Fault>>;

/// The pause before a URL is asked again, and whether a turn in its [`RetryQueue`] follows.
enum Retry {
    After(Duration),
    Queued(Duration),
}

/// The validators that a client may ask.
#[derive(Debug)]
pub(crate) struct Roster {
    endpoints: Vec<Endpoint>,
    /// One for each, which forks share.
    queues: Arc<[RetryQueue]>,
    /// Since when a stream has found all of them dead or behind.
    down_since: Mutex<Option<Instant>>,
    /// The one that is asked first: that which answered last, or the next if that was slow.
    preferred: AtomicUsize,
    /// Whether that is still only the first on the list.
    is_untried: AtomicBool,
    /// A request that waits for a long proof is not out of time.
    pub(crate) stretches: Arc<Stretches>,
    /// Nor is one that waits for many epochs to be checked.
    chain: Arc<Chain>,
}

impl Roster {
    pub(crate) fn new(chain: Arc<Chain>, endpoints: Vec<Endpoint>) -> Self {
        let urls = endpoints.len();
        Self {
            chain,
            queues: endpoints.iter().map(|_| RetryQueue::new()).collect(),
            down_since: None.into(),
            endpoints: endpoints.into_iter().map(|it| it.abridged().limited(urls)).collect(),
            preferred: AtomicUsize::new(0),
            is_untried: true.into(),
            stretches: Arc::default(),
        }
    }

    /// The same validators, with a preference that goes its own way from now on.
    pub(crate) fn fork(&self) -> Self {
        Self {
            endpoints: self.endpoints.clone(),
            queues: self.queues.clone(),
            down_since: None.into(),
            preferred: self.preferred().into(),
            is_untried: false.into(),
            stretches: self.stretches.clone(),
            chain: self.chain.clone(),
        }
    }

    /// A fork that begins with `validator`.
    pub(crate) fn fork_at(&self, validator: &Endpoint) -> Self {
        Self { preferred: self.place_of(validator).unwrap_or(self.preferred()).into(), ..self.fork() }
    }

    pub(crate) fn place_of(&self, validator: &Endpoint) -> Option<usize> {
        self.endpoints.iter().position(|it| it == validator)
    }

    /// Takes what some validators have said of their health. A new client goes on with one of them, a healthy one if it can.
    ///
    /// After that only one that is not healthy loses its place, or a liar would win its own back with a quick answer.
    pub(crate) fn prefer_healthy(&self, health: &[(&Endpoint, bool)]) {
        let first =
            |is_healthy| self.in_turn().find(|(_, it)| health.contains(&(it, is_healthy))).map(|it| it.0);
        let is_open = self.is_untried.load(Ordering::Relaxed) || first(false) == Some(self.preferred());
        if is_open && let Some(place) = first(true).or(first(false)) {
            self.prefer(place);
        }
    }

    /// Those that a survey has given up are not asked first, while there is another.
    pub(crate) fn pass_over(&self, unheard: &[usize]) {
        if let Some((place, _)) = self.in_turn().find(|it| !unheard.contains(&it.0)) {
            self.preferred.store(place, Ordering::Relaxed);
        }
    }

    /// For a `fault` of all the answers together.
    pub(crate) fn blame_all(&self, fault: &Fault) -> Faults {
        self.endpoints.iter().map(|it| (it.to_string(), fault.clone())).collect()
    }

    pub(crate) fn len(&self) -> usize {
        self.endpoints.len()
    }

    pub(crate) fn is_majority(&self, count: usize) -> bool {
        2 * count > self.endpoints.len()
    }

    pub(crate) fn preferred(&self) -> usize {
        self.preferred.load(Ordering::Relaxed)
    }

    /// Every validator once with its place, the preferred one first.
    pub(crate) fn in_turn(&self) -> impl Iterator<Item = (usize, &Endpoint)> {
        let first = self.preferred();
        let places = (first..self.endpoints.len()).chain(0..first);
        places.map(|place| (place, &self.endpoints[place]))
    }

    pub(crate) fn prefer(&self, place: usize) {
        self.preferred.store(place, Ordering::Relaxed);
        self.is_untried.store(false, Ordering::Relaxed);
    }

    /// Puts `question` to each validator at most once, and returns the first good answer.
    ///
    /// The next is asked as soon as one fails or has been slow. A slow one is not dropped: if the chain itself is
    /// slow, it is still the likeliest to answer first.
    pub(crate) async fn ask<'a, T, F: Future<Output = Result<T, Fault>>>(
        &'a self,
        timing: &Timing,
        mut question: impl FnMut(&'a Endpoint) -> F,
    ) -> Result<T, Faults> {
        let (mut waiting, mut asked, mut faults) = (self.in_turn(), FuturesUnordered::new(), Vec::new());
        loop {
            if let Some((place, endpoint)) = waiting.next() {
                let answer = self.within(endpoint, timing.request, question(endpoint));
                asked.push(async move { (place, answer.await) });
            }
            match timeout(timing.patience, asked.next()).await {
                Ok(Some((place, Ok(answer)))) => {
                    self.prefer(place);
                    self.queues[place].on_answer();
                    return Ok(answer);
                }
                Ok(Some((place, Err(fault)))) => faults.push((self.endpoints[place].to_string(), fault)),
                Ok(None) => return Err(faults),
                Err(_slow) => {}
            }
        }
    }

    /// Like [`Self::ask`] for a stream, whose reader may call again at once. So it pauses before it fails.
    pub(crate) async fn ask_or_pause<'a, T, F: Future<Output = Result<T, Fault>>>(
        &'a self,
        timing: &Timing,
        question: impl FnMut(&'a Endpoint) -> F,
    ) -> Result<T, Faults> {
        let answer = self.ask(timing, question).await;
        let since = self.down_since.lock().take().unwrap_or_else(Instant::now);
        match (&answer, self.queues.get(self.preferred())) {
            (Ok(_), _) => {}
            (Err(faults), Some(queue)) if faults.iter().all(|it| may_be_one_nodes(&it.1)) => {
                *self.down_since.lock() = Some(since);
                queue.wait(backoff(since.elapsed())).await;
            }
            (Err(_), _) => sleep(RETRY_PAUSE).await,
        }
        answer
    }

    /// Like [`Self::ask`], but it never gives up. A validator that fails is asked again after a pause, whatever the others
    /// are doing, so one that is silent holds up nobody.
    ///
    /// If the first has to be helped out, it loses its place even when it answers first. Otherwise a liar could sit on every
    /// transfer until another has been sent it, and keep the client by being the quickest to pass on the receipt. Nor does
    /// a prompt answer win back the place that was lost while it was on its way.
    pub(crate) async fn insist<'a, T, F: Future<Output = Result<T, Fault>>>(
        &'a self,
        timing: &Timing,
        question: impl Fn(&'a Endpoint) -> F,
        heard: &Heard,
    ) -> T {
        let ask = |place, retry: Option<Retry>| {
            let question = &question;
            OptionFuture::from(retry.map(|it| self.wait_for(it, place)))
                .then(move |_| self.ask_after(None, place, timing, question))
        };
        let (mut waiting, mut asked) = (self.in_turn(), FuturesUnordered::new());
        let mut outages = vec![None; self.len()];
        let (first, slow_at) = (self.preferred(), Instant::now() + timing.patience);
        loop {
            let newest = waiting.next().map(|(place, _)| place);
            asked.extend(newest.map(|place| ask(place, None)));
            let mut patience = pin!(sleep(timing.patience));
            loop {
                let (place, answer) = tokio::select! {
                    Some(answered) = asked.next() => answered,
                    () = &mut patience => break,
                };
                let fault = match answer {
                    Ok(answer) => {
                        if place != first {
                            self.prefer(place);
                        } else if Instant::now() >= slow_at {
                            self.prefer((first + 1) % self.endpoints.len());
                        }
                        self.queues[place].on_answer();
                        return answer;
                    }
                    Err(fault) => fault,
                };
                asked.push(ask(place, Some(self.retry_after(&fault, &mut outages[place]))));
                heard.send_modify(|heard| drop(heard.insert(place, fault)));
                if newest == Some(place) {
                    break;
                }
            }
        }
    }

    /// An `outage` is since when, and how often in a row, one call has found one URL dead or behind.
    fn retry_after(&self, fault: &Fault, outage: &mut Option<(Instant, usize)>) -> Retry {
        let (since, failures) = outage.take().unwrap_or((Instant::now(), 0));
        if !may_be_one_nodes(fault) {
            return Retry::After(pause_after(fault));
        }
        *outage = Some((since, failures + 1));
        // With no second URL to turn to, the only other nodes are those behind this one.
        let is_at_once = self.len() == 1 && failures + 1 < TRIES;
        Retry::Queued(if is_at_once {
            Duration::ZERO
        } else {
            pause_after(fault).max(backoff(since.elapsed()))
        })
    }

    async fn wait_for(&self, retry: Retry, place: usize) {
        match retry {
            Retry::After(pause) => sleep(pause).await,
            Retry::Queued(pause) => self.queues[place].wait(pause).await,
        }
    }

    /// Whether every validator has failed.
    pub(crate) fn all_in(&self, heard: &BTreeMap<usize, Fault>) -> bool {
        heard.len() == self.endpoints.len()
    }

    pub(crate) fn faults(&self, heard: &Heard) -> Faults {
        heard
            .borrow()
            .iter()
            .map(|(place, fault)| (self.endpoints[*place].to_string(), fault.clone()))
            .collect()
    }

    /// Puts `question` to all at once, and returns the good answers, of which there is at least one.
    ///
    /// After each, `wait` says from those so far how much longer the rest may take, if it sets a limit. Until all have been
    /// heard, or there is one, they are asked again and again: a better answer may come long before the silent are given up.
    pub(crate) async fn survey<'a, T, F: Future<Output = Result<T, Fault>>>(
        &'a self,
        timing: &Timing,
        question: impl Fn(&'a Endpoint) -> F,
        wait: impl Fn(&[&T]) -> Option<Duration>,
    ) -> Result<Vec<T>, Faults> {
        let ask = |place, pause| self.ask_after(pause, place, timing, &question);
        let mut asked = FuturesUnordered::from_iter(self.in_turn().map(|(place, _)| ask(place, None)));
        let (mut answers, mut faults, mut deadline) = (BTreeMap::new(), BTreeMap::new(), None);
        while (0..self.len()).any(|place| !answers.contains_key(&place) && !faults.contains_key(&place)) {
            let next = match deadline {
                Some(deadline) if deadline <= Instant::now() => None,
                Some(deadline) => timeout_at(deadline, asked.next()).await.unwrap_or(None),
                None => asked.next().await,
            };
            let Some((place, answer)) = next else { break };
            let pause = answer.as_ref().map_or_else(pause_after, |_| timing.patience);
            match answer {
                Ok(answer) => drop(answers.insert(place, answer)),
                Err(fault) => drop(faults.insert(place, (self.endpoints[place].to_string(), fault))),
            }
            let limit = wait(&Vec::from_iter(answers.values())).map(|wait| Instant::now() + wait);
            deadline = deadline.into_iter().chain(limit).min();
            asked.extend(deadline.is_none().then(|| ask(place, Some(pause))));
        }
        if answers.is_empty() {
            Err(faults.into_values().collect())
        } else {
            Ok(answers.into_values().collect())
        }
    }

    /// Puts `question` to all at once, and returns an answer that more than half of them reach, and more than half do not exceed.
    /// So it lies between two honest ones. While too few have answered to tell, they are asked again, for the truth may move.
    pub(crate) async fn median<'a, T: Ord + Copy, F: Future<Output = Result<T, Fault>>>(
        &'a self,
        timing: &Timing,
        question: impl Fn(&'a Endpoint) -> F,
    ) -> Result<T, Faults> {
        let ask = |place, pause| self.ask_after(pause, place, timing, &question);
        let mut asked = FuturesUnordered::from_iter(self.in_turn().map(|(place, _)| ask(place, None)));
        let (mut answers, heard, mut deadline) = (BTreeMap::new(), Heard::default(), None);
        while let Some((place, answer)) = asked.next().await {
            let fault = answer.map(|answer| answers.insert(place, answer)).err();
            let is_median = |one: &&T| {
                self.is_majority(answers.values().filter(|it| it >= one).count())
                    && self.is_majority(answers.values().filter(|it| it <= one).count())
            };
            if let Some(median) = answers.values().find(is_median) {
                return Ok(*median);
            }
            let again = |&place: &usize| ask(place, Some(RETRY_PAUSE / 4));
            match deadline {
                None if self.is_majority(answers.len()) => {
                    deadline = Some(Instant::now() + timing.objection_wait());
                    asked.extend(answers.keys().map(again));
                }
                Some(deadline) if fault.is_none() && Instant::now() < deadline => asked.push(again(&place)),
                _ => {}
            }
            heard.send_modify(|heard| drop(heard.insert(place, fault.unwrap_or(Fault::Outnumbered))));
        }
        Err(self.faults(&heard))
    }

    /// Gives `work` another `limit` for as long as proofs come.
    async fn within<T>(
        &self,
        endpoint: &Endpoint,
        limit: Duration,
        work: impl Future<Output = Result<T, Fault>>,
    ) -> Result<T, Fault> {
        let mut work = pin!(work.map(Ok));
        loop {
            let known = self.chain.latest_epoch().number;
            match self.stretches.within(endpoint, limit, &mut work).await {
                Err(_timed_out) if self.chain.latest_epoch().number > known => {}
                answer => return answer?,
            }
        }
    }

    async fn ask_after<'a, T, F: Future<Output = Result<T, Fault>>>(
        &'a self,
        pause: Option<Duration>,
        place: usize,
        timing: &Timing,
        question: &impl Fn(&'a Endpoint) -> F,
    ) -> (usize, Result<T, Fault>) {
        OptionFuture::from(pause.map(sleep)).await;
        let endpoint = &self.endpoints[place];
        (place, self.within(endpoint, timing.request, question(endpoint)).await)
    }
}

pub(crate) async fn until(heard: &Heard, holds: impl FnMut(&BTreeMap<usize, Fault>) -> bool) {
    heard.subscribe().wait_for(holds).await.map(drop).expect("the sender is borrowed here")
}

/// `None` if no validator had the thing and at least one said so.
pub(crate) fn optional<T>(answer: Result<T, Faults>) -> Result<Option<T>, Error> {
    match answer {
        Ok(answer) => Ok(Some(answer)),
        Err(faults) if faults.iter().any(|(_, fault)| *fault == Fault::Absent) => Ok(None),
        Err(faults) => Err(Error::Unanswered(faults)),
    }
}
