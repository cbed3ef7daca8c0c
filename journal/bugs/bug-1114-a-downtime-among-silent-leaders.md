# 1114. `await-restart` misjudged a downtime while some stake was silent

**Found** by a model that tested the operator's tools on real processes, and wrote none of them.

**How it showed.** With 12% down, `--downtime 60` said "Restart it now". 180 slots passed in that minute instead of 150, and the validator lost its window.

**The cause.** It counted a slot's time for every slot, but a silent leader's are skipped ahead.

**The fix.** Only the slots of leaders that are heard count.

**What it costs.** Turns are a little rarer while stake is silent.

**The test** is `the_slots_of_silent_leaders_do_not_count_towards_the_downtime`. The finder's script now decides nothing, for the command passes over the turn that the script had laid out for it.
