# 216. One lost volume hid the slots of sound ones

**Found** on `3bd97c64` by a model that tested storage, and wrote none of it.

**How it showed.** With the middle volume lost, `/v1/slots` was `unavailable` for slots whose blocks the validator had just given.

**Cause.** The search halved the volumes, and waited for ever for the middle one.

**The fix.** Once the roll call shows that one to have too few shares, the search also looks at three on each side, the ends among them, and narrows by any that comes.

**Tests.** `lost_volumes_do_not_hide_the_slots_of_sound_ones`, with one lost volume and with stretches of them.

**What it cost.** Six more roll calls in such a search.

**What is left.** A sound volume is still missed if all seven are lost.

**Found later,** by a model that tested this fix and wrote none of it. The same seven probes always missed a sound volume among lost ones. The search now also tries a share of our own. Test: `the_slots_of_a_sound_volume_among_lost_ones_are_found`.
