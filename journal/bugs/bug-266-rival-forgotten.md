# 266. A reader that had seen a rival went on accepting receipts

**How it showed.** After a rival change was reported, `chain.verify`, `verifyReceipt` and the next `tidewater verify` accepted the first history's receipt. A model that tested the clients, and wrote none of them, found it.

**The cause.** The rival was kept by the part that fetches epochs, and offline checks did not ask it. A rival in a file went around that part.

**The fix.** The chain keeps the rival, and no certificate, snapshot or evidence passes after it. Files go through `Epochs::read`, which saves it. If the proof cannot be saved, an empty `.rival` file stops the next run.

**The test.** `a_chain_that_was_shown_a_rival_change_verifies_no_receipt`, its TypeScript twin, and `a_rival_change_in_a_file_stops_later_runs_…` failed before.

**The cost.** One more load from memory for each certificate.

**A wrong guess.** The plan was to set it in `add_epoch`. But validators use that too, so retired keys could have stopped the chain. A validator that asks sources calls `outlive_rivals`.

**A folder in which no file can be made** remembered nothing. The empty file then goes to the temporary folder, and counts only if it is this user's. `a_rival_change_stops_later_readers_…` was an expected failure. To refuse such a folder from the start would stop every payer whose home is read-only.

**What remains.** A reader that keeps no file anywhere is a new reader at each run. Rust's bare `Chain::extend` only returns the error.

**The run that finds the rival.** A model that tested the clients, and wrote none of them, had `tidewater epochs` say "Verified" in 8 of 10 runs that met two rival changes. `sync_epochs` took the quicker node's answer, and the command ignored the failure of its next call. Both now fail. `the_quicker_of_two_rivals_…` fails without the first.
