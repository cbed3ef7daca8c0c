//! Retired keys begin the chain anew, to mislead a member that has lost its disk.

use serde_json::Value;

use super::operators::SHORT_DELAY;
use crate::chain::Chain;
use crate::common::eventually;

const RETIRED: u16 = 0;
const VICTIM: u16 = 1;
const HONEST: u16 = 2;

/// The founder with most of the stake has been removed, and runs a chain of its own. The victim has lost its disk, and the honest
/// member is frozen. Also gives the true epoch's hash.
fn beside_a_false_chain() -> (Chain, String) {
    let mut chain = Chain::founded(&[12, 1, 3], 0, "");
    chain.propose("--remove v0", 0..3);
    chain.enact();
    chain.votes_in(1, [VICTIM, HONEST]);
    let hash = chain.status(HONEST)["epoch_hash"].as_str().unwrap().to_owned();
    assert!(chain.running.remove(&VICTIM).unwrap().stop(rustix::process::Signal::TERM));
    chain.kill(RETIRED..VICTIM);
    chain.freeze(HONEST);
    chain.replace_machine(RETIRED);
    chain.each(VICTIM..HONEST, "rm -r v#/data");
    chain.init(RETIRED..VICTIM);
    chain.start(RETIRED..VICTIM);
    chain.votes_in(0, [RETIRED]);
    (chain, hash)
}

/// Waits until `ends`, and fails if the victim serves or votes before that.
#[track_caller]
fn stands_until(chain: &mut Chain, mut ends: impl FnMut(&mut Chain) -> bool) {
    eventually("the end of the victim's wait", || {
        let status = chain.status(VICTIM);
        assert!(status["serving"] != true && status["phase"] != "voting", "it follows the false chain");
        ends(chain)
    });
}

#[track_caller]
fn starts_and_stands(chain: &mut Chain) {
    chain.start(VICTIM..HONEST);
    eventually("its start", || {
        ["started", "Waiting"].iter().any(|it| chain.folder.read("1.log").contains(it))
    });
    let began = std::time::Instant::now();
    stands_until(chain, |_| began.elapsed().as_secs() >= 5);
}

#[track_caller]
fn waits_for_the_true_chain(mut chain: Chain, hash: &str) {
    starts_and_stands(&mut chain);
    chain.signal(HONEST, rustix::process::Signal::CONT);
    chain.votes_in(1, [VICTIM, HONEST]);
    assert_eq!(chain.status(VICTIM)["epoch_hash"], hash);
}

#[test]
fn a_machine_remembers_which_keys_have_retired_when_its_disk_is_lost() {
    let (chain, hash) = beside_a_false_chain();
    waits_for_the_true_chain(chain, &hash);
}

/// The honest member is the victim's source, but the two have no version of the links in common.
fn reach_only_as_a_source(chain: &mut Chain) {
    chain.running.remove(&HONEST);
    chain.set(HONEST, "link_versions = [6, 6]");
    chain.start(HONEST..3);
    chain.votes_in(1, [HONEST]);
}

fn name_the_source(chain: &Chain, source: u16) {
    chain.replace_machine(VICTIM);
    chain.set(VICTIM, &format!("sources = ['127.0.0.1:{}']\nlink_versions = [5, 5]", chain.port(source)));
}

#[test]
fn a_new_machine_asks_its_sources_before_its_peers() {
    let (mut chain, _) = beside_a_false_chain();
    name_the_source(&chain, HONEST);
    reach_only_as_a_source(&mut chain);
    starts_and_stands(&mut chain);
}

#[test]
fn a_dead_source_holds_up_no_start_and_ends_a_false_chain_once_it_is_back() {
    let (mut chain, _) = beside_a_false_chain();
    name_the_source(&chain, HONEST);
    chain.kill(HONEST..3);
    chain.start(VICTIM..HONEST);
    eventually("it serves", || chain.status(VICTIM)["serving"] == true);
    chain.freeze(RETIRED);
    reach_only_as_a_source(&mut chain);
    eventually("it stops serving", || chain.status(VICTIM)["serving"] == false);
}

#[test]
fn a_trusted_hash_guards_a_log_that_ends_before_the_boundary() {
    let mut chain = Chain::founded(&[12, 1, 3], 0, "");
    chain.propose("--remove v0", 0..3);
    let hash = chain.folder.json(&chain.enactment())["hash"].clone();
    eventually("it knows the change", || {
        chain.status(VICTIM)["boundary_height"].is_u64() || chain.status(VICTIM)["epoch"] == 1
    });
    chain.kill(0..3);
    chain.set(VICTIM, &format!("trusted_hash = {hash}"));
    chain.start(RETIRED..VICTIM);
    starts_and_stands(&mut chain);
}

