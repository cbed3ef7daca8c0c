//! A chain that changes the slot's time while it is paid on.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tidewater_chain::testing::account_key;

use crate::chain::Chain;
use crate::common::eventually;
use crate::payout::balance;

const LINES: u64 = 10;

/// Ends the payouts when it is dropped, also by a panic.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn the_slot_is_halved_and_then_made_longer_and_no_payment_is_lost_or_repeated() {
    let mut chain = Chain::prepare_with(&[1, 1, 1], 0, "--replay-window 32");
    chain.launch();
    let (api, folder, [payee, other]) =
        (chain.api(), &chain.folder, [101, 102].map(|it| account_key(it).address()));
    folder.fails(&format!("propose --slot-ms 401 {api}"), &["from 50 to 400"]);
    folder.write("lines.csv", format!("{payee},1\n").repeat(LINES as usize));
    let is_over = AtomicBool::new(false);
    let pay_until_over = || {
        let payout = |number| {
            let pay =
                folder.with_id(&format!("pay lines.csv --key shop.key --journal journal{number} {api}"));
            eventually("the payout ends", || folder.run(&pay).status.success());
        };
        (0..).take_while(|_| !is_over.load(Relaxed)).map(payout).count() as u64
    };
    let change = |epoch: u64, slot_ms: u32, limit: u32| {
        chain.propose(&format!("--slot-ms {slot_ms}"), 0..3);
        assert!(folder.read("proposal.json").contains(&format!("\"block_transfers\": {limit}")));
        let boundary = chain.enact();
        // Both are signed offline before the boundary, and expire after it. The second can never be paid.
        let submit = |name: &str, amount: u64| {
            let terms = format!("--to {other} --amount {amount} --expires {}", boundary + 20);
            folder.write(name, folder.ok(&format!("sign --key shop.key {terms}")));
            format!("submit {name} --till --timeout 120 {api}")
        };
        let (funded, unfunded) = (submit("funded.json", 7), submit("unfunded.json", 600_000));
        let height_of =
            |submit: &str| folder.json(submit)["receipt"]["block"]["header"]["height"].as_u64().unwrap();
        let height = height_of(&funded);
        assert!(String::from_utf8_lossy(&folder.run(&unfunded).stderr).contains("expired"));
        chain.votes_in(epoch, 0..3);
        assert_eq!(height_of(&format!("{funded} --receipt again{epoch}.json")), height);
    };
    let payouts = std::thread::scope(|scope| {
        let (payer, stop) = (scope.spawn(pay_until_over), Stop(&is_over));
        change(1, 50, 12_000);
        change(2, 200, 48_000);
        drop(stop);
        payer.join().unwrap()
    });

    chain.kill(0..3);
    chain.start(0..3);
    chain.votes_in(2, 0..3);
    let first = chain.height(0).unwrap();
    let date = |height| chain.header(0, height)["time"]["leader_ms"].as_u64().unwrap();
    assert!(date(first + 12) - date(first) >= 8 * 200, "blocks keep the new pace");
    let node = format!("127.0.0.1:{}", chain.port(0));
    assert_eq!([payee, other].map(|it| balance(&chain.folder, it, &node)), [payouts * LINES, 14]);
    chain.convicts_nobody(0..3);
}
