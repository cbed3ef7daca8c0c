# 402. A forked child kept a lock that its parent had closed

**Who found it.** CI, which failed once in `steps_from_before_and_after_a_restore_are_not_read_as_one_journal`: "another `tidewater pay` is using" a journal that the test had just closed.

**How it showed.** We ran that test beside those of the console, which start child processes, on 32 threads. It failed in 1 run of 150.

**The cause.** A lock belongs to the open file, and a fork shares that. So a child that any thread starts holds all locks until it runs its program, though the parent has closed them.
The store had met this twice, and unlocked by hand in two places. Seven others only closed. One of them is the client's memory of epochs: a Python program that forks a worker just then could save no epochs for as long as the worker lives. That is by reading.

**The fix.** All take `tidewater_lock::Locked`, which unlocks when it is dropped. `clippy.toml` forbids `File::lock` and `File::try_lock` elsewhere.

**The test.** `a_lock_ends_though_a_child_process_still_shares_its_descriptor` fails without the unlock.

**The cost.** One system call for each lock.
