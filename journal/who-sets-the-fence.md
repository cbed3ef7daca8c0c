# Whose answers set a fence

*Partly replaced:* when a log is trusted now hangs on [its anchor](bugs/bug-01-restored-disks.md).

**The problem.** A validator counted its own stake towards the 60% of answers whenever the others fell short for 600 ms. With
19% lying, a wiped 2% took its fence from a stalled 40%, the liar and itself, voted twice, and honest validators finalized
different blocks (`sim/attacks/empty_disk.rs`). The same script forks the chain with a damaged log, with a log that has been
shown to be old, and with an empty 1% that is answered by an old 1%. All four ran in the simulator.

We had known: the model check had a test that the fence *fails* there, and the oracle excused any lost disk once liars and the
forgetful held over a fifth. But the promises count no empty disk as Byzantine, and we tell operators to use one.

| option | why not |
|---|---|
| count our own stake only with a log | Leaves the old answerer, and a log that is shown to be old after the fence is set. |
| count only voters, and nothing else | Safe. But with 27% restarting, a liar with 19% that votes and never answers keeps it out for ever. |
| a block that holds a fresh nonce | Needs no answers, but adds a kind of transaction. Not built. |
| **count only voters; if too few answer, that is trusting the log** | One more byte in an answer. A validator with no log can be kept out while over 20% is away. |

The model now lets all the honest stake lose its disks, and the fence holds. It fails with either of the old ways to count.

**What we got wrong.** We first let a validator with no log serve clients on anybody's answers. In the fourth attack it then
answered at height 31, having announced 98. It now waits for its fence's answers there too.

## Two seeds with old disks

Both failed on e9ce567, of 200,000. `sim/attacks/old_disk.rs` has a directed test for each.

- **7700077820, a vote for two blocks.** The oracle was wrong. All had lost power, so nobody held the lost vote: the risk that
  remains. The oracle excused the second vote, and then judged the final vote that followed by the first block.
- **7700104433, a log trusted though a peer "held" its lost votes.** Both were wrong. The peer had heard them, and had dropped
  them as the chain skipped on for 200 slots; the oracle took heard for held. But the validator resumed from its last final slot,
  where no peer could have shown it anything. It now resumes only where peers keep votes, and they search all that they keep.
