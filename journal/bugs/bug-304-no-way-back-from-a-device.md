# 304. The way back to 0.1.0 failed with an anchor on a device

**Who found it.** A model that tested the operator's tools, and wrote none of them.

**How it showed.** After the changelog's steps, neither release started.

**The cause.** They left the folder's note of the anchor, the link to the device, and a `block_transfers` that 0.1.0 refuses.

**The fix.** [The guide](../../docs/guide/upgrading.md) has commands that remove all three. A note goes only after its anchor is destroyed, for an anchor that is left behind could vouch for an old copy.

**The test.** `tools/compatibility/anchor_steps.py` runs those commands, and then starts each release. It fails if the note is left.

**The cost.** None.

**Three more settings.** A model that tested the operator's tools, and wrote none of them, had `max_log_gb`, `sources` and `link_versions` in the config, and 0.1.0 refused each. The commands now remove them, lists of several lines too, and the test has them.
