//! The Rust client's calls for Python. `tidewater/client.py` makes coroutines of them.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use pyo3::prelude::*;
use tidewater_api::{Position, Watchlist};
use tidewater_chain::{Hash, Height, TransferId};
use tidewater_client::{BooksFile, Client, Error, SaveError, Watch};
use tokio::sync::Mutex;

use crate::batch::Batch;
use crate::calls::Call;
use crate::chain::{Chain, SecretKey, parse_receipt};
use crate::errors::{Unanswered, exception, invalid, of_renewal};
use crate::request::{PaymentRequest, from_one, payee_and_reference};
use crate::values::{self, Payment, Receipt, Transfer};

fn failed(error: Error) -> PyErr {
    exception(error, None)
}

#[pyclass(module = "tidewater._native", frozen)]
pub(crate) struct Connection(Client);

#[pymethods]
impl Connection {
    #[new]
    fn new(chain: &Chain, urls: Vec<String>, till: bool) -> PyResult<Self> {
        if urls.is_empty() {
            return Err(invalid("a client needs the URL of at least one node"));
        }
        let nodes = urls.iter().map(|url| url.parse().map_err(invalid)).collect::<PyResult<_>>()?;
        let client = Client::with_epochs(chain.epochs.clone(), nodes);
        Ok(Self(if till { client.at_till() } else { client }))
    }

    fn height(&self) -> Call {
        let client = self.0.clone();
        Call::new(async move { client.height().await.map_err(failed) })
    }

    /// Gives the number of the latest.
    fn sync_epochs(&self) -> Call {
        let client = self.0.clone();
        Call::new(async move {
            client.sync_epochs().await.map(|()| client.chain().latest_epoch().number).map_err(failed)
        })
    }

    fn fee(&self) -> Call {
        let client = self.0.clone();
        Call::new(async move { client.fee().await.map_err(failed) })
    }

    fn expiry(&self) -> Call {
        let client = self.0.clone();
        Call::new(async move { client.expiry().await.map_err(failed) })
    }

    fn distinct(&self, payment: &Payment) -> PyResult<Payment> {
        self.0.distinct(payment.0).map(Payment).map_err(failed)
    }

    fn with_nonce(&self, payment: &Payment) -> PyResult<Payment> {
        self.0.with_nonce(payment.0).map(Payment).map_err(failed)
    }

    fn prepare_order(&self, guardian: &str, account: &str, thaws: bool) -> PyResult<Call> {
        let (client, guardian, account) =
            (self.0.clone(), values::address(guardian)?, values::address(account)?);
        Ok(Call::new(async move {
            let order = match thaws {
                true => client.prepare_thaw(guardian, account).await,
                false => client.prepare_freeze(guardian, account).await,
            };
            order.map(Payment).map_err(failed)
        }))
    }

    fn is_frozen(&self, address: &str) -> PyResult<Call> {
        let (client, address) = (self.0.clone(), values::address(address)?);
        Ok(Call::new(async move { client.balance(&address).await.map(|it| it.frozen).map_err(failed) }))
    }

    fn sign_prepared(&self, key: &SecretKey, payment: &Payment) -> PyResult<Transfer> {
        Ok(Transfer(self.0.sign_prepared(key.for_payment(payment)?, payment.0)))
    }

    fn request(&self, receiver: &str, amount: i128, reference: Option<&str>) -> PyResult<Call> {
        let (receiver, reference) = payee_and_reference(receiver, reference)?;
        let (client, amount) = (self.0.clone(), from_one(amount, "an amount")?);
        Ok(Call::new(async move {
            client.request_for(receiver, amount, reference).await.map(PaymentRequest).map_err(failed)
        }))
    }

    fn prepare_request(&self, sender: &str, request: &PaymentRequest) -> PyResult<Call> {
        let (client, sender, request) = (self.0.clone(), values::address(sender)?, request.0);
        Ok(Call::new(
            async move { client.prepare_request(sender, &request).await.map(Payment).map_err(failed) },
        ))
    }

    fn submit(&self, transfer: &Transfer, is_requested: bool) -> Call {
        let (client, transfer) = (self.0.clone(), transfer.0);
        Call::new(async move {
            let declined = OnceLock::new();
            let outcome = client.submit_noting(&transfer, |code| _ = declined.set(code)).await;
            let outcome = if is_requested { outcome.or_else(Error::into_equal_receipt) } else { outcome };
            let verified = outcome.map_err(|error| exception(error, declined.get().copied()))?;
            Ok(Receipt { verified, chain_id: client.chain().id() })
        })
    }

    fn validity_seconds(&self) -> f64 {
        self.0.lifetime().as_secs_f64()
    }

