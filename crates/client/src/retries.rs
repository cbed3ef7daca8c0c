//! One URL may lead to many nodes, through a load balancer or a name with many addresses. So one failure says little of it.

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewater_api::Code;
use tidewater_chain::Height;
use tokio::time::timeout;

use crate::{Client, Endpoint, Fault, Timing};

/// How often one request is made at one URL.
pub(crate) const TRIES: usize = 3;

impl Timing {
    /// Makes a small `request` until it is answered, a few times at most: again at once if the node is dead or behind, and
    /// beside the earlier ones if it is silent.
    pub(crate) async fn persist<T, F: Future<Output = Result<T, Fault>>>(
        &self,
        request: impl Fn() -> F,
    ) -> Result<T, Fault> {
        self.repeat(true, request).await
    }

    async fn repeat<T, F: Future<Output = Result<T, Fault>>>(
        &self,
        after_failure: bool,
        request: impl Fn() -> F,
    ) -> Result<T, Fault> {
        let (mut untried, mut open) = (0..TRIES, FuturesUnordered::new());
        loop {
            open.extend(untried.next().map(|_| request()));
            match timeout(self.patience, open.select_next_some()).await {
                Ok(answer) if !after_failure && open.is_empty() => return answer,
                Ok(Err(fault)) if may_be_one_nodes(&fault) && untried.len() + open.len() > 0 => {}
                Ok(Err(fault)) if fault.code() == Some(Code::Busy) && !open.is_empty() => untried = 0..0,
                Ok(answer) => return answer,
                Err(_silent) => {}
            }
        }
    }

    /// The same for a request that can take seconds at a good node, which a second copy would only slow.
    pub(crate) async fn persist_slowly<T, F: Future<Output = Result<T, Fault>>>(
        &self,
        request: impl Fn() -> F,
    ) -> Result<T, Fault> {
        Self { patience: self.request / 2, ..*self }.persist(request).await
    }
}

impl Client {
    /// For a `request` whose caller tries again after a failure. With no second URL to turn to, it is repeated beside a silent one,
    /// for the only other nodes are those behind this URL.
    pub(crate) async fn hedge<T, F: Future<Output = Result<T, Fault>>>(
        &self,
        request: impl Fn() -> F,
    ) -> Result<T, Fault> {
        if self.roster.len() == 1 { self.timing.repeat(false, request).await } else { request().await }
    }
}

/// Whether the same URL may answer later.
pub(crate) fn may_pass(fault: &Fault) -> bool {
    matches!(fault, Fault::Unreachable(_) | Fault::TimedOut) || fault.code().is_some_and(Code::is_transient)
}

/// Not `busy`, which asks for a pause.
pub(crate) fn may_be_one_nodes(fault: &Fault) -> bool {
    matches!(fault, Fault::Unreachable(_) | Fault::Outdated)
        || fault.code().is_some_and(|it| it.status() >= 500)
}

impl Endpoint {
    /// Puts `question` to this URL. If the node there lacks the thing, or is behind, asks again for one that has come to `height`.
    pub(crate) async fn find<T, F: Future<Output = Result<T, Fault>>>(
        &self,
        height: Height,
        question: impl Fn(Self) -> F,
    ) -> Result<T, Fault> {
        match question(self.clone()).await {
            Err(fault) if height > 0 && (fault.is_absence() || matches!(fault, Fault::Behind { .. })) => {}
            answer => return answer,
        }
        // The parameter is all that is new in the request.
        let name = |fault: Fault| if fault.code() == Some(Code::Malformed) { Fault::Outdated } else { fault };
        question(self.clone().since(height)).await.map_err(name)
    }
}
