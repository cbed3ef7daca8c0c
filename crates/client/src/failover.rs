//! Asks one validator after another until one gives an answer that checks out, or asks them all.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use futures_util::stream::FuturesUnordered;
use tidewater_api::Code;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{Endpoint, Error, Fault, Stretches, Timing};

/// Each validator's address, and what went wrong there.
pub(crate) type Faults = Vec<(String, Fault)>;

/// By its place, the last thing that went wrong at each validator that has failed.
pub(crate) type Heard = watch::Sender<BTreeMap<usize, Fault>>;

/// The least pause before a validator that has failed is asked again.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// A validator's word on how long to stay away counts up to this.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(2);

/// A refusal may be a block out of date, but most stand.
const REFUSAL_PAUSE: Duration = Duration::from_secs(1);

/// The validators that a client may ask.
#[derive(Debug)]
pub(crate) struct Roster {
    endpoints: Vec<Endpoint>,
    /// The one that is asked first: that which answered last, or the next if that was slow.
    preferred: AtomicUsize,
    /// Whether that is still only the first on the list.
    is_untried: AtomicBool,
    /// By place, whether it has once misled us with an answer that was out of date.
    has_misled: Arc<[AtomicBool]>,
    /// A request that waits for a long proof is not out of time.
    pub(crate) stretches: Arc<Stretches>,
}

impl Roster {
    pub(crate) fn new(endpoints: Vec<Endpoint>) -> Self {
        Self {
            has_misled: endpoints.iter().map(|_| false.into()).collect(),
            endpoints: endpoints.into_iter().map(Endpoint::abridged).collect(),
            preferred: AtomicUsize::new(0),
            is_untried: true.into(),
            stretches: Arc::default(),
        }
    }

    /// The same validators, with a preference that goes its own way from now on.
    pub(crate) fn fork(&self) -> Self {
        Self {
            endpoints: self.endpoints.clone(),
            preferred: self.preferred().into(),
            is_untried: false.into(),
            has_misled: self.has_misled.clone(),
            stretches: self.stretches.clone(),
        }
    }

    /// A fork that begins with `validator`.
    pub(crate) fn fork_at(&self, validator: &Endpoint) -> Self {
        Self { preferred: self.place_of(validator).unwrap_or(self.preferred()).into(), ..self.fork() }
    }

    fn place_of(&self, validator: &Endpoint) -> Option<usize> {
        self.endpoints.iter().position(|it| it.to_string() == validator.to_string())
    }

