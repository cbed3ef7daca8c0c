//! Bad transfers. Where it can, a liar uses one that is wrong in a single way, so that no other check hides a missing one.

use std::collections::VecDeque;

use rand::Rng;
use tidewater_chain::{AccountKey, Block, Height, Payment, Reference, Transfer};
use tidewater_ledger::Ledger;
use tidewater_scenario::lie::Lie;

use super::plot::Plot;

const MAX_HOARDED: usize = 64;

/// Genuine transfers that have come by.
#[derive(Default)]
pub(super) struct Hoard {
    seen: VecDeque<Transfer>,
    paid: Option<Transfer>,
}

impl Hoard {
    pub(super) fn see(&mut self, transfers: &[Transfer]) {
        if let Some(&transfer) = transfers.first() {
            self.seen.truncate(MAX_HOARDED - 1);
            self.seen.push_front(transfer);
        }
    }

    pub(super) fn on_final(&mut self, block: &Block) {
        self.paid = block.body().transfers().iter().rfind(|it| !it.is_half()).copied().or(self.paid);
    }

    /// Transfers that make any block invalid, in the way that `lie` names.
    pub(super) fn bad(&self, lie: Lie, plot: &mut Plot, ledger: &Ledger) -> Vec<Transfer> {
        let height = ledger.tip().height;
        let genuine = self.seen.front().copied().unwrap_or_else(|| penniless(plot, 1, height));
        match lie {
            Lie::ForgedTransfer => {
                let payment = Payment { reference: Reference(plot.rng.random()), ..genuine.payment };
                vec![Transfer { payment, ..genuine }]
            }
            Lie::ReplayedTransfer => match self.paid.filter(|_| plot.rng.random()) {
                Some(paid) => vec![paid],
                None => vec![genuine, genuine],
            },
            Lie::InvalidTransfer => {
                let valid = height + 1..height + plot.chain().replay_window() * 2;
                let untimely = self.seen.iter().find(|seen| !valid.contains(&seen.payment.last_height()));
                vec![untimely.copied().unwrap_or_else(|| penniless(plot, 0, height))]
            }
            _ => vec![penniless(plot, 1, height)],
        }
    }
}

/// A well-signed transfer from a new account.
fn penniless(plot: &mut Plot, amount: u64, height: Height) -> Transfer {
    let key = AccountKey::from_seed(&plot.rng.random());
    let (sender, expires) = (key.address(), height + plot.chain().replay_window() / 2);
    let payment = Payment { sender, receiver: sender, amount, reference: Reference([0; 16]), expires };
    key.sign(&plot.chain().id(), payment)
}
