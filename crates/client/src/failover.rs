//! Asks one validator after another until one gives an answer that checks out.

use std::sync::atomic::{AtomicUsize, Ordering};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewater_api::Code;

use crate::reader::within;
use crate::{Endpoint, Error, Fault, Timing};

/// Each validator's address, and what went wrong there.
pub(crate) type Faults = Vec<(String, Fault)>;

/// The validators that a client may ask.
#[derive(Debug)]
pub(crate) struct Roster {
    endpoints: Vec<Endpoint>,
    /// The one that answered last, and is asked first.
    preferred: AtomicUsize,
}

impl Roster {
    pub(crate) fn new(endpoints: Vec<Endpoint>) -> Self {
        Self { endpoints, preferred: AtomicUsize::new(0) }
    }

    /// Every validator once with its place, the preferred one first.
    pub(crate) fn in_turn(&self) -> impl Iterator<Item = (usize, &Endpoint)> {
        let first = self.preferred.load(Ordering::Relaxed);
        let places = (first..self.endpoints.len()).chain(0..first);
        places.map(|place| (place, &self.endpoints[place]))
    }

    pub(crate) fn prefer(&self, place: usize) {
        self.preferred.store(place % self.endpoints.len(), Ordering::Relaxed);
    }

    /// Puts `question` to each validator at most once, and returns the first good answer.
    ///
    /// The next is asked as soon as one fails or has been slow. A slow one is not dropped: if the chain itself is
    /// slow, it is still the likeliest to answer first.
    pub(crate) async fn ask<'a, T, F: Future<Output = Result<T, Fault>>>(
        &'a self,
        timing: &Timing,
        question: impl Fn(&'a Endpoint) -> F,
    ) -> Result<T, Faults> {
        let (mut waiting, mut asked, mut faults) = (self.in_turn(), FuturesUnordered::new(), Vec::new());
        loop {
            if let Some((place, endpoint)) = waiting.next() {
                let answer = within(timing.request, question(endpoint));
                asked.push(async move { (place, answer.await) });
            }
            match tokio::time::timeout(timing.patience, asked.next()).await {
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
