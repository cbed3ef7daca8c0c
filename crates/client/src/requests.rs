//! Asking for a payment, and paying a request. See journal/payment-requests.md.

use std::num::NonZeroU64;

use tidewater_api::{Code, Problem};
use tidewater_chain::{
    AccountKey, Address, BadRequest, HidesTag, Payee, Payment, PaymentRequest, Receipt, Reference, Transfer,
};

use crate::duplicates::fresh;
use crate::{AccountSigner, Client, Error, SignerError, attach, message_to_sign};

/// The reference of a payment to `payee`: one that is `chosen`, or else a new one. It carries the tag, if there is one.
pub fn reference_for(payee: &Payee, chosen: Option<Reference>) -> Result<Reference, HidesTag> {
    chosen.map_or_else(|| Ok(payee.reference(Reference(fresh()))), |it| payee.check_reference(it))
}

impl Client {
    /// A request that can be paid for three quarters of the replay window, which is usually 77 s. Save it before you show it.
    ///
    /// Each call makes a request of its own: with no `reference` it gets a random one, and else a nonce. Before protocol 3 there
    /// is none, so a chosen reference gives [`Error::Invalid`].
    pub async fn request(
        &self,
        receiver: Address,
        amount: NonZeroU64,
        reference: impl Into<Option<Reference>>,
    ) -> Result<PaymentRequest, Error> {
        self.request_for(receiver.into(), amount, reference.into()).await
    }

    /// Like [`Self::request`], for an address that may have a tag.
    pub async fn request_for(
        &self,
        payee: Payee,
        amount: NonZeroU64,
        chosen: Option<Reference>,
    ) -> Result<PaymentRequest, Error> {
        let (receiver, reference) = (payee.address, reference_for(&payee, chosen)?);
        receiver.check_receiver()?;
        let expires = self.height().await? + self.longest_validity();
        let nonce = chosen.map(|_| self.new_nonce()).transpose()?;
        Ok(PaymentRequest { chain_id: self.chain().id(), receiver, amount, reference, expires, nonce })
    }

    /// Pays `request` unless this account has, and gives the receipt either way. It is safe to call again at any time, from any
    /// process, with nothing saved. [`Error::Expired`] proves that this account never pays it.
    pub async fn pay_request(&self, key: &AccountKey, request: &PaymentRequest) -> Result<Receipt, Error> {
        let payment = self.prepare_request(key.address(), request).await?;
        self.submit_requested(&key.sign(&self.chain().id(), payment)).await
    }

    /// Like [`Self::pay_request`], with a key that is elsewhere.
    pub async fn pay_request_with(
        &self,
        signer: &impl AccountSigner,
        request: &PaymentRequest,
    ) -> Result<Receipt, SignerError> {
        let payment = self.prepare_request(signer.address(), request).await?;
        let signature = signer.sign(&message_to_sign(&self.chain().id(), &payment)).await;
        let signature = signature.map_err(|error| SignerError::Signer(error.into()))?;
        Ok(self.submit_requested(&attach(self.chain(), payment, signature)?).await?)
    }

    /// What `sender` signs to pay `request`. It gives [`Error::Invalid`] for one of another chain, or one that the chain would not
    /// take yet: that would look refused today, and its receiver could send it some other day.
    pub async fn prepare_request(&self, sender: Address, request: &PaymentRequest) -> Result<Payment, Error> {
        let payment = request.payment(&self.chain().id(), sender)?;
        payment.receiver.check_receiver()?;
        self.lease().await?;
        let is_payable = || {
            request.expires <= self.chain().last_expiry(self.floor.get() + 1)
                && (request.nonce.is_none() || self.allows_nonces())
        };
        // Nodes that are behind would make a request look early that may have been paid.
        if is_payable()
            || self.shared_height().await.map(|_| is_payable())?
            || self.current_height().await.map(|_| is_payable())?
        {
            return Ok(payment);
        }
        Err(Error::Invalid(Problem {
            title: "The request expires too far ahead to be paid now".into(),
            ..Problem::new(Code::TooEarly, "this call signed nothing")
        }))
    }

    /// Like [`Self::submit`], for what [`Self::prepare_request`] gave. An equal payment with another signature is an earlier scan's,
    /// so its receipt counts.
    pub async fn submit_requested(&self, transfer: &Transfer) -> Result<Receipt, Error> {
        self.submit(transfer).await.or_else(Error::into_equal_receipt)
    }
}

impl Error {
    /// The receipt of an [`Error::Duplicate`], for one who knows that the equal payment is the same order.
    pub fn into_equal_receipt(self) -> Result<Receipt, Self> {
        if let Self::Duplicate(receipt) = self { Ok(*receipt) } else { Err(self) }
    }
}

impl From<HidesTag> for Error {
    fn from(error: HidesTag) -> Self {
        let title = "This payment would lose its tag".into();
        Self::Invalid(Problem { title, ..Problem::new(Code::Other, error.to_string()) })
    }
}

impl From<BadRequest> for Error {
    fn from(error: BadRequest) -> Self {
        let title = "This request cannot be paid here".into();
        Self::Invalid(Problem { title, ..Problem::new(Code::Other, error.to_string()) })
    }
}
