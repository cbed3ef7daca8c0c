use tidewater_rotor::BlockRequest;

use super::*;
use crate::Message;
use crate::repair::Repair;
use crate::testing::Bench;

#[test]
fn one_request_brings_a_run_of_ancestors_and_only_wanted_ones_are_taken() {
    let (mut server, mut asker) = (Bench::new(&[1; 4]), Bench::new(&[1; 4]));
    let (chain_id, mut top) = (server.cx.chain.id(), *server.blocks.ledger().tip());
    for slot in 1..=20 {
        let block = Arc::new(Block::seal(&chain_id, slot, &top, 1, Body::default()));
        top = *block.header();
        server.blocks.held.hold(block, Standing::Signed);
    }
    let request = BlockRequest::Header(top.id(&chain_id));
    Repair::new(&server.cx).serve_block(&mut server.cx, &server.blocks, 1, request);
    let [_, Message::Block(ancestors)] = &server.sent()[..] else { panic!("a header, and its ancestors") };

    assert!(!asker.blocks.on_reply(&mut asker.cx, 1, ancestors.clone()));
    asker.blocks.on_certified(Claim::Notar(top.parent));
    assert!(asker.blocks.on_reply(&mut asker.cx, 1, ancestors.clone()));
    let held = (1..=20).filter(|&slot| asker.blocks.held().in_slot(slot).next().is_some());
    assert_eq!(Vec::from_iter(held), Vec::from_iter(9..=19));
}
