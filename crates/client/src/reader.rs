//! Cuts an endless response into lines or frames, within limits.

use std::marker::PhantomData;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde::de::DeserializeOwned;
use tidewater_api::FinalBlock;

use crate::Fault;

/// The longest line: a proof with thousands of descendants.
const MAX_LINE_BYTES: usize = 4 << 20;

/// A response, and the part of it that has come but has not been used.
struct Reader {
    body: Incoming,
    buffer: BytesMut,
}

impl Reader {
    fn new(body: Incoming) -> Self {
        Self { body, buffer: BytesMut::new() }
    }

    /// Reads more, and says whether there was any. An end in the middle of an item is a fault.
    async fn fill(&mut self) -> Result<bool, Fault> {
        match self.body.frame().await.transpose().map_err(Fault::unreachable)? {
            Some(frame) => self.buffer.extend_from_slice(&frame.into_data().unwrap_or_default()),
            None if self.buffer.is_empty() => return Ok(false),
            None => return Err(Fault::malformed("the stream was cut short")),
        }
        Ok(true)
    }
}

/// A stream of JSON lines, each a `T`. Nothing is checked, and nothing times out. Its methods are cancel safe.
pub struct Lines<T> {
    reader: Reader,
    /// So many bytes of the buffer hold no newline.
    searched: usize,
    item: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> Lines<T> {
    pub(crate) fn new(body: Incoming) -> Self {
        Self { reader: Reader::new(body), searched: 0, item: PhantomData }
    }

    /// The next line as it came, without its newline, or `None` at the end.
    async fn next_raw(&mut self) -> Result<Option<Bytes>, Fault> {
        loop {
            let buffer = &mut self.reader.buffer;
            // Only so far, or whether a long line is taken would depend on how it came.
            let limit = buffer.len().min(MAX_LINE_BYTES + 1);
            if let Some(offset) = memchr::memchr(b'\n', &buffer[self.searched..limit]) {
                let line = buffer.split_to(std::mem::take(&mut self.searched) + offset);
                buffer.advance(1);
                return Ok(Some(line.freeze()));
            }
            self.searched = limit;
            if self.searched > MAX_LINE_BYTES {
                return Err(Fault::malformed("a line has no end"));
            }
            if !self.reader.fill().await? {
                return Ok(None);
            }
        }
    }

    /// The next line, parsed, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<T>, Fault> {
        self.next_raw().await?.map(|line| serde_json::from_slice(&line).map_err(Fault::bad_json)).transpose()
    }
}

/// A stream of blocks in their binary form. Nothing is checked.
pub struct Frames(Reader);

impl Frames {
    pub(crate) fn new(body: Incoming) -> Self {
        Self(Reader::new(body))
    }

    /// The next block, or `None` at the end. It gives up if no byte comes for `silence`. Cancel safe.
    pub async fn next(&mut self, silence: Duration) -> Result<Option<FinalBlock>, Fault> {
        loop {
            if let Some((block, used)) = FinalBlock::read_frame(&self.0.buffer).map_err(Fault::malformed)? {
                self.0.buffer.advance(used);
                return Ok(Some(block));
            }
            if !within(silence, self.0.fill()).await? {
                return Ok(None);
            }
        }
    }
}

/// Gives `work` at most `limit`.
pub async fn within<T>(limit: Duration, work: impl Future<Output = Result<T, Fault>>) -> Result<T, Fault> {
    tokio::time::timeout(limit, work).await.unwrap_or(Err(Fault::TimedOut))
}
