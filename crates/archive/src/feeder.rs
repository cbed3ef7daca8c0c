//! Catching up through the archive, for a validator whose next blocks have been dropped by its peers.
//!
//! While under a fifth of the stake says that it has dropped them, at least two fifths are honest, up, and hold them
//! whole, and the validator fetches them as it always does. So liars alone cannot make it take this costlier way.

use tidewater_chain::{Height, quorum};

use crate::context::Context;
use crate::library::Library;
use crate::{Counter, Custody, Output, Volume};

/// How many blocks beyond the validator's tip are sent for, and handed over.
const BLOCKS_AHEAD: Height = 4;

#[derive(Default)]
pub(crate) struct Feeder {
    /// The last block handed over, and the last that had certificates. The validator holds those between until the
    /// next that has.
    fed: Height,
    proven: Height,
    /// Some honest validator has dropped the volumes below this.
    dropped_below: Volume,
}

impl Feeder {
    pub(crate) fn feed(&mut self, cx: &mut Context, library: &mut Library) {
        if !cx.outlook.is_behind {
            return;
        }
        let tip = cx.disk.tip();
        self.fed = self.fed.max(tip);
        // The next volume is asked about early, so that its catalogue is here in time.
        for ahead in self.fed + 1..=self.fed + 2 * BLOCKS_AHEAD {
            if !self.is_dropped(cx, library, cx.terms.volume_of(ahead)) {
                break;
            } else if ahead <= self.fed + BLOCKS_AHEAD {
                library.transfers(cx, ahead);
            } else {
                library.catalogue(cx, cx.terms.volume_of(ahead));
            }
        }
        while self.proven < tip + BLOCKS_AHEAD
            && cx.terms.volume_of(self.fed + 1) < self.dropped_below
            && let Some(catalogue) = library.catalogue(cx, cx.terms.volume_of(self.fed + 1))
            && let Some(block) = library.block(cx, self.fed + 1)
        {
            self.fed += 1;
            let (_, finality) = catalogue.entry(self.fed);
            self.proven = if finality.is_some() { self.fed } else { self.proven };
            cx.count(Counter::BlocksFed, 1);
            cx.out.push(Output::Block(block, finality.map(Box::new)));
        }
    }

    fn is_dropped(&mut self, cx: &mut Context, library: &mut Library, volume: Volume) -> bool {
        if volume >= self.dropped_below {
            let stake = library.roll(cx, volume).stake(cx.terms, |word| word.custody != Custody::Whole);
            if cx.terms.committee().reaches(stake, quorum::SOME_HONEST) {
                self.dropped_below = volume + 1;
            }
        }
        volume < self.dropped_below
    }
}
