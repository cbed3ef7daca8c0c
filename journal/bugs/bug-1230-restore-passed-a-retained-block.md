# 1230. `restore` said "needs no block" of a lost block that the log should have had

**Fixed. Found** by a model that tried to break the fix of [1116](bug-1116-restore-done-before-the-check.md), and wrote none of the code.

**How it showed.** Every validator had lost `shares/`, and a retained block was damaged in its log. Soon after the start, `restore` ended with 0 and restored nothing. The block stayed lost until a second run.

**Cause.** A retained volume is wanted only once its share could not be made. One that was yet to be tried counted as known to need nothing.

**Fix.** The validator says that it knows all that it lacks only once it has tried each retained volume, but for the one that has just ended.

**Cost.** While it codes its log again, `restore` brings what is known to be lacking, and then ends with the error that says to run it again.

**Test.** `…_before_it_has_tried_its_retained_volumes`, in [`losses.rs`](../../crates/archive/tests/archive/losses.rs), fails without the fix.
