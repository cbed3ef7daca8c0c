//! The epochs file: a chain's id, and the proofs of its epoch changes in order.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Chain, Epoch, EpochChangeProof, EpochError, EpochNumber, Hash, Verifier};

const MAGIC: &[u8] = b"tidewater/epochs";

/// How a change that is not taken on trust is checked.
type Check = fn(&Chain, EpochChangeProof, &dyn Verifier) -> Result<Epoch, EpochError>;

/// The proofs of changes whose signatures a reader has checked, each by a hash of the chain's id and all its bytes. A proof names the
/// epoch before it, so it would pass again. What a trusted hash has spared its check is not among them. Guard it like the genesis.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckedChanges(BTreeSet<Hash>);

impl CheckedChanges {
    /// Adds the epoch of `proof`, if it has passed before or passes `check`. A succession has no signature that could pass.
    fn extend(&mut self, chain: &Chain, proof: EpochChangeProof, check: Check) -> Result<bool, EpochError> {
        let bytes = borsh::to_vec(&proof).expect("writing to memory cannot fail");
        let name = Hash::of(&[b"tidewater/checked change", &chain.id().0, &bytes]);
        if self.0.contains(&name) {
            return chain.extend_on_trust(proof);
        }
        let is_signed = proof.change.succeeds.is_none();
        let is_new = chain.add_epoch(check(chain, proof, chain)?)?;
        self.0.extend(is_signed.then_some(name));
        Ok(is_new)
    }
}

/// Why an epochs file is refused.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum EpochsFileError {
    /// It does not begin as one.
    #[error("this is not an epochs file")]
    NotOne,
    /// It names another chain.
    #[error("this is the epochs file of another chain, {0}")]
    OtherChain(Hash),
    /// It cannot be parsed from this change on.
    #[error(
        "the change to epoch {0} cannot be read: the epochs file is damaged or cut short, or needs a newer program. Fetch it again"
    )]
    Damaged(EpochNumber),
    /// It does not reach the trusted hash.
    #[error("the epochs file has no change with the trusted hash {0}: it is behind, or forged")]
    Untrusted(Hash),
    /// A change is not the one that the trusted hash vouches for.
    #[error("the change to epoch {0} in the epochs file is not valid: it does not lead to the trusted hash")]
    RuledOut(EpochNumber),
    /// A change is not proven.
    #[error("the change to epoch {0} in the epochs file is not valid: {1}")]
    Invalid(EpochNumber, EpochError),
}

impl Chain {
    /// The epochs file of all that it knows. A later one only adds to its end.
    pub fn epochs_file(&self) -> Vec<u8> {
        self.epochs_file_of(self.epochs().filter_map(|epoch| epoch.proof.as_deref()))
    }

