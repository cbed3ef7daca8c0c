//! What a validator's HTTP answers say, by its `/openapi.json`.

use serde::Deserialize;
use serde_json::Value;

use crate::format::{Account, Address, BalanceProof, ChangeProof, Evidence, Hex, Money, Proof, Transfer};

pub(crate) enum Answer {
    /// No answer came.
    Silence,
    /// An error, with its code.
    Problem(String),
    /// An answer that is not of the shape that its path promises.
    Malformed(String),
    /// A path that the checker has no promise for.
    Unread,
    Progress(Progress),
    Balance(Balance),
    Statement(Statement),
    /// With the account that was asked about.
    BalanceProof(Address, Box<BalanceProof>),
    Slot(SlotStatus),
    Block(Box<Proof>),
    Receipt(Box<Receipt>),
    /// The transfer is "pending" or "unknown".
    NotFinal,
    Evidence(Vec<Evidence>),
    Epochs {
        proofs: Vec<ChangeProof>,
        more: bool,
    },
}

/// The answer of `/health` or of `/v1/status`.
#[derive(Deserialize)]
pub(crate) struct Progress {
    pub phase: String,
    serving: Option<bool>,
    /// `/health` does not say.
    pub trailing: Option<bool>,
    pub height: u64,
    /// The slot of its last final block, and the highest that it knows to be final. `/health` has neither.
    pub slot: Option<u64>,
    pub finalized_slot: Option<u64>,
    #[serde(default)]
    pub since_final_ms: u64,
    pub money: Option<Totals>,
}

#[derive(Deserialize)]
pub(crate) struct Totals {
    pub supply: Money,
}

impl Progress {
    /// Where the field is missing, as in `/health`, the phase says it.
    pub(crate) fn is_serving(&self) -> bool {
        self.serving.unwrap_or(self.phase != "catching_up")
    }
}

#[derive(Deserialize)]
pub(crate) struct Balance {
    pub address: Account,
    pub balance: Money,
    pub height: u64,
}

#[derive(Deserialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub(crate) enum SlotStatus {
    Final { proof: Box<Proof> },
    Skipped { proof: Box<Proof> },
    Undecided,
}

#[derive(Deserialize)]
pub(crate) struct Receipt {
    pub transfer: Transfer,
    pub index: u32,
    pub path: Vec<Hex<32>>,
    pub block: Proof,
}

/// A height, and a place in that block.
pub(crate) type Position = (u64, u32);

/// A page of an account's transfers, with what was asked for.
pub(crate) struct Statement {
    pub address: Address,
    pub from: Position,
    pub transfers: Vec<Receipt>,
    pub next: Position,
    pub more: bool,
}

impl Statement {
    fn read(address: &str, path: &str, body: &Value) -> serde_json::Result<Statement> {
        let position = |text: &str| {
            let (height, index) = text.split_once('.').unwrap_or((text, "0"));
            serde_json::from_str(&format!("[{height},{index}]"))
        };
        let from = path.split(['?', '&']).find_map(|parameter| parameter.strip_prefix("from="));
        Ok(Statement {
            address: Account::deserialize(Value::from(address))?.0,
            from: position(from.unwrap_or("0"))?,
            transfers: Deserialize::deserialize(&body["transfers"])?,
            next: position(Deserialize::deserialize(&body["next"])?)?,
            more: Deserialize::deserialize(&body["more"])?,
        })
    }
}

impl Answer {
    pub(super) fn read(path: &str, status: u16, body: &Value) -> Answer {
        match (status, body["code"].as_str()) {
            (0, _) => Answer::Silence,
            (200 | 202, _) => {
                Answer::success(path, body).unwrap_or_else(|why| Answer::Malformed(why.to_string()))
            }
            (_, Some(code)) => Answer::Problem(code.to_owned()),
            (_, None) => Answer::Malformed(format!("status {status} without a code")),
        }
    }

    fn success(path: &str, body: &Value) -> serde_json::Result<Answer> {
        let parts: Vec<&str> = path.split('?').take(1).flat_map(|path| path.split('/')).skip(1).collect();
        Ok(match parts[..] {
            ["health"] | ["v1", "status"] => Answer::Progress(Deserialize::deserialize(body)?),
            ["v1", "accounts", _] => Answer::Balance(Deserialize::deserialize(body)?),
            ["v1", "accounts", address, "transfers"] => {
                Answer::Statement(Statement::read(address, path, body)?)
            }
            ["v1", "accounts", address, "proof"] => {
                let address: Account = Deserialize::deserialize(Value::from(address))?;
                Answer::BalanceProof(address.0, Deserialize::deserialize(body)?)
            }
            ["v1", "slots", _] => Answer::Slot(Deserialize::deserialize(body)?),
            ["v1", "blocks", _] => Answer::Block(Deserialize::deserialize(&body["proof"])?),
            ["v1", "epochs"] => Answer::Epochs {
                proofs: Deserialize::deserialize(&body["proofs"])?,
                more: Deserialize::deserialize(&body["more"])?,
            },
            ["v1", "evidence"] => Answer::Evidence(Deserialize::deserialize(&body["evidence"])?),
            ["v1", "transfers", ..] => match body["status"].as_str() {
                Some("pending" | "unknown") => Answer::NotFinal,
                _ => Answer::Receipt(Deserialize::deserialize(&body["receipt"])?),
            },
            _ => Answer::Unread,
        })
    }

    pub(crate) fn is_problem(&self, code: &str) -> bool {
        matches!(self, Answer::Problem(given) if given == code)
    }
}
