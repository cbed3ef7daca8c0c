//! The root of history among real processes: from folders that have no tree, through the upgrade, to a committee of newcomers.

use serde_json::Value;
use tidewater_chain::{Finality, FinalityProof, ProofError, Receipt};

use crate::chain::Chain;
use crate::common::eventually;

impl Chain {
    fn answer(&self, id: u16, path: &str) -> Value {
        serde_json::from_str(&self.get(id, path)).unwrap_or_default()
    }

    /// Waits until the answer has a path of history at `pointer`, and gives that proof.
    #[track_caller]
    fn path_in(&self, id: u16, route: &str, pointer: &str) -> FinalityProof {
        let mut proof = None;
        eventually(&format!("a path of history in {route} at node {id}"), || {
            let found = self.answer(id, route).pointer(pointer).cloned();
            proof = found.and_then(|it| serde_json::from_value::<FinalityProof>(it).ok());
            proof.as_ref().is_some_and(|it| matches!(it.finality, Finality::History(_)))
        });
        proof.unwrap()
    }

    /// The chain for a reader who knows that its latest epoch has begun.
    fn as_read(&self) -> tidewater_chain::Chain {
        self.folder.ok(&format!("epochs --out epochs.copy {}", self.api()));
        let chain = tidewater_chain::Chain::from_json(self.folder.read("genesis.json").as_bytes()).unwrap();
        chain.read_epochs(&std::fs::read(self.folder.path("epochs.copy")).unwrap(), None).unwrap();
        chain.on_begun(chain.latest_epoch().number);
        chain
    }
}

#[test]
fn an_old_receipt_is_renewed_by_nodes_that_joined_from_snapshots_after_all_its_keys_have_left() {
    let mut chain = Chain::prepare_with(&[1, 1], 3, "--replay-window 12 --protocol 2");
    chain.all().for_each(|id| chain.keep_few_blocks(id));
    chain.launch();
    chain.pay(0, "old.json");
    let old: Receipt = serde_json::from_str(&chain.folder.read("old.json")).unwrap();
    let (height, slot) = (old.block.header.height, old.block.header.slot);
    eventually("all drop it", || {
        chain.all().all(|id| chain.metric(id, "first_whole_height") > height as f64)
    });

    // Release 0.3.0 wrote no tree.
    for id in chain.all() {
        chain.kill(id..id + 1);
        chain.each(id..id + 1, "rm v#/data/history");
        chain.start(id..id + 1);
        chain.goes_on();
    }
    eventually("both have the history", || chain.all().all(|id| chain.status(id)["lacks_history"] == false));
    chain.folder.fails(&format!("propose --history-root {}", chain.api()), &["--protocol 3"]);
    chain.propose("--protocol 3", 0..2);
    chain.enact();
    chain.votes_in(1, 0..2);
    assert_eq!(chain.answer(0, &format!("/v1/history/{height}"))["code"], "not_found");

    (2..4).for_each(|id| chain.enroll(id, &format!("v{id}")));
    chain.propose("--replace v0=2.json v1=3.json", 0..4);
    let boundary = chain.enact();
    chain.init(2..4);
    chain.start(2..4);
    chain.votes_in(2, 2..4);
    assert!(
        (2..4).all(|id| chain.metric(id, "snapshots_joined_total") > 0.),
        "they have fetched every block"
    );
    let reader = chain.as_read();
    assert_eq!(old.verify(&reader), Err(ProofError::Untied));
    for id in 2..4 {
        let block = chain.path_in(id, &format!("/v1/history/{height}"), "");
        assert_eq!(Receipt { block, ..old.clone() }.verify(&reader), Ok(()));
    }
    let transfer =
        format!("/v1/transfers/{}?expires={}", old.transfer.id(&reader.id()), old.transfer.payment.expires);
    let routes = [
        (transfer, "/receipt/block"),
        (format!("/v1/slots/{slot}"), "/proof"),
        (format!("/v1/blocks/{height}"), "/proof"),
        (format!("/v1/blocks/{height}?transfers=false"), "/proof"),
    ];
    for (route, pointer) in routes {
        assert_eq!(chain.path_in(2, &route, pointer).verify(&reader), Ok(old.block.header.id(&reader.id())));
    }

    // The newcomers alone, after a restart, commit to the blocks that the last root came too soon for.
    chain.kill(0..2);
    for id in 2..4 {
        chain.kill(id..id + 1);
        chain.start(id..id + 1);
        chain.goes_on();
    }
    assert_eq!(chain.answer(2, &format!("/v1/history/{boundary}"))["code"], "not_found");
    chain.propose("--history-root", 2..4);
    chain.enact();
    let _follower = chain.follow(4, "--from-snapshot");
    let reader = chain.as_read();
    for (id, height) in [(2, boundary), (4, boundary), (4, height)] {
        let proof = chain.path_in(id, &format!("/v1/history/{height}"), "");
        assert!(proof.header.height == height && proof.verify(&reader).is_ok());
    }
}

