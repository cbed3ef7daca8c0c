# 303. The guide's steps left the anchor on the old device

**Who found it.** A model that tested the operator's tools, and wrote none of them.

**How it showed.** After the steps for a second device the validator was healthy, and it exited when the first was taken away.

**The cause.** `/run/tidewater` is a link by then, and `cp -a` copied the link.

**The fix.** The guide says `cp -aH`. It also has the unit allow writes to the old device, where the former anchor is retired. That part was not run under systemd.

**The test.** `tools/compatibility/anchor_steps.py` runs the guide's copy for two devices in turn, and fails with the old one.

**The cost.** None.
