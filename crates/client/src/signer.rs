//! Signing with a key that is somewhere else, such as in a hardware module or a key service.

use tidewater_chain::{Address, Chain, Domain, Hash, Payment, Reference, Signature, Transfer, Verifier};

use crate::duplicates::fresh;
use crate::{Client, Error};

/// Whoever holds an account's key.
pub trait AccountSigner {
    /// Why it gave no signature.
    type Error: Into<Box<dyn std::error::Error + Send + Sync>>;

    /// The account, whose bytes are the Ed25519 public key.
    fn address(&self) -> Address;

    /// Signs `message` with plain Ed25519, which hashes nothing beforehand.
    fn sign(&self, message: &[u8]) -> impl Future<Output = Result<Signature, Self::Error>> + Send;
}

/// Why no transfer was made. Nothing has been sent.
#[derive(Debug, thiserror::Error)]
pub enum SignerError {
    /// The payment could not be prepared.
    #[error(transparent)]
    Client(#[from] Error),
    /// The signer failed or refused.
    #[error("the signer gave no signature")]
    Signer(#[source] Box<dyn std::error::Error + Send + Sync>),
    /// The signature does not fit.
    #[error(
        "this is not the sender's signature of this payment on this chain; check the key and the genesis, and sign the \
         message itself, not its hash"
    )]
    WrongSignature,
}

/// The bytes that the sender of `payment` signs.
pub fn message_to_sign(chain_id: &Hash, payment: &Payment) -> Vec<u8> {
    Domain::Transfer.message(chain_id, payment)
}

/// Joins `payment` and the signature of its [message](message_to_sign), if that is right and the receiver is safe.
pub fn attach(chain: &Chain, payment: Payment, signature: Signature) -> Result<Transfer, SignerError> {
    payment.receiver.check_receiver().map_err(Error::from)?;
    let transfer = Transfer { payment, signature };
    chain.check_all_transfers(&[transfer]).then_some(transfer).ok_or(SignerError::WrongSignature)
}

impl Client {
    /// Like [`Self::sign`], with a signer that may answer later. The time that it takes comes off the transfer's life.
    ///
    /// Its signatures bear no mark, so a payment with a chosen `reference` needs [a nonce](Self::with_nonce), and so protocol 3.
    pub async fn sign_with(
        &self,
        signer: &impl AccountSigner,
        receiver: Address,
        amount: u64,
        reference: impl Into<Option<Reference>>,
    ) -> Result<Transfer, SignerError> {
        let chosen = reference.into();
        let reference = chosen.unwrap_or_else(|| Reference(fresh()));
        let payment = self.prepare(signer.address(), receiver, amount, reference).await?;
        let payment = if chosen.is_some() { self.with_nonce(payment)? } else { payment };
        self.sign_elsewhere(signer, payment).await
    }

    /// Has `signer` sign `payment` as it is, and checks the signature.
    pub async fn sign_elsewhere(
        &self,
        signer: &impl AccountSigner,
        payment: Payment,
    ) -> Result<Transfer, SignerError> {
        let signature = signer.sign(&message_to_sign(&self.chain().id(), &payment)).await;
        attach(self.chain(), payment, signature.map_err(|error| SignerError::Signer(error.into()))?)
    }
}
