//! Posting signed messages to a merchant's server, by the Standard Webhooks specification.

use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::header::CONTENT_TYPE;
use hyper::{Request, Uri};
use ring::hmac;

use crate::Fault;
use crate::location::has_host_and_good_port;
use crate::transport::Pool;

const ANSWER_TIME: Duration = Duration::from_secs(30);
/// An answer's body is read so far and so long, only so that its connection can be used again.
const BODY_TIME: Duration = Duration::from_millis(50);
const MAX_ANSWER_BYTES: usize = 64 << 10;
const LEAST_SECRET_BYTES: usize = 24;

/// Why a webhook cannot be used, or did not take a message. None quotes the URL or the secret.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum WebhookError {
    /// The text is no URL of a webhook.
    #[error(
        "write the webhook as http://HOST[:PORT]/PATH or https://HOST[:PORT]/PATH, with a port up to 65535, and no user or password"
    )]
    BadUrl,
    /// The text is no secret.
    #[error(
        "a webhook's secret is 24 or more random bytes in base64; make one with `openssl rand -base64 32`"
    )]
    BadSecret,
    /// The connection failed or broke.
    #[error("the webhook cannot be reached ({0})")]
    Unreachable(String),
    /// Its status was not 2xx. A redirect is not followed.
    #[error("the webhook answered with HTTP {0}")]
    Refused(u16),
}

/// The key that a webhook shares with its sender, parsed from base64 with or without `whsec_` before it.
#[derive(Debug, Clone)]
pub struct WebhookSecret(hmac::Key);

impl FromStr for WebhookSecret {
    type Err = WebhookError;

    fn from_str(text: &str) -> Result<Self, WebhookError> {
        let text = String::from_iter(text.split_whitespace());
        let bytes = BASE64_STANDARD.decode(text.strip_prefix("whsec_").unwrap_or(&text)).ok();
        let bytes = bytes.filter(|it| it.len() >= LEAST_SECRET_BYTES).ok_or(WebhookError::BadSecret)?;
        Ok(Self(hmac::Key::new(hmac::HMAC_SHA256, &bytes)))
    }
}

impl WebhookSecret {
    /// The value of `webhook-signature`.
    pub fn sign(&self, id: &str, unix_s: u64, body: &[u8]) -> String {
        let mut mac = hmac::Context::with_key(&self.0);
        mac.update(format!("{id}.{unix_s}.").as_bytes());
        mac.update(body);
        format!("v1,{}", BASE64_STANDARD.encode(mac.sign()))
    }
}

/// One URL that takes signed JSON.
pub struct Webhook {
    url: Uri,
    secret: WebhookSecret,
    http: Pool,
}

impl Webhook {
    /// It connects only when there is something to post.
    pub fn new(url: &str, secret: WebhookSecret) -> Result<Self, WebhookError> {
        let url: Uri = url.trim().parse().map_err(|_| WebhookError::BadUrl)?;
        let is_plain =
            url.authority().is_some_and(|it| !it.as_str().contains('@') && has_host_and_good_port(it));
        match url.scheme_str() {
            Some(scheme @ ("http" | "https")) if is_plain => {
                Ok(Self { http: Pool::new(scheme == "https"), url, secret })
            }
            _ => Err(WebhookError::BadUrl),
        }
    }

    /// Makes one attempt. After an error the message may have arrived or not, so post it again under the same `id`.
    pub async fn post(&self, id: &str, json: Bytes) -> Result<(), WebhookError> {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let request = Request::post(&self.url)
            .header(CONTENT_TYPE, "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", now)
            .header("webhook-signature", self.secret.sign(id, now, &json));
        let attempt = async {
            self.http.send(request.body(Full::new(json).boxed()).map_err(Fault::unreachable)?).await
        };
        match crate::within(ANSWER_TIME, attempt).await {
            Ok((response, _)) => {
                let status = response.status();
                let body = Limited::new(response.into_body(), MAX_ANSWER_BYTES).collect();
                drop(tokio::time::timeout(BODY_TIME, body).await);
                status.is_success().then_some(()).ok_or(WebhookError::Refused(status.as_u16()))
            }
            Err(Fault::Unreachable(cause)) => Err(WebhookError::Unreachable(cause)),
            Err(_) => Err(WebhookError::Unreachable(format!("no answer in {ANSWER_TIME:?}"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    fn webhook(url: &str) -> Result<Webhook, WebhookError> {
        Webhook::new(url, "AAECAwQFBgcICQoLDA0ODxAREhMUFRYX".parse().unwrap())
    }

    #[test]
    fn a_port_that_is_no_port_is_refused() {
        for place in ["shop:90000", "shop:80a", "shop:-1", "shop:", "[::1]:65536", ":9000"] {
            assert_eq!(webhook(&format!("http://{place}/paid")).err(), Some(WebhookError::BadUrl), "{place}");
        }
        for place in ["shop", "shop:65535", "[::1]", "[::1]:9000"] {
            assert!(webhook(&format!("http://{place}/paid")).is_ok(), "{place}");
        }
    }

    #[tokio::test]
    async fn a_200_counts_though_its_body_never_ends() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let webhook = webhook(&format!("http://{}/paid", listener.local_addr().unwrap())).unwrap();
        let server = async {
            let (mut socket, _) = listener.accept().await.unwrap();
            socket.read_u8().await.unwrap();
            socket.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.unwrap();
            socket
        };
        let (_open, posted) = tokio::join!(server, webhook.post("1", "{}".into()));
        assert_eq!(posted, Ok(()));
    }
}
