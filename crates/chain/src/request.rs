//! A request for a payment, and its URI. See journal/payment-requests.md.

use std::fmt;
use std::num::NonZeroU64;
use std::str::FromStr;

use crate::nonce::fits_beside;
use crate::{Address, BadAddress, Hash, Height, Payment, ProofError, Receipt, Reference, Verifier};

const SCHEME: &str = "tidewater:";
const FIELDS: [&str; 5] = ["amount", "expires", "nonce", "reference", "chain"];

/// All of a payment but its sender. So one account can make only one transfer of it, however often and wherever it signs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PaymentRequest {
    /// The chain on which it is to be paid.
    pub chain_id: Hash,
    /// Who is paid.
    pub receiver: Address,
    /// How much, in the smallest unit.
    pub amount: NonZeroU64,
    /// What tells it from the receiver's other requests.
    pub reference: Reference,
    /// The last height at which it can be paid.
    pub expires: Height,
    /// What tells it from an equal request, if its reference may not. It needs protocol 3.
    pub nonce: Option<u32>,
}

/// Why text is no request, or a request is not paid here. None quotes the text, which a stranger has chosen.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadRequest {
    /// It is something else altogether.
    #[error("this is not a payment request, which begins with tidewater:")]
    Scheme,
    /// Its receiver is mistyped.
    #[error(transparent)]
    Address(#[from] BadAddress),
    /// A later kind of request may have a condition that we would not keep.
    #[error("the request has a field that is unknown here; scan it again, or upgrade")]
    UnknownField,
    /// This field is missing, repeated or malformed.
    #[error("the request needs one good `{0}`; scan it again, or copy it whole, in quotation marks")]
    Field(&'static str),
    /// It is to be paid on this chain.
    #[error("the request is for another chain, {0}, whose money is not this one's")]
    OtherChain(Hash),
}

impl PaymentRequest {
    /// What `sender` signs to pay it, if `chain_id` is its chain's.
    pub fn payment(&self, chain_id: &Hash, sender: Address) -> Result<Payment, BadRequest> {
        let Self { receiver, reference, expires, .. } = *self;
        self.check_chain(chain_id)?;
        let plain = Payment { sender, receiver, amount: self.amount.get(), reference, expires };
        self.nonce.map_or(Some(plain), |nonce| plain.with_nonce(nonce)).ok_or(BadRequest::Field("nonce"))
    }

    /// Fails unless it is to be paid on the chain `chain_id`.
    pub fn check_chain(&self, chain_id: &Hash) -> Result<(), BadRequest> {
        (self.chain_id == *chain_id).then_some(()).ok_or(BadRequest::OtherChain(self.chain_id))
    }

    /// Checks `receipt`, and says whether it is of this request. Anyone may have paid, but not for an earlier request with these terms.
    pub fn is_paid_by(&self, receipt: &Receipt, verifier: &dyn Verifier) -> Result<bool, ProofError> {
        receipt.verify(verifier)?;
        Ok(self.asks_for(&verifier.chain().id(), &receipt.transfer.payment))
    }

    /// The same for the payment of a receipt that has been checked on the chain `chain_id`.
    pub fn asks_for(&self, chain_id: &Hash, paid: &Payment) -> bool {
        self.payment(chain_id, paid.sender) == Ok(*paid)
    }
}

impl FromStr for PaymentRequest {
    type Err = BadRequest;

    fn from_str(text: &str) -> Result<Self, BadRequest> {
        let rest = text.split_at_checked(SCHEME.len()).filter(|it| it.0.eq_ignore_ascii_case(SCHEME));
        let rest = rest.ok_or(BadRequest::Scheme)?.1;
        let (receiver, query) = rest.split_once('?').unwrap_or((rest, ""));
        let (receiver, mut values) = (receiver.parse()?, [None; FIELDS.len()]);
        for pair in query.split('&').filter(|_| !query.is_empty()) {
            let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
            let place = FIELDS.iter().position(|it| *it == name).ok_or(BadRequest::UnknownField)?;
            values[place].replace(value).map_or(Ok(()), |_| Err(BadRequest::Field(FIELDS[place])))?;
        }
        // JavaScript rounds a height from 2^53 on.
        let is_height = |it: &NonZeroU64| it.get() < 1 << 53;
        let (amount, expires) = (field(&values, 0, |_| true)?, field(&values, 1, is_height)?.get());
        Ok(Self {
            receiver,
            amount,
            expires,
            nonce: values[2].map(|_| field(&values, 2, |&it| fits_beside(it, expires))).transpose()?,
            reference: field(&values, 3, |_| true)?,
            chain_id: field(&values, 4, |_| true)?,
        })
    }
}

/// The value at `place`, which has only the spelling that we write.
fn field<T: FromStr + ToString>(
    values: &[Option<&str>],
    place: usize,
    fits: impl Fn(&T) -> bool,
) -> Result<T, BadRequest> {
    let read = |text: &str| text.parse().ok().filter(|it: &T| it.to_string() == text && fits(it));
    values[place].and_then(read).ok_or(BadRequest::Field(FIELDS[place]))
}

impl fmt::Display for PaymentRequest {
    /// It ends with a field of fixed length, so that no part of it is a request too.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { chain_id, receiver, amount, reference, expires, nonce } = self;
        let nonce = nonce.map(|it| format!("&nonce={it}")).unwrap_or_default();
        write!(
            f,
            "{SCHEME}{receiver}?amount={amount}&expires={expires}{nonce}&reference={reference}&chain={chain_id}"
        )
    }
}
