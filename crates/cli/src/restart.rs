//! Finds a moment at which a validator's restart costs the chain no slot. It asks only what every release since 0.2.0 answers.
//!
//! Operators need not agree on turns. A validator goes only just after a window of its own, or in the few windows of each cycle
//! that its place among the stake gives it. So few go at once, and the next ones see that they are silent.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewater_api::{Phase, Status};
use tidewater_chain::{Committee, SLOTS_PER_WINDOW, Slot, ValidatorId, Window, quorum};
use tidewater_client::{Timing, within};
use tokio::time::{Instant, sleep};

use crate::connection::Connection;
use crate::output::{Output, percent, time};

/// After a start a validator sits out up to so many slots, in which it may have voted before.
const SLOTS_SAT_OUT: u64 = 40;

/// All the stake has had a turn after so many windows, for each so many slots that it is away. So a tenth is away at once, however
/// long a restart takes. Silence cannot be relied on for that, for among 1,200 it shows only after a minute.
const CYCLE: (u64, u64) = (128, 52);

/// The next turn is sought so far ahead at most.
const HORIZON: Duration = Duration::from_secs(24 * 3600);

const FOR_ITS_TURN: &str = "for its turn";

/// Wait for a moment at which restarting a validator costs the chain no slot
///
/// It ends with 0 when the validator is not about to lead, enough of the others are heard, and it is its turn. So every operator can
/// run it at the same time. That takes a few minutes, and longer with a long downtime or over a fifth of the stake. It ends at once if the validator
/// does not vote anyway, and fails at once if it has no turn before the timeout.
#[derive(clap::Args)]
#[command(mut_arg("endpoints", |api| api.help("The validator. Of a list, the first is asked")))]
#[command(after_help = "Example:\n  tidewater await-restart && systemctl restart tidewater")]
pub(crate) struct AwaitRestart {
    /// How long it takes from now until the validator runs again
    #[arg(long, value_name = "SECONDS", default_value_t = 5, value_parser = clap::value_parser!(u64).range(..=3600))]
    downtime: u64,
    /// How much of the stake must be heard besides it, unless all the others are
    #[arg(long, value_name = "PERCENT", default_value_t = 85, value_parser = clap::value_parser!(u64).range(60..=100))]
    least_heard: u64,
    /// Give up after so long
    #[arg(long, value_name = "SECONDS", default_value_t = 3600)]
    timeout: u64,
    #[command(flatten)]
    connection: Connection,
}

impl AwaitRestart {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let (client, node) = (self.connection.client()?, &self.connection.api.endpoints[0]);
        let (chain, began, mut said) = (client.chain(), Instant::now(), Vec::new());
        let (limit, mut next_turn) = (Duration::from_secs(self.timeout), 0);
        loop {
            let status = within(Timing::of(chain).request, node.status()).await;
            let status = match status {
                Ok(status) => status,
                // One that has answered before may be busy for a moment.
                Err(_) if !said.is_empty() && began.elapsed() < limit => {
                    sleep(Duration::from_secs(1)).await;
                    continue;
                }
                Err(fault) => anyhow::bail!("{node} {fault}"),
            };
            ensure!(
                status.chain_id == chain.id(),
                "{node} is of another chain; name its genesis with --genesis"
            );
            let me = status.validator.context("this is a follower, whose restart costs no slot")?;
            if status.phase != Phase::Voting {
                return out.show("It does not vote, so a restart costs nothing.", &json!({ "slot": null }));
            }
            if status.epoch > chain.latest_epoch().number {
                client.sync_epochs().await?;
            }
            let epoch = chain.epoch_at(status.slot);
            let away = SLOTS_SAT_OUT + epoch.rules.slots_in(Duration::from_secs(self.downtime));
            let Some(obstacle) = self.obstacle(&status, &epoch.committee, me, away)? else {
                let words = format!("Restart it now: it leads none of the next {away} slots.");
                return out.show(&words, &json!({ "slot": status.finalized_slot }));
            };
            ensure!(
                began.elapsed() < limit,
                "no such moment came in {}. Last it was waiting {obstacle}",
                time(limit)
            );
            // The leaders are known ahead, unless a change is about to draw new ones.
            let slot = status.finalized_slot;
            if obstacle == FOR_ITS_TURN && next_turn < slot && status.boundary_height.is_none() {
                let left = limit.saturating_sub(Duration::from_secs(began.elapsed().as_secs())).min(HORIZON);
                let mut ahead = slot..=slot + epoch.rules.slots_in(left);
                next_turn = ahead.find(|&it| is_turn(&epoch.committee, &[], me, it, away)).with_context(|| {
                    format!(
                        "it has no turn in the next {}, for it leads too often to be away for {away} slots. Give a shorter \
                         --downtime or a longer --timeout, or restart it now, at the cost of a few slots",
                        time(left)
                    )
                })?;
                out.waiting(&format!(
                    "Its next turn is in about {}.",
                    time(epoch.rules.time_of(next_turn - slot))
                ));
            }
            if !said.contains(&obstacle) {
                out.waiting(&format!("Waiting {obstacle}."));
                said.push(obstacle);
            }
            sleep(epoch.rules.slot_time() / 2).await;
        }
    }

    /// What it must wait for before it can be `away` for so many slots.
    fn obstacle(
        &self,
        status: &Status,
        committee: &Committee,
        me: ValidatorId,
        away: u64,
    ) -> Result<Option<String>> {
        let (own, total) = (committee.stake(me), committee.total());
        ensure!(
            committee.reaches(total - own, quorum::CERTIFICATE),
            "it has {} of the stake, so the chain stands whenever it is down",
            percent(own, total)
        );
        let others = status.heard_stake.saturating_sub(own);
        Ok(if status.stall.is_some() {
            Some("for the chain to move".into())
        } else if status.boundary_height.is_some_and(|last| last <= status.height + away) {
            Some("for the next epoch to begin".into())
        } else if !status.silent.is_empty() && !committee.reaches(others, self.least_heard) {
            Some(format!("until {}% of the stake is heard besides it (--least-heard)", self.least_heard))
        } else {
            (!is_turn(committee, &status.silent, me, status.finalized_slot, away))
                .then(|| FOR_ITS_TURN.into())
        })
    }
}

