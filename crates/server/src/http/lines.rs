//! Cuts a body into lines of bounded length, however it is chunked.

use tidewater_api::{BINARY_LINE, Code, MAX_TRANSFER_JSON_BYTES};
use tidewater_chain::{TRANSFER_BYTES, Transfer};

/// A line's number, from 1, and what it holds.
pub(super) type Line = (u64, Result<Transfer, Code>);

#[derive(Default)]
pub(super) struct Lines {
    ended: u64,
    /// The start of the line that has not ended, cut off just beyond the limit.
    partial: Vec<u8>,
}

impl Lines {
    /// Consumes `bytes` up to the end of the next line that is not blank, or all of them if no such line ends there.
    pub(super) fn next(&mut self, bytes: &mut &[u8]) -> Option<Line> {
        loop {
            if *self.partial.first().or(bytes.first())? == BINARY_LINE {
                return self.next_binary(bytes);
            }
            let Some(end) = memchr::memchr(b'\n', bytes) else { break };
            let rest = &bytes[..end];
            *bytes = &bytes[end + 1..];
            if let Some(line) = self.end_line(rest) {
                return Some(line);
            }
        }
        self.keep(std::mem::take(bytes));
        None
    }

    /// One that the body's end cuts short is no JSON, and so malformed.
    fn next_binary(&mut self, bytes: &mut &[u8]) -> Option<Line> {
        let lacking = (1 + TRANSFER_BYTES - self.partial.len()).min(bytes.len());
        self.partial.extend_from_slice(bytes.split_off(..lacking)?);
        let transfer = Transfer::from_bytes(self.partial[1..].first_chunk()?);
        self.partial.clear();
        self.ended += 1;
        Some((self.ended, Ok(transfer)))
    }

    /// Ends the line with `rest`. The end of the body does so with nothing.
    pub(super) fn end_line(&mut self, rest: &[u8]) -> Option<Line> {
        self.ended += 1;
        let line = if self.partial.is_empty() {
            rest
        } else {
            self.keep(rest);
            &self.partial
        };
        // Checked as a whole, its strings need no check each.
        let parse = |json| serde_json::from_str(str::from_utf8(json).ok()?).ok();
        let parsed = match line.trim_ascii() {
            _ if line.len() > MAX_TRANSFER_JSON_BYTES => Some(Err(Code::TooLarge)),
            [] => None,
            json => Some(parse(json).ok_or(Code::Malformed)),
        };
        self.partial.clear();
        parsed.map(|parsed| (self.ended, parsed))
    }

    fn keep(&mut self, bytes: &[u8]) {
        let room = MAX_TRANSFER_JSON_BYTES + 1 - self.partial.len();
        self.partial.extend_from_slice(&bytes[..bytes.len().min(room)]);
    }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::testing::TestChain;

    use super::*;

    #[test]
    fn chunking_changes_nothing() {
        let transfer = TestChain::new(&[1]).transfer(0, 1, 5, 0, 9);
        let (json, long) = (serde_json::to_string(&transfer).unwrap(), "x".repeat(10_000));
        let body = format!("{json}\r\n\n{long}\n{{}}\n{json}");
        for size in [1, 7, 500, 5000, body.len()] {
            let (mut lines, mut found) = (Lines::default(), Vec::new());
            for mut chunk in body.as_bytes().chunks(size) {
                found.extend(std::iter::from_fn(|| lines.next(&mut chunk)));
            }
            found.extend(lines.end_line(&[]));
            assert_eq!(
                found,
                [(1, Ok(transfer)), (3, Err(Code::TooLarge)), (4, Err(Code::Malformed)), (5, Ok(transfer))]
            );
        }
    }

    #[test]
    fn binary_lines_mix_with_json_may_hold_newlines_and_are_malformed_if_cut_short() {
        let transfers = [TestChain::new(&[1]).transfer(0, 1, b'\n'.into(), 0, 9)];
        let [json, binary] = [false, true].map(|it| tidewater_api::transfer_lines(&transfers, it));
        let body = [&binary[..], &binary, &json, b"\n", &binary, &binary[..TRANSFER_BYTES]].concat();
        for size in [1, 7, 160, 161, 162, body.len()] {
            let (mut lines, mut found) = (Lines::default(), Vec::new());
            for mut chunk in body.chunks(size) {
                found.extend(std::iter::from_fn(|| lines.next(&mut chunk)));
            }
            found.extend(lines.end_line(&[]));
            assert_eq!(found[..4], [1, 2, 3, 5].map(|line| (line, Ok(transfers[0]))));
            assert_eq!(found[4..], [(6, Err(Code::Malformed))]);
        }
    }
}
