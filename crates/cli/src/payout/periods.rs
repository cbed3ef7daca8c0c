//! Why no row is paid twice, whatever steps a journal has lost, and however many copies of it run.
//!
//! The plan divides the chain into periods, and every transfer of the payout is signed within one and expires at its end. So only
//! that period's blocks can hold it, and whoever signs a row for that period makes the same transfer, which the chain takes once.
//! A run signs a row for a period only with proof that no earlier period has paid it. A wrong idea of the chain's height can
//! only make it choose a period that is over, or wait.

use std::time::Duration;

use anyhow::{Result, ensure};
use tidewater_chain::{Height, UnixMs};
use tidewater_node::wall_clock_ms;
use tokio::time::{sleep, timeout};

use super::freshness::Challenge;
use super::journal::State;
use super::plan::period_blocks;
use super::{ROUNDS, Run, is_free};
use crate::dates::date;
use crate::output::note;

/// Nothing is signed within so many blocks of a period's end, where it would expire on its way, or of its start, where a node
/// that is behind would refuse it.
const MARGIN_BLOCKS: Height = 8;

pub(super) struct Periods {
    first_expiry: Height,
    length: Height,
    /// By the genesis too.
    longest_margin: Height,
}

impl Periods {
    pub(super) fn margin(&self) -> Height {
        self.longest_margin.min(self.length / 8)
    }

    /// The end of the first period that ends above `height`.
    fn expiry_above(&self, height: Height) -> Height {
        self.first_expiry + (height + 1).saturating_sub(self.first_expiry).next_multiple_of(self.length)
    }

    /// The end of the period whose transfers the block at `height` can hold.
    pub(super) fn expiry_in(&self, height: Height) -> Height {
        self.expiry_above(height - 1)
    }

    /// The end of the period to sign for, while the chain is at `height`.
    pub(super) fn expiry_at(&self, height: Height) -> Height {
        self.expiry_above(height + self.margin())
    }

    /// The latest last height that any copy of the journal can have signed, while the chain is at `height`.
    fn latest_signed(&self, height: Height) -> Height {
        self.expiry_above(height.saturating_sub(self.margin()))
    }

    /// How far the chain must have come before anything is signed with this last height.
    fn opening(&self, expires: Height) -> Height {
        if expires == self.first_expiry { 0 } else { expires + self.margin() - self.length }
    }

    /// The ends of the periods that have blocks above `searched`, and come before the one that ends at `expires`.
    fn ends_between(&self, searched: Height, expires: Height) -> Vec<Height> {
        (self.expiry_above(searched)..expires).step_by(self.length as usize).collect()
    }

    /// Whether every period before the one that ends at `expires` lies at or below `searched`.
    pub(super) fn covers_earlier(&self, searched: Height, expires: Height) -> bool {
        self.expiry_above(searched) >= expires
    }

    /// Whether the margin after a period's last block, dated `made`, cannot yet have passed.
    fn is_in_margin(&self, made: UnixMs, now: UnixMs, slot: Duration) -> bool {
        Duration::from_millis(now.abs_diff(made)) < slot * self.margin() as u32
    }
}

impl Run {
    pub(super) fn periods(&self) -> Periods {
        let (chain, first_expiry) = (self.client.chain(), self.plan.first_expiry);
        Periods {
            first_expiry,
            length: period_blocks(chain),
            longest_margin: chain.rules(0).span(MARGIN_BLOCKS),
        }
    }

    /// A period's opening, or later if the replay window has become shorter than a period.
    fn opening(&self, expires: Height) -> Height {
        let (periods, window) = (self.periods(), self.client.chain().window_of(expires));
        let earliest = expires.saturating_sub(window) + periods.margin().min(window / 8);
        periods.opening(expires).max(if window < periods.length && expires != periods.first_expiry {
            earliest
        } else {
            0
        })
    }

    /// Gives the last height with which the unpaid rows may be signed now. No row may be undecided.
    pub(super) async fn open_period(&self) -> Result<Height> {
        let expiry = |state: &State| if let State::Expired(expires) = *state { Some(expires) } else { None };
        let spent = self.journal.borrow().states().iter().filter_map(expiry).max().unwrap_or_default();
        let (periods, mut backlog, mut setbacks) = (self.periods(), Height::MAX, 0);
        loop {
            // Nodes that are behind may prove less than an earlier run has seen.
            let height = self.client.height().await?.max(self.searched.get());
            let expires = periods.expiry_at(height).max(periods.expiry_above(spent));
            let ends = periods.ends_between(self.searched.get(), expires);
            // Such a payment may be in the margin too.
            let reached = if self.heeds_equal_payments() { self.searched.get() } else { height };
            if ends.is_empty() && reached >= self.opening(expires) {
                return Ok(expires);
            }
            let before = std::mem::replace(&mut backlog, self.opening(expires) - self.searched.get());
            setbacks += usize::from(backlog >= before);
            ensure!(
                setbacks < ROUNDS,
                "blocks arrive more slowly than the chain makes them, so the search for lines that this journal has no \
                 record of cannot catch up; use a faster link, or name a nearer node with --api"
            );
            let by_proofs = setbacks > 0 || self.needs_few_proofs(ends.len());
            self.search_periods(&ends, self.opening(expires), by_proofs).await?;
        }
    }

