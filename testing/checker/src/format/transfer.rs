//! Transfers and their signatures.

use ed25519_zebra::{Signature, VerificationKeyBytes, batch};
use rayon::prelude::*;
use serde::{Deserialize, Deserializer};

use super::halves::{GOES_ON, run_holds};
use super::{Account, Hash, Hex, Money, ed25519_holds, hash, message};

pub(crate) type Address = [u8; 32];

const SIGNATURES_PER_BATCH: usize = 128;

/// A transfer's 160 bytes.
#[derive(Clone, Copy)]
pub(crate) struct Transfer(pub [u8; 160]);

impl Transfer {
    pub(super) fn field<const N: usize>(&self, offset: usize) -> [u8; N] {
        std::array::from_fn(|i| self.0[offset + i])
    }

    pub(crate) fn sender(&self) -> Address {
        self.field(0)
    }

    pub(crate) fn receiver(&self) -> Address {
        self.field(32)
    }

    pub(crate) fn amount(&self) -> u64 {
        u64::from_le_bytes(self.field(64))
    }

    pub(crate) fn reference(&self) -> [u8; 16] {
        self.field(72)
    }

    pub(crate) fn has_nonce(&self) -> bool {
        self.0[95] >= 0x80
    }

    /// Its last height.
    pub(crate) fn expires(&self) -> u64 {
        u64::from_le_bytes(self.field(88)) & if self.has_nonce() { (1 << 36) - 1 } else { u64::MAX }
    }

    pub(super) fn signed(&self, chain: &Hash) -> Vec<u8> {
        message("transfer", chain, &self.0[..96])
    }

    pub(crate) fn id(&self, chain: &Hash) -> Hash {
        hash(&[&self.signed(chain)])
    }

    pub(crate) fn leaf(&self) -> Hash {
        hash(&[&[if self.is_half() { 0x80 } else { 0 }], &self.0])
    }

    fn is_half(&self) -> bool {
        self.0[159] >= 0x80
    }

    /// What a block holds in its place if that has this `signature`, unless it is another signature than its own or the half of that.
    pub(crate) fn held_with(mut self, signature: Option<[u8; 64]>) -> Option<Self> {
        let Some(signature) = signature else { return Some(self) };
        let has_r = self.0[96..128] == signature[..32];
        self.0[96..].copy_from_slice(&signature);
        (has_r && self.is_half()).then_some(self)
    }

    pub(crate) fn is_signed(&self, chain: &Hash) -> bool {
        ed25519_holds(self.sender(), self.field(96), &self.signed(chain))
    }
}

/// The place of the first transfer that lacks its sender's signature, or that begins a false run of halves.
pub(crate) fn first_forgery(transfers: &[Transfer], chain: &Hash, protocol: u16) -> Option<usize> {
    let is_half = |transfer: &Transfer| protocol >= 3 && transfer.is_half();
    let parts =
        transfers.chunk_by(|one, next| if is_half(one) { one.0[159] == GOES_ON } else { !is_half(next) });
    let parts =
        Vec::from_iter(parts.scan(0, |end, part| Some((std::mem::replace(end, *end + part.len()), part))));
    parts.into_par_iter().find_map_first(|(start, part)| match is_half(&part[0]) {
        true => (!run_holds(part, chain)).then_some(start),
        false => Some(start + first_unsigned(part, chain)?),
    })
}

fn first_unsigned(transfers: &[Transfer], chain: &Hash) -> Option<usize> {
    let all_signed = transfers.par_chunks(SIGNATURES_PER_BATCH).all(|chunk| {
        let mut verifier = batch::Verifier::new();
        for transfer in chunk {
            let signature = Signature::from(transfer.field::<64>(96));
            verifier.queue((
                VerificationKeyBytes::from(transfer.sender()),
                signature,
                &transfer.signed(chain),
            ));
        }
        verifier.verify(rand::rng()).is_ok()
    });
    if all_signed { None } else { transfers.par_iter().position_first(|transfer| !transfer.is_signed(chain)) }
}

impl<'de> Deserialize<'de> for Transfer {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Payment {
            sender: Account,
            receiver: Account,
            amount: Money,
            reference: Hex<16>,
            expires: u64,
            nonce: Option<u64>,
        }
        #[derive(Deserialize)]
        struct Json {
            payment: Payment,
            signature: Hex<64>,
        }
        let Json { payment, signature } = Json::deserialize(input)?;
        let expires = match payment.nonce {
            None => payment.expires,
            Some(nonce) if nonce < 1 << 27 && payment.expires < 1 << 36 => {
                1 << 63 | nonce << 36 | payment.expires
            }
            Some(_) => return Err(serde::de::Error::custom("the nonce does not fit")),
        };
        let bytes = [
            &payment.sender.0[..],
            &payment.receiver.0,
            &payment.amount.0.to_le_bytes(),
            &payment.reference.0,
            &expires.to_le_bytes(),
            &signature.0,
        ]
        .concat();
        Ok(Transfer(std::array::from_fn(|i| bytes[i])))
    }
}
