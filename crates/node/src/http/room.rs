//! Bounds the memory of large answers that are written and not yet sent: whole blocks, and whatever holds a long proof.

use axum::body::Bytes;
use tidewater_api::Code;

use crate::asker::Asker;
use crate::gate::{Gate, Pass};

const MAX_UNSENT_BYTES: usize = 256 << 20;
/// More than a full block takes as JSON.
const RESERVED_BYTES: usize = 12 << 20;
/// An answer of this size takes about what a connection's buffers do, and so needs no room.
pub(super) const SMALL_BYTES: usize = 64 << 10;

#[derive(Clone)]
pub(super) struct Room(Gate);

impl Room {
    pub(super) fn new() -> Self {
        Self(Gate::new(MAX_UNSENT_BYTES, RESERVED_BYTES))
    }

    pub(super) fn try_reserve(&self) -> Option<Pass> {
        self.0.try_take(Asker::current(), RESERVED_BYTES)
    }

    pub(super) async fn reserve(&self) -> Result<Pass, Code> {
        self.0.enter().await
    }

    /// The room that so many bytes need, if any, which must be free now.
    pub(super) fn take(&self, length: usize) -> Result<Option<Pass>, Code> {
        let take = || self.0.try_take(Asker::current(), length.min(MAX_UNSENT_BYTES)).ok_or(Code::Busy);
        (length > SMALL_BYTES).then(take).transpose()
    }

    /// Counts `bytes` until the socket has taken them. What they need beyond the `reserved` must be free now, for to wait with
    /// them in hand would bound nothing.
    pub(super) fn hold(
        &self,
        bytes: impl AsRef<[u8]> + Send + 'static,
        reserved: Option<Pass>,
    ) -> Result<Bytes, Code> {
        let length = bytes.as_ref().len();
        let counted = match reserved {
            Some(reserved) => Some(reserved.resize(length.min(MAX_UNSENT_BYTES)).ok_or(Code::Busy)?),
            None => self.take(length)?,
        };
        Ok(Bytes::from_owner(Unsent { bytes, _counted: counted }))
    }
}

struct Unsent<T> {
    bytes: T,
    _counted: Option<Pass>,
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for Unsent<T> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

#[cfg(test)]
mod known_issues {
    use std::iter::from_fn;

    use futures_util::FutureExt;

    use super::*;

    /// Each asks for full blocks as JSON, and reads just enough not to be closed.
    #[test]
    #[should_panic(expected = "another client is turned away")]
    fn four_addresses_that_hardly_read_leave_room_for_another() {
        let room = Room::new();
        let hoard = async || Vec::from_iter(from_fn(|| room.try_reserve()?.resize(10 << 20)));
        let _held = [1, 2, 3, 4].map(|origin| Asker { origin, connection: 0 }.scope(hoard()).now_or_never());
        assert!(room.try_reserve().is_some(), "another client is turned away");
    }
}
