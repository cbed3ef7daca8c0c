# 447. Each devnet left its anchors behind

**Found** on `0d26b7ed` by a model that used the release, and wrote none of its code.

**How it showed.** They stayed in `/dev/shm` until a reboot.

**The cause.** An anchor is made to outlast its validator, and nothing removed a devnet's.

**The fix.** A devnet that stops removes them, unless a validator still has one locked.

**What it costs.** Each later start of a devnet is like one after a reboot, so it confirms its validators' disks. One that is started by hand after the devnet has stopped needs `tidewater confirm`. A devnet that is killed still leaves its anchors.

**Not chosen.** Each devnet could remove the anchors of those whose folders have gone. But it cannot see the folders of another mount namespace, and the last one's would always stay.

**The test** is `a_devnet_that_stops_leaves_no_anchors_…`.
