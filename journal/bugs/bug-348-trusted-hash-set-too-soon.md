# 348. A trusted hash that was set too soon halted its validator

**Found** by a model that tested the fix of [219](bug-219-retired-keys-mislead-a-validator.md), which had caused it.

**How it showed.** An operator put the hash that `enact` prints into the config, and restarted before the boundary. The validator sat out until that epoch, so a chain that needed it never got there. Its status blamed the network.

**Cause.** The hash was taken to say that its epoch had begun, and nothing could show otherwise.

**The fix.** The validator asks that epoch's own members, newcomers included. If 60% of its stake answers from an earlier epoch, it had certified nothing, so the committee before is not yet retired, and the validator votes there.
Only those with a confirmed log or a fence answer a hello, and its own stake counts only with a confirmed log. Meanwhile the status has `awaited_epoch`, and names the setting.

**Options that lost.**

| option | why not |
|---|---|
| Believe a source that says that the epoch is pending | The hash is there for when sources have retired keys |
| Believe the old committee, if it knows the change | Retired keys can replay the activation delay |
| Believe a fifth of the new stake | Its one honest member may be behind too |
| Refuse to start | The chain would still stand, and a sleeper looks the same |

**The tests.** `a_trusted_hash_that_is_set_too_soon_…` runs real processes, and fails without the fix. `a_trusted_epoch_is_awaited_until_…` has the edges.

**What it cost.** One more round of hellos at such a start.

**What is left.** While over 40% of that epoch's stake has yet to start, the validator waits. It then hears just what one hears whose true peers are out of reach, as in `a_trusted_hash_guards_a_log_that_ends_before_the_boundary`. The chain would need that stake at the boundary anyway.

A model that tested the fix found that running is not enough. Members with over 40% that have the hash, and no confirmed log, wait for themselves. If they have lost their logs, and keep the setting until the boundary, the chain stops for good.
No rule is safe there: their earlier lives and the liars could have run that epoch, whatever all the others say, and a fence from the old committee may be of retired keys. The status now says to remove the setting at once.