    /// Waits for the height `opening`, and searches the periods with these `ends`: by proofs if blocks do not come, and by blocks
    /// if proofs do not. It ends early if the chain outruns it.
    async fn search_periods(&self, ends: &[Height], opening: Height, by_proofs: bool) -> Result<()> {
        let can_audit = self.can_audit(ends.len());
        let audit = || self.unless_outrun(self.audit_periods(ends));
        if by_proofs && can_audit {
            let is_open = timeout(self.patience, self.outlast(opening - 1)).await.is_ok();
            if is_open && audit().await? {
                return Ok(());
            }
        }
        match self.unless_outrun(self.search_through(opening)).await {
            Err(_) if !by_proofs && can_audit && audit().await? => Ok(()),
            searched => searched,
        }
    }

    /// Drops a `search` once it has lost a period's ground to the chain.
    async fn unless_outrun<T: Default>(&self, search: impl Future<Output = Result<T>>) -> Result<T> {
        let (length, mut least) = (self.periods().length, Height::MAX);
        let outrun = async {
            loop {
                sleep(self.client.chain().slot_time() * length.div_ceil(4) as u32).await;
                let Ok(height) = self.client.height().await else { continue };
                let backlog = height.saturating_sub(self.searched.get());
                least = least.min(backlog);
                if backlog - least > length {
                    break;
                }
            }
        };
        tokio::select! {
            found = search => found,
            () = outrun => Ok(T::default()),
        }
    }

    /// Whether the rows that the journal calls unpaid are in no block, and no run has signed a transfer that can still pay them.
    /// That holds only in the margin after a period's end, which this waits for.
    pub(super) async fn prove_unpaid(&self) -> Result<bool> {
        let (periods, began) = (self.periods(), wall_clock_ms());
        let latest = async || self.client.current_height().await.map(|now| periods.latest_signed(now));
        let mut end = latest().await?;
        for _ in 0..ROUNDS {
            let challenge = self.choose_challenge().await?;
            self.search_through(end).await?;
            if self.places(is_free).is_empty() {
                return Ok(true);
            }
            let Some(challenge) = challenge else { break };
            if self.has_just_ended(end, began, challenge).await? {
                return Ok(true);
            }
            end = latest().await?.max(periods.expiry_above(end));
        }
        Ok(false)
    }

    /// Whether the period whose last block is at `height` has ended after `since`, and its margin has not. The answer to a
    /// `challenge` shows that whatever the clock reads. The date must agree, for the keys of an overturned committee could answer too.
    async fn has_just_ended(&self, height: Height, since: UnixMs, challenge: Challenge) -> Result<bool> {
        let last = height + self.periods().margin().saturating_sub(1);
        let (proof, answer) = tokio::join!(self.client.proof(height), self.challenge(challenge, last));
        let Some(proof) = proof? else { return Ok(false) };
        // Earlier leaders may have put the chain's time ahead.
        let made = proof.header.time.unix_ms.min(proof.header.time.leader_ms);
        let (chain, now) = (self.client.chain(), wall_clock_ms());
        let is_recent = self.periods().is_in_margin(made, now, chain.rules_at(height + 1).slot_time());
        if !is_recent {
            note(&format!(
                "warning: block {height} is dated {}, and this machine's clock reads {}, so the nodes may be hiding later \
                 blocks, or answer too slowly; check the clock, or name other or nearer nodes with --api",
                date(made),
                date(now)
            ));
        }
        let is_in_margin = answer
            .is_some_and(|(then, asked)| then.saturating_add(chain.blocks_in(then, asked.elapsed())) <= last);
        let is_new = is_in_margin && is_recent && made >= since;
        if is_new {
            note(&format!(
                "The unpaid lines are proven to be so as of block {height}, dated {}.",
                date(made)
            ));
        }
        Ok(is_new)
    }
}

#[test]
fn no_block_can_hold_transfers_of_two_periods_and_earlier_periods_are_searched_whole() {
    for (length, first_expiry) in [(4, 3), (32, 1000), (256, 150)] {
        let periods = Periods { first_expiry, length, longest_margin: MARGIN_BLOCKS };
        for height in 0..2000 {
            let expires = periods.expiry_at(height);
            assert!(expires > height + periods.margin() && (expires - first_expiry).is_multiple_of(length));
            assert!(expires == first_expiry || periods.opening(expires) >= expires - length);
            let latest = periods.latest_signed(height);
            assert!(periods.opening(latest) <= height && height < periods.opening(latest + length));
            assert_eq!(periods.expiry_at(height.max(periods.opening(expires))), expires);
        }
    }
}