    /// From now on no survey ends early on the word of `validator`. That is for good, or a liar would mislead us by turns.
    pub(crate) fn doubt(&self, validator: &Endpoint) {
        if let Some(place) = self.place_of(validator) {
            self.has_misled[place].store(true, Ordering::Relaxed);
        }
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
                let answer = self.stretches.within(endpoint, timing.request, question(endpoint));
                asked.push(async move { (place, answer.await) });
            }
            match timeout(timing.patience, asked.next()).await {
                Ok(Some((place, Ok(answer)))) => {
                    self.prefer(place);
                    return Ok(answer);
                }
                Ok(Some((place, Err(fault)))) => faults.push((self.endpoints[place].to_string(), fault)),
                Ok(None) => return Err(faults),
                Err(_slow) => {}
            }
        }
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
        let question = &question;
        let ask = |place: usize, pause: Option<Duration>| async move {
            OptionFuture::from(pause.map(sleep)).await;
            let endpoint = &self.endpoints[place];
            (place, self.stretches.within(endpoint, timing.request, question(endpoint)).await)
        };
        let (mut waiting, mut asked) = (self.in_turn(), FuturesUnordered::new());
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
                        return answer;
                    }
                    Err(fault) => fault,
                };
                asked.push(ask(place, Some(pause_after(&fault))));
                heard.send_modify(|heard| drop(heard.insert(place, fault)));
                if newest == Some(place) {
                    break;
                }
            }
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

    /// Puts `question` to all at once, and returns the good answers when more than half have given one, or none is
    /// left to answer.
    ///
    /// A liar can always be the quickest, so a few answers end the wait only after the `grace`, if there is one. Exactly half
    /// end it after [`Timing::patience`], for one validator of two may be paused. So do more, if no majority `is_fresh`. But
    /// until one is fresh only the `stale_grace` ends it. An answer from a validator [in doubt](Self::doubt) starts no such wait.
    ///
    /// A new client goes on with one that answered. After that a survey moves nobody, or a liar that had lost its place would
    /// win it back with a quick answer that costs it nothing.
    pub(crate) async fn survey<'a, T, F: Future<Output = Result<T, Fault>>>(
        &'a self,
        timing: &Timing,
        grace: Option<Duration>,
        stale_grace: Option<Duration>,
        question: impl Fn(&'a Endpoint) -> F,
        is_fresh: impl Fn(&T) -> bool,
    ) -> Result<Vec<T>, Faults> {
        let question = &question;
        let ask = |place: usize, pause: Option<Duration>| async move {
            OptionFuture::from(pause.map(sleep)).await;
            let endpoint = &self.endpoints[place];
            (place, self.stretches.within(endpoint, timing.request, question(endpoint)).await)
        };
        let mut asked = FuturesUnordered::from_iter(self.in_turn().map(|(place, _)| ask(place, None)));
        let (mut answers, mut faults, mut deadline) = (BTreeMap::new(), BTreeMap::new(), None);
        let mut fresh = Vec::new();
        while !self.is_majority(fresh.len()) && answers.len() + faults.len() < self.endpoints.len() {
            let next = match deadline {
                Some(deadline) => timeout_at(deadline, asked.next()).await.unwrap_or(None),
                None => asked.next().await,
            };
            match next {
                Some((place, Ok(answer))) => {
                    faults.remove(&place);
                    fresh.extend(is_fresh(&answer).then_some(place));
                    answers.insert(place, answer);
                }
                Some((place, Err(fault))) => {
                    // It may be back long before the silent are given up.
                    asked.extend(answers.is_empty().then(|| ask(place, Some(pause_after(&fault)))));
                    faults.insert(place, fault);
                }
                None => break,
            }
            let is_in_doubt = |place: &usize| self.has_misled[*place].load(Ordering::Relaxed);
            let wait = match answers.len() {
                _ if answers.keys().all(is_in_doubt) => None,
                _ if fresh.iter().all(is_in_doubt) => stale_grace,
                count if 2 * count >= self.endpoints.len() => {
                    grace.into_iter().chain([timing.patience]).min()
                }
                _ => grace,
            };
            deadline = deadline.into_iter().chain(wait.map(|wait| Instant::now() + wait)).min();
        }
        let faults =
            Vec::from_iter(faults.into_iter().map(|(place, it)| (self.endpoints[place].to_string(), it)));
        let (place, _) = self.in_turn().find(|(place, _)| answers.contains_key(place)).ok_or(faults)?;
        if self.is_untried.load(Ordering::Relaxed) {
            self.prefer(place);
        }
        Ok(answers.into_values().collect())
    }
}

pub(crate) async fn until(heard: &Heard, holds: impl FnMut(&BTreeMap<usize, Fault>) -> bool) {
    heard.subscribe().wait_for(holds).await.map(drop).expect("the sender is borrowed here")
}

fn pause_after(fault: &Fault) -> Duration {
    match fault {
        Fault::Refused { retry_after: Some(asked), .. } => (*asked).clamp(RETRY_PAUSE, MAX_RETRY_AFTER),
        Fault::Refused { code, .. } if !code.is_transient() => REFUSAL_PAUSE,
        _ => RETRY_PAUSE,
    }
}

/// `None` if no validator had the thing and at least one said so.
pub(crate) fn optional<T>(answer: Result<T, Faults>) -> Result<Option<T>, Error> {
    let absent =
        |(_, fault): &(String, Fault)| *fault == Fault::Absent || fault.code() == Some(Code::NotFound);
    match answer {
        Ok(answer) => Ok(Some(answer)),
        Err(faults) if faults.iter().any(absent) => Ok(None),
        Err(faults) => Err(Error::Unanswered(faults)),
    }
}
