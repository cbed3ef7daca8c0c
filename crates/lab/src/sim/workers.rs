//! Runs jobs, and saves the decoding of honest leaders' slices, which would be most of a run's cost.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_chain::{Batch, Hash, SignedSlice, Slot, Verifier};
use tidewater_rotor::{CodedSlice, Contents};
use tidewater_validator::{Job, Outcome, SlicePart};

use super::oracle::{Verdict, require};

#[derive(Default)]
pub(super) struct Workers {
    /// What validators have coded, by slot, index and root.
    coded: BTreeMap<(Slot, u8, Hash), (CodedSlice, Contents)>,
    /// What each slice was first rebuilt as.
    rebuilt: BTreeMap<(Slot, u8, Hash), Option<Contents>>,
    /// The parts that have passed their check.
    checked: BTreeMap<SlicePart, Arc<Batch>>,
}

fn key(slice: &SignedSlice) -> (Slot, u8, Hash) {
    (slice.header.slot, slice.header.index, slice.header.root)
}

impl Workers {
    /// A liar's own slices are always decoded, each time from the pieces that the validator really got.
    pub(super) fn run(&mut self, job: Job, verifier: &dyn Verifier, real_decoding: bool) -> Verdict<Outcome> {
        let encoding = match &job {
            Job::Rebuild(rebuild) if !real_decoding => {
                let slice = *rebuild.slice();
                if let Some((coded, contents)) =
                    self.coded.get(&key(&slice)).filter(|it| *it.0.slice() == slice)
                {
                    return Ok(Outcome::Rebuilt {
                        slice,
                        coded: Some(coded.clone()),
                        contents: Some(contents.clone()),
                    });
                }
                None
            }
            Job::Check(part, transfers) if !real_decoding => {
                if let Some(batch) = self.checked.get(part).filter(|batch| batch.transfers() == transfers) {
                    return Ok(Outcome::Checked(*part, Some(batch.clone())));
                }
                None
            }
            Job::Encode { payload, .. } => Contents::parse(payload),
            _ => None,
        };
        let outcome = job.run(verifier);
        match (&outcome, encoding) {
            (Outcome::Encoded(coded), Some(contents)) => {
                self.rebuilt.entry(key(coded.slice())).or_insert_with(|| Some(contents.clone()));
                self.coded.insert(key(coded.slice()), (coded.clone(), contents));
            }
            (Outcome::Rebuilt { slice, contents, .. }, _) => {
                let first = self.rebuilt.entry(key(slice)).or_insert_with(|| contents.clone());
                require!(first == contents, "one slice", "{:?} is rebuilt in two ways", slice.header);
            }
            (Outcome::Checked(part, Some(batch)), _) => drop(self.checked.insert(*part, batch.clone())),
            _ => {}
        }
        Ok(outcome)
    }
}
