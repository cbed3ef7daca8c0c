//! One page of a register says whether a block holds a transfer.

use std::sync::LazyLock;

use tidewater_chain::ProofError::{BrokenChain, WrongPage};
use tidewater_chain::*;

use crate::fixture::*;

/// The child of the last of [`BLOCKS`]. Its register has three pages.
pub(crate) static LONG: LazyLock<Block> = LazyLock::new(|| holding(35));

fn holding(count: u128) -> Block {
    let transfers = (0..count).map(|reference| TEST.transfer(0, 1, 1, reference, 200)).collect();
    let (body, parent) = (Body::from(&Batch::new(&chain().id(), transfers)), BLOCKS[2].header());
    Block::seal_at(&chain().id(), 6, parent, chain().time_after(parent, 6, 1_800_000_002_400), 1, body)
}

fn excerpt(block: &Block, id: &TransferId) -> Excerpt {
    block.register().excerpt(*block.header(), id)
}

/// An id whose fingerprint comes right after that of `id`.
fn just_after(id: &TransferId) -> TransferId {
    let next = u128::from_be_bytes(Fingerprint::from(id).0) + 1;
    edited(id, |id| id.0[..16].copy_from_slice(&next.to_be_bytes()))
}

pub(crate) fn cases() -> Vec<Case<(BlockId, TransferId, Excerpt), bool>> {
    let ids = edited(&LONG.body().ids().to_vec(), |ids| ids.sort());
    let truly = |block: &Block, id| (block.id(), id, excerpt(block, &id));
    let by_the_page_of = |id, other| (LONG.id(), id, excerpt(&LONG, &other));
    let forged = |edit: fn(&mut Excerpt)| (LONG.id(), ids[20], edited(&excerpt(&LONG, &ids[20]), edit));
    vec![
        ("a transfer that is there", truly(&LONG, ids[20]), Ok(true)),
        ("the first of a page", truly(&LONG, ids[16]), Ok(true)),
        ("the same, as the last of the page before", by_the_page_of(ids[16], ids[0]), Ok(true)),
        ("between two of a page", truly(&LONG, just_after(&ids[20])), Ok(false)),
        ("just before a page", truly(&LONG, just_after(&ids[15])), Ok(false)),
        ("below all", truly(&LONG, Hash::ZERO), Ok(false)),
        ("above all", truly(&LONG, Hash([0xff; 32])), Ok(false)),
        ("a register of one page", truly(&BLOCKS[0], ids[0]), Ok(false)),
        ("an empty block", truly(&BLOCKS[1], ids[0]), Ok(false)),
        ("the page before its own", by_the_page_of(ids[17], ids[0]), Err(WrongPage)),
        ("the page after its own", by_the_page_of(ids[31], ids[34]), Err(WrongPage)),
        (
            "a page with it left out",
            forged(|it| it.page = [&it.page[..4], &it.page[5..]].concat()),
            Err(WrongPage),
        ),
        ("an empty page", forged(|it| it.page.clear()), Err(WrongPage)),
        ("a page out of its place", forged(|it| it.index = 2), Err(WrongPage)),
        ("a short path", forged(|it| it.path.truncate(1)), Err(WrongPage)),
        ("a header that says it is empty", forged(|it| it.header.transfers = 0), Err(BrokenChain)),
        ("another block's page", (LONG.id(), ids[0], excerpt(&BLOCKS[0], &ids[0])), Err(BrokenChain)),
    ]
}

#[test]
fn excerpts_get_their_verdicts() {
    check(cases(), |(block, id, excerpt)| excerpt.lists(&chain().id(), block, &id));
}

#[test]
fn no_page_denies_a_transfer_of_its_block_and_one_denies_any_other() {
    for block in (0..=50).map(holding) {
        let ids = block.body().ids();
        let lists = |id, page_of| excerpt(&block, &page_of).lists(&chain().id(), block.id(), &id);
        for id in ids {
            assert_eq!(lists(*id, *id), Ok(true));
            assert!(ids.iter().all(|other| lists(*id, *other) != Ok(false)));
        }
        for absent in ids.iter().map(just_after).chain([Hash::ZERO]) {
            assert_eq!(lists(absent, absent), Ok(false));
        }
    }
}

#[test]
fn a_header_with_a_register_that_hides_a_transfer_is_not_its_blocks() {
    let hiding = Header { register: Register::new(&LONG.body().ids()[1..]).root(), ..*LONG.header() };
    assert_eq!(Block::join(&chain().id(), hiding, LONG.body().clone()), None);
}

#[test]
fn the_register_of_the_largest_block_shows_what_it_holds_and_what_it_does_not() {
    let ids = Vec::from_iter((0..MAX_BLOCK_LIMIT + 100).map(|number| Hash::of(&[&number.to_le_bytes()])));
    let register = Register::new(&ids[..MAX_BLOCK_LIMIT]);
    let header = Header { transfers: MAX_BLOCK_LIMIT as u32, register: register.root(), ..Header::GENESIS };
    for (place, id) in ids.iter().enumerate().skip(MAX_BLOCK_LIMIT - 100) {
        let is_listed = register.excerpt(header, id).lists(&Hash::ZERO, header.id(&Hash::ZERO), id);
        assert_eq!(is_listed.ok(), Some(place < MAX_BLOCK_LIMIT));
    }
}
