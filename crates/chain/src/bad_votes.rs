//! Finds the bad signatures in a sum with few pairings. See `journal/vote-checking.md`.
//!
//! A group's *defect* is the quotient of the two sides of its pairing equation, which is one if it verifies. Defects
//! multiply, so one half's gives the other's for free. And if a group holds a single bad signature, weighting each
//! signature by its number raises the defect to the power of that signature's number.
//!
//! Nothing here accepts a signature: what is left must still pass [`crate::Verifier::check_votes`].

use std::collections::BTreeSet;
use std::iter::successors;
use std::ops::Range;

use blst::{MultiPoint, blst_fp12, blst_p1_affine, blst_p2_affine, min_sig as bls};

use crate::keys::{VOTE_SUITE, parse_point};
use crate::{Committee, ValidatorId, VoteSignature};

/// A guess costs two pairings, so it is not worth making where halving takes three.
const MIN_GUESSED: usize = 16;

/// See [`crate::Verifier::find_bad_votes`].
pub(crate) fn find(
    committee: &Committee,
    message: &[u8],
    signatures: &[(ValidatorId, VoteSignature)],
    limit: usize,
) -> Vec<ValidatorId> {
    let mut search = Search::new(message, limit);
    for (voter, signature) in signatures {
        match committee.vote_key(*voter).zip(parse_point(signature)) {
            Some((key, signature)) => {
                search.voters.push(*voter);
                search.keys.push(*key);
                search.signatures.push(signature);
            }
            None => _ = search.culprits.insert(*voter),
        }
    }
    let all = 0..search.voters.len();
    search.find_strays(all.clone());
    if !all.is_empty() {
        search.narrow(all.clone(), search.defect(all), None);
    }
    search.culprits.into_iter().take(limit).collect()
}

struct Search {
    /// The message on the curve.
    message: blst_p1_affine,
    minus_generator: blst_p2_affine,
    voters: Vec<ValidatorId>,
    keys: Vec<bls::PublicKey>,
    signatures: Vec<bls::Signature>,
    culprits: BTreeSet<ValidatorId>,
    limit: usize,
}

impl Search {
    fn new(message: &[u8], limit: usize) -> Self {
        // The secret key 1 signs with the message's own point, and its public key is the generator.
        let one = bls::SecretKey::from_bytes(&std::array::from_fn::<_, 32, _>(|at| u8::from(at == 31)));
        let one = one.expect("one is a secret key");
        let mut minus_generator = bls::AggregatePublicKey::from_public_key(&bls::PublicKey::default());
        minus_generator.sub_aggregate(&bls::AggregatePublicKey::from_public_key(&one.sk_to_pk()));
        Self {
            message: one.sign(message, VOTE_SUITE, &[]).into(),
            minus_generator: minus_generator.to_public_key().into(),
            voters: Vec::new(),
            keys: Vec::new(),
            signatures: Vec::new(),
            culprits: BTreeSet::new(),
            limit,
        }
    }

    /// Finds points outside the subgroup, which a pairing cannot tell from those inside.
    fn find_strays(&mut self, group: Range<usize>) {
        if group.is_empty()
            || self.culprits.len() >= self.limit
            || self.signatures[group.clone()].add().subgroup_check()
        {
            return;
        }
        match group.len() {
            1 => self.blame(group.start),
            _ => halves(group).into_iter().for_each(|half| self.find_strays(half)),
        }
    }

    /// Finds the culprits in `group`, given its defect, and its weighted defect if that came for free.
    fn narrow(&mut self, group: Range<usize>, defect: blst_fp12, weighted: Option<blst_fp12>) {
        if defect == blst_fp12::default() || self.culprits.len() >= self.limit {
            return;
        }
        if group.len() == 1 {
            return self.blame(group.start);
        }
        let weighted = (group.len() >= MIN_GUESSED)
            .then(|| weighted.unwrap_or_else(|| self.weighted_defect(group.clone())));
        // Two liars can make the guess fall on an honest voter between them, so it is tested.
        if let Some(guess) = weighted.and_then(|weighted| logarithm(defect, weighted, group.end))
            && (group.contains(&guess) && self.defect(guess..guess + 1) == defect)
        {
            return self.blame(guess);
        }
        let [left, right] = halves(group);
        let left_defect = self.defect(left.clone());
        let right_defect = divide(defect, left_defect);
        let left_weighted = weighted.filter(|_| left.len() >= MIN_GUESSED).map(|whole| {
            match [left_defect, right_defect].map(|half| half == blst_fp12::default()) {
                [true, _] => blst_fp12::default(),
                [_, true] => whole,
                _ => self.weighted_defect(left.clone()),
            }
        });
        self.narrow(left, left_defect, left_weighted);
        self.narrow(right, right_defect, weighted.zip(left_weighted).map(|(all, left)| divide(all, left)));
    }

    fn blame(&mut self, index: usize) {
        self.culprits.insert(self.voters[index]);
    }

    fn defect(&self, group: Range<usize>) -> blst_fp12 {
        self.pair(self.keys[group.clone()].add(), self.signatures[group].add())
    }

    fn weighted_defect(&self, group: Range<usize>) -> blst_fp12 {
        let bits = (usize::BITS - group.end.leading_zeros()) as usize;
        let weights: Vec<_> =
            group.clone().flat_map(|index| index.to_le_bytes().into_iter().take(bits.div_ceil(8))).collect();
        self.pair(self.keys[group.clone()].mult(&weights, bits), self.signatures[group].mult(&weights, bits))
    }

    fn pair(&self, key: bls::AggregatePublicKey, signature: bls::AggregateSignature) -> blst_fp12 {
        let sides = [
            (key.to_public_key().into(), self.message),
            (self.minus_generator, signature.to_signature().into()),
        ];
        // The identity pairs to one, but the Miller loop does not expect it.
        let is_proper = |(q, p): &_| *q != blst_p2_affine::default() && *p != blst_p1_affine::default();
        let (qs, ps): (Vec<_>, Vec<_>) = sides.into_iter().filter(is_proper).unzip();
        if qs.is_empty() { blst_fp12::default() } else { blst_fp12::miller_loop_n(&qs, &ps).final_exp() }
    }
}

fn halves(group: Range<usize>) -> [Range<usize>; 2] {
    let middle = group.start.midpoint(group.end);
    [group.start..middle, middle..group.end]
}

/// The power to which `base` gives `value`, if it is at most about `bound`: baby steps and giant steps.
fn logarithm(base: blst_fp12, value: blst_fp12, bound: usize) -> Option<usize> {
    let stride = bound.isqrt() + 1;
    let powers = |step| successors(Some(blst_fp12::default()), move |&power| Some(power * step));
    let babies: Vec<_> = powers(base).take(stride + 1).collect();
    let giants = powers(divide(blst_fp12::default(), babies[stride])).take(stride).enumerate();
    giants
        .map(|(count, giant)| (count, value * giant))
        .find_map(|(count, rest)| Some(count * stride + babies.iter().position(|baby| *baby == rest)?))
}

#[expect(unsafe_code, reason = "blst has no safe wrapper for this")]
fn divide(dividend: blst_fp12, mut divisor: blst_fp12) -> blst_fp12 {
    // The inverse of a pairing's value is its conjugate.
    // SAFETY: the function touches only the value that it is given.
    unsafe { blst::blst_fp12_conjugate(&mut divisor) };
    dividend * divisor
}
