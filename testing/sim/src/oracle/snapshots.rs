//! Snapshots: all attest to one root, every balance can be proved from it, and new ones keep coming.

use std::collections::BTreeMap;

use tidewater_chain::{Address, Hash, Height, ValidatorId, Verifier};
use tidewater_snapshot::Attestation;
use tidewater_validator::Validator;

use super::history::History;
use super::{Verdict, require};

/// With a longer interval, a run may well be over before the next snapshot.
const LONGEST_AWAITED: Height = 8;

#[derive(Default)]
pub(super) struct Snapshots {
    /// What the first honest validator attested to at each height.
    digests: BTreeMap<Height, Hash>,
    /// The last of each validator's snapshots that has been looked into.
    checked: BTreeMap<ValidatorId, Height>,
}

impl Snapshots {
    /// Peers may give up their copies of the blocks on its word, so it must have synced its own: those up to `durable`.
    pub(super) fn on_attestation(&mut self, id: ValidatorId, it: &Attestation, durable: Height) -> Verdict {
        require!(
            it.height <= durable,
            "durable",
            "{id} attests to height {}, and has synced {durable}",
            it.height
        );
        let first = *self.digests.entry(it.height).or_insert(it.digest);
        require!(first == it.digest, "one root", "{id} attests to another snapshot at height {}", it.height);
        Ok(())
    }

    /// Has the validator prove every balance, and those of addresses beside them that have none.
    pub(super) fn check_proofs(
        &mut self,
        validator: &Validator,
        history: &History,
        verifier: &dyn Verifier,
    ) -> Verdict {
        let (id, Some(snapshot)) = (validator.id(), validator.snapshots().first()) else { return Ok(()) };
        let header = snapshot.certificate.manifest.header;
        if self.checked.insert(id, header.height) == Some(header.height) {
            return Ok(());
        }
        let balances = history.balances_after(header.id(&verifier.chain().id()), header.height)?;
        for address in balances.keys().chain(&[Address([0; 32]), Address([128; 32]), Address([255; 32])]) {
            let (proven, due) = (snapshot.prove(address).verify(address, verifier), balances.get(address));
            require!(
                proven == Ok(*due.unwrap_or(&0)),
                "proof",
                "{id} proves {proven:?} for {address}, not {due:?}"
            );
        }
        Ok(())
    }
}

/// Says so if the validator has no recent snapshot to serve.
pub(super) fn owed(validator: &Validator, interval: Height) -> Option<String> {
    let latest = validator.snapshots().first().map_or(0, |it| it.image.height());
    let is_stale = interval <= LONGEST_AWAITED && latest + 2 * interval < validator.ledger().tip().height;
    is_stale.then(|| format!("{} has no certified snapshot since height {latest}", validator.id()))
}
