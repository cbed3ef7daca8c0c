# 1065. An intent that named no stake lapsed when the total moved

Four operators had intended to replace a leaked key, and the removal of another member made their intents lapse. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** Every change of members counted as naming a stake. **The fix** counts only an admission, and a stake above 0. It costs nothing.

An intent that 0.4.0 had called lapsed for this reason is dropped when its folder is first opened, or it would count again.

**The test** is `an_intent_that_names_no_stake_…`. An older test asserted that a removal lapses, against the guide, and now asserts that of a stake of 1.
