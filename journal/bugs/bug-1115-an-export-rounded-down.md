# 1115. Where no node gave its height, an export left out the file of its last block

**Found** by a model that tested the operator's tools on real processes, and wrote none of them.

**How it showed.** In a stall, `export-blocks --heights 1-100` wrote blocks 1 to 64, with status 0. With nothing listening at all, `--heights 1-50` gave 0 too.

**The cause.** The last block that was named stood in for the tip, and only whole files below the tip are written.

**The fix.** The file that holds it is fetched, and the export fails if no node gives it.

**The test** is `a_follower_that_has_lost_its_sources_ends_no_export_and_names_no_present_epoch`.