/// It cannot tell the leaver from retired keys that replay the activation delay.
#[test]
fn a_trusted_hash_guards_a_newcomer_that_hears_only_the_leaver() {
    let mut chain = Chain::founded(&[12, 1, 3], 1, "");
    chain.enroll(3, "v3");
    chain.propose("--remove v0 --admit 3.json=1", 0..4);
    let hash = chain.folder.json(&chain.enactment())["hash"].clone();
    chain.kill(1..3);
    chain.set(3, &format!("trusted_hash = {hash}"));
    chain.init(3..4);
    chain.start(3..4);
    eventually("it waits", || {
        let status = chain.status(3);
        assert!(status["height"].as_u64() <= Some(0), "it takes the leaver's blocks");
        status["awaited_epoch"] == 1
    });
    chain.start(1..3);
    chain.votes_in(1, 1..4);
}

/// The old epoch needs both founders, and the new one needs the newcomer.
#[test]
fn a_trusted_hash_that_is_set_too_soon_holds_up_no_validator_once_that_epochs_members_run() {
    let mut chain = Chain::prepare_with(&[1, 1], 1, "");
    chain.launch();
    chain.enroll(2, "v2");
    chain.propose("--remove v0 --admit 2.json=1", 0..3);
    let hash = chain.folder.json(&chain.enactment())["hash"].clone();
    chain.init(2..3);
    chain.goes_on();
    chain.kill(0..2);
    (0..3).for_each(|id| chain.set(id, &format!("trusted_hash = {hash}")));
    chain.start(0..2);
    eventually("it waits", || chain.status(1)["awaited_epoch"] == 1);
    chain.explains(1, &["`trusted_hash` is that of epoch 1"]);
    chain.start(2..3);
    chain.votes_in(0, 0..2);
}

/// A limit: the one who has seen the boundary may be the Byzantine member, and those who are down may have run the epoch with it.
#[test]
#[should_panic(expected = "it waits with 65% of the stake running")]
fn a_trusted_hash_that_is_set_too_soon_holds_up_no_sleeper_that_the_epoch_needs() {
    let mut chain = Chain::founded(&[70, 15, 15], 1, "");
    chain.enroll(3, "v3");
    chain.propose("--remove v0 --stake v1=50 --admit 3.json=35", 0..4);
    let change = chain.folder.json(&chain.enactment());
    chain.kill(VICTIM..HONEST);
    eventually("the boundary", || chain.height(HONEST) >= change["boundary_height"].as_u64());
    eventually("the end", || chain.folder.read("2.log").contains("a new epoch has begun"));
    chain.set(VICTIM, &format!("trusted_hash = {}", change["hash"]));
    chain.start(VICTIM..HONEST);
    eventually("it has the hash", || chain.status(VICTIM)["awaited_epoch"] == 1 || chain.is_voting(VICTIM));
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(chain.is_voting(VICTIM), "it waits with 65% of the stake running");
}

/// A known issue. Retired keys could have forged its blocks up to the boundary, and no later one ties them.
#[test]
#[should_panic(expected = "it refuses its first block")]
fn a_member_with_the_next_epochs_hash_gives_its_blocks_in_a_stall_at_the_boundary() {
    let mut chain = Chain::founded(&[11, 11], 1, "");
    chain.enroll(2, "v2");
    chain.propose("--admit 2.json=20", 0..3);
    let change = chain.folder.json(&chain.enactment());
    eventually("the end", || chain.folder.read("1.log").contains("a new epoch has begun"));
    chain.kill(1..2);
    chain.set(1, &format!("trusted_hash = {}", change["hash"]));
    chain.start(1..2);
    eventually("it listens", || chain.status(1)["epoch"].is_number());
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(chain.get(1, "/v1/blocks/1").contains("header"), "it refuses its first block");
}

/// A limit: it reads and hears just what it would on a chain that those keys still ran.
#[test]
#[should_panic(expected = "it follows the false chain")]
fn retired_keys_do_not_mislead_a_new_machine_that_hears_nobody_else() {
    let (mut chain, _) = beside_a_false_chain();
    chain.replace_machine(VICTIM);
    chain.start(VICTIM..HONEST);
    stands_until(&mut chain, |_| false);
}

