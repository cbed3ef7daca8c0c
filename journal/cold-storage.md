# Cold storage

**The problem.** If over 60% of the stake loses the same shares, and no sample has the volume, [its blocks are gone](bugs/bug-220-scrub-falls-behind.md). No code can mend that from inside. The only copy outside was a running follower, whose folder is an open log with indexes: no thing to put on tape, or to check without starting it.

**The choice.** `export-blocks` writes the client's checked block stream into a file for each 64 blocks. `check-blocks` checks the folder offline, and `restore --from-folder` hands its blocks to a validator, which checks them as it does any source's.

| question | chosen | instead of |
|---|---|---|
| Who writes | A command, against any node's API | A setting of the follower. That would need the follower to be there from the start, and a slow mount could hold it up |
| What | Whole blocks, in the stream's frames | The archive's shares, which take up to 2.84 times the room, and a committee to read |
| Size of a file | 64 blocks, so that nothing is ever appended, and a kill loses one file's work | Files of a fixed size, which need an index. At 400 ms there are 3,400 files a day, so a tape should take a subfolder as one `tar` |
| Progress | The files that are there | A cursor, which can disagree with them |
| Damage | A checksum, besides the proofs | The proofs alone, which cannot tell rot from forgery |
| Long proofs | Whole only in a file's last block | Whole in each. A stretch of 10,000 blocks with one certificate would take 7.5 GB, and now takes about 120 MB |
| Retired keys | The original certificates, and the links to later files | Paths to a root of history. Those do not exist yet when a block is exported, and a file never changes |
| Object stores | A folder, for the operator's own tool to copy | A client for each, with its credentials |

**Limits.**

- The last 63 blocks at most are in no file yet. Every validator has those whole.
- An export reads only the last file and the one before each gap. Rot elsewhere is found by `check-blocks`.
- A file is held in memory: 245 MB for 64 full blocks of the default size, and twice that while it is read.
- A folder whose last blocks are a retired committee's proves nothing by itself, and `check-blocks` fails. `restore` then needs the headers from there up to the validator's own, from nodes.
- `restore` needs a running validator. A folder does not start a chain anew.

**Tests.** `the_folder_brings_the_blocks_back_after_all_validators_have_lost_their_shares` runs four real validators, with a cut and a missing file on the way. [`cold/tests.rs`](../crates/cli/src/cold/tests.rs) has damaged, foreign and forged files, and retired keys.
`blocks_of_a_retired_key_are_exported_…` takes a real chain through a change of all its keys.

**Times,** of one run each, with the development build on two cores of a crowded machine. The source was one validator on loopback.

| input | size | export | export again | check | restore |
|---|---|---|---|---|---|
| 64 empty blocks | 20 kB | 0.11 s | | 0.09 s | |
| 192 blocks with 400,000 transfers | 64 MB | 2.2 s, of which 0.8 on the processor | 0.08 s | 0.55 s | 2.2 s |

The export ran at the source's default `api_blocks_mb_per_s`, 32, which is three times what full blocks add. A kill in the middle of a file left nothing of it.
