//! One short line for each thing worth reading in a replay.

use tidewater_chain::{Record, SliceHeader};
use tidewater_rotor::{BlockReply, Contents};
use tidewater_validator::{Command, Counter, EpochMessage, Event, Job, Message, Note};

fn slice(header: &SliceHeader) -> String {
    format!("{}.{}{} {:?}", header.slot, header.index, if header.last { " last" } else { "" }, header.root)
}

/// Pieces are far too many to show. Their slices show when they are rebuilt.
fn message(message: &Message) -> Option<String> {
    Some(match message {
        Message::Piece(_) | Message::Relay { .. } | Message::RepairedPiece(_) => return None,
        Message::Ping(_) | Message::Pong { .. } | Message::Block(BlockReply::Chunk { .. }) => return None,
        Message::Votes(votes) => format!("{:?}", Vec::from_iter(votes.iter().map(|signed| signed.vote))),
        Message::Certificate(certificate) => format!("Certificate({:?})", certificate.claim),
        Message::Witnessed(seal, _) => format!("Witnessed({} {:?})", seal.header.slot, seal.header.root),
        Message::Words(seal, _) => format!("Words({} {:?})", seal.header.slot, seal.header.root),
        Message::Hello(hello) => {
            format!("Hello({}, final {}, certified {})", hello.nonce, hello.finalized, hello.certified)
        }
        Message::Finality(finality) => format!("Finality({:?})", finality.block()),
        Message::Forward { number, transfers } => format!("Forward({number}, {} transfers)", transfers.len()),
        Message::Epoch(EpochMessage::End(end)) => format!("End({})", end.boundary.slot),
        Message::Epoch(EpochMessage::Part { document, index, .. }) => format!("Part({document:?}, {index})"),
        other => format!("{other:?}"),
    })
}

pub(super) fn event(event: &Event) -> Option<String> {
    match event {
        Event::Message { from, message: it } => Some(format!("{from} {}", message(it)?)),
        Event::Submit { batch, .. } => Some(format!("Submit({:?})", batch.ids())),
        Event::Damaged(_) | Event::Confirm | Event::Barrier(_) => Some(format!("{event:?}")),
        _ => None,
    }
}

pub(super) fn command(command: &Command) -> Option<String> {
    Some(match command {
        Command::Run(Job::Rebuild(rebuild)) => format!("rebuilds {}", slice(&rebuild.slice().header)),
        Command::Run(Job::Encode { slot, index, payload, .. }) => {
            let Contents { basis, packed, .. } = Contents::parse(payload)?;
            format!("cuts {slot}.{index}, {basis:?}, with {} transfers", packed.count())
        }
        Command::Write(Record::Vote(signed)) => format!("casts {:?}", signed.vote),
        Command::Write(record @ (Record::Leading(_) | Record::Fence(_) | Record::Revocation)) => {
            format!("writes {record:?}")
        }
        Command::Final { block, .. } => format!("FINAL {:?} at height {}", block.id(), block.header().height),
        Command::Admitted { .. } | Command::BarrierPassed { .. } => format!("{command:?}"),
        Command::Note(Note::Certified(certificate)) => format!("certifies {:?}", certificate.claim),
        Command::Note(Note::Count(Counter::BlockBytes | Counter::LeaderBytes | Counter::RelayBytes, _)) => {
            return None;
        }
        Command::Note(Note::Voted(_) | Note::Rebuilt(_) | Note::Queued(_)) => return None,
        Command::Note(Note::Submitted(_) | Note::Forwarded(_)) => return None,
        Command::Note(note) => format!("notes {note:?}"),
        _ => return None,
    })
}
