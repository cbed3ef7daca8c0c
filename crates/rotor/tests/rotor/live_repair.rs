//! Asking for the missing pieces of a live slice.

use std::time::Duration;

use tidewater_rotor::{Arrivals, CodedSlice, PieceRequest, Via};

use crate::fixture::{FULL, Receiver, SLOT, TEST, ms, pieces, slice};

fn overdue(receiver: &Receiver, now_ms: u64, start: u8) -> Vec<PieceRequest> {
    receiver.0.overdue(ms(now_ms), SLOT, start, Duration::from_millis(100))
}

fn holder(coded: &CodedSlice) -> Receiver {
    let mut holder = Receiver::new();
    holder.0.keep(ms(0), coded.clone());
    holder
}

#[test]
fn repair_asks_only_for_slices_that_are_late_and_short() {
    let mut receiver = Receiver::new();
    receiver.take_all(&pieces(&slice(0, false, 200))[..8]);
    receiver.take_all(&pieces(&slice(2, false, 200))[..7]);
    receiver.take_all(&pieces(&slice(3, true, 200))[..8]);
    let asked =
        |now_ms, start| overdue(&receiver, now_ms, start).iter().map(|it| it.slice).collect::<Vec<_>>();
    assert!(asked(99, 0).is_empty());
    assert_eq!(asked(100, 0), [1, 2]);
    assert_eq!(asked(100, 2), [2], "slices before a switch of parent are not needed");
}

#[test]
fn an_answer_holds_only_missing_pieces_and_survives_a_little_loss() {
    let coded = slice(0, false, FULL);
    for (held, sent) in [(1, 136), (100, 31), (127, 3)] {
        let (mut receiver, held) =
            (Receiver::new(), pieces(&coded).into_iter().step_by(2).take(held).collect::<Vec<_>>());
        receiver.take_all(&held);
        let answer = holder(&coded).0.answer(&overdue(&receiver, 100, 0)[0]);
        assert_eq!(answer.len(), sent);
        assert!(answer.iter().all(|piece| !held.contains(piece)));
        assert_eq!(receiver.take_all(&answer[2..]).unwrap().run().unwrap().payload(), coded.payload());
        assert!(overdue(&receiver, 1000, 0).is_empty());
    }
}

#[test]
fn a_false_answer_is_refused_and_the_request_stands() {
    let (coded, mut receiver) = (slice(0, false, 200), Receiver::new());
    receiver.take_all(&pieces(&coded)[..7]);
    let request = overdue(&receiver, 100, 0)[0];
    let lie = holder(&coded).0.answer(&request)[0].altered(|lie| lie.data = coded.piece(0).data.clone());
    assert!(receiver.take(&lie).is_err());
    assert_eq!(overdue(&receiver, 200, 0), [request]);
}

#[test]
fn two_who_each_lack_pieces_can_rebuild_a_slice_between_them() {
    let (coded, mut asker, mut peer) = (slice(0, false, FULL), Receiver::new(), Receiver::new());
    asker.take_all(&pieces(&coded)[..100]);
    peer.take_all(&pieces(&coded)[60..180]);
    let answer = peer.0.answer(&overdue(&asker, 100, 0)[0]);
    assert_eq!(answer, pieces(&coded)[100..131]);
    assert_eq!(asker.take_all(&answer).unwrap().run().unwrap().payload(), coded.payload());
}

#[test]
fn arrivals_count_late_pieces_but_no_repairs_copies_or_forgeries() {
    let (coded, mut receiver) = (slice(0, false, 200), Receiver::new());
    let pieces = pieces(&coded);
    receiver.take_all(&pieces[..6]);
    assert_eq!(receiver.0.arrivals(SLOT), Arrivals { relayed: 6, total: 32 });
    for piece in &pieces[6..10] {
        receiver.0.insert(ms(0), piece, Via::Repair, &*TEST.chain).unwrap();
    }
    assert_eq!(receiver.0.arrivals(SLOT), Arrivals { relayed: 6, total: 32 });
    receiver.0.keep(ms(0), coded);
    receiver.take_all(pieces[..7].iter().chain(&pieces[20..25]));
    assert!(receiver.take(&pieces[30].altered(|parts| parts.index = 31)).is_err());
    assert_eq!(receiver.0.arrivals(SLOT), Arrivals { relayed: 12, total: 32 });
}
