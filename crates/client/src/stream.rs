//! The sending half of a submit stream.

use std::convert::Infallible;
use std::task::ready;

use bytes::Bytes;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use tidewater_chain::Transfer;
use tokio::sync::mpsc;

use crate::transport::Outgoing;

/// How many writes may wait for the socket.
const QUEUED_WRITES: usize = 4096;

/// The connection is gone. Whatever has no answer yet should be sent again, to any validator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the stream to the validator is closed; send the unanswered transfers again")]
pub struct StreamClosed;

/// Writes to a submit stream. Dropping every clone ends the input; the answers keep coming.
///
/// Read the answers at the same time, from another task: a validator stops reading from a client that does not.
#[derive(Debug, Clone)]
pub struct Submitter {
    lines: mpsc::Sender<Bytes>,
    /// Whether the node has said that it reads binary lines.
    pub(crate) is_binary: bool,
}

impl Submitter {
    /// A submitter, and the request body that it feeds.
    pub(crate) fn new() -> (Self, Outgoing) {
        let (sender, mut receiver) = mpsc::channel(QUEUED_WRITES);
        let frames = futures_util::stream::poll_fn(move |context| {
            ready!(receiver.poll_recv(context)).map(|lines| Ok::<_, Infallible>(Frame::data(lines))).into()
        });
        (Self { lines: sender, is_binary: false }, StreamBody::new(frames).boxed())
    }

    /// Sends `transfers`, one a line. It waits while the connection is backed up.
    pub async fn send(&self, transfers: &[Transfer]) -> Result<(), StreamClosed> {
        self.send_raw(tidewater_api::transfer_lines(transfers, self.is_binary).into()).await
    }

    /// Sends bytes as they are: lines that were encoded beforehand, each with its newline.
    pub async fn send_raw(&self, lines: Bytes) -> Result<(), StreamClosed> {
        self.lines.send(lines).await.map_err(|_| StreamClosed)
    }
}
