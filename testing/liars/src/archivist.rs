//! What a liar's archivist sends. Most say that they hold their shares, so that honest validators drop their blocks, and
//! then give no use of them.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_archive::{Custody, Message, OFFERED_VOLUMES, Parcel, Standing, Volume, Word};
use tidewater_chain::{Hash, MAX_MESSAGE_BYTES, ValidatorId};
use tidewater_scenario::seed;

use crate::mangle::fields::{Dice, Mangle};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Way {
    /// It sends no chunk, and does not say so.
    Silent,
    /// One byte of each answer is wrong.
    Forging,
    /// It sends just enough of each answer not to be given up.
    Dripping,
    /// It sends nothing, names a false root for every volume, and says that it has dropped them all. It also feigns an empty
    /// disk, and says that it has made whatever it offers.
    Misleading,
    /// It changes any field of one message in so many.
    Mangling(u32),
}

/// Any one of the things that a donor or its asker might say of `volume`.
pub fn about_gifts(rng: &mut impl Rng, volume: Volume) -> Message {
    let want = |parcel| Message::Want { parcel, from: 0, words: vec![u64::MAX] };
    match rng.random_range(0..6) {
        0 => Message::Appeal,
        1 => Message::Offer(volume),
        2 => Message::Accept(volume),
        3 => Message::Ready(volume),
        4 => want(Parcel::SpareCell(volume, 0)),
        _ => want(Parcel::Gift(volume)),
    }
}

/// Rewrites an honest archivist's messages.
#[derive(Debug)]
pub struct LyingArchivist {
    way: Way,
    rng: ChaCha8Rng,
}

impl LyingArchivist {
    /// The seed picks each liar's way.
    pub fn new(seed: u64, id: ValidatorId) -> Self {
        let mut rng = seed::rng(seed, "lying archivist", id.into());
        let ways = [Way::Silent, Way::Forging, Way::Forging, Way::Dripping, Way::Misleading];
        Self { way: *ways.choose(&mut rng).expect("there are ways"), rng }
    }

    /// The archivist of a liar that tells [`tidewater_scenario::lie::Lie::Mangle`].
    pub fn mangling(mut self) -> Self {
        Self { way: Way::Mangling(self.rng.random_range(1..8)), ..self }
    }

    /// Changes the messages for one peer.
    pub fn rewrite(&mut self, messages: &mut Vec<Message>) {
        if let Way::Mangling(one_in) = self.way {
            let mut dice = Dice::new(ChaCha8Rng::from_rng(&mut self.rng));
            if dice.one_in(one_in) {
                messages.mangle(&mut dice);
            }
            return messages.retain(|it| borsh::object_length(it).is_ok_and(|size| size < MAX_MESSAGE_BYTES));
        }
        let count = messages.len();
        match (self.way, messages.get_mut(self.rng.random_range(0..count.max(1)))) {
            (Way::Silent | Way::Misleading, Some(Message::Chunk { .. })) => messages.clear(),
            (Way::Dripping, Some(Message::Chunk { .. })) => messages.truncate(count - count / 4),
            (Way::Forging, Some(Message::Chunk { bytes, .. })) => {
                let mut forged = bytes.to_vec();
                forged[self.rng.random_range(0..bytes.len())] ^= 1;
                *bytes = forged.into();
            }
            (
                Way::Misleading,
                Some(&mut (Message::Word(volume, ref mut word) | Message::WordIn(volume, ref mut word, _))),
            ) => {
                *word = Word { share: Some(Hash::ZERO), custody: Custody::Dropped, ..*word };
                // It does not hear the offer, so it accepts a volume of each that there could be.
                let volumes = (0..=volume).rev().step_by(OFFERED_VOLUMES as usize).take(8);
                messages.extend([Message::Appeal].into_iter().chain(volumes.map(Message::Accept)));
            }
            (Way::Misleading, Some(&mut Message::Offer(volume))) => messages.push(Message::Ready(volume)),
            // It costs nothing, so each says that leavers may go.
            (_, Some(Message::Standing(it))) => {
                *it = Standing { whole: it.whole.or(Some(it.settled + 1)), settled: u32::MAX }
            }
            _ => {}
        }
    }
}
