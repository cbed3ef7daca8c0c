# 438. `confirm` on a container's host said that no validator was running

**Found** on `0d26b7ed` by a model that tried other projects' bug reports on this one, and wrote none of its code.

**How it showed.** A validator ran in a container and waited for `confirm`. Run on the host with the same data folder, the command said that none was running.

**The cause.** It reaches the validator by an abstract socket, which belongs to a network namespace.

**The fix.** If `/proc/locks` shows the folder's lock, the error says so, and to run the command in the container.

**Not chosen.** A socket in the data folder would reach across, but its path may be too long for one.

**The test** is `confirm_from_another_network_…`.
