//! What needs no network: checking proofs against a genesis, and signing.

use std::path::PathBuf;
use std::sync::Arc;

use pyo3::prelude::*;
use tidewater_chain::{self as chain, AccountKey, BalanceProof, Genesis, Hash, Height, Signature};
use tidewater_client::{CachingVerifier, Epochs, message_to_sign};

use crate::books::Books;
use crate::errors::{invalid, not_proven, of_proof};
use crate::values::{self, Payment, Receipt, Transfer, without_mark};

/// A chain, from the text of its genesis file. That takes about a millisecond a validator to check, unless `trusted_id` is the
/// id of a genesis that has passed before.
///
/// A client fetches the changes of committee by itself. They are kept in the file `remember_in`, and must lead to the `trusted_hash`.
#[pyclass(module = "tidewater", frozen)]
pub(crate) struct Chain {
    pub(crate) chain: Arc<chain::Chain>,
    pub(crate) epochs: Arc<Epochs>,
    verifier: CachingVerifier,
}

#[pymethods]
impl Chain {
    #[new]
    #[pyo3(signature = (genesis, *, trusted_id = None, trusted_hash = None, remember_in = None))]
    fn new(
        py: Python<'_>,
        genesis: &str,
        trusted_id: Option<&str>,
        trusted_hash: Option<&str>,
        remember_in: Option<PathBuf>,
    ) -> PyResult<Self> {
        let genesis = Genesis::from_json(without_mark(genesis).as_bytes()).map_err(invalid)?;
        let open = match trusted_id.map(str::parse::<Hash>).transpose().map_err(invalid)? {
            None => chain::Chain::new,
            Some(id) if id == genesis.chain_id() => chain::Chain::reopen,
            Some(id) => return Err(invalid(format!("this genesis is not that of the chain {id}"))),
        };
        let chain = Arc::new(py.detach(|| open(genesis)).map_err(invalid)?);
        let mut epochs =
            Epochs::new(chain.clone()).trusting(trusted_hash.map(str::parse).transpose().map_err(invalid)?);
        if let Some(file) = remember_in {
            epochs = py.detach(|| epochs.remembered_in(file)).map_err(invalid)?;
        }
        Ok(Self { verifier: CachingVerifier::new(chain.clone()), epochs: epochs.into(), chain })
    }

    /// The hashes of the epochs that are known, from that of the genesis on.
    #[getter]
    fn epoch_hashes(&self) -> Vec<String> {
        self.chain.epochs().map(|epoch| epoch.hash.to_string()).collect()
    }

    /// Checks an epochs file, and takes all of it or none. It must reach the trusted hash.
    fn read_epochs(&self, py: Python<'_>, file: &[u8]) -> PyResult<()> {
        py.detach(|| self.epochs.read(file)).map_err(not_proven)
    }

    /// The epochs file of all that is known.
    fn epochs_file(&self) -> Vec<u8> {
        self.chain.epochs_file()
    }

    #[getter]
    fn id(&self) -> String {
        self.chain.id().to_string()
    }

    /// Checks the JSON of a receipt. It is for the caller to see that its payment is the one that it awaits.
    ///
    /// Its height must be at least `not_before`. One that a retired committee has signed raises `Untied`, until it is renewed.
    #[pyo3(signature = (receipt, *, not_before = 0))]
    fn verify(&self, py: Python<'_>, receipt: &str, not_before: Height) -> PyResult<Receipt> {
        self.check_trusted()?;
        let receipt = parse_receipt(receipt)?;
        py.detach(|| receipt.verify(&self.verifier)).map_err(of_proof)?;
        if receipt.block.header.height < not_before {
            return Err(not_proven(format!("the receipt is of a height before {not_before}")));
        }
        Ok(Receipt { verified: receipt, chain_id: self.chain.id() })
    }

    /// Checks the JSON of a balance proof. Gives the amount, and the height of the snapshot, which may be of any age.
    fn verify_balance(&self, py: Python<'_>, address: &str, proof: &str) -> PyResult<(u64, Height)> {
        self.check_trusted()?;
        let address = values::address(address)?;
        let proof: BalanceProof = serde_json::from_str(without_mark(proof))
            .map_err(|error| not_proven(format!("this is not a balance proof: {error}")))?;
        Ok((py.detach(|| proof.verify(&address, &self.verifier)).map_err(of_proof)?, proof.snapshot.height()))
    }

