//! Whatever befalls a payout, in any order, no line is paid twice, and none that is called `unpaid` is paid.
//!
//! A seed fixes the mishaps, and not their timing. `PAYOUT_SEEDS=4..40` plays others.

use std::fs;
use std::thread;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewater_chain::testing::account_key;
use tidewater_chain::{AccountKey, Address, Payment};
use tidewater_client::parse_reference;

use super::{AMOUNT, Rent, balance, spawn_at_home};
use crate::common::eventually;

/// The even ones have references. Each has a receiver of its own.
const LINES: u64 = 6;
const MISHAPS: usize = 14;
/// The genesis's slot, and its replay window.
const SLOT_MS: u64 = 100;
const WINDOW: u64 = 32;

struct Story {
    rent: Rent,
    rng: StdRng,
    shop: AccountKey,
    slot_ms: u64,
    /// The lines that the last run has called `unpaid`.
    unpaid: Vec<u64>,
}

fn receiver(line: u64) -> Address {
    account_key(200 + line).address()
}

impl Story {
    fn new(seed: u64) -> Self {
        let rent = Rent::with(WINDOW, "--least-balance 1");
        let row = |line| format!("{},{AMOUNT},{}\n", receiver(line), ["wage", ""][line as usize % 2]);
        rent.chain.folder.write("rent.csv", String::from_iter((0..LINES).map(row)));
        rent.command("j", &rent.api);
        let shop =
            AccountKey::from_seed(&tidewater_node::read_seed(&rent.chain.folder.path("shop.key")).unwrap());
        Self { rent, rng: StdRng::seed_from_u64(seed), shop, slot_ms: SLOT_MS, unpaid: Vec::new() }
    }

    fn balance(&self, address: Address) -> u64 {
        balance(&self.rent.chain.folder, address, &self.rent.api)
    }

    /// Pays with the longest life that the chain allows.
    fn transfer(&self, key: &AccountKey, receiver: Address, amount: u64) {
        let (sender, reference) = (key.address(), parse_reference("wage").unwrap());
        eventually("a transfer takes effect", || {
            let expires = self.rent.height() + WINDOW * SLOT_MS / self.slot_ms;
            let payment = Payment { sender, receiver, amount, reference, expires };
            let transfer = key.sign(&self.rent.chain.folder.chain_id(), payment);
            self.rent.deliver(&format!("{}\n", serde_json::json!(transfer)))
        });
    }

    /// Leaves the sender just so much, once nothing else can spend from it.
    fn set_funds(&self, wanted: u64) {
        self.rent.outlast_transfers();
        let (held, bank) = (self.balance(self.shop.address()), account_key(102));
        if held > wanted {
            self.transfer(&self.shop, bank.address(), held - wanted);
        } else if held < wanted {
            self.transfer(&bank, self.shop.address(), wanted - held);
        }
    }

    /// Runs the command as its user would, who owns up to payments by hand only when asked. It says whether all is paid.
    fn run(&mut self) -> bool {
        let folder = &self.rent.chain.folder;
        let run =
            |journal| spawn_at_home(folder, &self.rent.command(journal, &self.rent.api)).0.wait().unwrap();
        let mut ended = run("j");
        if folder.read("log").contains("add `--restored yes`") {
            ended = run("j --restored yes");
        }
        assert!(matches!(ended.code(), Some(0 | 3)), "{ended}: {}", folder.read("log"));
        let results = fs::read_to_string(folder.path("j/results.csv")).unwrap_or_default();
        let lines_called =
            |word| (0..).zip(results.lines().skip(1)).filter(move |(_, row)| row.contains(word));
        for (line, _) in lines_called(",paid,") {
            assert_eq!(self.balance(receiver(line)), AMOUNT, "line {line} is called paid");
        }
        self.unpaid = lines_called(",unpaid,").map(|(line, _)| line).collect();
        ended.success()
    }

    /// Has the next mishap, and names it.
    fn befall(&mut self) -> &'static str {
        let (kind, number) = (self.rng.random_range(0..12), self.rng.random_range(0..600));
        match kind {
            0..=2 => {
                self.unpaid.clear();
                let _killed = spawn_at_home(&self.rent.chain.folder, &self.rent.command("j", &self.rent.api));
                thread::sleep(Duration::from_millis(number));
                "a run is killed"
            }
            3 => {
                self.run();
                "a run ends"
            }
            4 => {
                self.rent.shell("rm -rf backup; [ ! -e j ] || cp -a j backup");
                "the journal is backed up"
            }
            5 | 6 => {
                self.rent.shell("rm -rf j home; [ ! -e backup ] || cp -a backup j");
                "the journal is restored on a new machine"
            }
            7 => {
                self.rent.shell("rm -rf j");
                "the journal is lost"
            }
            8 | 9 => {
                // Its user has waited for all that a killed run may have sent.
                let line = number % (LINES / 2) * 2;
                self.set_funds(LINES * AMOUNT);
                if self.balance(receiver(line)) == 0 {
                    self.transfer(&self.shop, receiver(line), AMOUNT);
                    self.unpaid.retain(|&it| it != line);
                }
                "a line is paid by hand"
            }
            10 => {
                self.set_funds([0, LINES * AMOUNT][number as usize % 2]);
                "the funds change"
            }
            _ => {
                let others = Vec::from_iter([50, 100, 200].into_iter().filter(|&it| it != self.slot_ms));
                self.slot_ms = others[number as usize % 2];
                self.rent.change(&format!("--slot-ms {}", self.slot_ms));
                "the slot's time changes"
            }
        }
    }

    fn check(&self, told: &str) {
        for line in 0..LINES {
            let most = if self.unpaid.contains(&line) { 0 } else { AMOUNT };
            assert!(self.balance(receiver(line)) <= most, "line {line} has got over {most}: {told}");
        }
    }
}

fn play(seed: u64) {
    let (mut story, mut told) = (Story::new(seed), format!("seed {seed}"));
    // Half of the payouts lack their funds at first.
    story.set_funds(seed % 2 * LINES * AMOUNT);
    for _ in 0..MISHAPS {
        told += &format!(", {}", story.befall());
        story.check(&told);
    }
    story.set_funds(2 * LINES * AMOUNT);
    story.check(&told);
    eventually("the payout ends", || story.run());
    story.rent.outlast_transfers();
    story.check(&told);
}

#[test]
fn no_order_of_mishaps_pays_a_line_twice_or_calls_a_paid_line_unpaid() {
    let seeds = std::env::var("PAYOUT_SEEDS").unwrap_or_else(|_| "0..4".into());
    let (first, end) = seeds.split_once("..").expect("PAYOUT_SEEDS is FIRST..END");
    for seeds in Vec::from_iter(first.parse().unwrap()..end.parse().unwrap()).chunks(4) {
        thread::scope(|scope| seeds.iter().for_each(|&seed| drop(scope.spawn(move || play(seed)))));
    }
}
