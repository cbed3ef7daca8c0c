//! The cheaper forms of a stream of transfers, both of which a client must choose: see `journal/compact-stream.md`.

use tidewater_chain::{Hash, Transfer};

use crate::{StreamEvent, write_line};

/// A line that begins with this byte is a transfer in its binary form, and has no newline.
pub const BINARY_LINE: u8 = 0;

/// A node that reads such lines has this header in a stream's answer.
pub const READS_BINARY_LINES: &str = "tidewater-binary-lines";

/// What the reader of a stream puts in `Accept`, if it knows [`StreamEvent::Undecided`] and restores [`ShortPaths`].
pub const WITH_SHORT_PATHS: &str = "application/x-ndjson; undecided=true; paths=short";

/// The lines that submit `transfers`.
pub fn transfer_lines(transfers: &[Transfer], is_binary: bool) -> Vec<u8> {
    let mut lines =
        Vec::with_capacity(transfers.len() * if is_binary { 1 + size_of::<Transfer>() } else { 420 });
    for transfer in transfers {
        if is_binary {
            lines.push(BINARY_LINE);
            lines.extend_from_slice(&transfer.to_bytes());
        } else {
            write_line(transfer, &mut lines);
        }
    }
    lines
}

/// A short path leaves out the upper levels that it shares with the last path since the last `block` line. Nothing is taken on
/// trust: the restored path is checked like any other.
#[derive(Debug, Default)]
pub struct ShortPaths {
    last: Vec<Hash>,
}

impl ShortPaths {
    /// How many levels the path of `index` does not share with that of `last`.
    pub fn own_levels(last: u32, index: u32) -> usize {
        (u32::BITS - (last ^ index).leading_zeros()) as usize
    }

    /// To be given every event of a stream, in order. A whole path stays as it is.
    pub fn restore(&mut self, event: &mut StreamEvent) {
        match event {
            StreamEvent::Block { .. } => self.last.clear(),
            StreamEvent::Final(line) => {
                line.path.extend_from_slice(self.last.get(line.path.len()..).unwrap_or_default());
                self.last.clone_from(&line.path);
            }
            _ => {}
        }
    }
}

#[test]
fn short_paths_in_any_order_are_restored_whole() {
    let tree = tidewater_chain::merkle::Tree::new(&Vec::from_iter((0..37).map(|leaf| Hash([leaf; 32]))));
    for (first, index) in (0..37).flat_map(|first| (0..37).map(move |index| (first, index))) {
        let line = |index: u32, levels| {
            let path = tree.path(index as usize).into_iter().take(levels).collect();
            StreamEvent::Final(crate::Inclusion { id: Hash::ZERO, height: 1, index, path, signature: None })
        };
        let (mut paths, mut short) =
            (ShortPaths::default(), line(index, ShortPaths::own_levels(first, index)));
        paths.restore(&mut line(first, usize::MAX));
        paths.restore(&mut short);
        assert_eq!(short, line(index, usize::MAX));
    }
}
