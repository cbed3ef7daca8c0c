//! Payments, transfers and receipts, which Python can read and cannot change.

use pyo3::prelude::*;
use tidewater_chain::{self as chain, Address, Hash, Height, UnixMs};
use tidewater_client::reference_text;

use crate::errors::invalid;
use crate::request::destination;

pub(crate) fn address(text: &str) -> PyResult<Address> {
    text.parse().map_err(invalid)
}

/// Python's `read_text` keeps the byte-order mark that some editors write.
pub(crate) fn without_mark(text: &str) -> &str {
    text.trim_start_matches('\u{feff}')
}

/// What `pickle` and `copy` need: a function that makes the value again, and its arguments.
pub(crate) type Recipe<'py, Arguments> = PyResult<(Bound<'py, PyAny>, Arguments)>;

/// What a sender signs.
#[pyclass(module = "tidewater", frozen, eq)]
#[derive(PartialEq)]
pub(crate) struct Payment(pub(crate) chain::Payment);

#[pymethods]
impl Payment {
    #[new]
    #[pyo3(signature = (*, sender, receiver, amount, reference, expires, nonce=None))]
    fn new(
        sender: &str,
        receiver: &str,
        amount: i128,
        reference: Option<&str>,
        expires: Height,
        nonce: Option<u32>,
    ) -> PyResult<Self> {
        let (receiver, reference) = destination(receiver, reference)?;
        let plain = chain::Payment {
            sender: address(sender)?,
            receiver,
            amount: amount.try_into().map_err(|_| invalid("an amount cannot be negative, or reach 2^64"))?,
            reference,
            expires,
        };
        let payment = nonce.map_or(Some(plain), |nonce| plain.with_nonce(nonce));
        payment
            .map(Self)
            .ok_or_else(|| invalid("a nonce must be below 2^27, and its payment's expires below 2^36"))
    }

    #[getter]
    fn sender(&self) -> String {
        self.0.sender.to_string()
    }

    #[getter]
    fn receiver(&self) -> String {
        self.0.receiver.to_string()
    }

    #[getter]
    fn amount(&self) -> u64 {
        self.0.amount
    }

    #[getter]
    fn reference(&self) -> String {
        reference_text(&self.0.reference)
    }

    #[getter]
    fn reference_hex(&self) -> String {
        self.0.reference.to_string()
    }

    #[getter]
    fn tag(&self) -> Option<u64> {
        self.0.reference.tag().map(Into::into)
    }

    #[getter]
    fn expires(&self) -> Height {
        self.0.last_height()
    }

    #[getter]
    fn nonce(&self) -> Option<u32> {
        self.0.nonce()
    }

    #[getter]
    fn guardian_order(&self) -> Option<&'static str> {
        self.0.guardian_order().map(|it| it.name())
    }

    #[staticmethod]
    fn _restore(json: &str) -> PyResult<Self> {
        serde_json::from_str(json).map(Self).map_err(invalid)
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> Recipe<'py, (String,)> {
        Ok((py.get_type::<Self>().getattr("_restore")?, (serde_json::to_string(&self.0).map_err(invalid)?,)))
    }

    fn __repr__(&self) -> String {
        let chain::Payment { sender, receiver, amount, .. } = self.0;
        let (reference, expires) = (self.reference(), self.expires());
        let nonce = self.nonce().map(|it| format!(", nonce={it}")).unwrap_or_default();
        format!(
            "Payment(sender=\"{sender}\", receiver=\"{receiver}\", amount={amount}, reference={reference:?}, \
             expires={expires}{nonce})"
        )
    }
}

/// A payment and a signature. It proves nothing: only a receipt does.
#[pyclass(module = "tidewater", frozen, eq)]
#[derive(PartialEq)]
pub(crate) struct Transfer(pub(crate) chain::Transfer);

#[pymethods]
impl Transfer {
    /// Reads what `to_json` or `tidewater sign` wrote.
    #[staticmethod]
    fn from_json(text: &str) -> PyResult<Self> {
        serde_json::from_str(without_mark(text))
            .map(Self)
            .map_err(|error| invalid(format!("this is not a transfer: {error}")))
    }

    /// The transfer as the API takes it. Save this before you submit.
    fn to_json(&self) -> String {
        serde_json::to_string(&self.0).expect("a transfer is JSON")
    }

    #[getter]
    fn payment(&self) -> Payment {
        Payment(self.0.payment)
    }

    /// Whether this transfer, from a receipt, is the one that was `sent`, and not an equal payment with another signature.
    /// A block may keep only the first half of a signature, so `==` does not tell.
    fn stands_for(&self, sent: &Self) -> bool {
        self.0.stands_for(&sent.0)
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> Recipe<'py, (String,)> {
        Ok((py.get_type::<Self>().getattr("from_json")?, (self.to_json(),)))
    }

    fn __bytes__(&self) -> Vec<u8> {
        self.0.to_bytes().into()
    }

    fn __repr__(&self) -> String {
        format!("<Transfer of {}>", self.payment().__repr__())
    }
}

/// Proves that a transfer has taken effect for good. Every instance has been verified.
#[pyclass(module = "tidewater", frozen)]
pub(crate) struct Receipt {
    pub(crate) verified: chain::Receipt,
    pub(crate) chain_id: Hash,
}

#[pymethods]
impl Receipt {
    /// The receipt as `Chain.verify` and `tidewater verify` take it.
    fn to_json(&self) -> String {
        serde_json::to_string(&self.verified).expect("a receipt is JSON")
    }

    #[getter]
    fn id(&self) -> String {
        self.verified.transfer.id(&self.chain_id).to_string()
    }

    #[getter]
    fn transfer(&self) -> Transfer {
        Transfer(self.verified.transfer)
    }

    #[getter]
    fn payment(&self) -> Payment {
        Payment(self.verified.transfer.payment)
    }

    #[getter]
    fn height(&self) -> Height {
        self.verified.block.header.height
    }

    #[getter]
    fn index(&self) -> u32 {
        self.verified.index
    }

    /// The earliest and the latest time of its block, in milliseconds since 1970. They differ only while the chain's time is in
    /// doubt.
    #[getter]
    fn time_bounds_ms(&self) -> (UnixMs, UnixMs) {
        self.verified.block.header.time.bounds().into_inner()
    }

    /// It is not verified again, for whoever can forge a pickle can run any code.
    #[staticmethod]
    fn _restore(json: &str, chain_id: [u8; 32]) -> PyResult<Self> {
        Ok(Self { verified: serde_json::from_str(json).map_err(invalid)?, chain_id: Hash(chain_id) })
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> Recipe<'py, (String, [u8; 32])> {
        Ok((py.get_type::<Self>().getattr("_restore")?, (self.to_json(), self.chain_id.0)))
    }

    fn __repr__(&self) -> String {
        format!("<Receipt at height {} of {}>", self.height(), self.payment().__repr__())
    }
}
