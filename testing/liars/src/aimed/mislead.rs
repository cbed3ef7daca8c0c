//! Tells the controller of overload and loss in every way that it can, while its own blocks are full and on time.

use tidewater_chain::{ValidatorId, Window};
use tidewater_rotor::Redundancy;
use tidewater_validator::{Job, Message, Report};

use super::{Scene, Tactic, piece_of};

/// The share of its pieces that it deals. Half rebuild a slice, and a third missing is taken for overload.
const DEALT_PERCENT: usize = 62;

pub(super) struct Mislead;

impl Tactic for Mislead {
    fn on_window(&mut self, scene: &mut Scene, window: Window) {
        let leaders = [0, 1, 2].map(|ahead| scene.plot.chain().leader(window.plus(ahead).first()));
        let leaders: Vec<_> = leaders.into_iter().filter(|&leader| leader != scene.plot.me).collect();
        for slot in 0..window.slots().count() as u32 {
            let report = Message::Report(Report { capacity: 0, lost_percent: 100 });
            scene.send(scene.plot.chain().slot_time() * slot, &leaders, vec![report]);
        }
    }

    fn on_slice(&mut self, _: &mut Scene, encode: &mut Job) {
        if let Job::Encode { redundancy, .. } = encode {
            *redundancy = Redundancy::MOST;
        }
    }

    fn on_send(&mut self, scene: &mut Scene, _: &[ValidatorId], message: Message) -> Option<Message> {
        let is_lost = piece_of(&message).is_some_and(|piece| {
            let header = piece.slice.header;
            !scene.plot.is_liar(scene.plot.chain().leader(header.slot))
                || usize::from(piece.index) * 100 >= header.pieces() * DEALT_PERCENT
        });
        match message {
            Message::Taken { numbers, .. } => Some(Message::Taken { numbers, queue_ms: u16::MAX }),
            Message::Report(_) => None,
            _ => (!is_lost).then_some(message),
        }
    }
}
