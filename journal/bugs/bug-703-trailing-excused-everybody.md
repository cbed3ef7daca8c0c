# 703. Validators that said they trailed switched off the checks of time

**Found** by a model that tested the routing around slow validators, and wrote none of it.

**The fault.** The checker and the report counted them among the crashed, so once over a fifth trailed, nobody owed the two seconds. In a run with a slow third, 66 of 105 slots were timed. A bug that made all trail would have passed, in forecasts too.
The checker also asked no blocks, no changes of committee and no one-round certificates where one trailed, though it still serves and votes.

**The fix.** One that trails excuses only its own times and windows, and only while at most two fifths do. That is stricter than B5, and is what D571 needs.

**The tests** are `one_that_trails_excuses_only_itself_…` and `nobody_is_spared_while_over_two_fifths_trail`.
