//! Rust's errors as the exceptions of `tidewater/errors.py`.

use std::fmt::Display;

use pyo3::prelude::*;
use tidewater_api::Code;
use tidewater_chain::ProofError;
use tidewater_client::{Error, Fault, RenewError};

pyo3::import_exception!(tidewater.errors, Duplicate);
pyo3::import_exception!(tidewater.errors, Expired);
pyo3::import_exception!(tidewater.errors, Invalid);
pyo3::import_exception!(tidewater.errors, NotProven);
pyo3::import_exception!(tidewater.errors, Unanswered);
pyo3::import_exception!(tidewater.errors, Undecided);
pyo3::import_exception!(tidewater.errors, Untied);

pub(crate) fn invalid(error: impl Display) -> PyErr {
    Invalid::new_err(error.to_string())
}

pub(crate) fn not_proven(error: impl Display) -> PyErr {
    NotProven::new_err(error.to_string())
}

pub(crate) fn of_proof(error: ProofError) -> PyErr {
    match error {
        ProofError::Untied => Untied::new_err((format!("{error}, with `Client.renew`"), ["untied"])),
        _ => not_proven(error),
    }
}

pub(crate) fn of_renewal(error: RenewError) -> PyErr {
    match error {
        RenewError::Forged(_) => NotProven::new_err((error.to_string(), ["forged"])),
        RenewError::NotYet(_) => Untied::new_err((error.to_string(), ["untied"])),
        RenewError::Unanswered(error) => exception(error, None),
    }
}

/// `declined` is a node's reason for refusing the transfer, which an expiry does not carry.
pub(crate) fn exception(error: Error, declined: Option<Code>) -> PyErr {
    let message = error.to_string();
    let codes = |faults: &[(String, Fault)]| names(faults.iter().filter_map(|(_, fault)| fault.code()));
    match error {
        Error::Invalid(problem) => Invalid::new_err((message, names([problem.code]))),
        Error::Expired(_) => Expired::new_err((message, names(declined))),
        Error::Duplicate(_) => Duplicate::new_err(message),
        Error::Unanswered(faults) => Unanswered::new_err((message, codes(&faults))),
        Error::Undecided { faults, .. } => Undecided::new_err((message, codes(&faults))),
    }
}

fn names(codes: impl IntoIterator<Item = Code>) -> Vec<String> {
    codes.into_iter().map(|code| code.to_string()).collect()
}
