//! The thread that saves certified snapshots, and loads one for peers. The validator needs none itself, so no failure stops it.

use std::time::{Duration, Instant};

use anyhow::Result;
use tidewater_chain::{Height, Verifier};
use tidewater_snapshot::{Certified, Done};
use tidewater_store::SnapshotFile;
use tidewater_validator::{Event, Outcome};

use super::inbox::Inbox;
use super::mailbox::Mailbox;

/// It rests after each snapshot so as to write no more than this on average, and then saves only the latest.
const BYTES_PER_S: u64 = 1 << 20;

pub(super) enum Errand {
    Save(Box<Certified>),
    /// Unless it is above this height.
    Load(Height),
}

#[derive(Default)]
pub(super) struct Saver(Mailbox<Option<Errand>>);

impl Saver {
    /// Takes the place of any errand that has not begun.
    pub(super) fn order(&self, errand: Errand) {
        self.0.put(|next| next.replace(errand));
    }

    pub(super) fn close(&self) {
        self.0.close();
    }

    /// Says whether the node is still running.
    fn rest(&self, seconds: u64) -> bool {
        self.0.take_until(Instant::now() + Duration::from_secs(seconds), |_| seconds == 0)
    }

    pub(super) fn serve(&self, file: &SnapshotFile, verifier: &dyn Verifier, inbox: &Inbox) -> Result<()> {
        while let Some(errand) = self.0.take(Option::take) {
            match errand {
                Errand::Save(snapshot) => {
                    let mut bytes = 0;
                    let pieces = snapshot.save().inspect(|piece| bytes += piece.len() as u64);
                    if let Err(error) = file.replace(pieces, || self.rest(0)) {
                        tracing::warn!(%error, "a snapshot could not be saved");
                    }
                    drop(snapshot);
                    self.rest(bytes.div_ceil(BYTES_PER_S));
                }
                Errand::Load(tip) => {
                    let bytes = file.open().unwrap_or_else(|error| {
                        tracing::warn!(%error, "the saved snapshot could not be read");
                        None
                    });
                    let found = bytes.and_then(|it| Certified::load(it, verifier, tip, rand::random()));
                    inbox.report(Event::Done(Outcome::Snapshot(Done::Loaded(found.map(Box::new)))));
                }
            }
        }
        Ok(())
    }
}
