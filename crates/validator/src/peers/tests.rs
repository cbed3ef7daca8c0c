use super::*;
use crate::Command;
use crate::testing::Bench;

#[test]
fn liars_with_most_of_the_heads_get_only_their_stakes_share_of_the_gossip() {
    // Validators 1 to 19 hold 19%.
    let mut bench = Bench::new(&[&[1; 20][..], &[10; 8]].concat());
    let certificate = bench.test.certificate(tidewater_chain::Claim::Skip(1), &[0]);
    for _ in 0..200 {
        bench.consensus.on_certified(&mut bench.cx, &bench.peers, certificate.clone(), false);
    }
    let told = bench.commands().into_iter().flat_map(|command| match command {
        Command::Send { to: Recipients::Many(peers), .. } => peers.to_vec(),
        _ => Vec::new(),
    });
    let (liars, others): (Vec<_>, Vec<_>) = told.partition(|&peer| peer < 20);
    assert!(liars.len() * 3 < others.len(), "{} and {}", liars.len(), others.len());
}

#[test]
fn the_banned_are_not_drawn_until_their_term_is_over() {
    let Bench { mut cx, mut peers, .. } = Bench::new(&[1; 3]);
    peers.ban(&mut cx, 1);
    assert_eq!(peers.trusted().draw(&mut cx.rng, 3), [2]);
    peers.order(&mut cx);
    assert_eq!(peers.trusted().draw(&mut cx.rng, 3), [2]);
    cx.now += crate::policy::peers::BAN_TERM;
    peers.survey(&cx);
    peers.order(&mut cx);
    assert_eq!(peers.trusted().draw(&mut cx.rng, 3).len(), 2);
}
