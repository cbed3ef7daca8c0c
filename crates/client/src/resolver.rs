//! The addresses of one host name, the likeliest to answer first.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hyper_util::client::legacy::connect::dns::Name;
use parking_lot::Mutex;
use tokio::sync::broadcast;

type Found = Result<Vec<SocketAddr>, Arc<io::Error>>;

/// Clones share all that they know.
#[derive(Debug, Clone, Default)]
pub(crate) struct Resolver {
    /// The look-up that is under way, so that a silent name server costs one thread.
    looking: Arc<Mutex<Option<broadcast::Sender<Found>>>>,
    /// How many connections have begun with each address, or failed there, since it last gave an answer.
    unanswered: Arc<Mutex<HashMap<IpAddr, u64>>>,
}

impl Resolver {
    pub(crate) fn on_response(&self, from: IpAddr, is_answer: bool) {
        self.unanswered
            .lock()
            .entry(from)
            .and_modify(|count| *count = if is_answer { 0 } else { *count + 1 });
    }

    /// The system's look-up cannot be cancelled. It gets a thread of its own, for a runtime waits for its threads when it ends.
    async fn look_up(&self, name: Name) -> Found {
        let mut found = {
            let mut looking = self.looking.lock();
            if looking.is_none() {
                let looking = self.looking.clone();
                std::thread::Builder::new().name("resolver".into()).spawn(move || {
                    let found = (name.as_str(), 0).to_socket_addrs().map(Vec::from_iter).map_err(Arc::new);
                    looking.lock().take().map(|waiting| waiting.send(found))
                })?;
            }
            looking.get_or_insert_with(|| broadcast::Sender::new(1)).subscribe()
        };
        found.recv().await.map_err(io::Error::other)?
    }

    fn rank(&self, mut addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
        let mut unanswered = self.unanswered.lock();
        unanswered.retain(|known, _| addresses.iter().any(|it| it.ip() == *known));
        addresses.sort_by_key(|it| *unanswered.entry(it.ip()).or_default());
        if let Some(first) = addresses.first() {
            *unanswered.entry(first.ip()).or_default() += 1;
        }
        addresses
    }
}

impl tower_service::Service<Name> for Resolver {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = Arc<io::Error>;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let resolver = self.clone();
        async move { Ok(resolver.rank(resolver.look_up(name).await?).into_iter()) }.boxed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_pass_over_silent_and_failing_addresses_and_stay_with_one_that_answers() {
        let addresses @ [silent, failing, good] = [1, 2, 3].map(|it| SocketAddr::from(([127, 0, 0, it], 0)));
        let resolver = Resolver::default();
        let connect = |_| {
            let first = resolver.rank(addresses.to_vec())[0];
            if first != silent {
                resolver.on_response(first.ip(), first == good);
            }
            first
        };
        assert_eq!(std::array::from_fn(connect), [silent, failing, good, good, good]);
    }
}
