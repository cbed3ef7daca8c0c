# The ledger: cache misses and pauses

The ledger runs on the thread that votes. At 60,000 transfers a second, each microsecond a transfer is 6% of that
thread, and any pause delays a vote.

Figures are from `cargo bench -p tidewater-ledger`: 10 million accounts, 600 full blocks, Zipf senders (0.6) and
receivers (1.1), each block on a parent that is not yet final. It ran on a shared, busy 32-core Xeon (load 14 to 31).
Ranges are over runs.

## Snapshots

A checkpoint needs the balances to hold still while another thread writes them.

| | snapshot and the next finalize, median / worst | memory |
|---|---|---|
| chunks of 4,096 balances, copied on write (c55e6c2) | 24 / 52 ms | 747 MB |
| shared cells, with old values saved for the snapshot | 6 to 9 / 10 ms | 671 MB |

A plain finalize takes 3 ms. Copy on write was the first guess, and it was wrong. One block changes tens of thousands
of accounts, scattered over 2,441 chunks, so the first block after a snapshot copies all 80 MB. Now the ledger saves
only the values that it overwrites. The writer copies the live cells on its own thread and puts those values back. That
copy is 80 MB more while a checkpoint is written, and is not in the table.

## Applying a transfer

| | a transfer |
|---|---|
| one by one (`apply`) | 1.2 to 1.7 µs |
| 64 at a time, touching their accounts first (`apply_all`) | 0.55 to 0.73 µs |
| finalize | 0.11 to 0.15 µs |
| start from genesis, one by one | 5.0 to 7.8 s in all |
| start from genesis, 64 at a time, with no atomic operation for each account | 1.8 to 2.2 s in all |

Reading an account is three cache misses in a row: the table's tag, its slot, and the address with the balance. In a
batch they overlap. Validators that receive a block use the batch. A leader still applies one by one, as it decides on
each transfer. Asking glibc for huge pages changed nothing that one run could show (1.60 against 1.55 µs).

## Growing without a pause

Tables are split into shards of unequal size, so that they do not all rehash in one block. The replay window keeps 16
bytes of each id, by expiry height, and frees a bounded amount with each block. Memory was flat from block 300 to 600.
The worst finalize was 4 to 6 ms in every run but one. That one had a single 116 ms, at a load of 22, and the same
program with the same seed did not show it again.

Not measured: growth by millions of new accounts, and a long chain of blocks that are not final. A look-up passes
through each such block that holds transfers.
