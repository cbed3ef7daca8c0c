# 1016. In a stall during a change, `testament` closed each survivor and `succeed` then refused

Half the stake was lost while a change of one stake was announced. It was suspected by a model that read the journal, and shown by another. Neither wrote the code. **The stall itself is still open.**

**The cause.** A succession needs a final block of the latest known epoch, and only `succeed` checked that.

**The fix so far.** `testament` closes nothing if its log has no final block of the latest epoch, or a vote or certificate for a block that would end it. A survivor that only lags gives `--behind`.
One log cannot show that the survivors are too few, or that another has seen an announcement. For those cases `testament --revoke` opens the epoch again.

**A way on.** Three were worked through on paper, and none was built:

| | what stands in the way |
|---|---|
| The succession voids the announced change | It is then that change's rival, which halts validators, followers and clients by design. The final reconfiguration block, and the snapshots since, name the void epoch. Every reader would need a rule by which a trusted hash overrides those |
| It follows the announced epoch, which stays empty | It would begin below that epoch's first height. Every reader refuses that, and finds an epoch by its height |
| The survivors pad the chain to the boundary, and one block beyond | That is up to 2,000 blocks that nobody certified, and an epoch's end with no proof. Readers and the archive have no rule for either |

None forks a chain of 0.4.0, for its programs stop at each. The first looks smallest. `export` and a new chain remain.

**The tests** are `in_a_stall_during_a_change_…`, and `survivors_take_over_a_chain_that_has_stopped_during_a_change`, which is expected to fail.