/// Whether `me` may go when `slot` is the last that is final. The slots of `silent` leaders are skipped ahead, and take no time.
fn is_turn(committee: &Committee, silent: &[ValidatorId], me: ValidatorId, slot: Slot, away: u64) -> bool {
    let before: u128 =
        committee.ids().take_while(|&id| id != me).map(|id| u128::from(committee.stake(id))).sum();
    let cycle = CYCLE.0 * away / CYCLE.1;
    let place = (before * u128::from(cycle) / u128::from(committee.total())) as u64;
    // Its last block is final, so nobody needs its pieces any more.
    let has_just_led = committee.leader(slot.saturating_sub(SLOTS_PER_WINDOW - 1)) == me;
    (has_just_led || Window::of(slot).0 % cycle == place)
        && (slot + 1..)
            .map(|slot| committee.leader(slot))
            .filter(|leader| *leader == me || !silent.contains(leader))
            .take(away as usize)
            .all(|leader| leader != me)
}

#[test]
fn every_validator_gets_turns_in_which_it_leads_nothing_and_few_have_one_at_once() {
    let uneven = Vec::from_iter((1..=1_200).map(|rank| (1e4 / f64::from(rank).sqrt()) as u64));
    for (stakes, most_percent) in [(vec![1; 4], 25), (vec![1; 100], 3), (uneven, 4)] {
        let test = tidewater_chain::testing::TestChain::new(&stakes);
        let (committee, mut have_gone) = (test.chain.genesis_committee(), std::collections::BTreeSet::new());
        // An hour, looked at once in each window.
        for slot in (0..2_250).map(|window| Window(window).last()) {
            let going = committee
                .ids()
                .filter(|id| !have_gone.contains(id) && is_turn(committee, &[], *id, slot, 52));
            let going = Vec::from_iter(going);
            assert!((slot + 1..=slot + 52).all(|slot| !going.contains(&committee.leader(slot))));
            assert!(!committee.exceeds(going.iter().map(|&id| committee.stake(id)).sum(), most_percent));
            have_gone.extend(going);
        }
        assert_eq!(have_gone.len(), stakes.len());
    }
}

#[test]
fn few_are_away_at_once_though_restarts_are_slow_and_nobody_notices_a_silence() {
    let stakes = Vec::from_iter((1..=1_200).map(|rank| (1e4 / f64::from(rank).sqrt()) as u64));
    let test = tidewater_chain::testing::TestChain::new(&stakes);
    let committee = test.chain.genesis_committee();
    // These are downtimes of 5, 60 and 120 s.
    for away in [52, 190, 340] {
        let mut back_at = std::collections::BTreeMap::new();
        for slot in (0..250).map(|window| Window(window).last()) {
            for id in committee.ids().filter(|&id| is_turn(committee, &[], id, slot, away)) {
                back_at.entry(id).or_insert(slot + away);
            }
            let gone = back_at.iter().filter(|it| *it.1 > slot).map(|it| committee.stake(*it.0)).sum();
            assert!(
                !committee.exceeds(gone, 25),
                "{} are away for {away} slots",
                percent(gone, committee.total())
            );
        }
    }
}

#[test]
fn the_slots_of_silent_leaders_do_not_count_towards_the_downtime() {
    let test = tidewater_chain::testing::TestChain::new(&[1; 25]);
    let (committee, silent) = (test.chain.genesis_committee(), [1, 2, 3]);
    let turns = Vec::from_iter((0..40_000).filter(|&slot| is_turn(committee, &silent, 0, slot, 190)));
    assert!(!turns.is_empty());
    for slot in turns {
        let before_ours = (slot + 1..).map(|it| committee.leader(it)).take_while(|&leader| leader != 0);
        assert!(before_ours.filter(|leader| !silent.contains(leader)).count() >= 190, "slot {slot}");
    }
}

/// A known issue. A status does not name the others that trail, whose slots are skipped ahead too.
#[test]
#[should_panic(expected = "its window comes too soon")]
fn the_slots_of_trailing_leaders_do_not_count_towards_the_downtime() {
    let test = tidewater_chain::testing::TestChain::new(&[1; 25]);
    let (committee, trailing) = (test.chain.genesis_committee(), [1, 2, 3]);
    for slot in (0..40_000).filter(|&slot| is_turn(committee, &[], 0, slot, 190)) {
        let before_ours = (slot + 1..).map(|it| committee.leader(it)).take_while(|&leader| leader != 0);
        assert!(before_ours.filter(|it| !trailing.contains(it)).count() >= 190, "its window comes too soon");
    }
}
