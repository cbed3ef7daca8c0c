# Intents, attacked

A model that wrote none of [the intents](intents.md) attacked them on real processes for half an hour. The chains had 3 to 12 validators on loopback, most with a replay window of 12 blocks. A shop paid throughout, and each answer was compared with the blocks. The machine had ten times as many busy threads as cores, so no time here means anything.

| drill | what happened |
|---|---|
| A quarter is dead, and is removed | Nothing at 50%. It passed when the fifth of eight spoke, with one command each |
| One withdraws just before the threshold, or speaks and withdraws at once | Nothing passed |
| A stake and a removal at once, an admission beside a paused leaver, a dead leaver, another admission | Five epochs, each change once |
| 0.3.0 on protocol 2, and on 1, with 30% and then 20% left old | Nothing at 70%, though all of those intended it. At 80% the old stopped, and voted again once upgraded |
| One, three or all six are killed, again and again, through the switch and two intents | Three epochs, and every answer right |
| 19% lie by `false-epoch` or `mangle` | The upgrade passed, and an intent of 47% did not. The machine starved both runs, so the lab called their times void, and few blocks were made |
| All have lost their shares of old blocks | The headers were left, so the switch and a later change passed |
| All run `await-restart` at once, among 10 equal and 12 uneven | Among the ten, one slot of 854 was skipped. Some found no turn in four minutes |
| A backup after a withdrawal: with the anchor, after a reboot, after 130 s, after a change of epoch | The last was [bug 830](bugs/bug-830-a-backup-brought-an-intent-back.md) |

It also found bugs [831](bugs/bug-831-slow-restarts-at-once.md), [832](bugs/bug-832-a-busy-moment-ended-the-wait.md) and [833](bugs/bug-833-withdrawn-and-still-ready.md).

The drill's own check called the uneven chain's payments missing. It took a status that timed out for a height of −1, which would explain that, but the data was gone, so that run proves nothing. With the check mended, a second run skipped none of 390 slots, and all 218 payments were right.

## What is left

- An intent that cannot be made into a proposal *now* is shown as lapsed, but a later change can revive it, with its meaning unchanged. That was read, and not run.
- With a third of the stake, `await-restart` found no turn in two minutes. With a long `--downtime` it may never find one, and says so only at its timeout.
- The stage that keeps a leaver's index from being given away has no test. It takes 2,048 keys.
- Since then, the first became bug [900](bugs/bug-900-lapsed-and-still-alive.md) and the second [902](bugs/bug-902-no-turn-until-the-timeout.md). The third has a test with 2,047 keys.
- No chain that lacks a header was run. Only 40 fresh seeds were, from 79,830,000, and they pass.
