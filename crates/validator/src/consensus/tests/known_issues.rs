//! Each of these is expected to fail, and the README's known issues describe it.

use tidewater_chain::Window;

use crate::Command;
use crate::testing::Bench;

/// At full load one of 1,200 sends 6,500 datagrams a second, and on an idle chain about 1,500.
#[test]
#[should_panic(expected = "datagrams a second in a stall")]
fn a_stall_among_1200_costs_under_half_of_the_full_load() {
    let mut bench = Bench::new(&[1; 1_200]);
    bench.consensus.vote_from(1);
    (1..=3).for_each(|window| bench.consensus.votor.skip_ahead(Window(window)));
    bench.settle();
    super::sync(&mut bench, u64::MAX);
    let datagrams_in_4_s = |bench: &mut Bench| {
        for _ in 0..200 {
            bench.wait(bench.cx.timing.tick);
            bench.consensus.announce_ready(&mut bench.cx, &bench.peers);
            bench.consensus.pace(&mut bench.cx, &bench.peers);
            bench.consensus.recover(&mut bench.cx, &bench.peers, None, false);
            bench.consensus.resend(&mut bench.cx, &bench.peers);
        }
        let count = |command| match command {
            Command::Send { to, messages, .. } => to.as_slice().len() * messages.len(),
            _ => 0,
        };
        bench.commands().into_iter().map(count).sum::<usize>()
    };
    datagrams_in_4_s(&mut bench);
    let per_s = datagrams_in_4_s(&mut bench) / 4;
    assert!(per_s < 3_250, "{per_s} datagrams a second in a stall");
}
