//! How long dropped blocks took to come back.

use serde::Serialize;
use tidewater_chain::DEFAULT_BLOCK_LIMIT;

use crate::measure::{NEVER, Spans};
use crate::record::{Happening, Line};

#[derive(Serialize)]
pub(super) struct Archived {
    pub(super) blocks: u64,
    pub(super) p50_ms: Option<f64>,
    pub(super) max_ms: Option<f64>,
    pub(super) full_blocks: u64,
    pub(super) full_max_ms: Option<f64>,
}

/// `None` if none was asked for. A block that did not come takes for ever.
pub(super) fn measure(lines: &[Line]) -> Option<Archived> {
    let waits = |least: usize| {
        let wait = |line: &Line| match line.happening {
            Happening::Archived { transfers: None, .. } if least == 0 => Some(NEVER),
            Happening::Archived { transfers: Some(count), sent_us, .. } if count as usize >= least => {
                Some(line.at_us.saturating_sub(sent_us))
            }
            _ => None,
        };
        Spans::new(lines.iter().filter_map(wait).collect())
    };
    let (all, full) = (waits(0), waits(DEFAULT_BLOCK_LIMIT));
    (all.count() > 0).then(|| Archived {
        blocks: all.count(),
        p50_ms: all.percentile_ms(50.0),
        max_ms: all.percentile_ms(100.0),
        full_blocks: full.count(),
        full_max_ms: full.percentile_ms(100.0),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_that_never_came_leaves_no_maximum() {
        let read = |ms: u64, transfers| Line {
            at_us: ms * 1000,
            happening: Happening::Archived { sent_us: 0, validator: 0, height: 1, transfers },
        };
        let lines = [read(700, Some(DEFAULT_BLOCK_LIMIT as u32)), read(900, Some(5)), read(1, None)];
        let (came, all) = (measure(&lines[..2]).unwrap(), measure(&lines).unwrap());
        assert_eq!((came.max_ms, came.full_blocks, came.full_max_ms), (Some(900.0), 1, Some(700.0)));
        assert_eq!((all.blocks, all.max_ms), (3, None));
    }
}
