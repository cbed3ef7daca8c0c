# 1110. A scheduled export at a node that had stopped following succeeded for ever

**Found** by a model that tested the operator's tools on real processes, and wrote none of them.

**How it showed.** A follower lost its sources. `export-blocks` went on giving status 0 and saving nothing, and `check-blocks` passed, so the backup ended in silence.

**The cause.** It took `Client::height` for the chain's tip. That is meant for signing, and gives an old height if no node is current.

**The fix.** It asks for a height that has passed a barrier. Without one it writes what the nodes have, and then fails.

**What it costs.** One barrier for each run. In a stall an export with no last block now fails.

**The test** is `a_follower_that_has_lost_its_sources_ends_no_export_and_names_no_present_epoch`, which failed before.
