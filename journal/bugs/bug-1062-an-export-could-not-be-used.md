# 1062. `genesis` refused an export, its proof could not be checked, and a read-only folder could not be read

These were found by two models, one that tested the operator's tools and one that followed users' reports. Neither wrote the code.

| what happened | the cause | the fix |
|---|---|---|
| A read-only folder was refused | It was opened as at a start | That of [1010](bug-1010-export-hid-damage.md) |
| After a change, nothing offline could check the proof | No epochs were written | `--proof FILE` also writes `FILE.epochs`, up to the block's own epoch, and prints the command that checks it |
| `genesis` refused an address that no key has | Anyone can pay one | Those are comments, and are counted |

`verify` does not take that file unasked. Whoever brings a proof could otherwise bring epochs that leave out a retirement. So with a later `epochs.bin` beside the genesis, it still needs `--epochs`.

**Still open:** `genesis` refuses a fee account below the least balance, which the running chain allows. To exempt it changes which genesis is valid, and was not tried. `export` prints the greatest `--least-balance` that passes.

**The cost** is one check of a curve point for each account, on all cores. On four busy cores, an export of 300,000 accounts took 1.0 to 1.1 s, against 0.6 s before, with the same file. One of a single account takes 0.01 s, as before.

**The tests** are `in_a_stall_during_a_change_…`, `an_export_lists_an_address_that_no_key_has_…`, and `an_export_opens_a_chain_with_the_old_flags_…`, which is expected to fail.
