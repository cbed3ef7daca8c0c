//! Batch verification for any processor.
//!
//! A signature is valid when `[8](R + [k]A - [S]B)` is the identity. Weighting these terms with secret
//! random numbers and adding them up checks a whole group for about half the price. A sum that is not the
//! identity only says that the group holds a forgery, so groups shrink as forgeries turn up.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use crate::arithmetic::Remainder;
use crate::signed::Signed;

const FIRST_GROUP_LEN: usize = 8;
/// Larger groups save little, and a forgery in one costs more to find.
const MAX_GROUP_LEN: usize = 256;

pub(crate) fn verify_each(batch: &[Signed]) -> Vec<bool> {
    let mut verdicts = vec![false; batch.len()];
    let mut terms = batch.iter().enumerate().filter_map(|(index, signed)| Term::decode(index, signed));
    let (mut checked, mut forged) = (0, 0);
    loop {
        let group: Vec<_> = terms.by_ref().take(group_len(checked, forged)).collect();
        if group.is_empty() {
            return verdicts;
        }
        accept_valid(&group, weighted_sum(&group), &mut verdicts);
        checked += group.len();
        forged += group.iter().filter(|term| !verdicts[term.index]).count();
    }
}

/// With no forgery to find, one large sum will do.
pub(crate) fn verify_all(batch: &[Signed]) -> bool {
    let terms: Option<Vec<_>> =
        batch.iter().enumerate().map(|(index, signed)| Term::decode(index, signed)).collect();
    terms.is_some_and(|terms| terms.is_empty() || weighted_sum(&terms).is_small_order())
}

/// The sum that vanishes if the aggregate holds, unless a signature is malformed.
pub(crate) fn aggregate_sum(rest: &Remainder) -> Option<EdwardsPoint> {
    let weighted = rest.batch.iter().zip(&rest.weights).enumerate();
    let terms: Option<Vec<_>> =
        weighted.map(|(index, (signed, &weight))| Term::with(index, signed, weight, Scalar::ZERO)).collect();
    Some(weighted_sum(&terms?) - EdwardsPoint::mul_base(&rest.aggregate))
}

/// Doubles while all is well; otherwise about half the distance between the forgeries seen so far.
fn group_len(checked: usize, forged: usize) -> usize {
    ((FIRST_GROUP_LEN + checked) / (1 + 2 * forged)).clamp(1, MAX_GROUP_LEN)
}

/// Finds the valid signatures of a group by halving it. One half's sum gives the other's by subtraction.
fn accept_valid(group: &[Term], sum: EdwardsPoint, verdicts: &mut [bool]) {
    if sum.is_small_order() {
        group.iter().for_each(|term| verdicts[term.index] = true);
    } else if group.len() > 1 {
        let (left, right) = group.split_at(group.len() / 2);
        let left_sum = weighted_sum(left);
        accept_valid(left, left_sum, verdicts);
        accept_valid(right, sum - left_sum, verdicts);
    }
}

fn weighted_sum(group: &[Term]) -> EdwardsPoint {
    let base_factor: Scalar = group.iter().map(|term| term.weighted_s).sum();
    let factors = group.iter().map(|term| term.weight).chain(group.iter().map(|term| term.weighted_k));
    let points = group.iter().map(|term| term.r).chain(group.iter().map(|term| term.key));
    EdwardsPoint::vartime_multiscalar_mul(
        factors.chain([-base_factor]),
        points.chain([ED25519_BASEPOINT_POINT]),
    )
}

/// One signature's part of the sum, decoded once however often its group is halved.
struct Term {
    index: usize,
    r: EdwardsPoint,
    key: EdwardsPoint,
    /// An aggregate's, or 128 random bits: the chance that forgeries cancel in a sum is then 2⁻¹²⁸.
    weight: Scalar,
    weighted_k: Scalar,
    weighted_s: Scalar,
}

impl Term {
    /// `None` if the signature is malformed, and so invalid.
    fn decode(index: usize, signed: &Signed) -> Option<Self> {
        let s = Scalar::from_canonical_bytes(*signed.signature.last_chunk()?).into_option()?;
        Self::with(index, signed, rand::random(), s)
    }

    fn with(index: usize, signed: &Signed, weight: u128, s: Scalar) -> Option<Self> {
        let r_bytes = signed.signature.first_chunk()?;
        let r = CompressedEdwardsY(*r_bytes).decompress()?;
        let key = CompressedEdwardsY(*signed.key).decompress()?;
        let hash = Sha512::new().chain_update(r_bytes).chain_update(signed.key).chain_update(signed.message);
        let k = Scalar::from_hash(hash);
        let weight = Scalar::from(weight);
        Some(Self { index, r, key, weight, weighted_k: weight * k, weighted_s: weight * s })
    }
}
