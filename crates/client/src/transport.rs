//! Connections to one URL: plain, or with TLS to a proxy.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::combinators::BoxBody;
use hyper::body::Incoming;
use hyper::header::{HeaderValue, USER_AGENT};
use hyper::{Request, Response};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::{CaptureConnection, HttpConnector, HttpInfo, capture_connection};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use parking_lot::Mutex;
use rustls::{ClientConfig, RootCertStore};

use crate::Fault;
use crate::resolver::Resolver;

/// A name's addresses share this, so that one which drops packets leaves time for the next.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(8);

/// A connection is dropped when idle for this long, before the validator would close it under a request.
const IDLE_CONNECTION: Duration = Duration::from_secs(60);

/// A proxy shuts out an address that opens too many connections, and counts those that it rejects. So one URL may cost so many
/// in vain at once, and then one in each interval.
const MOST_LOSSES: u32 = 60;
const LOSS_INTERVAL: Duration = Duration::from_millis(50);

/// Trusts the system's certificates, or those that `SSL_CERT_FILE` names. They are read once, and only if needed.
static SYSTEM_TRUST: LazyLock<Trust> = LazyLock::new(|| {
    let (found, mut roots) = (rustls_native_certs::load_native_certs(), RootCertStore::empty());
    let (count, _) = roots.add_parsable_certificates(found.certs);
    let source = match ["SSL_CERT_FILE", "SSL_CERT_DIR"].into_iter().find(|it| std::env::var_os(it).is_some())
    {
        Some(variable) => format!("{variable} replaces the system's authorities, and gives {count} in PEM"),
        None => format!("the system has {count} authorities, and SSL_CERT_FILE can name others"),
    };
    let failure = found.errors.first().map(|it| format!(": {it}")).unwrap_or_default();
    Trust { config: trusting(roots), origin: format!("{source}{failure}") }
});

struct Trust {
    config: Arc<ClientConfig>,
    /// Where its authorities have come from, for whoever wonders why a certificate is refused.
    origin: String,
}

/// Adds the likely cause to a refusal of a certificate. Only its text is left of the error, which several layers have wrapped.
fn unreachable(error: impl std::error::Error) -> Fault {
    let advice = |cause: &str| match cause {
        _ if cause.contains("CaUsedAsEndEntity") => Some("the server's own certificate must have CA:FALSE"),
        _ if cause.contains("UnknownIssuer") => Some(SYSTEM_TRUST.origin.as_str()),
        _ => None,
    };
    match Fault::unreachable(error) {
        Fault::Unreachable(cause) => Fault::Unreachable(match advice(&cause) {
            Some(advice) => format!("{cause}; {}", advice.replace(char::is_control, "?")),
            None => cause,
        }),
        other => other,
    }
}

pub(crate) type Outgoing = BoxBody<Bytes, Infallible>;

/// Clones share connections.
#[derive(Debug, Clone)]
pub(crate) struct Pool {
    http: Client<HttpsConnector<HttpConnector<Resolver>>, Outgoing>,
    resolver: Resolver,
    losses: Arc<Mutex<Losses>>,
}

/// The connections that have been abandoned, or have failed.
#[derive(Debug, Default)]
struct Losses {
    /// When those so far will have had their intervals.
    repaid_at: Option<Instant>,
    /// Why the last request got no response, unless one has come since.
    failure: Option<Fault>,
    answered_at: Option<Instant>,
}

impl Losses {
    fn allow_one(&mut self) -> bool {
        let now = Instant::now();
        let repaid_at = self.repaid_at.unwrap_or(now).max(now) + LOSS_INTERVAL;
        let is_allowed = repaid_at <= now + LOSS_INTERVAL * MOST_LOSSES;
        self.repaid_at = is_allowed.then_some(repaid_at).or(self.repaid_at);
        is_allowed
    }

