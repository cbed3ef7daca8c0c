//! A line is called `unpaid` only once the chain has answered a random number.

use std::process::Command;

use tidewater_chain::testing::account_key;
use tidewater_chain::{SignedBarrier, Transfer, ValidatorKeys};
use tidewater_node::ValidatorKey;

use super::{AMOUNT, Rent, balance, get, height_at, problem, proxy};

/// No copy signs again until so many blocks after a period's end.
const MARGIN: u64 = 8;

/// Makes the wall clock of a process stand at `STOPPED_MS`.
const STOPPED_CLOCK: &str = r#"
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    if (clock != CLOCK_REALTIME) return syscall(SYS_clock_gettime, clock, now);
    long long ms = atoll(getenv("STOPPED_MS"));
    *now = (struct timespec){ms / 1000, ms % 1000 * 1000000};
    return 0;
}
"#;

impl Rent {
    /// Runs it while the clock reads `unix_ms`, and gives its exit status and what it said.
    fn pay_with_clock(&self, api: &str, unix_ms: u64) -> (Option<i32>, String) {
        let folder = &self.chain.folder;
        folder.write("clock.c", STOPPED_CLOCK);
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-o", "clock.so", "clock.c"]).current_dir(folder.path(""));
        assert!(compiler.status().unwrap().success());
        let mut run = folder.command(&self.command("j", api));
        run.env("LD_PRELOAD", folder.path("clock.so")).env("STOPPED_MS", unix_ms.to_string());
        let output = run.output().unwrap();
        (output.status.code(), String::from_utf8(output.stderr).unwrap())
    }

    fn date_of(&self, height: u64) -> u64 {
        let block: serde_json::Value =
            serde_json::from_str(&get(&self.api, &format!("/v1/blocks/{height}"))).unwrap();
        let date = |name: &str| block["proof"]["header"]["time"][name].as_u64().unwrap();
        date("unix_ms").min(date("leader_ms"))
    }

    /// Has a proxy sign each challenge with the validator's own key, for the height that `claim` makes of the true one.
    pub(super) fn signing(&self, before: &str, claim: impl Fn(u64) -> u64 + Send + Sync + 'static) -> String {
        let (folder, api) = (&self.chain.folder, self.api.clone());
        let seed = ValidatorKey::read(&folder.path("v0/validator.key")).unwrap().seed;
        let (keys, chain_id) = (ValidatorKeys::from_seed(&seed), folder.chain_id());
        proxy(before, move |request| {
            let challenge = request.split_once("/v1/barrier/")?.1[..64].parse().unwrap();
            let barrier = SignedBarrier::new(&chain_id, &keys, &challenge, claim(height_at(&api)));
            Some((200, serde_json::json!(barrier).to_string()))
        })
    }

    /// A proxy that signs no barrier, as a follower.
    fn unsigned(&self, before: &str) -> String {
        proxy(before, |request| problem(404, "not_found").filter(|_| request.contains("/v1/barrier/")))
    }
}

/// A line is paid in the second period, which leaves so much. Then the machine and its clock go back, and the nodes show the first
/// period's end as the present.
fn replay_to_a_clock_that_has_gone_back(left: u64) {
    let rent = Rent::with(32, "--least-balance 1");
    rent.leave(AMOUNT + left);
    let end = serde_json::from_str::<Transfer>(&rent.sign()).unwrap().payment.expires;
    rent.outlast_transfers();
    rent.pay("j", 0, "");
    rent.shell("rm -r j/receipts");
    rent.keep_only_step_0();

    // It lets no new transfer through.
    let liar = proxy(&rent.false_height_proxy(move |_| end), |request| {
        problem(422, "expired").filter(|_| request.starts_with("POST"))
    });
    let (status, said) = rent.pay_with_clock(&liar, rent.date_of(end));
    let ended = (status, rent.outcome());
    assert!(said.contains(&format!("holds {left}")), "the run should have believed the old height: {said}");
    assert!(matches!((ended.0, &*ended.1), (Some(0), "paid") | (Some(3), "undecided")), "{ended:?}: {said}");
    assert_eq!(rent.paid(), 1);
}

#[test]
fn a_replayed_period_has_no_paid_line_called_unpaid_though_the_clock_has_gone_back() {
    replay_to_a_clock_that_has_gone_back(0);
}

#[test]
fn a_replayed_period_has_no_paid_line_called_unpaid_though_the_sender_could_pay_itself() {
    replay_to_a_clock_that_has_gone_back(AMOUNT / 2);
}

#[test]
fn where_no_barrier_is_signed_a_line_ends_unpaid_once_the_sender_can_pay_itself() {
    let rent = Rent::with(64, "--least-balance 1");
    let (folder, follower) = (&rent.chain.folder, rent.unsigned(&rent.api));
    rent.command("j", &follower);
    rent.leave(AMOUNT / 2);
    rent.pay_at(&follower, "j", 3, "will pay itself");
    assert_eq!(rent.outcome(), "unpaid", "{}", folder.read("log"));
    assert_eq!(balance(folder, folder.ok("address shop.key"), &rent.api), AMOUNT / 2);

    rent.leave(0);
    rent.pay_at(&follower, "j", 3, "60% of the stake");
    assert_eq!(rent.outcome(), "undecided");
    rent.pay("j", 3, "0 undecided and 1 unpaid");
}

#[test]
fn the_sum_to_add_allows_for_the_fee_of_the_senders_payment_to_itself() {
    let fees = format!("--fee 25 --max-fee 25 --fee-account {}", account_key(103).address());
    let rent = Rent::with(64, &format!("--least-balance 1 {fees}"));
    let (folder, follower) = (&rent.chain.folder, rent.unsigned(&rent.api));
    rent.command("j", &follower);
    rent.leave(AMOUNT / 2);
    rent.pay_at(&follower, "j", 3, "will pay itself");
    let (held, log) = (balance(folder, folder.ok("address shop.key"), &rent.api), folder.read("log"));
    assert!(log.contains(&format!("holds {held}; add {}\nOf 1 lines", AMOUNT + 25 - held)), "{log}");
}

/// Its clock agrees with the period's last block, so only the signed height shows that a copy may have signed again.
#[test]
fn a_barrier_just_past_the_margin_has_no_line_called_unpaid() {
    let rent = Rent::with(64, "");
    let end = serde_json::from_str::<Transfer>(&rent.sign()).unwrap().payment.expires;
    rent.keep_only_step_0();
    rent.leave(0);
    rent.outlast_transfers();
    let node = rent.signing(&rent.false_height_proxy(move |_| end), move |_| end + MARGIN);
    let (status, said) = rent.pay_with_clock(&node, rent.date_of(end));
    assert_eq!((status, &*rent.outcome()), (Some(3), "undecided"), "{said}");
    assert!(said.contains("check the clock"), "it should have gone on to the next period: {said}");
}

/// Retired keys that sign a barrier for a replay must still have a clock that agrees with its dates.
#[test]
fn a_signed_barrier_does_not_make_up_for_a_block_with_an_old_date() {
    let rent = Rent::with(32, "");
    rent.command("j", &rent.api);
    rent.leave(0);
    let (status, said) = rent.pay_with_clock(&rent.api, tidewater_node::wall_clock_ms() + 86_400_000);
    assert_eq!(
        (status, &*rent.outcome(), said.contains("check the clock")),
        (Some(3), "undecided", true),
        "{said}"
    );
}
