//! The right to believe a committee, which only a [survey](crate::survey) gives. See journal/bugs/bug-1023-the-lease.md.
//!
//! An answer counts only if a lease is seen to hold *after* it has come. So each check takes its verifier from a [`Lease`].

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_api::Status;
use tidewater_chain::Chain;
use tokio::sync::watch;

use crate::failover::Faults;
use crate::grace::time_of;
use crate::moment::Moment;
use crate::survey::{Findings, Nodes, Survey, is_current};
use crate::{CachingVerifier, Client, Endpoint, Epochs, Error, Fault};

/// A call gives up once so many leases have ended before it could use them.
const MOST_SURVEYS: usize = 3;

/// Each survey in vain costs connections, and a proxy shuts out an address that opens too many. So after this many in a row, the
/// last one's faults stand for two slots.
const MOST_FAILURES: usize = 6;

/// Shows that every node was lately asked about changes of committee, so that no boundary can have passed unheard of, unless no
/// honest node could be heard. It is good for answers that came before it. Get another for later ones, which is usually instant.
#[derive(Debug)]
pub struct Lease(Arc<CachingVerifier>);

impl Lease {
    /// The chain, with the rules to sign by.
    pub fn chain(&self) -> &Chain {
        tidewater_chain::Verifier::chain(&*self.0)
    }

    /// What to check proofs with.
    pub fn verifier(&self) -> &CachingVerifier {
        &self.0
    }
}

/// What a client and its clones share.
#[derive(Debug)]
pub(crate) struct Leases {
    /// Each URL twice, with no queue: over the client's connections, and over others that its calls cannot use up.
    urls: Vec<[Endpoint; 2]>,
    held: Mutex<Option<Term>>,
    /// The survey that calls wait for. Its sender is dropped at the end, and has then said why there is no lease, if there is none.
    running: Mutex<Option<watch::Receiver<Option<Faults>>>>,
    /// How many surveys in a row have failed, and when and why the last did.
    failures: Mutex<Option<(usize, Moment, Faults)>>,
}

impl Leases {
    pub(crate) fn new(urls: &[Endpoint]) -> Self {
        let urls = urls.iter().map(|it| [it.clone(), it.unshared()]).collect();
        Self { urls, held: Mutex::default(), running: Mutex::default(), failures: Mutex::default() }
    }
}

/// For how long from a survey's start its lease holds.
#[derive(Debug)]
struct Term {
    began: Moment,
    /// Half the time that a change takes.
    usual: Duration,
    /// The time to the boundary of a retirement that was announced.
    to_boundary: Option<Duration>,
    /// A little more than the survey was counted to take, or it could end before it is of any use.
    least: Duration,
    /// The places that had their nine slots, and were not heard.
    unheard: Vec<usize>,
}

impl Term {
    fn length(&self, epochs: &Epochs) -> Duration {
        let wanted = match epochs.coming_retirement() {
            Some(_) if epochs.is_overdue() => Duration::ZERO,
            coming => coming.and(self.to_boundary).unwrap_or(self.usual),
        };
        wanted.min(self.usual).max(self.least)
    }

    fn spent_share(&self, epochs: &Epochs) -> f64 {
        self.began.elapsed().div_duration_f64(self.length(epochs))
    }
}

impl Client {
    /// Gives a lease, at once while the last one holds. Every call of this client takes its own.
    ///
    /// A new one takes each URL either to give a healthy status whose epochs check out, or to be asked in vain for
    /// [`crate::Timing::objection_wait`]. It fails if no node answers, or if any has shown a rival change.
    pub async fn lease(&self) -> Result<Lease, Error> {
        self.await_lease().await.map_err(Error::Unanswered)
    }

    /// Gives [`Self::chain`] every epoch that any validator knows now, even one that has yet to begin, and takes a new
    /// [lease](Self::lease). Other calls fetch what they need by themselves.
    pub async fn sync_epochs(&self) -> Result<(), Error> {
        self.survey(&[]).await.map_err(Error::Unanswered)?;
        self.lease().await.map(drop)
    }

    /// The same for a call that may come often. It hardly waits for those that a lease which still holds has given up.
    pub(crate) async fn fresh_lease(&self) -> Result<Lease, Error> {
        self.survey(&self.given_up()).await.map_err(Error::Unanswered)?;
        self.lease().await
    }

    pub(crate) async fn await_lease(&self) -> Result<Lease, Faults> {
        for surveys in 0.. {
            self.epochs.check_credible().map_err(|fault| self.roster.blame_all(&fault))?;
            let Some(mut survey) = self.renew_lease() else {
                return Ok(Lease(self.unleased.clone()));
            };
            if surveys == MOST_SURVEYS {
                break;
            }
            while survey.changed().await.is_ok() {}
            survey.borrow().clone().map_or(Ok(()), Err)?;
        }
        Err(self.roster.blame_all(&Fault::TimedOut))
    }

