# 1143. A job's second export was refused

A job ran `export balances.csv --proof last-block.json`, as the guide of 0.4.0 says, and moved those two files away. From its second run on it got "last-block.json.epochs exists already". It was found by a model that tried to break the fix of 1001, and wrote none of the code. No release had it.

**The cause.** [The fix of 1062](bug-1062-an-export-could-not-be-used.md) writes a third file, of which such a job knows nothing, and `export` replaced no file.

**The fix.** The proof must still be absent, and then an epochs file of the same chain beside it is replaced. Any other file there is left alone, and is refused only if the epochs are needed. It costs one read of that file.

**The test** is `an_export_replaces_the_epochs_that_an_earlier_one_left_behind_and_no_other_file`, in `crates/cli/tests/program/committee/succession.rs`.
