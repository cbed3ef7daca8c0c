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
use crate::transport::Pool;

const ANSWER_TIME: Duration = Duration::from_secs(30);
/// An answer is read so far, only so that its connection can be used again.
const MAX_ANSWER_BYTES: usize = 64 << 10;
const LEAST_SECRET_BYTES: usize = 24;

/// Why a webhook cannot be used, or did not take a message. None quotes the URL or the secret.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum WebhookError {
    /// The text is no URL of a webhook.
    #[error("write the webhook as http://HOST/PATH or https://HOST/PATH, with no user or password")]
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
        let has_user = url.authority().is_none_or(|it| it.as_str().contains('@'));
        match url.scheme_str() {
            Some(scheme @ ("http" | "https")) if !has_user => {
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
            let response =
                self.http.send(request.body(Full::new(json).boxed()).map_err(Fault::unreachable)?).await?;
            let status = response.status();
            let _ = Limited::new(response.into_body(), MAX_ANSWER_BYTES).collect().await;
            Ok(status)
        };
        match crate::within(ANSWER_TIME, attempt).await {
            Ok(status) if status.is_success() => Ok(()),
            Ok(status) => Err(WebhookError::Refused(status.as_u16())),
            Err(Fault::Unreachable(cause)) => Err(WebhookError::Unreachable(cause)),
            Err(_) => Err(WebhookError::Unreachable(format!("no answer in {ANSWER_TIME:?}"))),
        }
    }
}
