# The log: a short sync before each vote

A notar vote waits until its block is on the disk. What counts is the time from the block's last part to the end of
the sync.

Figures are from `cargo bench -p tidewater-store -- live 16 ACCOUNTS BLOCKS`: 16 stores on one virtual ext4 disk, each
writing a full block in 16 parts every 400 ms, all in step. It ran on a shared, busy 32-core Xeon, and others were
building on the same disk. The variants are in 35684fd.

## When to write back, and whether to preallocate

100,000 accounts, 50 blocks a run. Runs alternated.

| | p50 of each run, ms | p99 of each run, ms |
|---|---|---|
| leave it all to the sync | 35, 30 | 48, 43 |
| `sync_file_range` after each part (chosen) | 4.0, 3.4, 3.1, 3.1, 3.3, 3.2 | 102, 57, 11, 9, 4, 10 |
| that, and `fallocate` 16 MB ahead | 4.5, 3.0, 2.9, 2.8, 3.0, 3.0 | 218, 4, 6, 4, 11, 4 |

Early write-back cuts the median tenfold. Preallocation gains about 0.3 ms, and had the lower p99 in four pairs of six.
It was left out. The gain is small, 1,200 validators on one machine would reserve 19 GB, and a file's length would no
longer show that it had been cut short. The long tails came in the first runs, with or without preallocation. Their
cause was not found.

## Pacing checkpoints

10 million accounts, 110 blocks, so each store writes one checkpoint of 80 MB. Both sides are staggered.

| | p50, ms | p99, ms | worst, ms |
|---|---|---|---|
| steps of 512 KB at 32 MB/s (chosen) | 4.0, 3.2 | 169, 33 | 176, 58 |
| all at once | 4.0, 4.2 | 24, 179 | 158, 229 |

This does not tell them apart: the noise is larger than any difference. Pacing stays because it bounds what a sync can
queue behind. It needs measuring again on a quiet disk.

## Telling a torn tail from damage

A crash can keep later pages and lose earlier ones, so a sound frame after a hole proves nothing. Each frame therefore
says how far the log had been synced. That leaves the last sync, which holds the newest vote, with no witness. A small
file, written after each sync and never synced itself, is that witness, and costs no second sync.

The tests that cut and flip each byte found two mistakes. Missing bytes were read as zeros, so a frame that had lost
only trailing zeros passed for whole. And a log cut short inside its last frame kept its fence, though nothing shows how
far it had once gone on.

## Restart

After 1,400 full blocks on a million accounts (5.4 GB of log, in the page cache), a restart took 1.8 s. The replay
window is read back from the last 256 blocks. Keeping it in each checkpoint would add about 100 MB to each. The price is
that damage to one of those blocks sends the restart back to an older checkpoint.

## Pages that cannot be read

We had thought of damage as wrong bytes, but a drive more often refuses to give any. One such page in the newest checkpoint failed every
start, and one in an old block was an error that named no block to fetch.

Ending the read at the bad page would have been the smaller change, but the search for the next frame would then pass over sound ones.
So the read is tried again page by page, and a bad page comes as zeros. That repeats no old mistake: a file that ends early still reads short.

Reading was half of it. To write part of a page the kernel reads the rest, so a bad page in `synced`, in `heights` or at the log's end
would still have stopped every start. Such a write is now made again as whole pages. The tests stand in for the C library's calls and
behave in that way. No failing drive was tried.
