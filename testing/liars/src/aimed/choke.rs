//! Behaves, but keeps asking everyone for things whose answers are many small datagrams. Were those charged by their bytes,
//! or did all repair leave in one queue, nobody else's would leave in time.

use std::time::Duration;

use tidewater_archive::{self as archive, Parcel};
use tidewater_chain::{ValidatorId, Window};
use tidewater_validator::Message;

use super::{Scene, Tactic};

/// In each step, which is about what the budgets allow. The first are each answered with 48 certificates, and the others
/// with 15 chunks.
const PROOF_REQUESTS: usize = 6;
const PARCEL_REQUESTS: usize = 6;

/// Time for the first volume to be coded.
const FROM_SLOT: u64 = 68;

pub(super) struct Choke;

impl Tactic for Choke {
    fn on_step(&mut self, scene: &mut Scene, window: Window) {
        if window.last() < FROM_SLOT {
            return;
        }
        let honest = Vec::from_iter(scene.plot.peers().filter(|&peer| !scene.plot.is_liar(peer)));
        let want = archive::Message::Want { parcel: Parcel::Catalogue(0), from: 0, words: vec![u64::MAX] };
        scene.send(Duration::ZERO, &honest, vec![Message::WantFinality(1); PROOF_REQUESTS]);
        scene.send(Duration::ZERO, &honest, vec![Message::Archive(want); PARCEL_REQUESTS]);
    }

    fn on_send(&mut self, _: &mut Scene, _: &[ValidatorId], message: Message) -> Option<Message> {
        // It is no source itself.
        (!matches!(message, Message::Block(_) | Message::Finality(_) | Message::RepairedPiece(_)))
            .then_some(message)
    }
}
