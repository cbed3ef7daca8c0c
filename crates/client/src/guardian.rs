//! The guardian's orders. Sign one with [`Client::sign_prepared`] or [`Client::sign_elsewhere`], and submit it like any transfer.

use tidewater_chain::{Address, GuardianOrder, Payment};

use crate::duplicates::fresh;
use crate::{Client, Error};

impl Client {
    /// The order by which the `guardian` freezes an `account`.
    pub async fn prepare_freeze(&self, guardian: Address, account: Address) -> Result<Payment, Error> {
        self.prepare(guardian, account, 0, GuardianOrder::Freeze.reference(fresh())).await
    }

    /// The order by which it thaws one. That undoes the freezes up to the present height, and is refused after a later one.
    pub async fn prepare_thaw(&self, guardian: Address, account: Address) -> Result<Payment, Error> {
        // Past a read barrier, the height covers every freeze that has a receipt.
        self.current_height().await?;
        let order = self.prepare_freeze(guardian, account).await?;
        Ok(Payment { reference: GuardianOrder::Thaw { as_of: self.floor.get() }.reference(fresh()), ..order })
    }
}
