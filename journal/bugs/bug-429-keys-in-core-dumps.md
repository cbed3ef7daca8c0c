# 429. A core dump had the secret keys

**Found** by a model that read what the code relies on, and wrote none of it.

**How it showed.** A validator that was started by hand aborted, as it does on any panic, and left a file with its three secrets. Only the shipped unit set a limit.

**The options.** A limit of 0 is ignored where the kernel pipes dumps to a handler. `MADV_DONTDUMP` on the keys' pages misses their copies on stacks and in the signing libraries. `PR_SET_DUMPABLE` covers all of it.

**The fix.** Every command sets that before it reads a file, and fails if it cannot. The price is that only root can attach a debugger or a profiler, and that a crash leaves only its message and backtrace.
The libraries do not set it, for the process is their user's. SECURITY.md says what to do there.

**Test.** `a_command_that_aborts_leaves_no_core_dump_for_a_key_to_be_in`.
