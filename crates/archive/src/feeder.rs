//! Catching up through the archive, for a validator whose next blocks have been dropped by its peers.
//!
//! While under a fifth of the stake says that it has dropped them, at least two fifths are honest, up, and hold them
//! whole, and the validator fetches them as it always does. So liars alone cannot make it take this costlier way.

use tidewater_chain::{Height, MAX_SLOTS_OF_TRANSFERS, quorum};

use crate::context::Context;
use crate::library::Library;
use crate::{Counter, Custody, Output, Volume, Word};

/// How many blocks beyond the validator's tip are sent for, and handed over.
const BLOCKS_AHEAD: Height = 4;

#[derive(Default)]
pub(crate) struct Feeder {
    /// The last block handed over, and the last that had certificates. The validator holds those between until the
    /// next that has.
    fed: Height,
    proven: Height,
    /// How many of those between have transfers.
    unproven: u64,
    /// While their catalogues are searched again for a certificate, the last block that has been looked at.
    searched: Option<Height>,
    /// Some honest validator has dropped the volumes below this.
    dropped_below: Volume,
}

impl Feeder {
    pub(crate) fn feed(&mut self, cx: &mut Context, library: &mut Library) {
        if !cx.outlook.is_behind {
            return;
        }
        let tip = cx.disk.tip();
        if self.proven < tip {
            // It has come by a certificate in another way.
            (self.fed, self.proven, self.searched) = (self.fed.max(tip), tip, None);
            self.unproven = self.unproven.min(self.fed - tip);
        }
        // The next volume is asked about early, so that its catalogue is here in time. Short ones are asked about together,
        // or each would wait for a roll call of its own.
        for ahead in self.fed + 1..=self.fed + 2 * BLOCKS_AHEAD {
            if !self.is_dropped(cx, library, cx.terms.volume_of(ahead)) {
                continue;
            } else if ahead <= self.fed + BLOCKS_AHEAD {
                library.transfers(cx, ahead);
            } else {
                library.outline(cx, cx.terms.volume_of(ahead));
            }
        }
        while self.proven < tip + BLOCKS_AHEAD && self.hand_over(cx, library).is_some() {}
    }

    /// Hands over the next block, if it is here.
    fn hand_over(&mut self, cx: &mut Context, library: &mut Library) -> Option<()> {
        self.search(cx, library)?;
        let volume = Some(cx.terms.volume_of(self.fed + 1)).filter(|&volume| volume < self.dropped_below)?;
        let (header, finality) = library.outline(cx, volume)?.entry(self.fed + 1);
        let block = library.block(cx, header.height)?;
        self.fed += 1;
        if finality.is_some() {
            (self.proven, self.unproven) = (self.fed, 0);
        } else if header.transfers > 0 {
            self.unproven += 1;
            // No honest validator voted for so many beyond its last final block, so some hold a certificate that we lack.
            if self.unproven > MAX_SLOTS_OF_TRANSFERS {
                library.forget_catalogues(cx.terms.volume_of(self.proven + 1)..=volume);
                self.searched = Some(self.proven);
            }
        }
        cx.count(Counter::BlocksFed, 1);
        cx.out.push(Output::Block(block, finality.map(Box::new)));
        Some(())
    }

    /// Goes on with the search, and goes back to the block whose certificate it finds. If it finds none, one more block is
    /// handed over before the next search, for the last copy of that certificate may have been lost.
    fn search(&mut self, cx: &mut Context, library: &mut Library) -> Option<()> {
        while let Some(searched) = self.searched.filter(|&searched| searched < self.fed) {
            match library.outline(cx, cx.terms.volume_of(searched + 1))?.entry(searched + 1) {
                (_, Some(_)) => self.fed = searched,
                (_, None) => self.searched = Some(searched + 1),
            }
        }
        self.searched = None;
        Some(())
    }

    fn is_dropped(&mut self, cx: &mut Context, library: &mut Library, volume: Volume) -> bool {
        if volume >= self.dropped_below {
            let lacks = |word: &Word| word.custody != Custody::Whole;
            // After damage we lack blocks of which we have a share, and there may be no peer to say so too. Those who are
            // there hear first that we lack them, for they may need our word.
            let we_lack =
                library.roll(cx, volume).has_gone_round() && lacks(&library.shelf.word(cx, volume).0);
            let roll = library.roll(cx, volume);
            if roll.most(roll.those(lacks).chain(we_lack.then_some(cx.terms.me))) >= quorum::SOME_HONEST {
                self.dropped_below = volume + 1;
            }
        }
        volume < self.dropped_below
    }
}
