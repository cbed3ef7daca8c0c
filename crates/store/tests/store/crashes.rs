//! Whatever becomes of the bytes after the last sync, those before it count, and nothing looks like damage.

use std::fs;

use tidewater_chain::Record;

use crate::world::{Backup, World, append};

#[test]
fn a_tail_torn_anywhere_is_cut_off_at_a_record() {
    let world = World::new(2, 2);
    let mut store = world.open();
    world.advance(&mut store, 1);
    let mut ends = vec![world.log_bytes()];
    for record in world.records(2) {
        append(&mut store, &[record]);
        ends.push(world.log_bytes());
    }
    drop(store);
    let (backup, log) = (Backup::of(&world, &["synced", "heights"]), fs::read(world.segment()).unwrap());

    for tear in ends[0]..log.len() {
        // Either the file ends here, or one byte is wrong and the later records did reach the disk.
        let holed = [&log[..tear], &[!log[tear]], &log[tear + 1..]].concat();
        backup.restore();
        fs::write(world.segment(), if tear % 2 == 0 { &log[..tear] } else { &holed }).unwrap();
        let store = world.open();
        let whole_records = ends.partition_point(|&end| end <= tear) - 1;
        assert_eq!(world.log_bytes(), ends[whole_records]);
        assert_eq!(store.recovered.fence, Some(0));
        assert_eq!(store.recovered.blocks.len(), usize::from(whole_records >= 3));
        assert_eq!(store.recovered.votes.len(), 1 + usize::from(whole_records >= 4));
        world.check(&store, 1);
    }
}

#[test]
fn records_that_were_cut_off_do_not_come_back_behind_new_ones() {
    let world = World::new(1, 1);
    let mut store = world.open();
    let start = world.log_bytes();
    append(&mut store, &[Record::Leading(4), Record::Leading(800)]);
    drop(store);
    crate::world::flip(&world.segment(), start);
    append(&mut world.open(), &[Record::Leading(8)]);
    assert_eq!(world.open().recovered.led, 8);
}

#[test]
fn indexes_that_ran_ahead_of_the_log_say_nothing_of_what_it_lost() {
    let world = World::new(60, 3);
    world.checkpoint_at(10);
    world.advance(&mut world.open(), 21);
    let backup = Backup::of(&world, &["synced", "log/00000000"]);
    world.advance(&mut world.open(), 60);
    backup.restore();
    let mut store = world.open();
    assert_eq!(store.recovered.fence, Some(0));
    world.check(&store, 21);
    world.advance(&mut store, 60);
    world.check(&store, 60);
}

#[test]
fn a_crash_before_the_watermark_or_any_index_was_written_loses_nothing() {
    let world = World::new(30, 3);
    let backup = Backup::of(&world, &["synced", "heights"]);
    world.advance(&mut world.open(), 30);
    backup.restore();
    fs::remove_dir_all(world.path("ids")).unwrap();
    let store = world.open();
    assert_eq!((store.recovered.fence, &store.recovered.votes), (Some(0), &vec![world.vote(30)]));
    world.check(&store, 30);
}
