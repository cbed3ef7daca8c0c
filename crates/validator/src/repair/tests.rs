use tidewater_chain::Slot;

use super::*;
use crate::policy::repair::{LOADED_LIFE, MAX_LOADING};
use crate::testing::Bench;

/// Has final blocks up to a slot, all of them on its disk only.
struct Server(Bench, Repair);

impl Server {
    fn new(tip_slot: Slot) -> Self {
        let mut bench = Bench::new(&[1; 4]);
        bench.cx.tip_slot = tip_slot;
        let ours = Repair::new(&bench.cx);
        Self(bench, ours)
    }

    fn ask(&mut self, peer: ValidatorId, request: BlockRequest) -> Option<Message> {
        self.1.serve_block(&mut self.0.cx, &self.0.blocks, peer, request)
    }

    fn ask_for_header(&mut self, peer: ValidatorId, block: &Block) {
        self.ask(peer, BlockRequest::Header(block.id()));
    }

    /// How many reads of the disk were begun since the last call, and who was answered.
    fn work(&mut self) -> (usize, Vec<ValidatorId>) {
        let commands = self.0.commands();
        let answered = commands.iter().flat_map(|it| match it {
            Command::Send { to, .. } => to.as_slice(),
            _ => &[],
        });
        (commands.iter().filter(|it| matches!(it, Command::Load(_))).count(), answered.copied().collect())
    }
}

#[test]
fn one_read_serves_all_who_ask_until_nobody_has_for_a_while() {
    let mut server = Server::new(1);
    let block = server.0.empty_blocks(1).remove(0);
    [1, 2].into_iter().for_each(|peer| server.ask_for_header(peer, &block));
    assert_eq!(server.work(), (1, vec![]));
    server.1.on_loaded(
        &mut server.0.cx,
        &server.0.blocks,
        Query::Block(block.id()),
        Answer::Block(block.clone()),
    );
    server.ask_for_header(3, &block);
    assert_eq!(server.work(), (0, vec![1, 2, 3]));
    server.0.wait(LOADED_LIFE);
    server.1.tick(server.0.cx.now, 1.0);
    server.ask_for_header(3, &block);
    assert_eq!(server.work(), (1, vec![]));
}

#[test]
fn only_so_many_reads_are_under_way_and_one_that_fails_makes_room() {
    let tip_slot = 2 * MAX_LOADING as Slot;
    let mut server = Server::new(tip_slot);
    let blocks = server.0.empty_blocks(tip_slot + 1);
    server.ask_for_header(1, blocks.last().unwrap());
    assert_eq!(server.work(), (0, vec![]), "a block that is not final is not on the disk");
    blocks.iter().for_each(|block| server.ask_for_header(1, block));
    assert_eq!(server.work(), (MAX_LOADING, vec![]));
    server.1.on_loaded(&mut server.0.cx, &server.0.blocks, Query::Block(blocks[0].id()), Answer::Missing);
    server.1.on_loaded(
        &mut server.0.cx,
        &server.0.blocks,
        Query::Block(blocks[1].id()),
        Answer::Block(blocks[2].clone()),
    );
    blocks.iter().for_each(|block| server.ask_for_header(2, block));
    assert_eq!(server.work(), (2, vec![]));
}

#[test]
fn old_blocks_are_served_within_their_share_and_leave_the_rest_for_the_latest() {
    let mut server = Server::new(3);
    let [old, _, latest] = &server.0.empty_blocks(3)[..] else { panic!("three") };
    server.1.tick(Time::ZERO, 1.0 / 16.0);
    [old, latest].into_iter().for_each(|block| server.1.on_final(block.clone(), true));
    let mut served = |block: &Block| {
        let request = BlockRequest::Segment { block: block.id(), segment: 0, chunks: u32::MAX };
        (0..50).take_while(|_| server.ask(1, request).is_none()).count()
    };
    assert_eq!([served(old), served(latest)], [7, 50]);
    let demands = [(); 2].map(|()| server.1.take_demand(&server.0.cx).is_zero());
    assert_eq!(demands, [false, true]);
}

#[test]
fn a_header_brings_those_of_the_final_blocks_before_it_that_no_certificate_names() {
    let mut server = Server::new(5);
    let blocks = server.0.empty_blocks(5);
    blocks.iter().for_each(|block| server.1.on_final(block.clone(), [2, 5].contains(&block.id().slot)));
    server.ask_for_header(1, &blocks[4]);
    let ancestors = BlockReply::Ancestors(vec![*blocks[3].header(), *blocks[2].header()]);
    assert_eq!(server.0.sent(), [BlockReply::Header(*blocks[4].header()), ancestors].map(Message::Block));
}

#[test]
fn a_flooder_is_told_that_we_are_busy_while_others_are_served() {
    let mut server = Server::new(1);
    let block = server.0.empty_blocks(1).remove(0);
    server.1.on_final(block.clone(), true);
    let request = BlockRequest::Segment { block: block.id(), segment: 0, chunks: 1 };
    let refusal = (0..1_000).find_map(|_| server.ask(1, request));
    assert_eq!(refusal, Some(Message::Block(BlockReply::Busy { block: block.id(), segment: 0 })));
    server.work();
    [1, 2].into_iter().for_each(|peer| server.ask_for_header(peer, &block));
    assert_eq!(server.work(), (0, vec![2]));
}
