# The id index: sorted runs

A client may ask for any transfer by id, however old. Ids are random, and come at 60,000 a second, or 300,000 while
catching up. The index must cost a small part of a core and leave the disk to the log.

Each candidate took 33.6 million ids (nine minutes of full blocks) with short keys, about a million at a time. fjall 3
got them by sorted bulk ingestion, with its defaults and one worker. redb 3 got them sorted, one transaction for each
million, with a cache of 32 MB. That benchmark is in aa0f605. The runs were measured inside the whole store, by
`cargo bench -p tidewater-store -- catch-up 1000000 1400`. All three ran once, at the same time, on a shared, busy
32-core Xeon, with their files in the page cache.

| | processor | at 60,000/s | written | look-up, present / absent |
|---|---|---|---|---|
| redb | 86 s | 15% of a core | 19 GB | 15 / 6 µs (mean) |
| fjall | 31 s | 5% | 1.1 GB | 2.2 / 1.2 ms (mean) |
| sorted runs (chosen) | 7.4 s | 1.3% | not counted; 403 MB of keys, each written two or three times | 0.10 / 0.10 ms (median) |

The figure for runs includes the ledger's checkpoints. It leaves out hashing each id on the log's thread, and the end of
one merge that was under way at the close. The store as a whole took in over 400,000 ids a second.

A B-tree rewrites nearly every leaf for each batch of random keys, and that grows with the tree: redb wrote more than
three times as much as the log itself. fjall would do. Its slow look-ups were not looked into, and tuning may well cure
them. But its writes cannot be paced from outside, and it keeps a thread in each validator.

The job is narrow enough to need neither. Nothing is ever deleted or changed. Keys are uniform, so a search
interpolates, and needs no filter or index in memory. The final chain never changes, so a run is never wrong after a
crash, and needs no log of its own. A key is 48 bits of a salted hash. Each hit is checked against the transfer in the
log, so answers are exact at 12 bytes an id.

The price: a miss reads a few pages from every run, and there can be some dozens. That was not measured on a cold disk.
