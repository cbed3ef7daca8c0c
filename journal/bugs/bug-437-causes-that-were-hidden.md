# 437 to 440. Four failures in containers and on other kernels that named no cause

**Found** on `0d26b7ed` by a model that tried other projects' bug reports on this one, and wrote none of its code.

| | how it showed | cause | fix | test |
|---|---|---|---|---|
| 437 | As a container's first process, `watch` and `init` ignored SIGTERM | The kernel gives process 1 no default action | As process 1, every command with no handler of its own ends with 128 and the signal's number | `watch_ends_on_either_signal_as_the_first_process` |
| 438 | `confirm` on a container's host said that no validator was running | An abstract socket belongs to a network namespace | If `/proc/locks` shows the folder's lock, the error says so, and to run it in the container | `confirm_from_another_network_…` |
| 439 | A mistyped `SSL_CERT_FILE`, or a public node beside a private authority, gave only "UnknownIssuer" | The variable replaces the system's authorities, and its errors were dropped | The error says that, how many the file gave, and why it could not be read | `a_refused_certificate_comes_with_…` |
| 440 | Among over 1,650 validators, on a kernel before 6.8, strangers got no socket of their own | The filter did not fit `net.core.optmem_max`, and the error was dropped | One warning names the setting, and the package raises it | `a_filter_that_the_kernel_refuses_is_reported` |

**Not chosen.** For 438, a socket in the data folder would reach across, but its path may be too long for one. For 439, to add the system's authorities would widen the trust of anyone who names a file in order to narrow it.
