//! Hands every relay its whole allowance for each slot of a window at once, and votes to skip the window. The pieces are
//! tiny, for a relay's pace counts datagrams. The next leader's pieces would wait behind them.

use std::time::Duration;

use bytes::Bytes;
use tidewater_chain::{Hash, SliceHeader, Slot, ValidatorId, Vote, Window};
use tidewater_rotor::{MAX_NEEDED, Piece};
use tidewater_validator::Message;

use super::{Scene, Tactic};

/// By then the pieces have left, and nobody has given up on the window.
const RESIGNS_AFTER: Duration = Duration::from_millis(300);

pub(super) struct Clog;

/// At least `count` pieces, too few of each slice to show that it is junk. The last slice comes first, so that the next
/// slot seems to have begun.
fn junk(scene: &Scene, slot: Slot, count: usize) -> Vec<Piece> {
    let each = usize::from(MAX_NEEDED) - 1;
    let slices = count.div_ceil(each) as u8;
    let slice = |index| {
        let (last, needed) = (index + 1 == slices, MAX_NEEDED);
        let header =
            SliceHeader { slot, index, last, needed, spare: needed, piece_bytes: 2, root: Hash::ZERO };
        let data = vec![Bytes::from_static(&[0; 2]); header.pieces()];
        Piece::sign_all(header, &data, &*scene.plot.signer).into_iter().take(each)
    };
    (0..slices).rev().flat_map(slice).collect()
}

impl Tactic for Clog {
    fn on_window(&mut self, scene: &mut Scene, window: Window) {
        if !scene.leads(window.first()) {
            return;
        }
        let relays = Vec::from_iter(scene.victims().into_iter().map(|id| (id, scene.relays.allowance(id))));
        let most = relays.iter().map(|&(_, allowance)| allowance).max().unwrap_or(0);
        for slot in window.slots() {
            let pieces = junk(scene, slot, most);
            for &(relay, allowance) in &relays {
                let run = pieces[..allowance].iter().cloned().map(Box::new);
                let run = run.map(|piece| Message::Relay { piece, ends_run: false }).collect();
                scene.send(Duration::ZERO, &[relay], run);
            }
        }
        let votes = window.slots().map(|slot| scene.plot.signer.sign_vote(Vote::Skip(slot))).collect();
        scene.send(RESIGNS_AFTER, &Vec::from_iter(scene.plot.peers()), vec![Message::Votes(votes)]);
    }

    fn on_send(&mut self, scene: &mut Scene, _: &[ValidatorId], message: Message) -> Option<Message> {
        scene.without_own_slots(message)
    }
}
