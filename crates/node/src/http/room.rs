//! Bounds the memory of large answers that are written and not yet sent: whole blocks, and whatever holds a long proof.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use tidewater_api::Code;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

const MAX_UNSENT_BYTES: usize = 256 << 20;
/// More than a full block takes as JSON.
const RESERVED_BYTES: u32 = 12 << 20;
/// An answer of this size takes about what a connection's buffers do, and so needs no room.
pub(super) const SMALL_BYTES: usize = 64 << 10;
pub(super) const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub(super) struct Room(Arc<Semaphore>);

impl Room {
    pub(super) fn new() -> Self {
        Self(Semaphore::new(MAX_UNSENT_BYTES).into())
    }

    pub(super) fn try_reserve(&self) -> Option<OwnedSemaphorePermit> {
        self.0.clone().try_acquire_many_owned(RESERVED_BYTES).ok()
    }

    pub(super) async fn reserve(&self) -> Result<OwnedSemaphorePermit, Code> {
        let room = timeout(PATIENCE, self.0.clone().acquire_many_owned(RESERVED_BYTES)).await;
        room.ok().and_then(Result::ok).ok_or(Code::Busy)
    }

    /// The room that so many bytes need, if any, which must be free now.
    pub(super) fn take(&self, length: usize) -> Result<Option<OwnedSemaphorePermit>, Code> {
        let take = || self.0.clone().try_acquire_many_owned(length.min(MAX_UNSENT_BYTES) as u32);
        (length > SMALL_BYTES).then(take).transpose().map_err(|_| Code::Busy)
    }

    /// Counts `bytes` until the socket has taken them. What they need beyond the `reserved` must be free now, for to wait with
    /// them in hand would bound nothing.
    pub(super) fn hold(
        &self,
        bytes: impl AsRef<[u8]> + Send + 'static,
        reserved: Option<OwnedSemaphorePermit>,
    ) -> Result<Bytes, Code> {
        let length = bytes.as_ref().len();
        let counted = match reserved.and_then(|mut reserved| reserved.split(length)) {
            None => self.take(length)?,
            counted => counted,
        };
        Ok(Bytes::from_owner(Unsent { bytes, _counted: counted }))
    }
}

struct Unsent<T> {
    bytes: T,
    _counted: Option<OwnedSemaphorePermit>,
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for Unsent<T> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}
