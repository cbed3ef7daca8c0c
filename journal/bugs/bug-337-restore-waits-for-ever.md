# 337. `restore` waited for ever

**Found** on `6c0a3d8a` by a model that tested the operator's tools, and wrote none of them.

**How it showed.** With more blocks to restore than room, it said "Waiting" without end on a half upgraded chain, or with a quarter of the stake down. With `--heights`, a hung or busy source cost minutes for each volume.

**Cause.** [Restored blocks go only after an audit by 80%](bug-202-dropped-on-rotted-shares.md), and the wait had no end. The source was looked at only after a whole volume.

**The fix.** A validator that has no room, and hears under 80% or has had its audit ignored for half a minute, says so, and `restore` fails with that. Any other wait ends after half an hour. A source is looked at after four failures in a row, and one that stays busy for half a minute ends the run.

**Tests.** `restore_does_not_wait_for_room_…` and `restore_gives_up_on_a_source_that_answers_nothing_…`. None covers the busy source or the half hour.

**What is left.** With over a fifth down or on 0.2.0, only as many blocks come back as a quarter of the free room holds. We did not release them on fewer shares, for the follower may be gone by then.
