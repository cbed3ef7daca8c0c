# 1009. One member of any stake kept a replacement machine out

**Found** by a model that read the project's records, and shown on real processes by another. Neither wrote any of the code.

**How it showed.** A member with 0.01% named a false epoch. A validator with no log stopped, and refused every later start. If the member named a later epoch and went away, the validator waited for good.

**The cause.** A peer's claim of its latest epoch needed no proof and no stake, and never lapsed.

**The fix.** Only a proven rival change stops a validator. Each peer that dissents is asked for its changes, from its latest downwards, until one follows an epoch of ours, and that one is checked. Each has a download of its own, for liars could have filled the three that are shared.
Meanwhile the validator enters no later epoch, which might unseat that peer. All dissenters together get 12 s, counted anew from each epoch that the validator learns. Only a fifth of the latest committee can hold it longer.

| option | why not |
|---|---|
| Ban a peer whose proof does not fit | An honest peer's proof does not fit once we have followed a forged change |
| A time for each dissenter | 240 lying keys could take turns for most of an hour |
| Ask only for the epoch that was named | It cannot be checked if the histories parted earlier |

**What it costs.** One liar delays a replacement by 12 s. Where retired keys are nearly all that answer, an honest peer must now prove its history within that time, where its bare word used to do.

**The tests** are `a_member_that_names_false_epochs_keeps_no_replacement_machine_out` and `a_replacement_machine_stops_if_one_small_member_proves_another_history`.
`a_proof_that_is_slow_to_come_…` had pinned the bug as right. `an_unproven_epoch_holds_a_start_up_…` takes its place.
