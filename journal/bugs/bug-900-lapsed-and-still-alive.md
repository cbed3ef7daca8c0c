# 900. An intent was called lapsed while it could still take effect

The first way was [known from reading](../intents-attacked.md#what-is-left). The others were found by a model that tested the operators' commands, and wrote none of them.

| shown as lapsed | yet | the fix |
|---|---|---|
| No proposal could be made of it now | A later change could make it possible again | It must fit every epoch since it was written |
| It had too little life left for a new approval | Those that it had given held for up to 256 more blocks | It is `waiting` until they have expired |
| The validator did not know its epoch | It might learn that | `waiting` |
| It was other members', and only a later release could read it | They could enact it, and this validator would stop | `waiting`, with its stake and the advice to upgrade |
| Ours had lapsed, and others had given the same again | Ours hid theirs, even at 70% of the stake | From 20% on, theirs is shown in its place |

**The cause.** One stage meant both "we sign nothing" and "nothing can come of it".

**The cost.** A validator works out each intent's committee once for each epoch since it was written, and not just for the latest. That is once in 256 blocks.

**The tests** are `an_intent_that_one_epoch_could_not_enact_…`, `an_intent_has_not_ended_while_…` and `what_a_fifth_of_the_stake_still_intends_…`. All failed before.