    fn batch(&self, in_flight: usize) -> Batch {
        Batch {
            open: tidewater_client::OpenBatch::new(self.0.clone(), in_flight),
            chain_id: self.0.chain().id(),
        }
    }

    fn room(&self, batches: usize, transfers: usize) -> usize {
        self.0.room(batches, transfers)
    }

    fn receipt(&self, id: &str, expires: Option<Height>) -> PyResult<Call> {
        let (client, id) = (self.0.clone(), id.parse::<TransferId>().map_err(invalid)?);
        Ok(Call::new(async move {
            let found = client.receipt(&id, expires).await.map_err(failed)?;
            Ok(found.map(|verified| Receipt { verified, chain_id: client.chain().id() }))
        }))
    }

    fn renew(&self, receipt: &str) -> PyResult<Call> {
        let (client, receipt) = (self.0.clone(), parse_receipt(receipt)?);
        Ok(Call::new(async move {
            let verified = client.renew(&receipt).await.map_err(of_renewal)?;
            Ok(Receipt { verified, chain_id: client.chain().id() })
        }))
    }

    fn balance(&self, address: &str) -> PyResult<Call> {
        let (client, address) = (self.0.clone(), values::address(address)?);
        Ok(Call::new(async move {
            client.balance(&address).await.map(|it| (it.balance, it.height)).map_err(failed)
        }))
    }

    fn proven_balance(&self, address: &str) -> PyResult<Call> {
        let (client, address) = (self.0.clone(), values::address(address)?);
        Ok(Call::new(async move {
            let (amount, proof) = client.proven_balance(&address).await.map_err(failed)?;
            Ok((amount, proof.snapshot.height(), serde_json::to_string(&proof).expect("a proof is JSON")))
        }))
    }

    /// Gives the height. `progress` holds how many of how many parts are there.
    fn save_snapshot(
        &self,
        path: PathBuf,
        min_height: Option<Height>,
        progress: &Progress,
    ) -> PyResult<Call> {
        let (client, file, progress) = (self.0.clone(), BooksFile::create(path)?, progress.0.clone());
        Ok(Call::new(async move {
            let certificate = match min_height {
                Some(least) => client.snapshot_since(least, None).await,
                None => client.snapshot().await,
            };
            let (height, certificate) = certificate.map(|it| (it.height(), it)).map_err(failed)?;
            if Some(height) < min_height {
                let message = format!("the latest snapshot is of height {height}; ask again in a minute");
                return Err(Unanswered::new_err((message, ["catching_up"])));
            }
            match client.save_snapshot(&certificate, file, |done, all| *progress.lock() = (done, all)).await {
                Ok(()) => Ok(height),
                Err(SaveError::Unanswered(error)) => Err(failed(error)),
                Err(SaveError::Io(error)) => Err(error.into()),
            }
        }))
    }

    fn watch(&self, py: Python<'_>, addresses: Vec<String>, start: &str) -> PyResult<Pages> {
        let start: Position =
            start.parse().map_err(|_| invalid("a watch starts at a height, or at the `next` of a page"))?;
        // What is no address may be a key, so it is not quoted.
        let parse = |(index, text): (usize, &String)| {
            text.parse().map_err(|error| invalid(format!("addresses[{index}]: {error}")))
        };
        let list = py.detach(|| {
            Watchlist::new(addresses.iter().enumerate().map(parse).collect::<PyResult<_>>()?).map_err(invalid)
        })?;
        let watch = self.0.watch(Arc::new(list), start);
        Ok(Pages { watch: Arc::new(Mutex::new(watch)), chain_id: self.0.chain().id() })
    }
}

#[pyclass(module = "tidewater._native", frozen)]
pub(crate) struct Pages {
    watch: Arc<Mutex<Watch>>,
    chain_id: Hash,
}

#[pymethods]
impl Pages {
    /// A page is lost if its future is cancelled just as it comes.
    fn next(&self) -> Call {
        let (watch, chain_id) = (self.watch.clone(), self.chain_id);
        Call::new(async move {
            let page = watch.lock().await.next().await.map_err(failed)?;
            let receipts = Vec::from_iter(page.receipts().map(|verified| Receipt { verified, chain_id }));
            Ok((receipts, page.next.to_string(), page.more))
        })
    }
}

/// Python looks at it now and then, for Tokio's threads never touch Python.
#[pyclass(module = "tidewater._native", frozen)]
pub(crate) struct Progress(Arc<parking_lot::Mutex<(u32, u32)>>);

#[pymethods]
impl Progress {
    #[new]
    fn new() -> Self {
        Self(Arc::default())
    }

    fn get(&self) -> (u32, u32) {
        *self.0.lock()
    }
}
