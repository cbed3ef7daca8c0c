//! Where a watch begins. A position that is too early repeats payments, and one that is too late loses them.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tidewater_api::Position;
use tidewater_chain::{BlockTime, Chain, Height, UnixMs};
use tidewater_client::{Client, Error, backoff};
use tidewater_node::wall_clock_ms;

use super::REMINDER;
use crate::output::Output;

/// When a watch was started, by both clocks: one stands still in a suspend, and the other can be set back.
#[derive(Clone, Copy)]
pub(super) struct Start {
    pub(super) unix_ms: UnixMs,
    instant: Instant,
}

impl Start {
    pub(super) fn now() -> Self {
        Self { unix_ms: wall_clock_ms(), instant: Instant::now() }
    }

    /// The start of an `earlier` run instead, if there was one.
    pub(super) fn or_earlier(self, earlier: Option<UnixMs>) -> Self {
        Self { unix_ms: earlier.map_or(self.unix_ms, |it| it.min(self.unix_ms)), ..self }
    }

    fn elapsed(&self) -> Duration {
        self.instant.elapsed().max(Duration::from_millis(wall_clock_ms().saturating_sub(self.unix_ms)))
    }
}

/// The position after the last block that was made before `start`, however long the nodes take to answer. In doubt it is earlier.
pub(super) async fn position_at(client: &Client, start: Start, out: Output) -> Position {
    let height = insist(out, async || client.height().await).await;
    let (mut before, mut latest) = bracket(client.chain(), height, start.elapsed()).into_inner();
    while before < latest {
        let middle = (before + latest).div_ceil(2);
        match client.proof(middle).await {
            Ok(Some(proof)) if is_made_before(&proof.header.time, start.unix_ms) => before = middle,
            _ => latest = middle - 1,
        }
    }
    Position::start_of(before + 1)
}

/// Where the chain may have been `elapsed` ago. It reads no clock, so it limits the harm of one that is wrong.
fn bracket(chain: &Chain, height: Height, elapsed: Duration) -> RangeInclusive<Height> {
    let half_a_slot = chain.time_between(height, height + 1) / 2;
    let latest = elapsed.checked_sub(half_a_slot).map_or(height, |it| height_before(chain, height, it));
    // Leaders may run ahead of their slots.
    height_before(chain, height, elapsed * 2)..=latest
}

/// A leader reads its clock as it closes a block. A date that is in doubt shows nothing.
fn is_made_before(time: &BlockTime, start: UnixMs) -> bool {
    time.bounds() == (time.unix_ms..=time.unix_ms) && time.unix_ms < start
}

/// The highest height from which the chain needs over `time` to come to `height`, or else 0.
fn height_before(chain: &Chain, height: Height, time: Duration) -> Height {
    (0..height).rfind(|&from| chain.time_between(from, height) > time).unwrap_or(0)
}

/// Refuses a `--from` that the chain has yet to reach.
pub(super) async fn check_given(client: &Client, from: Position) -> Result<()> {
    let height = client.height().await?;
    ensure!(
        from.height <= height + 1,
        "--from is a block's height, not a date, and the chain has come only to {height}"
    );
    Ok(())
}

/// Refuses a cursor that the chain has yet to reach. A follower that is only behind is waited for.
pub(super) async fn check_saved(client: &Client, saved: Position, out: Output) -> Result<()> {
    let reach = async || match client.height().await? {
        height if saved.height <= height + 1 => Ok(height),
        _ => client.current_height().await,
    };
    let height = insist(out, reach).await;
    ensure!(
        saved.height <= height + 1,
        "the cursor is at position {saved}, and the chain has come only to height {height}, so payments would be skipped. \
         If other followers agree, remove the cursor, and give --from the height of the last payment that you have verified"
    );
    Ok(())
}

/// Asks until there is an answer.
async fn insist(out: Output, ask: impl AsyncFn() -> Result<Height, Error>) -> Height {
    let (began, mut told) = (Instant::now(), None::<Instant>);
    loop {
        match ask().await {
            Ok(height) => return height,
            Err(error) if told.is_none_or(|at| at.elapsed() >= REMINDER) => {
                told = Some(Instant::now());
                out.waiting(&format!("Still trying to learn the chain's height: {error}"));
            }
            Err(_) => {}
        }
        tokio::time::sleep(backoff(began.elapsed())).await;
    }
}

#[test]
fn a_start_is_reckoned_back_across_a_change_of_the_slots_time() {
    use tidewater_chain::{Change, Parameter};

    let test = tidewater_chain::testing::TestChain::with_protocol(&[1], 3);
    let last = test.change(vec![Change::Set(Parameter::SlotMs(1_600))]).first_height - 1;
    let before = |ms| height_before(&test.chain, last + 2, Duration::from_millis(ms));
    assert_eq!([0, 1_700, 3_300, 4_100, 1 << 40].map(before), [last + 1, last, last - 1, last - 3, 0]);
}

#[test]
fn a_fast_clock_moves_a_start_by_half_a_slot_at_most() {
    let test = tidewater_chain::testing::TestChain::with_protocol(&[1], 3);
    let bracket = |ms| bracket(&test.chain, 100, Duration::from_millis(ms));
    assert_eq!([50, 250, 700, 4_100].map(bracket), [99..=100, 98..=99, 96..=98, 79..=90]);
}

#[test]
fn a_block_whose_leader_has_a_slow_clock_is_not_taken_for_an_earlier_one() {
    let dated = |leader_ms| BlockTime { unix_ms: 900, leader_ms, ..BlockTime::ZERO };
    assert_eq!([900, 100, 1_100].map(|it| is_made_before(&dated(it), 1_000)), [true, false, false]);
    assert!(!is_made_before(&dated(900), 900));
}

/// A known issue. Its leader's clock is two seconds fast, so its date shows nothing.
#[test]
#[should_panic(expected = "it is delivered")]
fn a_block_from_before_the_start_is_left_out_though_its_date_is_in_doubt() {
    let time = BlockTime { unix_ms: 900, leader_ms: 2_900, ..BlockTime::ZERO };
    assert!(is_made_before(&time, 1_000), "it is delivered");
}
