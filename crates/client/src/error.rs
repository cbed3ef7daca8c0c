//! What can go wrong with one validator, and with all of them.

use std::fmt::Write;
use std::time::Duration;

use hyper::StatusCode;
use tidewater_api::{Code, Problem};
use tidewater_chain::{
    EpochError, EpochNumber, Hash, Height, ProofError, ProposalError, Receipt, TransferId, UnsafeReceiver,
};

/// Why one validator gave no answer that can be used.
///
/// None of its text is the validator's, which could pass for [`Error::Expired`] or take over a terminal.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// The connection failed or broke.
    #[error("cannot be reached ({0}); check the address, and that the validator is running")]
    Unreachable(String),
    /// It took too long.
    #[error("did not answer in time")]
    TimedOut,
    /// It answered with an error.
    #[error("says, with no proof, that {} ({code})", Problem::from(*.code).title.to_lowercase())]
    Refused {
        /// What is wrong, on its word.
        code: Code,
        /// How long it asks to be left alone.
        retry_after: Option<Duration>,
    },
    /// It does not have what was asked for, or not yet.
    #[error("does not have it yet")]
    Absent,
    /// It was asked for a statement, and says that it has none at all.
    #[error("keeps no statements, as validators do not; ask a node that runs `tidewater follow`")]
    NoStatements,
    /// It was asked to watch addresses, and says that it does not do that.
    #[error("watches no addresses; ask a node that runs `tidewater follow`, of release 0.2.0 or later")]
    NoWatchlists,
    /// It says that it started from a snapshot, and has no statements below this height.
    #[error("started from a snapshot, so its statements begin at height {0}")]
    BeginsAt(Height),
    /// Its answer is older than one that is known or was asked for. That is no lie, and counts as [`Code::CatchingUp`].
    #[error("has come only to height {height}, and the answer needs height {wanted}")]
    Behind {
        /// How far it has come.
        height: Height,
        /// How far it must.
        wanted: Height,
    },
    /// It knows no read barrier or no `min_height`.
    #[error("cannot show that its answer is current; upgrade it to Tidewater 0.2.0, or ask another")]
    Outdated,
    /// It sent something that the API never sends.
    #[error("sent an answer that cannot be read ({0}); check that this is a Tidewater validator's API port")]
    Malformed(String),
    /// It serves a chain other than the one in the genesis.
    #[error("serves another chain ({0}); use that chain's genesis, or another validator")]
    OtherChain(Hash),
    /// Its epoch changes do not include the one with the trusted hash.
    #[error(
        "has no epoch with the trusted hash: it is behind or lying, or the hash is mistyped or another chain's"
    )]
    Untrusted,
    /// Some node has proven a change to this epoch that contradicts the known one. Nothing is believed from then on.
    #[error("cannot be believed, for {}", EpochError::Rival(*.0))]
    Rival(EpochNumber),
    /// The chain has had a change that no trusted hash covers, and this reader could not remember a rival of it.
    #[error(
        "cannot be believed, for the committee has changed, and no file can be written here to remember two rival changes; \
         make the state folder or the temporary folder writable, or give the latest epoch's trusted hash"
    )]
    NoMemory,
    /// Its answer is signed by a committee that has retired, or is overdue to, and it has no later block to tie that to.
    #[error(
        "has only the signatures of a committee that has retired, or is overdue to, and nothing that ties them to a later one; \
         try again, or ask a node that has caught up"
    )]
    Untied,
    /// Its answer has no proof, and too few of the nodes give the same.
    #[error("answered, but more than half of the nodes must agree")]
    Outnumbered,
    /// The chain has moved on to a protocol that this build lacks.
    #[error("proves that the chain has moved on to protocol version {0}; upgrade this program")]
    NewProtocol(u16),
    /// It has an epoch change that this build cannot read, and so cannot check.
    #[error(
        "has an epoch change that cannot be read here; unless it lies, the chain has moved on, so upgrade this program"
    )]
    UnknownChange,
    /// Its proof fails.
    #[error("sent a false proof: {0}")]
    Forged(#[source] ProofError),
    /// It answered another question, or said what cannot be true.
    #[error("sent a wrong answer: {0}")]
    Wrong(&'static str),
}

impl Fault {
    pub(crate) const CATCHING_UP: Self = Self::Refused { code: Code::CatchingUp, retry_after: None };

    /// The code that the validator refused with, if it did.
    pub fn code(&self) -> Option<Code> {
        match self {
            Self::Refused { code, .. } => Some(*code),
            Self::NoStatements | Self::NoWatchlists | Self::BeginsAt(_) => Some(Code::NotFound),
            Self::Behind { .. } => Some(Code::CatchingUp),
            _ => None,
        }
    }

    /// Every account has a statement, so what was not found is the route.
    pub(crate) fn of_statement(self) -> Self {
        if matches!(self, Self::Refused { code: Code::NotFound, .. }) { Self::NoStatements } else { self }
    }

    /// Says no more than the kind, for a proposal's errors quote its names.
    pub(crate) fn of_change(error: EpochError) -> Self {
        match error {
            EpochError::Proof(error) => error.into(),
            EpochError::Proposal(ProposalError::NewProtocol(version)) => Self::NewProtocol(version),
            EpochError::Succession => Self::Wrong(
                "it tells of a succession, which only a trusted hash can prove; ask whoever gave you the genesis for one",
            ),
            _ => Self::Wrong("an epoch change is not valid"),
        }
    }

    /// Only the text of a cause is kept. These are `ENFILE` and `EMFILE`.
    pub(crate) fn is_lack_of_files(&self) -> bool {
        let names = |cause: &str| [23, 24].iter().any(|it| cause.ends_with(&format!("(os error {it})")));
        matches!(self, Self::Unreachable(cause) if names(cause))
    }

    pub(crate) fn is_absence(&self) -> bool {
        *self == Self::Absent || self.code() == Some(Code::NotFound)
    }

    /// An HTTP error that is not the API's own.
    pub(crate) fn of_proxy(status: StatusCode) -> Self {
        match status.as_u16() {
            401 | 403 => {
                Self::Unreachable(format!("HTTP {status}: its proxy may want a password or a key in the URL"))
            }
            429 => Self::Refused { code: Code::Busy, retry_after: None },
            500.. => Self::Unreachable(format!("HTTP {status} from its proxy")),
            _ => Self::Malformed(format!("HTTP {status}")),
        }
    }

    /// Names the root cause, for the layers above it say only "connection error".
    pub(crate) fn unreachable(error: impl std::error::Error) -> Self {
        let causes = std::iter::successors(error.source(), |cause| cause.source());
        let cause = causes.last().map_or_else(|| error.to_string(), ToString::to_string);
        // A TLS error may list the names in a certificate.
        Self::Unreachable(
            crate::location::without_host_keys(&cause).replace(|letter| !matches!(letter, ' '..='~'), "?"),
        )
    }

    /// Says only where, for serde's own message quotes the answer.
    pub(crate) fn bad_json(error: serde_json::Error) -> Self {
        Self::Malformed(format!("unexpected JSON at line {}, column {}", error.line(), error.column()))
    }

    pub(crate) fn malformed(error: impl std::fmt::Display) -> Self {
        Self::Malformed(error.to_string())
    }
}

impl From<ProofError> for Fault {
    fn from(error: ProofError) -> Self {
        match error {
            ProofError::Rival(epoch) => Self::Rival(epoch),
            ProofError::Untied => Self::Untied,
            _ => Self::Forged(error),
        }
    }
}

impl From<Problem> for Fault {
    fn from(Problem { code, retry_after_ms, first_height, .. }: Problem) -> Self {
        if let (Code::NotFound, Some(height)) = (code, first_height) {
            return Self::BeginsAt(height);
        }
        Self::Refused { code, retry_after: retry_after_ms.map(Duration::from_millis) }
    }
}

/// Why the client has no answer. Only [`Error::Expired`] always makes it safe to sign a payment again.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Each validator's address, and what went wrong there.
    #[error("no validator gave an answer:{}", list(.0))]
    Unanswered(Vec<(String, Fault)>),
    /// This chain would never take the transfer: its signature is wrong or another chain's, its amount is zero, or anyone
    /// could spend from its receiver's address. Or nobody could, and the money would be lost. This call did not send it.
    #[error("{0}")]
    Invalid(Problem),
    /// It is proven that the transfer never took effect and never will. It is safe to sign another.
    #[error("the transfer expired at height {0} and will never take effect; sign a new one")]
    Expired(Height),
    /// The chain has taken an equal payment with another signature, so it will never take this transfer. This is that one's
    /// receipt. If it is another order's, sign this one again. If you have signed one order twice, it is paid.
    #[error(
        "an equal payment with another signature took effect at height {}, so this transfer never will; if that was \
         another order, sign this one again",
        .0.block.header.height
    )]
    Duplicate(Box<Receipt>),
    /// Time ran out, or the validators refuse the transfer: see [`Error::heard`]. It may have taken effect, or may
    /// yet, for a refusal has no proof, and whoever has seen a transfer can submit it until it expires.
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

impl From<UnsafeReceiver> for Error {
    fn from(error: UnsafeReceiver) -> Self {
        Self::Invalid(match error {
            UnsafeReceiver::SmallOrder => Code::UnsafeReceiver.into(),
            // Nodes take such a transfer, so none of their codes is true of it.
            UnsafeReceiver::NoKey => Problem {
                title: "Nobody could spend from the receiver's address".into(),
                ..Problem::new(Code::Other, error.to_string())
            },
        })
    }
}

impl Error {
    /// Whether some validator answered with `code`, such as [`Code::InsufficientFunds`]. It may have lied.
    pub fn heard(&self, code: Code) -> bool {
        let (Self::Unanswered(faults) | Self::Undecided { faults, .. }) = self else { return false };
        faults.iter().any(|(_, fault)| fault.code() == Some(code))
    }
}

fn list(faults: &[(String, Fault)]) -> String {
    faults.iter().fold(String::new(), |mut text, (url, fault)| {
        let _ = write!(text, "\n  {url}: {fault}");
        text
    })
}
