//! Proving that the nodes show the present. They can play an old part of the chain again, with its heights, barriers and dates, and
//! a clock that has gone back agrees. But nothing old answers a random number. See journal/proof-of-freshness.md.

use std::time::Instant;

use anyhow::Result;
use tidewater_chain::{Height, Payment, Reference};
use tidewater_ledger::Totals;
use tokio::time::timeout;

use super::Run;
use crate::output::note;

/// What answers the random number.
#[derive(Debug, Clone, Copy)]
pub(super) enum Challenge {
    /// The signatures of validators, which cost nothing.
    Barriers,
    /// The receipt of a transfer from the sender to itself.
    Transfer,
}

impl Run {
    /// The cheapest that can be had.
    pub(super) async fn choose_challenge(&self) -> Result<Option<Challenge>> {
        if self.client.attested_height().await.is_some() {
            return Ok(Some(Challenge::Barriers));
        }
        let account = self.client.balance_since(&self.plan.order.sender, 0).await?;
        let money = self.client.chain().money_at(account.height.saturating_add(1));
        let (balance, payment) = (account.balance, self.to_itself(0));
        if account.frozen || Totals::new(balance, 1).admit(money, &payment, [balance; 2]).is_err() {
            note(
                "warning: no line can be proven unpaid, for the nodes may be hiding later blocks. Name validators with \
                 60% of the stake with --api, or let the sender pay itself, for which it needs a fee and must not be frozen",
            );
            return Ok(None);
        }
        note(&format!(
            "To prove that the nodes hide no later blocks, the sender will pay itself 1, for a fee of {}.",
            money.fee_from(&account.address)
        ));
        Ok(Some(Challenge::Transfer))
    }

    /// Gives a height that no block was above at that instant. One above `last` is of no use.
    pub(super) async fn challenge(&self, challenge: Challenge, last: Height) -> Option<(Height, Instant)> {
        let asked = Instant::now();
        let height = match challenge {
            Challenge::Barriers => self.client.attested_height().await?,
            Challenge::Transfer => {
                self.has_paid_itself.set(true);
                let transfer = self.signer.sign(self.to_itself(last + 1));
                let margin = self.client.chain().slot_time() * self.periods().margin() as u32;
                let receipt = timeout(margin, self.client.submit(&transfer)).await;
                receipt.ok()?.ok()?.block.header.height - 1
            }
        };
        Some((height, asked))
    }

    fn to_itself(&self, expires: Height) -> Payment {
        let sender = self.plan.order.sender;
        Payment { sender, receiver: sender, amount: 1, reference: Reference(rand::random()), expires }
    }
}
