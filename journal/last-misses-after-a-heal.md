# The audit's misses after a heal

The audit of `a35b5841` broke B8 in `relapse`, B14 in two scenarios, and B5 in three. Each broke again on `2355d717`, and we traced those runs.
All real runs here had three cores of a machine whose load average was 100 to 200. So they show causes, and their times are rough.

## `relapse` was a regression

We had guessed that empty blocks came too fast. They kept the usual 400 ms. But the second stretch lasted about 260 slots, where this liar ends one in its first turn after 150.

It ends a stretch by equivocating. Since `fe946334` it was then [suspected until that slot was settled](coming-back.md), which in the next stretch is never. So its turns were skipped, and it kept its final votes to itself.
The suspicion now also ends when a later window has a notarized block. From then on only final votes are lacking, and skipping the equivocator brings none.

| | before | after |
|---|---|---|
| forecasts of the audit's scenario, seeds 1 to 24, that left transfers unanswered | 14, with 17,641 to 25,719 each | 0 |
| expired in real runs, of 65,094 | 26,015 | 362, 8 and 108 |

**B8 still breaks there.** All but 262 of those had been told `busy`, mostly by the liar, and [the lab sends such transfers again late](bugs/bug-94-slow-resending.md). The 262 were the last of a backlog that got only six blocks, because the liar had settled only part of its stretch.
Two of the three later runs also broke B5, at 2.7 and 3.0 s. Earlier audits saw that too, but the run before the change did not. The returning 2% took 2.4 and 1.8 s to fetch 240 blocks, and in the second run a validator took another 1.1 s to announce the stretch.

**This only restores what one liar does.** Another can keep its votes for as long as it likes. With 2% of the stake, this one seldom leads, and over 5,000 of 8,000 transfers went unanswered in each of three forecasts.

| option | why it was not built |
|---|---|
| Close empty blocks more slowly | Voters give a window 480 ms beyond its four slots, so it gains under a third without new deadlines. This liar counts in slots, so it would use up as many heights. And [no pace ends it](bugs/bug-43-expired-or-waiting.md#what-stays-open) |
| Empty blocks that take no height | [It does not pay](coming-back.md#blocks-that-must-be-empty-still-take-heights). It changes every proof of expiry, and needs protocol 2, so it would not mend `relapse`, which runs protocol 1 |

`chaos@117971` has another cause, and was not mended. Its transfers live 13 blocks, and a stall of 35 s leaves about 18,000 waiting. Congestion control then let blocks grow from 359 by only 8% each.

## Two leaders in a row

In `boundary-partitions` the check misdated the skips. All eight slots had skip certificates 0.3 s before the heal, while their leaders were still cut off.

`backup-fork` was the product's fault. 40% of the stake lacked 24 blocks, and every running validator's vote was needed. After 1.1 s of lagging, each resigned its windows up to three ahead, and had caught up within 0.4 s of that.
A lagging leader now resigns only a window that is ready or next, and only if it hears 60% beside itself. Otherwise no other leader's block could be notarized either. The scenario then broke nothing in three runs.
A leader that still lags at its turn loses it, as before.

## Coming back

| change | what it gained by itself |
|---|---|
| Old certificates are checked at the usual priority. `20142bb4` had moved them to the low-priority threads, along with blocks' signatures | In `cut-off`, a hundred blocks were proven after 0.6 to 1.0 s, where it had taken over 2 s. The slowest outcome was 4.3 s, against 4.5 and 5.5. Idle cores should gain less |
| While a snapshot arrives, the proofs, headers and sources of the blocks above it are sought, in place of the proofs below it | In `pauses`, from the leap to voting took 0.19 to 0.55 s, with a median of 0.26, against 0.37 to 0.53. The slowest outcome was 2.23, 1.95 and 1.92 s, against 2.16 and 3.04. Of eight forecasts of a restart, the slower validator gained in only one |
| Not kept: a source's first window is 16 requests, in place of 4 | `cut-off` took 3.0 s against 4.3, in one run each, and a forecast gained about 0.2 s. That mends nothing, and was not tried on thin lines |

**`cut-off` still misses, and `pauses` is on the edge.** A validator in Sydney lacks 18 MB. Hearing of finality, the proofs and the headers take about a second, which leaves three round trips for the blocks and for whatever is lost.
The pacer needs more, and one answer that is 120 ms late ends a source's slow start for good.

In `liars`, both late outcomes of the traced run came behind two Byzantine windows in a row, which is [a known limit](../docs/known-issues.md#limits-that-no-fix-can-remove).

## Two expected failures that stay

[104](bugs/bug-104-votes-in-a-heap.md) and [107](bugs/bug-107-slot-left-behind.md) both come of the bound on kept votes. Keeping the 64 slots above the last final block as well should pass both tests, but would leave both faults in any longer stretch. We did not do that.