    /// While all requests fail, and they have used up the limit, another fails alike and is not sent.
    fn admit(&self) -> Result<(), Fault> {
        let is_spent = self.repaid_at > Some(Instant::now() + LOSS_INTERVAL * (MOST_LOSSES - 1));
        let is_dead = self.answered_at.is_none_or(|it| it.elapsed() > LOSS_INTERVAL * MOST_LOSSES);
        self.failure.clone().filter(|_| is_spent && is_dead).map_or(Ok(()), Err)
    }

    fn on_outcome(&mut self, failure: Option<Fault>) {
        match failure {
            Some(_) => _ = self.allow_one(),
            None => self.answered_at = Some(Instant::now()),
        }
        self.failure = failure;
    }
}

impl Pool {
    /// For `https` URLs if `tls`, and otherwise for `http` ones.
    pub(crate) fn new(tls: bool) -> Self {
        Self::with(tls, Resolver::default(), Arc::default())
    }

    /// One with no connection yet, which knows what this one does of addresses and losses.
    pub(crate) fn reconnected(&self, tls: bool) -> Self {
        Self::with(tls, self.resolver.clone(), self.losses.clone())
    }

    fn with(tls: bool, resolver: Resolver, losses: Arc<Mutex<Losses>>) -> Self {
        let mut tcp = HttpConnector::new_with_resolver(resolver.clone());
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
        tcp.enforce_http(false);
        let trust = if tls { SYSTEM_TRUST.config.clone() } else { trusting(RootCertStore::empty()) };
        let http = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_CONNECTION)
            .build((tcp, trust).into());
        Self { http, resolver, losses }
    }

    /// A connection that brings a server's error is abandoned.
    pub(crate) async fn send(
        &self,
        mut request: Request<Outgoing>,
    ) -> Result<(Response<Incoming>, Link), Fault> {
        // Common firewall rules refuse a request that has none.
        request
            .headers_mut()
            .insert(USER_AGENT, HeaderValue::from_static(concat!("tidewater/", env!("CARGO_PKG_VERSION"))));
        let connection = capture_connection(&mut request);
        self.losses.lock().admit()?;
        let response = self.http.request(request).await.map_err(unreachable);
        self.losses.lock().on_outcome(response.as_ref().err().cloned());
        let response = response?;
        let peer = response.extensions().get::<HttpInfo>().map(|ends| ends.remote_addr().ip());
        let mut link = Link {
            connection,
            peer,
            resolver: self.resolver.clone(),
            losses: self.losses.clone(),
            is_abandoned: false,
        };
        if response.status().is_server_error() {
            link.abandon();
        }
        Ok((response, link))
    }
}

/// The connection that has brought a response. Keep it until that is judged, for a 200 can come from a dead end too.
pub(crate) struct Link {
    connection: CaptureConnection,
    peer: Option<IpAddr>,
    resolver: Resolver,
    losses: Arc<Mutex<Losses>>,
    is_abandoned: bool,
}

impl Link {
    /// Within the limit on losses it is not used again, for a new one may lead to another node.
    pub(crate) fn abandon(&mut self) {
        self.is_abandoned = true;
        if self.losses.lock().allow_one() {
            self.connection.connection_metadata().iter().for_each(|it| it.poison());
        }
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.peer.into_iter().for_each(|peer| self.resolver.on_response(peer, !self.is_abandoned));
    }
}

#[allow(
    deprecated,
    reason = "ring has no post-quantum key exchange, but transfers are public and proofs are checked"
)]
fn trusting(roots: RootCertStore) -> Arc<ClientConfig> {
    let builder = ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().expect("ring supports the default versions");
    builder.with_root_certificates(roots).with_no_client_auth().into()
}

#[test]
fn only_a_url_that_keeps_failing_has_requests_held_back() {
    let mut losses = Losses::default();
    losses.on_outcome(Some(Fault::TimedOut));
    assert!((0..1000).all(|_| losses.admit().is_ok()));
    losses.repaid_at = Some(Instant::now() + Duration::from_secs(3600));
    assert_eq!(losses.admit(), Err(Fault::TimedOut));
    [None, Some(Fault::TimedOut)].into_iter().for_each(|outcome| losses.on_outcome(outcome));
    assert_eq!(losses.admit(), Ok(()));
}