/// The victim has followed the false chain for so many `blocks` beyond the true boundary, or else for only a few. Then its
/// operator names an honest source.
fn recovers_from_the_false_chain(blocks: Option<u64>) {
    let (mut chain, _) = beside_a_false_chain();
    let log = chain.folder.read("2.log");
    let boundary: u64 =
        log.split("first_height=").nth(1).unwrap().split(' ').next().unwrap().parse().unwrap();
    chain.replace_machine(VICTIM);
    chain.start(VICTIM..HONEST);
    let goal = blocks.map_or(8, |it| boundary + it);
    eventually("it is misled", || chain.height(VICTIM) >= Some(goal));
    let last = chain.height(VICTIM).unwrap();
    chain.kill(RETIRED..HONEST);
    chain.signal(HONEST, rustix::process::Signal::CONT);
    let true_block = chain.header(HONEST, 2);
    chain.set(VICTIM, &format!("sources = ['127.0.0.1:{}']", chain.port(HONEST)));
    chain.start(VICTIM..HONEST);
    eventually("it votes on the true chain", || {
        let answer = serde_json::from_str::<Value>(&chain.get(VICTIM, "/v1/blocks/2")).unwrap_or_default();
        let header = &answer["proof"]["header"];
        assert!(header.is_null() || *header == true_block, "it serves a forged block");
        chain.status(VICTIM)["epoch"] == 1 && chain.is_voting(VICTIM)
    });
    for height in 1..=last {
        assert_eq!(chain.header(VICTIM, height), chain.header(HONEST, height), "block {height} is forged");
    }
    eventually("it is whole", || chain.status(VICTIM)["lacking"].is_null());
    assert!(chain.folder.read("1.log").contains("had been misled"));
}

#[test]
fn a_misled_validator_sets_the_forged_blocks_aside_and_serves_the_true_ones() {
    recovers_from_the_false_chain(None);
}

#[test]
fn a_misled_validator_recovers_from_a_false_chain_that_is_longer_than_the_true_one() {
    recovers_from_the_false_chain(Some(30));
}

#[test]
fn a_retired_source_does_not_outweigh_an_honest_peer() {
    let (mut chain, _) = beside_a_forged_change();
    name_the_source(&chain, RETIRED);
    stops_for(&mut chain, "set `trusted_hash`");
}

fn beside_a_forged_change() -> (Chain, String) {
    let (mut chain, hash) = beside_a_false_chain();
    let frozen = chain.running.remove(&HONEST).unwrap();
    chain.propose("--remove v2", 0..2);
    chain.enact();
    chain.running.insert(HONEST, frozen);
    chain.votes_in(1, [RETIRED]);
    chain.signal(HONEST, rustix::process::Signal::CONT);
    chain.votes_in(1, [HONEST]);
    (chain, hash)
}

#[track_caller]
fn stops_for(chain: &mut Chain, advice: &str) {
    chain.start(VICTIM..HONEST);
    stands_until(chain, |it| it.running.get_mut(&VICTIM).unwrap().0.try_wait().unwrap().is_some());
    assert!(chain.folder.read("1.log").contains(advice));
}

#[test]
fn a_new_machine_that_is_shown_two_histories_stops_until_a_trusted_hash_decides() {
    let (mut chain, hash) = beside_a_forged_change();
    chain.replace_machine(VICTIM);
    stops_for(&mut chain, "under `sources`");
    stops_for(&mut chain, "an earlier start has stopped");

    chain.each(VICTIM..HONEST, "rm -r v#/data");
    let [liar, honest] = [RETIRED, HONEST].map(|id| chain.port(id));
    chain.set(VICTIM, &format!("sources = ['127.0.0.1:{liar}', '127.0.0.1:{honest}']"));
    stops_for(&mut chain, "the sources prove two different changes");
    chain.freeze(HONEST);
    chain.each(VICTIM..HONEST, "rm -r v#/data");
    chain.set(VICTIM, &format!("trusted_hash = '{hash}'"));
    waits_for_the_true_chain(chain, &hash);
}