    /// A lease for an answer that `node` has just given.
    pub(crate) async fn lease_for(&self, node: &Endpoint) -> Result<Lease, Fault> {
        let place = self.roster.place_of(node).unwrap_or(0);
        self.await_lease()
            .await
            .map_err(|faults| faults.into_iter().nth(place).map_or(Fault::TimedOut, |it| it.1))
    }

    /// Begins a survey once half of the lease is spent, so that a client in use never waits for a second. Gives that survey, if
    /// no lease holds.
    pub(crate) fn renew_lease(&self) -> Option<watch::Receiver<Option<Faults>>> {
        let (mut running, spent) = (self.leases.running.lock(), self.spent_share());
        running.take_if(|it| it.has_changed().is_err());
        if running.is_none() && spent.is_none_or(|it| it > 0.5) {
            let (client, (sender, end)) = (self.clone(), watch::channel(None));
            *running = Some(end);
            tokio::spawn(async move {
                sender.send_replace(client.survey(&[]).await.err());
            });
        }
        running.clone().filter(|_| spent.is_none_or(|it| it > 1.0))
    }

    fn spent_share(&self) -> Option<f64> {
        self.leases.held.lock().as_ref().map(|it| it.spent_share(&self.epochs))
    }

    /// Saves the epochs that have begun, if a lease holds. Without one they may be a forger's.
    pub(crate) fn remember_epochs(&self) {
        if self.epochs.has_unsaved() && self.spent_share().is_some_and(|it| it <= 1.0) {
            self.epochs.save();
        }
    }

    /// Whom this client's lease has given up, if it still holds.
    fn given_up(&self) -> Vec<usize> {
        let held = self.leases.held.lock();
        held.as_ref()
            .filter(|it| it.spent_share(&self.epochs) < 1.0)
            .map_or(Vec::new(), |it| it.unheard.clone())
    }

    async fn survey(&self, excused: &[usize]) -> Result<(), Faults> {
        let began = Moment::now();
        let name =
            |faults| self.leases.urls.iter().map(|it| it[0].to_string()).zip(faults).collect::<Faults>();
        if let Some((MOST_FAILURES.., at, faults)) = &*self.leases.failures.lock()
            && at.elapsed() < self.timing.slot() * 2
        {
            return Err(faults.clone());
        }
        let findings =
            Survey::new(self, self.leases.urls.len(), self.timing, excused).run().await.map_err(name);
        let mut failures = self.leases.failures.lock();
        let count = failures.take().map_or(1, |it| it.0 + 1);
        *failures = findings.as_ref().err().map(|faults| (count, Moment::now(), faults.clone()));
        drop(failures);
        findings.map(|it| self.grant(began, &it))
    }

    fn grant(&self, began: Moment, findings: &Findings) {
        let (chain, statuses) = (self.chain(), || findings.statuses.iter().flatten());
        let height = statuses().map(|it| it.height).max().expect("a survey has checked some status");
        let left = self.epochs.coming_retirement().map(|it| it.first_height.saturating_sub(height));
        let most_asked = self.timing.objection_wait() + self.timing.proof_wait();
        let term = Term {
            began,
            usual: time_of(chain, chain.activation_delay() / 2),
            to_boundary: left.map(|blocks| time_of(chain, blocks)),
            least: findings.asked.min(most_asked) + self.timing.patience,
            unheard: findings.unheard.clone(),
        };
        if term.spent_share(&self.epochs) > 1.0 {
            return;
        }
        // One node alone may be the very one with the retired keys.
        if self.roster.len() > 1 {
            let boundary = chain.latest_epoch().first_height.checked_sub(1);
            let before = statuses().filter(|it| it.healthy && it.boundary_height == boundary).count();
            self.epochs.on_heights(height, self.roster.is_majority(before));
        }
        self.roster.pass_over(&findings.unheard);
        let mut held = self.leases.held.lock();
        let is_newer =
            |it: &Term| it.began.elapsed() >= began.elapsed() || it.spent_share(&self.epochs) > 1.0;
        // Only a survey that has given each URL its nine slots begins a term.
        if !findings.has_excused && held.as_ref().is_none_or(is_newer) {
            *held = Some(term);
        }
        drop(held);
        self.remember_epochs();
    }
}

impl Nodes for Client {
    type Connection = Endpoint;

    async fn status(&self, place: usize, is_first: bool) -> Result<(Status, Endpoint), Fault> {
        let [usual, apart] = &self.leases.urls[place];
        let node = if is_first { usual.clone() } else { apart.reconnected() };
        let status = self.check_chain(node.status_leaving_if(|it| !is_current(it)).await)?;
        Ok((status, node))
    }

    fn is_news(&self, status: &Status) -> bool {
        self.epochs.is_news(status)
    }

    async fn check(&self, node: Endpoint, status: &Status) -> Result<(), Fault> {
        // A balancer that deals each request anew may give the proof's to dead or silent nodes.
        self.timing.persist(|| self.epochs.on_status(&node, status)).await
    }

    fn changes(&self) -> Result<u32, Fault> {
        self.epochs.check_no_rival().map(|()| self.chain().latest_epoch().number)
    }
}
