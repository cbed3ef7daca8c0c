# 528. The rehearsals of an upgrade ended on link version 5

**Found by** a model that tested protocol 3 and the root of history, and wrote none of it.

**How it showed.** A run whose validators last start with `link_versions = [4, 5]` ends with status 2, for every link must end in the newest version. That is so in `upgrade.toml`, which the guide names, in `audit-upgrade.toml`, and in a test of the lab. A test of links expected 5 too.

**The cause.** Protocol 3 brought link version 6.

**The fix.** They end on 6, and are otherwise unchanged.

**The test.** `no_shipped_scenario_ends_with_a_group_on_an_old_link_version` failed before.