/// The victim has its log, and has missed the true change. It is `away` from before that, while the retired key forges another.
/// Both are at its sources, and it has no link to either. Also gives the true epoch's hash.
fn sleep_through_rival_changes(away: impl Fn(&mut Chain)) -> (Chain, Value) {
    let mut chain = Chain::prepare_with(&[12, 1, 3], 0, SHORT_DELAY);
    let [liar, honest] = [RETIRED, HONEST].map(|id| chain.port(id));
    chain.set(
        VICTIM,
        &format!("sources = ['127.0.0.1:{liar}', '127.0.0.1:{honest}']\nlink_versions = [5, 5]"),
    );
    chain.launch();
    chain.goes_on();
    away(&mut chain);
    let victim = chain.running.remove(&VICTIM);
    chain.propose("--remove v0", 0..3);
    chain.enact();
    chain.votes_in(1, [HONEST]);
    let hash = chain.status(HONEST)["epoch_hash"].clone();
    chain.kill(RETIRED..VICTIM);
    chain.kill(HONEST..3);
    [RETIRED, HONEST].into_iter().for_each(|id| chain.set(id, "link_versions = [6, 6]"));
    chain.replace_machine(RETIRED);
    chain.init(RETIRED..VICTIM);
    chain.start(RETIRED..VICTIM);
    chain.votes_in(0, [RETIRED]);
    chain.propose("--remove v2", 0..2);
    chain.enact();
    chain.votes_in(1, [RETIRED]);
    chain.start(HONEST..3);
    chain.votes_in(1, [HONEST]);
    chain.running.extend(victim.map(|it| (VICTIM, it)));
    (chain, hash)
}

#[test]
fn a_sleeper_whose_sources_prove_rival_changes_starts_only_with_a_trusted_hash() {
    let (mut chain, hash) = sleep_through_rival_changes(|chain| chain.kill(VICTIM..HONEST));
    stops_for(&mut chain, "the sources prove two different changes");
    chain.kill(RETIRED..VICTIM);
    chain.each(VICTIM..HONEST, "sed -i /^link_versions/d v#/validator.toml");
    chain.set(VICTIM, &format!("trusted_hash = {hash}"));
    chain.start(VICTIM..HONEST);
    chain.votes_in(1, [VICTIM, HONEST]);
    assert_eq!(chain.status(VICTIM)["epoch_hash"], hash);
}

#[test]
fn a_running_sleeper_whose_sources_prove_rival_changes_stops_and_stays_down() {
    let (mut chain, _) = sleep_through_rival_changes(|chain| chain.freeze(VICTIM));
    chain.signal(VICTIM, rustix::process::Signal::CONT);
    eventually("it stops", || chain.running.get_mut(&VICTIM).unwrap().0.try_wait().unwrap().is_some());
    assert!(chain.folder.read("1.log").contains("two different changes to epoch 1"));
    stops_for(&mut chain, "an earlier start has stopped");
}

#[test]
fn a_rival_of_a_change_that_a_validator_has_followed_neither_stops_it_nor_hides_a_later_epoch() {
    let (mut chain, hash) = sleep_through_rival_changes(|chain| chain.kill(VICTIM..HONEST));
    chain.freeze(RETIRED);
    chain.each(VICTIM..HONEST, "sed -i /^link_versions/d v#/validator.toml");
    chain.start(VICTIM..HONEST);
    let forger = chain.running.remove(&RETIRED).unwrap();
    chain.votes_in(1, [VICTIM, HONEST]);
    assert_eq!(chain.status(VICTIM)["epoch_hash"], hash);
    chain.kill(VICTIM..HONEST);
    chain.reboot(VICTIM..HONEST);
    chain.propose("--stake v2=4", 1..3);
    chain.enact();
    chain.votes_in(2, [HONEST]);
    chain.running.insert(RETIRED, forger);
    chain.signal(RETIRED, rustix::process::Signal::CONT);
    chain.set(VICTIM, "link_versions = [5, 5]");
    chain.start(VICTIM..HONEST);
    let present = chain.status(HONEST)["epoch_hash"].clone();
    eventually("it notes epoch 2", || chain.folder.read("v1/data/begun").trim() == present);
}

#[test]
fn a_trusted_hash_needs_no_source_even_beside_a_forged_change() {
    let (mut chain, hash) = beside_a_forged_change();
    chain.replace_machine(VICTIM);
    chain.freeze(HONEST);
    chain.set(VICTIM, &format!("trusted_hash = '{hash}'"));
    starts_and_stands(&mut chain);
    chain.explains(VICTIM, &["No peer or source has shown it an epoch with its `trusted_hash`"]);
    chain.signal(HONEST, rustix::process::Signal::CONT);
    chain.votes_in(1, [VICTIM, HONEST]);
    assert_eq!(chain.status(VICTIM)["epoch_hash"], hash);
}
