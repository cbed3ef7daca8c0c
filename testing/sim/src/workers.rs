//! Runs jobs, and saves the decoding of honest leaders' slices, which would be most of a run's cost.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_chain::{Batch, Hash, SignedSlice, Slot, Verifier};
use tidewater_rotor::{CodedSlice, Contents};
use tidewater_validator::{Job, Outcome, Signatures, Source};

use super::oracle::{Verdict, require};

#[derive(Default)]
pub(super) struct Workers {
    /// What validators have coded, by slot, index and root.
    coded: BTreeMap<(Slot, u8, Hash), (CodedSlice, Contents)>,
    /// What each slice was first rebuilt as.
    rebuilt: BTreeMap<(Slot, u8, Hash), Option<Contents>>,
    /// The transfers of each slice, by slot and index.
    hashed: BTreeMap<(Slot, u8), Arc<Batch>>,
    /// The signatures that have passed their check, by where in memory they begin. To keep them keeps that place theirs.
    passed: BTreeMap<usize, Signatures>,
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
            &Job::Hash(slot, index, ref transfers) if !real_decoding => {
                if let Some(batch) = self.hashed.get(&(slot, index)).filter(|it| it.transfers() == transfers)
                {
                    return Ok(Outcome::Hashed(slot, index, batch.clone()));
                }
                None
            }
            Job::Signatures(signatures) if !real_decoding => return Ok(self.check(signatures, verifier)),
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
            (Outcome::Hashed(slot, index, batch), _) => {
                drop(self.hashed.insert((*slot, *index), batch.clone()))
            }
            _ => {}
        }
        Ok(outcome)
    }

    /// All hosts share the transfers of a live slice, so one check serves them all.
    fn check(&mut self, signatures: &Signatures, verifier: &dyn Verifier) -> Outcome {
        // A part's verdict depends on which others its host has done.
        let run = signatures.whole_run();
        let signatures = run.as_ref().unwrap_or(signatures);
        let (transfers, place) = (signatures.transfers(), signatures.transfers().as_ptr().addr());
        if self.passed.get(&place).is_some_and(|it| std::ptr::eq(it.transfers(), transfers)) {
            return Outcome::Signatures(signatures.source, true);
        }
        let outcome = Job::Signatures(signatures.clone()).run(verifier);
        if let Outcome::Signatures(Source::Slices(_), true) = outcome {
            self.passed.insert(place, signatures.clone());
        }
        outcome
    }
}
