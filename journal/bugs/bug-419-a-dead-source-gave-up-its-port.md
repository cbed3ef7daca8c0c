# 419. A test's dead source gave up its port

**Who found it.** `./test`, in which `an_empty_disk_does_not_serve_on_the_word_of_a_stale_source` failed once: its follower never stood at height 3.

**The likely cause.** A dead source was a port that had been bound and closed. Dozens of tests serve the same chain beside it on ports that the kernel picks, and an honest source on that port takes the follower to height 20. The run kept no status, so this is by reading alone.

**The fix.** A dead source keeps its port, and does not listen. It refuses connections as before.

**The cost.** None.
