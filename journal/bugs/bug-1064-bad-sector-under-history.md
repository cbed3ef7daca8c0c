# 1064. A bad sector under `history` was never mended

**Fixed. Found** in 0.4.0 by a model that tested the storage, and wrote none of it.

**How it showed.** One sector of the tree of history went bad. The validator could give no path for hundreds of blocks, even after a restart, and logged nothing.

**Cause.** A node is 41 bytes. To change part of a page the kernel must read the rest, so each write failed, and the error was ignored.

**Fix.** The file is written as `heights` is: if a write fails on a bad sector, the whole page is written, with a warning. The page's other nodes are then filled in like any hole. It costs nothing on a sound disk.

**Test.** `a_bad_sector_under_the_tree_of_history_is_written_over`, in [`history.rs`](../../crates/store/tests/store/history.rs).
