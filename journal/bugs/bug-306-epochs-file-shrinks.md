# 306. An epochs file could shrink

**How it showed.** Of two runs of `tidewater epochs`, the one at a cut-off node replaced the other's file with a shorter one. A flipped bit in the remembered epochs made it blame a file that did not exist. A model that tested the clients, and wrote none of them, found it.

**The cause.** It read the file at its start, and replaced it at its end. Only the last remembered change's signatures are checked, and a change's hash does not cover them.

**The fix.** It locks the folder, and reads the file again before it writes. The error names the remembered file.

**The test.** `a_run_that_knows_fewer_epochs_does_not_shrink_the_file` tests the new function. The message has no test.

**The cost.** None.

**Other commands did not notice a damaged earlier signature.** A checksum now lies beside the file, and a file that does not match it has every signature checked. So has one of 0.2.0, once. `a_damaged_earlier_signature_…` was an expected failure.
