//! The lines that `POST /v1/transfers/stream` answers with.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_chain::{FinalityProof, Hash, Signature, TransferId};
use utoipa::ToSchema;

use crate::Code;

/// How often a submit stream carries a heartbeat.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

/// A line of the answer to a stream of transfers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum StreamEvent {
    /// A final block. It comes before the `final` lines that refer to its height.
    Block {
        /// The block's header, and why it is final.
        #[schema(value_type = FinalityProof)]
        proof: Arc<FinalityProof>,
    },
    /// A transfer is final. With the transfer and the block's proof, this is its receipt.
    Final(Inclusion),
    /// The chain has passed the transfer's last height without it.
    Expired {
        /// The transfer's id.
        id: TransferId,
    },
    /// A line was not taken.
    Rejected(Rejection),
    /// A line was taken, but the node cannot say what becomes of it. It may have been paid, or may yet be: send it again.
    Undecided(Rejection),
    /// The validator is alive. If the height stands still, it is cut off or the chain has stalled.
    Heartbeat {
        /// The height of its last final block.
        height: u64,
    },
}

/// Where a transfer is in a final block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Inclusion {
    /// The transfer's id.
    pub id: TransferId,
    /// The block's height.
    pub height: u64,
    /// The transfer's place in the block.
    pub index: u32,
    /// The Merkle path from its leaf to the header's root.
    pub path: Vec<Hash>,
    /// The signature in the block, if it is not the one that was sent: a sender can sign one payment in many ways.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub signature: Option<Signature>,
}

impl Inclusion {
    /// Appends what [`write_line`](crate::write_line) would for its [`StreamEvent::Final`].
    ///
    /// It is a kilobyte of hex for every transfer, which the JSON library would copy twice and search for characters to escape.
    pub fn write_line(&self, out: &mut Vec<u8>) {
        let Self { id, height, index, path, signature } = self;
        hex(br#"{"type":"final","id":""#, &id.0, out);
        json(br#","height":"#, height, out);
        json(br#","index":"#, index, out);
        out.extend_from_slice(br#","path":["#);
        for (level, node) in path.iter().enumerate() {
            hex(if level == 0 { b"\"" } else { b",\"" }, &node.0, out);
        }
        out.push(b']');
        if let Some(signature) = signature {
            hex(br#","signature":""#, &signature.0, out);
        }
        out.extend_from_slice(b"}\n");
    }
}

/// Why a line was not taken, or is left undecided.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rejection {
    /// The line's number in the request, from 1.
    pub line: u64,
    /// The transfer's id, if the line could be read.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<TransferId>,
    /// The reason.
    pub code: Code,
    /// How long to wait before sending it again.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
}

impl Rejection {
    /// Appends what [`write_line`](crate::write_line) would for its [`StreamEvent::Rejected`]. An overloaded node writes little else.
    pub fn write_line(&self, out: &mut Vec<u8>) {
        let Self { line, id, code, retry_after_ms } = self;
        json(br#"{"type":"rejected","line":"#, line, out);
        if let Some(id) = id {
            hex(br#","id":""#, &id.0, out);
        }
        json(br#","code":"#, code, out);
        if let Some(wait) = retry_after_ms {
            json(br#","retry_after_ms":"#, wait, out);
        }
        out.extend_from_slice(b"}\n");
    }
}

fn hex<const N: usize>(before: &[u8], bytes: &[u8; N], out: &mut Vec<u8>) {
    out.extend_from_slice(before);
    out.extend_from_slice(const_hex::Buffer::<N>::new().format(bytes).as_bytes());
    out.push(b'"');
}

fn json(before: &[u8], value: &impl Serialize, out: &mut Vec<u8>) {
    out.extend_from_slice(before);
    serde_json::to_writer(out, value).expect("memory takes any write");
}
