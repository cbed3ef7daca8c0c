//! Requests for a payment, and addresses with a tag.

use std::num::NonZeroU64;

use pyo3::prelude::*;
use tidewater_chain::{self as chain, Address, Height, Payee, Reference};
use tidewater_client::{parse_reference, reference_for};

use crate::errors::invalid;
use crate::values::{self, Receipt, Recipe};

/// The account of a `receiver` that may have a tag, and the reference that pays it.
pub(crate) fn destination(receiver: &str, reference: Option<&str>) -> PyResult<(Address, Reference)> {
    let (payee, chosen) = payee_and_reference(receiver, reference)?;
    Ok((payee.address, reference_for(&payee, chosen).map_err(invalid)?))
}

pub(crate) fn payee_and_reference(
    receiver: &str,
    reference: Option<&str>,
) -> PyResult<(Payee, Option<Reference>)> {
    Ok((receiver.parse().map_err(invalid)?, reference.map(parse_reference).transpose().map_err(invalid)?))
}

pub(crate) fn from_one(number: i128, what: &str) -> PyResult<NonZeroU64> {
    let number = number.try_into().ok().and_then(NonZeroU64::new);
    number.ok_or_else(|| invalid(format!("{what} is at least 1, and below 2^64")))
}

/// The address to give a customer, whose payments to it all carry `tag`.
#[pyfunction]
pub(crate) fn with_tag(address: &str, tag: i128) -> PyResult<String> {
    Ok(Payee { address: values::address(address)?, tag: Some(from_one(tag, "a tag")?) }.to_string())
}

/// The account's own address, and the tag if there is one.
#[pyfunction]
pub(crate) fn split_tag(address: &str) -> PyResult<(String, Option<u64>)> {
    let Payee { address, tag } = address.parse().map_err(invalid)?;
    Ok((address.to_string(), tag.map(NonZeroU64::get)))
}

/// A request for a payment, from its URI. `str` gives that again.
#[pyclass(module = "tidewater", frozen, eq)]
#[derive(PartialEq)]
pub(crate) struct PaymentRequest(pub(crate) chain::PaymentRequest);

#[pymethods]
impl PaymentRequest {
    #[new]
    fn new(uri: &str) -> PyResult<Self> {
        uri.parse().map(Self).map_err(invalid)
    }

    #[getter]
    fn chain_id(&self) -> String {
        self.0.chain_id.to_string()
    }

    #[getter]
    fn receiver(&self) -> String {
        self.0.receiver.to_string()
    }

    #[getter]
    fn amount(&self) -> u64 {
        self.0.amount.get()
    }

    #[getter]
    fn reference_hex(&self) -> String {
        self.0.reference.to_string()
    }

    #[getter]
    fn expires(&self) -> Height {
        self.0.expires
    }

    #[getter]
    fn nonce(&self) -> Option<u32> {
        self.0.nonce
    }

    /// Whether `receipt` is of this very request, on its chain. Anyone may have paid.
    fn is_paid_by(&self, receipt: &Receipt) -> bool {
        self.0.asks_for(&receipt.chain_id, &receipt.verified.transfer.payment)
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> Recipe<'py, (String,)> {
        Ok((py.get_type::<Self>().into_any(), (self.0.to_string(),)))
    }

    fn __str__(&self) -> String {
        self.0.to_string()
    }

    fn __repr__(&self) -> String {
        format!("PaymentRequest(\"{}\")", self.0)
    }
}
