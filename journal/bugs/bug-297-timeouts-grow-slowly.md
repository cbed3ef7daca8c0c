# 297. Timeouts took minutes to outgrow a very slow network

This is one part of that bug. Its overloads stay in [the known issues](../../docs/known-issues.md#under-overload).

**Found** by the simulator, in seeds 1733591 and 1736321.

**How it showed.** Every datagram took up to 5 s, and nothing was final for over four minutes.

**Cause.** Deadlines allow for a measured queue of at most 1.2 s. Beyond that they grew by 5% for each lost window, and at such delays a window takes several seconds to skip.

**The fix.** While the measured queue is at that bound, they grow by four such steps at once, and so double in four windows in place of fifteen. Two fifths of the stake must be late for that, so liars cannot cause it. Prompt pings still end the stretch at once.

**Tests.** `timeouts_double_in_four_windows_if_…`, and seed 1736321, which was an expected failure. Any change shifts a seed, so we also played it under 16 timings. They failed without the fix, and all passed with it. They take too long for CI, which plays one.

**What it cost.** Timeouts can overshoot by 22% in place of 5%. It was not run on real processes.
