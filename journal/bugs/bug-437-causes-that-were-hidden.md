# 437. As a first process, `watch` and `init` ignored SIGTERM

**Found** on `0d26b7ed` by a model that tried other projects' bug reports on this one, and wrote none of its code.

**How it showed.** As a container's first process, neither ended on that signal.

**The cause.** The kernel gives process 1 no default action.

**The fix.** As process 1, every command with no handler of its own ends with 128 and the signal's number.

**The test** is `watch_ends_on_either_signal_as_the_first_process`.
