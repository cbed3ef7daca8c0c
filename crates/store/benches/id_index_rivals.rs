//! The id index on fjall and on redb, fed as the store feeds its own runs: a million ids at a time, sorted.
//!
//! `cargo bench -p tidewater-store --bench id_index_rivals -- fjall|redb BATCHES`

use std::time::{Duration, Instant};

use redb::ReadableDatabase;
use xxhash_rust::xxh3::xxh3_64;

const BATCH: u64 = 1 << 20;
const TABLE: redb::TableDefinition<u64, u32> = redb::TableDefinition::new("ids");

fn key(number: u64) -> u64 {
    xxh3_64(&number.to_le_bytes())
}

fn batch(batch: u64) -> Vec<(u64, u32)> {
    let mut items: Vec<_> =
        (batch * BATCH..(batch + 1) * BATCH).map(|n| (key(n), (n / 24_000) as u32)).collect();
    items.sort_unstable();
    items
}

fn measure(batches: u64, insert: impl Fn(Vec<(u64, u32)>), contains: impl Fn(u64) -> bool) {
    let start = Instant::now();
    (0..batches).for_each(|number| insert(batch(number)));
    println!("wall: {:.2?}", start.elapsed());
    std::thread::sleep(Duration::from_secs(8));
    let read = |file| std::fs::read_to_string(file).unwrap();
    let ticks: f64 = read("/proc/self/stat").split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum();
    println!("processor: {:.2} s", ticks / 100.0);
    let lines = read("/proc/self/io") + &read("/proc/self/status");
    lines
        .lines()
        .filter(|line| ["wchar", "VmHWM", "Threads"].iter().any(|name| line.starts_with(name)))
        .for_each(|line| println!("{line}"));
    for (name, offset) in [("present", 0), ("absent", batches * BATCH)] {
        let start = Instant::now();
        (0..10_000)
            .for_each(|n| assert_eq!(contains(key(offset + n * 7919 % (batches * BATCH))), offset == 0));
        println!("look-up, {name}: mean {:.2?}", start.elapsed() / 10_000);
    }
}

fn main() {
    let dir = tempfile::tempdir().unwrap();
    let batches = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(4);
    if std::env::args().any(|argument| argument == "redb") {
        let db = redb::Builder::new().set_cache_size(32 << 20).create(dir.path().join("ids")).unwrap();
        let insert = |items: Vec<(u64, u32)>| {
            let transaction = db.begin_write().unwrap();
            let mut table = transaction.open_table(TABLE).unwrap();
            items.into_iter().for_each(|(key, height)| drop(table.insert(key, height).unwrap()));
            drop(table);
            transaction.commit().unwrap();
        };
        let contains = |key| db.begin_read().unwrap().open_table(TABLE).unwrap().get(key).unwrap().is_some();
        measure(batches, insert, contains);
    } else {
        let db = fjall::Database::builder(dir.path()).worker_threads(1).open().unwrap();
        let ids = db.keyspace("ids", fjall::KeyspaceCreateOptions::default).unwrap();
        let insert = |items: Vec<(u64, u32)>| {
            let mut ingestion = ids.start_ingestion().unwrap();
            items
                .into_iter()
                .for_each(|(key, height)| ingestion.write(key.to_be_bytes(), height.to_be_bytes()).unwrap());
            ingestion.finish().unwrap();
        };
        measure(batches, insert, |key| ids.get(key.to_be_bytes()).unwrap().is_some());
    }
}
