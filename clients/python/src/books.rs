//! A saved snapshot, checked.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;

use pyo3::prelude::*;
use tidewater_chain::{self as chain, BooksError, Height, ProofError, Verifier};

use crate::errors::{NotProven, Untied, not_proven};
use crate::values;

/// The ledger after the block at `height`, whose time is `unix_ms`. `accounts` counts those that hold money.
#[pyclass(module = "tidewater", frozen, get_all)]
pub(crate) struct Books {
    height: Height,
    unix_ms: u64,
    /// The earliest and the latest that this time can be. They differ only while the chain's time is in doubt.
    time_bounds_ms: (u64, u64),
    root: String,
    accounts: u64,
    supply: u64,
    /// By address, as it was given.
    balances: BTreeMap<String, u64>,
}

impl Books {
    pub(crate) fn read(
        path: &Path,
        addresses: Vec<String>,
        not_before: Height,
        verifier: &dyn Verifier,
    ) -> PyResult<Self> {
        let parsed = addresses.iter().map(|it| values::address(it)).collect::<PyResult<Vec<_>>>()?;
        let chain::Books { manifest, accounts, supply, balances } =
            chain::Books::read(File::open(path)?, &parsed, verifier).map_err(exception)?;
        let chain::Header { height, time, .. } = manifest.header;
        if height < not_before {
            return Err(not_proven(format!("the snapshot is of a height before {not_before}")));
        }
        let balances = addresses.into_iter().zip(balances).collect();
        let (unix_ms, time_bounds_ms) = (time.unix_ms, time.bounds().into_inner());
        Ok(Self {
            height,
            unix_ms,
            time_bounds_ms,
            root: manifest.root.to_string(),
            accounts,
            supply,
            balances,
        })
    }
}

fn exception(error: BooksError) -> PyErr {
    let (message, code) = (
        error.to_string(),
        match error {
            BooksError::Io(error) => return error.into(),
            BooksError::Proof(ProofError::Untied) => {
                let message =
                    "the snapshot's signers have retired, and could have forged it; it cannot be renewed";
                return Untied::new_err((message, ["untied"]));
            }
            BooksError::Proof(ProofError::UnknownEpoch) => "unknown_epoch",
            BooksError::Proof(_) => "forged",
            BooksError::NotOne => "not_one",
            BooksError::OtherChain(_) => "other_chain",
            BooksError::Cut(_) => "cut",
            BooksError::Damaged(_) => "damaged",
        },
    );
    NotProven::new_err((message, [code]))
}
