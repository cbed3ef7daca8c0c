//! What can go wrong with one validator, and with all of them.

use std::fmt::Write;

use tidewater_api::{Code, Problem};
use tidewater_chain::{Hash, Height, ProofError, TransferId};

/// Why one validator gave no answer that can be used.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// The connection failed or broke.
    #[error("cannot be reached ({0}); check the address, and that the validator is running")]
    Unreachable(String),
    /// It took too long.
    #[error("did not answer in time")]
    TimedOut,
    /// It answered with an error.
    #[error("{0}")]
    Refused(Problem),
    /// It does not have what was asked for, or not yet.
    #[error("does not have it yet")]
    Absent,
    /// It sent something that the API never sends.
    #[error("sent an answer that cannot be read ({0}); check that this is a Tidewater validator's API port")]
    Malformed(String),
    /// It serves a chain other than the one in the genesis.
    #[error("serves another chain ({0}); use that chain's genesis, or another validator")]
    OtherChain(Hash),
    /// Its proof fails.
    #[error("sent a false proof: {0}")]
    Forged(#[from] ProofError),
    /// It answered another question, or said what cannot be true.
    #[error("sent a wrong answer: {0}")]
    Wrong(&'static str),
}

impl Fault {
    /// The code that the validator refused with, if it did.
    pub fn code(&self) -> Option<Code> {
        match self {
            Self::Refused(problem) => Some(problem.code),
            _ => None,
        }
    }

    /// Names the root cause, for the layers above it say only "connection error".
    pub(crate) fn unreachable(error: impl std::error::Error) -> Self {
        let causes = std::iter::successors(error.source(), |cause| cause.source());
        Self::Unreachable(causes.last().map_or_else(|| error.to_string(), ToString::to_string))
    }

    pub(crate) fn malformed(error: impl std::fmt::Display) -> Self {
        Self::Malformed(error.to_string())
    }
}

/// Why the client has no answer.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Each validator's address, and what went wrong there.
    #[error("no validator gave an answer:{}", list(.0))]
    Unanswered(Vec<(String, Fault)>),
    /// This chain would never take the transfer: its signature is wrong or another chain's, or its amount is zero.
    /// It was not sent.
    #[error("{0}")]
    Invalid(Problem),
    /// The validators would not take the transfer. This is their word only, and whoever has seen the transfer can
    /// submit it again until it expires.
    #[error("{0}")]
    Refused(Problem),
    /// It is proven that the transfer never took effect and never will. It is safe to sign another.
    #[error("the transfer expired at height {0} and will never take effect; sign a new one")]
    Expired(Height),
    /// Time ran out. The transfer may have taken effect, or may yet.
    #[error(
        "transfer {id} has no outcome yet and may still take effect; send the same transfer again, and do not \
         sign a new one{}", list(.faults)
    )]
    Undecided {
        /// The transfer's id.
        id: TransferId,
        /// What the validators last said.
        faults: Vec<(String, Fault)>,
    },
}

impl Error {
    /// Whether no validator answered, and at least one because it is catching up. Asking again later should help.
    pub fn is_catching_up(&self) -> bool {
        let is_behind = |(_, fault): &(String, Fault)| fault.code() == Some(Code::CatchingUp);
        matches!(self, Self::Unanswered(faults) if faults.iter().any(is_behind))
    }
}

fn list(faults: &[(String, Fault)]) -> String {
    faults.iter().fold(String::new(), |mut text, (url, fault)| {
        let _ = write!(text, "\n  {url}: {fault}");
        text
    })
}
