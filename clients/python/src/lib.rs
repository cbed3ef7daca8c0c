//! `tidewater._native`: the Rust client and the chain's checks, for Python. `tidewater/_native.pyi` gives its types.
#![cfg(feature = "module")]

mod batch;
mod books;
mod calls;
mod chain;
mod client;
mod errors;
mod request;
mod values;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::batch::Batch;
    #[pymodule_export]
    use crate::books::Books;
    #[pymodule_export]
    use crate::calls::{Call, Mailbox};
    #[pymodule_export]
    use crate::chain::{Chain, SecretKey};
    #[pymodule_export]
    use crate::client::{Connection, Pages, Progress};
    #[pymodule_export]
    use crate::request::{PaymentRequest, split_tag, with_tag};
    #[pymodule_export]
    use crate::values::{Payment, Receipt, Transfer};
}
