//! What a failure tells a script: its exit status, and its code under `--json`.

use std::process::ExitCode;

use tidewater_api::{Code, Problem};
use tidewater_chain::{Height, ProofError};
use tidewater_client::{Error, RenewError};

/// How a payment ended without a receipt. A `reason` is why a node declined the transfer, which has no proof.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    /// It is proven that the transfer never takes effect.
    #[error("{}", expiry(*.height, *.reason))]
    Expired { height: Height, reason: Option<Code> },
    /// The transfer may have taken effect, or may yet. This has an exit status of its own, for whoever sees a plain failure will
    /// pay again.
    #[error("{words}")]
    Unfinished { words: String, reason: Option<Code> },
    /// The transfer never takes effect, for an equal payment has. Only its signer knows whether that was the same order.
    #[error("{0}")]
    Duplicate(Error),
    /// The command lacks an argument. That says nothing about earlier runs.
    #[error("{0}")]
    Usage(String),
}

/// The file of this name can never be renewed.
#[derive(Debug, thiserror::Error)]
#[error("{0} is NOT valid; do not rely on it")]
pub(crate) struct Forged(pub(crate) String);

impl Failure {
    /// Every error passes through this once a transfer may have left, in this run or an earlier one. An expiry stays one.
    pub(crate) fn unfinished(error: anyhow::Error) -> anyhow::Error {
        if error.is::<Self>() {
            error
        } else {
            Self::Unfinished { words: format!("{error:#}"), reason: None }.into()
        }
    }
}

fn expiry(height: Height, reason: Option<Code>) -> String {
    let Some(code) = reason else { return Error::Expired(height).to_string() };
    format!(
        "the transfer expired at height {height} and will never take effect\nIt was likely declined: a validator said that {} \
         ({code}). Mend that before you sign a new one",
        Problem::from(code).title.to_lowercase()
    )
}

pub(crate) fn exit_status(error: &anyhow::Error) -> ExitCode {
    match error.downcast_ref() {
        Some(Failure::Usage(_)) => ExitCode::from(2),
        Some(Failure::Unfinished { .. } | Failure::Duplicate(_)) => ExitCode::from(3),
        _ if error.is::<tidewater_node::SecondCopy>() => ExitCode::from(4),
        _ if is_untied(error) => ExitCode::from(5),
        _ => ExitCode::FAILURE,
    }
}

fn is_untied(error: &anyhow::Error) -> bool {
    error.downcast_ref() == Some(&ProofError::Untied)
        || matches!(error.downcast_ref(), Some(RenewError::NotYet(_)))
}

/// These names never change.
pub(crate) fn code_and_reason(error: &anyhow::Error) -> (&'static str, Option<Code>) {
    match (error.downcast_ref(), error.downcast_ref()) {
        (Some(Failure::Expired { reason, .. }), _) => ("expired", *reason),
        (Some(Failure::Unfinished { reason, .. }), _) => ("unfinished", *reason),
        (Some(Failure::Duplicate(_)), _) => ("duplicate", None),
        (None, Some(Error::Unanswered(_))) => ("unanswered", None),
        _ if error.downcast_ref() == Some(&ProofError::UnknownEpoch) => ("unknown_epoch", None),
        _ if is_untied(error) => ("untied", None),
        _ if error.is::<Forged>() => ("forged", None),
        _ => ("failed", None),
    }
}
