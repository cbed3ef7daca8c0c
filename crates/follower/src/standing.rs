//! What the status needs of the core. It is also left where it can be read while the core waits for a disk that hangs.

use std::time::Instant;

use parking_lot::Mutex;
use tidewater_api::MoneyStatus;
use tidewater_chain::Header;
use tidewater_server::PATIENCE;

use crate::replica::Replica;

#[derive(Clone)]
pub(crate) struct Standing {
    pub(crate) tip: Header,
    /// When a block last came, or else the start.
    pub(crate) last_final: Instant,
    pub(crate) pending: usize,
    pub(crate) money: MoneyStatus,
}

impl Standing {
    pub(crate) fn of(replica: &Replica, last_final: Instant) -> Self {
        let ledger = replica.ledger();
        let money = MoneyStatus::new(ledger.money(), ledger.supply(), ledger.account_count());
        Self { tip: *ledger.tip(), last_final, pending: replica.pending(), money }
    }
}

/// Since when the core has been at the disk, and how it stood then.
#[derive(Default)]
pub(crate) struct DiskWork(Mutex<Option<(Instant, Standing)>>);

impl DiskWork {
    pub(crate) fn begin(&self, standing: Standing) {
        *self.0.lock() = Some((Instant::now(), standing));
    }

    /// The wait so far was not the disk's fault.
    pub(crate) fn excuse(&self) {
        self.0.lock().iter_mut().for_each(|(since, _)| *since = Instant::now());
    }

    pub(crate) fn end(&self) {
        *self.0.lock() = None;
    }

    pub(crate) fn standing_if_hung(&self) -> Option<Standing> {
        self.0.lock().as_ref().filter(|(since, _)| since.elapsed() >= PATIENCE).map(|it| it.1.clone())
    }
}