#[test]
fn a_chain_whose_validators_have_lost_old_headers_is_not_moved_to_protocol_3_until_they_are_restored() {
    let mut chain = Chain::prepare_with(&[16, 28, 28, 28], 1, "--replay-window 12 --protocol 2");
    chain.keep_few_blocks(0);
    chain.launch();
    let _follower = chain.follow(4, "");
    eventually("the smallest keeps only its tree", || chain.metric(0, "first_whole_height") > 100.);
    for id in 1..4 {
        chain.kill(id..id + 1);
        chain.replace_machine(id);
        chain.start(id..id + 1);
        chain.votes_in(0, chain.all());
    }
    chain.kill(chain.all());
    chain.each(chain.all(), "rm -r v#/data/shares");
    chain.each(1..4, "rm v#/data/history");
    chain.start(chain.all());
    chain.votes_in(0, chain.all());

    chain.propose("--protocol 3", chain.all());
    chain.folder.fails(&chain.enactment(), &["could never change", "\"v1\"", "restore"]);
    eventually("it misses the blocks", || chain.status(0)["lacking"]["stuck"].as_u64() > Some(0));
    assert_eq!(chain.status(0)["lacks_history"], false);
    let alone = format!("enact proposal.json approvals --api 127.0.0.1:{}", chain.port(0));
    chain.folder.fails(&alone, &["could never change", "\"v0\"", "restore"]);
    chain.folder.ok(&Chain::on(1, &format!("restore --from 127.0.0.1:{}", chain.port(4))));
    eventually("another has the history", || chain.status(1)["lacks_history"] == false);
    chain.enact();
}

/// Those of the blocks 7 to 9, and 16 to 18.
fn lose_two_volumes(chain: &mut Chain) {
    chain.kill(chain.all());
    chain.each(chain.all(), "rm v#/data/shares/000000/00000000[25]");
    chain.start(chain.all());
    chain.goes_on();
}

fn move_to_a_new_disk(chain: &mut Chain, id: u16, epoch: u64) {
    chain.kill(id..id + 1);
    chain.each(id..id + 1, "find v#/data -mindepth 1 -maxdepth 1 ! -name shares -exec rm -r {} +");
    chain.start(id..id + 1);
    chain.votes_in(epoch, chain.all());
    assert!(chain.metric(id, "snapshots_joined_total") > 0.);
}

/// All have dropped the blocks from before a change of stake, which a root covers.
fn with_a_sharded_epoch() -> Chain {
    let mut chain = Chain::prepare_with(&[25; 4], 0, "--replay-window 12");
    chain.all().for_each(|id| chain.keep_few_blocks(id));
    chain.launch();
    eventually("a few volumes", || chain.height(0) > Some(30));
    chain.propose("--stake v0=26", chain.all());
    let boundary = chain.enact();
    chain.votes_in(1, chain.all());
    eventually("all drop the first epoch", || {
        chain.all().all(|id| chain.metric(id, "first_whole_height") > boundary as f64)
    });
    chain
}

#[test]
fn a_new_disk_gets_the_paths_above_a_lost_first_volume() {
    let mut chain = with_a_sharded_epoch();
    chain.kill(chain.all());
    chain.each(chain.all(), "rm v#/data/shares/000000/000000000");
    chain.start(chain.all());
    chain.goes_on();
    move_to_a_new_disk(&mut chain, 0, 1);
    let proof = chain.path_in(0, "/v1/history/6", "");
    assert!(proof.header.height == 6 && proof.verify(&chain.as_read()).is_ok());
}

/// Every file of two volumes is lost after a change of stake, and then all move to new disks with their shares.
#[test]
fn lost_volumes_hide_no_earlier_one_from_validators_that_have_joined_by_snapshots() {
    let mut chain = with_a_sharded_epoch();
    // Each is in the volume below a lost one.
    let intact = [6, 15].map(|height| (height, chain.header(0, height)));
    let all_give_them = |chain: &Chain| {
        for (height, header) in &intact {
            chain.all().for_each(|id| assert_eq!(chain.header(id, *height), *header));
        }
    };
    lose_two_volumes(&mut chain);

    for id in chain.all() {
        move_to_a_new_disk(&mut chain, id, 1);
        // Below both gaps, between them, and above.
        for height in [2, 6, 10, 13, 19] {
            let proof = chain.path_in(id, &format!("/v1/history/{height}"), "");
            assert!(proof.header.height == height && proof.verify(&chain.as_read()).is_ok());
        }
        all_give_them(&chain);
    }

    // So nobody has tied them, as in folders that have leapt under release 0.4.0.
    chain.kill(chain.all());
    chain.each(chain.all(), "rm v#/data/history");
    chain.start(chain.all());
    all_give_them(&chain);
}

/// A known issue. No root covers the lost volumes while the old disks are there, so no path can take their nodes along.
#[test]
#[should_panic(expected = "the intact block has no path")]
fn a_block_below_a_lost_volume_has_a_path_though_all_have_leapt_before_the_first_root() {
    let mut chain = Chain::prepare_with(&[25; 4], 0, "--replay-window 12");
    chain.all().for_each(|id| chain.keep_few_blocks(id));
    chain.launch();
    eventually("all drop them", || chain.all().all(|id| chain.metric(id, "first_whole_height") > 30.));
    let header = chain.header(0, 2);
    lose_two_volumes(&mut chain);
    for id in chain.all() {
        move_to_a_new_disk(&mut chain, id, 0);
        eventually("it has the peaks", || chain.status(id)["lacks_history"] == false);
    }
    chain.propose("--stake v0=26", chain.all());
    chain.enact();
    chain.votes_in(1, chain.all());
    assert_eq!(chain.header(0, 2), header, "far worse than is known: the block itself is hidden");
    std::thread::sleep(std::time::Duration::from_secs(10));
    assert!(chain.answer(0, "/v1/history/2")["header"] == header, "the intact block has no path");
}
