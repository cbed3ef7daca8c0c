//! Builds batches of honest, odd and forged signatures, and holds every backend to the verdicts of `ed25519-zebra`.
//!
//! Our own arithmetic is also asked alone, because a library would put right a wrong refusal of its.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};
use tidewater_ed25519::{Backend, Signed, verify};

use crate::script::Script;

/// Past the last change in the width of a sum's digits.
const MAX_BATCH_LEN: usize = 1100;

/// The bytes of a point, and the multiple of the base point that a signer takes it for.
#[derive(Clone, Copy)]
struct Known {
    bytes: [u8; 32],
    multiple: Scalar,
}

impl Known {
    fn new(multiple: Scalar, torsion: usize) -> Self {
        Self { bytes: (EdwardsPoint::mul_base(&multiple) + EIGHT_TORSION[torsion]).compress().0, multiple }
    }

    fn draw(script: &mut Script, earlier: &mut Vec<Self>) -> Self {
        let zero = |bytes| Self { bytes, multiple: Scalar::ZERO };
        let mut point = match script.below(16) {
            0..4 => Self::new(scalar(script), 0),
            4..8 => Self::new(scalar(script), script.below(8)),
            8..10 => Self::new(Scalar::ZERO, script.below(8)),
            10..13 => script.recent(earlier, 8).copied().unwrap_or(zero([0; 32])),
            // `y` is p - 1, p or p + 1, which have small order, and then anything else that is not reduced.
            13 => zero(with_low_byte(0xec + script.byte() % 3)),
            14 => zero(with_low_byte(0xec + script.byte() % 20)),
            _ => zero(std::array::from_fn(|_| script.byte())),
        };
        if script.flag() {
            point.bytes[31] ^= 0x80;
            point.multiple = -point.multiple;
        }
        earlier.push(point);
        point
    }
}

fn with_low_byte(low: u8) -> [u8; 32] {
    std::array::from_fn(|at| if at == 0 { low } else { 0xff })
}

fn hash(parts: &[&[u8]]) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&Sha512::digest(parts.concat()).into())
}

fn scalar(script: &mut Script) -> Scalar {
    match script.below(4) {
        0 => Scalar::from(script.byte()),
        1 => -Scalar::from(script.byte()),
        _ => hash(&[&[script.byte(), script.byte()]]),
    }
}

#[derive(Clone, Debug)]
struct Case {
    key: [u8; 32],
    message: Vec<u8>,
    signature: [u8; 64],
}

impl Case {
    /// Its `S` is out by `error`.
    fn sign(key: Known, r: Known, message: Vec<u8>, error: Scalar) -> Self {
        let s = r.multiple + hash(&[&r.bytes, &key.bytes, &message]) * key.multiple + error;
        Self { key: key.bytes, message, signature: [r.bytes, s.to_bytes()].concat().try_into().unwrap() }
    }

    /// Leaves the equation true, and `S` out of range.
    fn add_order_to_s(&mut self) {
        let mut carry = true;
        for (byte, addend) in self.signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            (*byte, carry) = byte.carrying_add(addend, carry);
        }
    }

    fn flip(&mut self, bit: usize) {
        let bytes = self.signature.iter_mut().chain(&mut self.key).chain(self.message.iter_mut().rev());
        bytes.skip(bit / 8).take(1).for_each(|byte| *byte ^= 1 << (bit % 8));
    }

    fn signed(&self) -> Signed<'_> {
        Signed { key: &self.key, message: &self.message, signature: &self.signature }
    }

    fn judged(self) -> (Self, bool) {
        let verdict = verify(&self.signed());
        (self, verdict)
    }
}

/// Valid signatures to fill a batch with, made and judged once.
static FILLING: std::sync::LazyLock<Vec<(Case, bool)>> = std::sync::LazyLock::new(|| {
    let case = |at: usize| {
        let [key, r] = [b"A", b"R"].map(|role| Known::new(hash(&[role, &at.to_le_bytes()]), at % 8));
        Case::sign(key, r, vec![at as u8; at * 37 % 300], Scalar::ZERO).judged()
    };
    (0..MAX_BATCH_LEN).map(case).inspect(|(case, valid)| assert!(valid, "{case:02x?}")).collect()
});

/// One signature, or pairs of forgeries whose errors cancel if their weights are equal.
fn draw_cases(script: &mut Script, points: &mut Vec<Known>, may_forge: bool) -> Vec<Case> {
    let (key, r) = (Known::draw(script, points), Known::draw(script, points));
    let message =
        Vec::from_iter(script.bytes(3).iter().chain(&[0x80]).copied().cycle().take(script.below(400)));
    let sign = |error| Case::sign(key, r, message.clone(), error);
    let mut case = sign(Scalar::ZERO);
    match may_forge.then(|| script.below(8)) {
        Some(0) => case = sign(scalar(script)),
        Some(1) => (0..=script.below(15)).for_each(|_| case.add_order_to_s()),
        Some(2) => case.flip(script.below(8 * (96 + message.len()))),
        Some(3) => {
            let error = scalar(script);
            // Groups are drawn at random, so it takes many pairs for two to meet in one.
            return vec![[sign(error), sign(-error)]; [1, 12][script.below(2)]].concat();
        }
        _ => {}
    }
    vec![case]
}

/// Says whether the batch was valid, though the script put a signature in it.
pub fn run(bytes: &[u8]) -> bool {
    let script = &mut Script(bytes);
    let most = [1, 4, 10, 20, 40, 70, 130, MAX_BATCH_LEN][script.below(8)];
    let (mut cases, mut points) = (FILLING[..script.below(most)].to_vec(), Vec::new());
    // One verdict on a whole batch tests a forgery only if it is alone, and an odd signature only if there is none.
    let forging_steps = [0, 1, 1, usize::MAX][script.below(4)];
    for step in 0..[1, 2, 6, 40][script.below(4)] {
        if script.is_over() {
            break;
        }
        for case in draw_cases(script, &mut points, step < forging_steps) {
            cases.insert(cases.len() - script.below(cases.len() + 1), case.judged());
        }
    }
    let (batch, verdicts): (Vec<_>, Vec<_>) =
        cases.iter().map(|(case, valid)| (case.signed(), *valid)).unzip();
    let all_valid = !verdicts.contains(&false);
    for backend in Backend::available() {
        assert_ne!(backend.sum_accepts(&batch), Some(!all_valid), "the sum of {backend:?}");
        if let Some(accepted) = backend.groups_accept(&batch) {
            assert_eq!(accepted, verdicts, "the groups of {backend:?}");
        }
        assert_eq!(backend.verify_each(&batch), verdicts, "{backend:?}");
        assert_eq!(backend.verify_all(&batch), all_valid, "{backend:?}");
    }
    all_valid && !points.is_empty()
}
