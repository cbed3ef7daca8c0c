//! One slot's certificates (Definition 13), and whether they make a block final (Definition 14).

use tidewater_chain::{BlockId, Certificate, Claim, Finality};

/// With under 20% of stake lying, a slot has at most 7 notar-fallback certificates and a skip certificate.
const MAX_PER_SLOT: usize = 16;

/// The certificates of one slot. None of them implies another.
#[derive(Debug, Clone, Default)]
pub(crate) struct SlotCertificates(Vec<Certificate>);

impl SlotCertificates {
    pub(crate) fn iter(&self) -> impl Iterator<Item = &Certificate> {
        self.0.iter()
    }

    /// Whether `claim` is certified, by its own certificate or a stronger one.
    pub(crate) fn proves(&self, claim: Claim) -> bool {
        self.iter().any(|held| implies(held.claim, claim))
    }

    /// Whether a certificate for `claim` would add anything. Nothing can overturn a notarization or finality.
    pub(crate) fn wants(&self, claim: Claim) -> bool {
        let has_place = match claim {
            Claim::FastFinal(block) | Claim::Notar(block) => {
                self.notarized().is_none_or(|held| held == block)
            }
            Claim::NotarFallback(_) => self.0.len() < MAX_PER_SLOT,
            Claim::Skip(_) | Claim::Final(_) => true,
        };
        has_place && !self.proves(claim)
    }

    pub(crate) fn insert(&mut self, certificate: Certificate) {
        self.0.retain(|held| !implies(certificate.claim, held.claim));
        self.0.insert(self.0.partition_point(|held| held.claim < certificate.claim), certificate);
    }

    /// The slot's one notarized block (Lemma 24).
    pub(crate) fn notarized(&self) -> Option<BlockId> {
        self.iter().find_map(|held| match held.claim {
            Claim::FastFinal(block) | Claim::Notar(block) => Some(block),
            _ => None,
        })
    }

    /// Definition 14. A finalization certificate names no block, so alone it finalizes nothing.
    pub(crate) fn final_block(&self) -> Option<BlockId> {
        self.notarized().filter(|block| self.proves(Claim::Final(block.slot)))
    }

    /// The proof of [`Self::final_block`].
    pub(crate) fn finality(&self) -> Option<Finality> {
        let block = self.final_block()?;
        let find = |claim| self.iter().find(|held| held.claim == claim).cloned();
        find(Claim::FastFinal(block)).map(Finality::OneRound).or_else(|| {
            let (notarization, finalization) = (find(Claim::Notar(block))?, find(Claim::Final(block.slot))?);
            Some(Finality::TwoRounds { notarization, finalization })
        })
    }
}

/// Whether a certificate for `strong` serves wherever one for `weak` is asked for (the note to Definition 13).
pub(crate) fn implies(strong: Claim, weak: Claim) -> bool {
    match (strong, weak) {
        (Claim::FastFinal(a), Claim::Notar(b) | Claim::NotarFallback(b))
        | (Claim::Notar(a), Claim::NotarFallback(b)) => a == b,
        (Claim::FastFinal(block), Claim::Final(slot)) => block.slot == slot,
        _ => strong == weak,
    }
}
