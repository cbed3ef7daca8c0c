# 905. A failed `export` left its proof behind

If the balances could not be written, the next run refused the proof's name as taken. With one name for both, the proof was left under the name of the balances. It was found by a model that tested the operators' commands, and wrote none of them, in an attack on [841](bug-841-an-exports-proof.md).
The same attack saw `succeed` read a file of any size into memory.

**The fix.** A failed export removes its proof, and one name for both is refused. A file of over 64 MB is refused unread where an entry, a proposal, a testament or a transfer is expected. A pipe or a device has no size, and is still read to its end.

**The tests** are `an_export_that_fails_…` and `a_huge_file_among_the_testaments_…`. Both failed before.