    /// The epochs file that holds these `proofs`.
    pub fn epochs_file_of<'a>(&self, proofs: impl IntoIterator<Item = &'a EpochChangeProof>) -> Vec<u8> {
        let mut bytes = [MAGIC, &self.id().0].concat();
        for proof in proofs {
            proof.serialize(&mut bytes).expect("writing to memory cannot fail");
        }
        bytes
    }

    /// Adds the epochs of a file, or none if any is bad. A rival is [noted](Self::note_rival).
    ///
    /// A `trusted` hash is some [`crate::Epoch::hash`], which the file must reach. It vouches for that change and all before it,
    /// so their signatures are not checked, and keys that had been retired by then can forge no other.
    ///
    /// A file cannot say that its last change has yet to take effect, so that counts as [begun](Self::on_begun).
    pub fn read_epochs(&self, file: &[u8], trusted: Option<Hash>) -> Result<(), EpochsFileError> {
        self.read_epochs_sparing(file, trusted, &mut CheckedChanges::default())
    }

    /// The same, with no signature checked of the changes that have been `checked`. It adds those that it checks.
    pub fn read_epochs_sparing(
        &self,
        file: &[u8],
        trusted: Option<Hash>,
        checked: &mut CheckedChanges,
    ) -> Result<(), EpochsFileError> {
        self.read_with(file, trusted, Self::check_change, checked)
    }

    /// The same for a file that this reader has made. All signatures are checked, and a succession passes, for it has had its hash.
    pub fn read_own_epochs(&self, file: &[u8], checked: &mut CheckedChanges) -> Result<(), EpochsFileError> {
        self.read_with(file, None, Self::check_vouched_change, checked)
    }

    fn read_with(
        &self,
        file: &[u8],
        trusted: Option<Hash>,
        check: Check,
        checked: &mut CheckedChanges,
    ) -> Result<(), EpochsFileError> {
        let proofs = self.parse_epochs(file)?;
        let last = proofs.len() as EpochNumber;
        self.add_changes(proofs, trusted, check, checked)?;
        self.on_begun(last);
        Ok(())
    }

    fn add_changes(
        &self,
        proofs: Vec<EpochChangeProof>,
        trusted: Option<Hash>,
        check: Check,
        checked: &mut CheckedChanges,
    ) -> Result<(), EpochsFileError> {
        let hashes = std::iter::once(self.id()).chain(proofs.iter().map(|it| it.change.hash(&self.id())));
        let vouched_for = match trusted {
            Some(hash) => {
                hashes.into_iter().position(|it| it == hash).ok_or(EpochsFileError::Untrusted(hash))?
            }
            None => 0,
        };
        let trial = self.at_genesis();
        for (number, proof) in (1..).zip(proofs) {
            let follows = proof.change.approved.proposal.previous == trial.latest_epoch().hash;
            let added = match self.epoch(number.into()).filter(|it| it.proof.as_deref() == Some(&proof)) {
                _ if proof.change.epoch != number => Err(EpochError::Gap(proof.change.epoch)),
                Some(known) if follows => trial.add_epoch(known.clone()),
                _ if number as usize <= vouched_for => trial.extend_on_trust(proof),
                _ => checked.extend(&trial, proof, check),
            };
            added.map_err(|error| EpochsFileError::Invalid(number, error))?;
        }
        // A rival comes before anything that is new.
        for epoch in trial.epochs() {
            let added = self.add_epoch(epoch.clone());
            if let (Err(EpochError::Rival(_)), Some(rival)) = (&added, &epoch.proof) {
                self.note_rival(rival);
            }
            added.map_err(|error| EpochsFileError::Invalid(epoch.number, error))?;
        }
        Ok(())
    }

    /// Like [`Self::read_epochs`], for a file that this reader wrote. Only the last change's signatures are checked, which finds
    /// damage to any. Returns the file's last epoch, which does not count as begun.
    pub fn reread_epochs(&self, file: &[u8]) -> Result<&Epoch, EpochsFileError> {
        let proofs = self.parse_epochs(file)?;
        let (last, trusted) = (proofs.len(), proofs.last().map(|it| it.change.approved.proposal.previous));
        self.add_changes(proofs, trusted, Self::check_vouched_change, &mut CheckedChanges::default())?;
        Ok(self.epoch(last as u64).expect("it has just been read"))
    }

    /// The proofs in an epochs file of this chain, unchecked.
    pub fn parse_epochs(&self, file: &[u8]) -> Result<Vec<EpochChangeProof>, EpochsFileError> {
        let (&id, mut rest) =
            file.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk).ok_or(EpochsFileError::NotOne)?;
        if Hash(id) != self.id() {
            return Err(EpochsFileError::OtherChain(Hash(id)));
        }
        let mut proofs = Vec::new();
        while !rest.is_empty() {
            let damaged = EpochsFileError::Damaged(proofs.len() as EpochNumber + 1);
            proofs.push(EpochChangeProof::deserialize(&mut rest).map_err(|_| damaged)?);
        }
        Ok(proofs)
    }
}
