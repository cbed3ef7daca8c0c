//! What restricts a key beyond its votes. It is kept in the log, so the anchor shows any backup that lacks it to be old.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Intent, Testament};

/// A new value for one of the [`Restrictions`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Restriction {
    /// The key votes no more in the epochs of these.
    Testaments(Vec<Testament>),
    /// The key approves no change of its operator's but these.
    Intents(Vec<Intent>),
    /// Why the key signs nothing without a trusted hash.
    Dispute(String),
}

/// The latest [`Restriction`] of each kind, if there has been one.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Restrictions {
    /// See [`Restriction::Testaments`].
    pub testaments: Option<Vec<Testament>>,
    /// See [`Restriction::Intents`].
    pub intents: Option<Vec<Intent>>,
    /// See [`Restriction::Dispute`].
    pub dispute: Option<String>,
}

impl Restrictions {
    /// Takes a later one.
    pub fn note(&mut self, restriction: Restriction) {
        match restriction {
            Restriction::Testaments(it) => self.testaments = Some(it),
            Restriction::Intents(it) => self.intents = Some(it),
            Restriction::Dispute(it) => self.dispute = Some(it),
        }
    }

    /// What to write so that a log has them all.
    pub fn each(self) -> impl Iterator<Item = Restriction> {
        (self.testaments.map(Restriction::Testaments).into_iter())
            .chain(self.intents.map(Restriction::Intents))
            .chain(self.dispute.map(Restriction::Dispute))
    }
}