    /// Checks all of a file from `Client.save_snapshot`, and gives the supply and the balances of `addresses` at its one height.
    #[pyo3(signature = (path, addresses = Vec::new(), *, not_before = 0))]
    #[pyo3(text_signature = "($self, path, addresses=(), *, not_before=0)")]
    fn verify_snapshot(
        &self,
        py: Python<'_>,
        path: PathBuf,
        addresses: Vec<String>,
        not_before: Height,
    ) -> PyResult<Books> {
        self.check_trusted()?;
        py.detach(|| Books::read(&path, addresses, not_before, &self.verifier))
    }

    /// What the sender paid besides the amount, unless the receipt's epoch is not known.
    fn fee_of(&self, receipt: &Receipt) -> Option<u64> {
        receipt.verified.fee(&self.chain)
    }

    /// Reads `1250` as so many units, and `12.50 USD` by the currency of the known epochs.
    fn parse_amount(&self, text: &str) -> PyResult<u64> {
        chain::parse_amount(text, self.chain.currency()).map_err(invalid)
    }

    /// Such as `12.50 USD`, or `1250` if no known epoch names a currency.
    fn format_amount(&self, units: u64) -> String {
        self.chain.currency().map_or(units.to_string(), |currency| currency.format(units.into()))
    }

    /// The id of the transfer that pays `payment`, whatever its signature.
    fn id_of(&self, payment: &Payment) -> String {
        chain::Domain::Transfer.hash(&self.chain.id(), &payment.0).to_string()
    }

    /// The bytes that the sender of `payment` signs, with plain Ed25519.
    fn message(&self, payment: &Payment) -> Vec<u8> {
        message_to_sign(&self.chain.id(), &payment.0)
    }

    /// Joins `payment` and the signature of its message, if that is right.
    fn attach(&self, payment: &Payment, signature: &[u8]) -> PyResult<Transfer> {
        let signature = signature.try_into().map_err(|_| invalid("an Ed25519 signature has 64 bytes"))?;
        tidewater_client::attach(&self.chain, payment.0, Signature(signature)).map(Transfer).map_err(invalid)
    }
}

pub(crate) fn parse_receipt(json: &str) -> PyResult<chain::Receipt> {
    serde_json::from_str(without_mark(json))
        .map_err(|error| not_proven(format!("this is not a receipt: {error}")))
}

impl Chain {
    fn check_trusted(&self) -> PyResult<()> {
        let advice = "no known epoch has the trusted hash; call `read_epochs`, or a client's `sync_epochs`";
        self.epochs.unreached().map_or(Ok(()), |_| Err(not_proven(advice)))
    }
}

#[pyclass(module = "tidewater._native", frozen)]
pub(crate) struct SecretKey(AccountKey);

impl SecretKey {
    /// The key, if it may sign `payment`.
    pub(crate) fn for_payment(&self, payment: &Payment) -> PyResult<&AccountKey> {
        if payment.0.sender != self.0.address() {
            return Err(invalid("this key is not that of the payment's sender"));
        }
        payment.0.receiver.check_receiver().map_err(invalid)?;
        Ok(&self.0)
    }
}

#[pymethods]
impl SecretKey {
    #[new]
    fn new(seed: &[u8]) -> PyResult<Self> {
        Ok(Self(AccountKey::from_seed(seed.try_into().map_err(|_| invalid("a seed has 32 bytes"))?)))
    }

    /// The text of a key's file, decoded as the program does it.
    #[staticmethod]
    fn text_of(file: &[u8]) -> String {
        encoding_rs::UTF_8.decode(file).0.into_owned()
    }

    #[staticmethod]
    fn address_of(public_key: &[u8]) -> PyResult<String> {
        let key = public_key.try_into().map_err(|_| invalid("an Ed25519 public key has 32 bytes"))?;
        Ok(chain::Address(key).to_string())
    }

    #[getter]
    fn address(&self) -> String {
        self.0.address().to_string()
    }

    fn sign(&self, chain: &Chain, payment: &Payment) -> PyResult<Transfer> {
        Ok(Transfer(self.for_payment(payment)?.sign(&chain.chain.id(), payment.0)))
    }
}
