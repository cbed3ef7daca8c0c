//! Connections to one validator: plain, or with TLS to a proxy in front of it.

use std::convert::Infallible;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::combinators::BoxBody;
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use rustls::{ClientConfig, RootCertStore};

/// A connection is dropped when idle for this long, before the validator would close it under a request.
const IDLE_CONNECTION: Duration = Duration::from_secs(60);

/// Trusts the system's certificates, or those that `SSL_CERT_FILE` names. They are read once, and only if needed.
static SYSTEM_TRUST: LazyLock<Arc<ClientConfig>> = LazyLock::new(|| {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    trusting(roots)
});

pub(crate) type Outgoing = BoxBody<Bytes, Infallible>;
pub(crate) type Pool = Client<HttpsConnector<HttpConnector>, Outgoing>;

/// A pool of connections, for `https` URLs if `tls` and otherwise for `http` ones.
pub(crate) fn pool(tls: bool) -> Pool {
    let mut tcp = HttpConnector::new();
    tcp.set_nodelay(true);
    tcp.enforce_http(false);
    let trust = if tls { SYSTEM_TRUST.clone() } else { trusting(RootCertStore::empty()) };
    Client::builder(TokioExecutor::new())
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(IDLE_CONNECTION)
        .build((tcp, trust).into())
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
