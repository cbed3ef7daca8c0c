//! What the liars keep to themselves, decided for each message by its kind, its slot and its recipient.
//!
//! This comes on top of whatever else they do. All of them follow one policy, and keep nothing from each other.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use rand::Rng;
use tidewater_chain::{Certificate, SLOTS_PER_WINDOW, Slot, Vote, Window};
use tidewater_rotor::BlockReply;
use tidewater_validator::Message;

use super::{HostId, pick};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Slots {
    None,
    All,
    /// The slot at this place in each window.
    Place(u64),
    /// About one in so many, drawn with a key.
    OneIn(u64, u64),
}

/// When messages of one kind are withheld. One that names no slot is withheld only if all are.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Rule {
    slots: Slots,
    /// A bit for each host that goes without.
    hosts: u64,
}

impl Rule {
    const NEVER: Self = Self { slots: Slots::None, hosts: 0 };

    /// It withholds in `all` of ten cases in every slot, and in `some` of ten in some.
    fn draw((all, some): (u32, u32), rng: &mut impl Rng) -> Self {
        let slots = match rng.random_range(0..10) {
            case if case < all => Slots::All,
            case if case >= all + some => return Self::NEVER,
            _ if rng.random() => Slots::Place(rng.random_range(0..SLOTS_PER_WINDOW)),
            _ => Slots::OneIn(pick(rng, &[2, 16, 64]), rng.random()),
        };
        Self { slots, hosts: if rng.random_ratio(3, 4) { u64::MAX } else { rng.random() } }
    }

    fn withholds(self, to: HostId, slot: Option<Slot>) -> bool {
        self.hosts >> to & 1 == 1
            && match (self.slots, slot) {
                (Slots::All, _) => true,
                (Slots::None, _) | (_, None) => false,
                (Slots::Place(place), Some(slot)) => slot - Window::of(slot).first() == place,
                (Slots::OneIn(many, key), Some(slot)) => {
                    FixedState::with_seed(key).hash_one(slot).is_multiple_of(many)
                }
            }
    }
}

/// A rule for each kind of message. A certificate goes by the rule for its votes, for it would give the liars' away.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Withholding {
    notar_votes: Rule,
    skip_votes: Rule,
    fallback_votes: Rule,
    final_votes: Rule,
    /// Their words as witnesses, and the seals of their own blocks.
    words: Rule,
    pieces: Rule,
    repairs: Rule,
    welcomes: Rule,
    others: Rule,
    /// A bit for each host that is sent no certificate at all.
    kept_behind: u64,
}

impl Withholding {
    pub(super) const NOTHING: Self = Self::uniform(Rule::NEVER);
    pub(super) const EVERYTHING: Self = Self::uniform(Rule { slots: Slots::All, hosts: u64::MAX });

    #[cfg(test)]
    pub(super) const FINAL_VOTES: Self = Self { final_votes: Self::EVERYTHING.final_votes, ..Self::NOTHING };

    const fn uniform(rule: Rule) -> Self {
        Self {
            notar_votes: rule,
            skip_votes: rule,
            fallback_votes: rule,
            final_votes: rule,
            words: rule,
            pieces: rule,
            repairs: rule,
            welcomes: rule,
            others: rule,
            kept_behind: 0,
        }
    }

    /// Where the liars decide each quorum, withholding the first round only stops the chain. The odds favour policies that
    /// let it run on, into states that take time to reach. The words have a random stream of their own.
    pub(super) fn draw(away: u64, rng: &mut impl Rng, words_rng: &mut impl Rng) -> Self {
        Self {
            notar_votes: Rule::draw((1, 5), rng),
            skip_votes: Rule::draw((1, 1), rng),
            fallback_votes: Rule::draw((2, 2), rng),
            final_votes: Rule::draw((6, 1), rng),
            words: Rule::draw((1, 3), words_rng),
            pieces: Rule::draw((1, 1), rng),
            repairs: Rule::draw((3, 1), rng),
            welcomes: Rule::draw((2, 0), rng),
            others: Rule::draw((1, 0), rng),
            kept_behind: if rng.random_ratio(3, 4) { away } else { 0 },
        }
    }

    /// What is left of `message` for the honest host `to`.
    pub(super) fn censor(&self, to: HostId, message: &Message) -> Option<Message> {
        let is_withheld = match message {
            Message::Votes(votes) => {
                let mut votes = votes.clone();
                votes.retain(|signed| !self.withholds_vote(to, signed.vote));
                return (!votes.is_empty()).then_some(Message::Votes(votes));
            }
            Message::Certificate(certificate) => self.withholds_certificate(to, certificate),
            Message::Finality(finality) => {
                finality.certificates().into_iter().any(|it| self.withholds_certificate(to, it))
            }
            Message::Relay { piece, .. } | Message::Piece(piece) => {
                self.pieces.withholds(to, Some(piece.slice.header.slot))
            }
            Message::RepairedPiece(piece) => self.repairs.withholds(to, Some(piece.slice.header.slot)),
            Message::Block(BlockReply::Path { block, .. } | BlockReply::Chunk { block, .. }) => {
                self.repairs.withholds(to, Some(block.slot))
            }
            Message::Block(BlockReply::Header(header)) => self.repairs.withholds(to, Some(header.slot)),
            Message::Witnessed(seal, _) | Message::Words(seal, _) | Message::Seal(seal) => {
                self.words.withholds(to, Some(seal.header.slot)) || self.others.withholds(to, None)
            }
            Message::Suspect(slot, _) | Message::Suspected(slot, _) => {
                self.withholds_vote(to, Vote::Skip(*slot)) || self.others.withholds(to, None)
            }
            Message::Welcome(_) => self.welcomes.withholds(to, None),
            _ => self.others.withholds(to, None),
        };
        (!is_withheld).then(|| message.clone())
    }

    fn withholds_certificate(&self, to: HostId, certificate: &Certificate) -> bool {
        self.kept_behind >> to & 1 == 1 || self.withholds_vote(to, certificate.claim.vote())
    }

    fn withholds_vote(&self, to: HostId, vote: Vote) -> bool {
        let rule = match vote {
            Vote::Notar(_) => self.notar_votes,
            Vote::Skip(_) => self.skip_votes,
            Vote::NotarFallback(_) | Vote::SkipFallback(_) => self.fallback_votes,
            Vote::Final(_) => self.final_votes,
        };
        rule.withholds(to, Some(vote.slot()))
    }
}
