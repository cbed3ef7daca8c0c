# A pre-vote before skipping ahead

## The problem

Each validator voted to skip a coming window on its own view of who was silent. If 20% to 40% did, the window was neither skipped nor promptly final (known issues 93 and 105).
Three rules tried to limit that: one absent leader at a time, the rest of a run at once, and joining when too few seemed to be left. Under collectors the last rested on a list that could be a minute old.

## The options

| option | verdict |
|---|---|
| An unsigned suspicion to all, and joining any fifth that has voted | The prototype. It costs 1,200 datagrams from each validator for each dead window. A fifth that skips with no pre-vote, as 0.1.0 does, costs an honest leader its window |
| Collectors say, unsigned, that 60% suspects | Not built. A lying collector could have its audience alone vote |
| **A signed pre-vote, summed as words are** | Chosen. It is a word for a block whose hash is zero, so the code for sums, bad signatures and bans is shared. The sum proves itself, so a partition or a liar cannot leave a part of the stake alone with its votes |

The window in play needs the pre-vote too, or the split would only come later. A leader's own vote to skip its coming window is now a reason to suspect it, and no more, for a liar can show it to a third.

**Beside 0.1.0.** Those validators drop pre-votes, and vote as before. If they hold a fifth, the upgraded ones who suspect the same leader join them. If they hold less, the upgraded ones make 60% themselves, even with a fifth down.
Only if liars withhold as well does a dead leader cost a timeout.

**Attacked.** The liar `slander` suspects every leader and votes to skip it, but tells only a third. On reading the code again, a fifth of the keys could also have had every validator add up their pre-votes in every window. Nothing is checked now until a fifth of the stake suspects.

Seed 310003301 lost an honest leader's window. It was paused while its window before was skipped ahead, never got those certificates, and so led the wrong one. A coming leader now asks two peers about the windows ahead whenever the chain has jumped.
Any change moves a seed, so the test is a unit test.

## Two smaller mends

**A block that was open across a partition** got no one-round certificate. In a stall votes are repeated, but the first 60% to get through end the stall, and the repeats with it. Each repeated notar vote now goes out once more when its slot is certified.

**Known issue 108.** A vote in a window's last slot now also goes to the next leader. With two collectors or more, it was one of them already.
We first had a validator ask at once when it holds a final certificate and no notarization. That was 0.26 s sooner, and still lost the window in all twelve seeds, so it was taken out.

## What it costs

The p99 in ms of forecasts among 40 for 180 s, at 300/s with a fifth crashed and 19% lying, before and after. `withholding` moved a tenth each way, so it also ran on seeds 7313 to 7316. The median of all six fell from 2,149 to 1,857.

| lie | seed 7311 | seed 7312 |
|---|---|---|
| none | 915 → 916 | 889 → 889 |
| `equivocating` | 1,135 → 1,150 | 1,276 → 1,272 |
| `drip` | 1,659 → 1,633 | 2,263 → 2,101 |
| `withholding` | 2,044 → 1,847 | 2,254 → 2,505 |
| `mix` | 1,693 → 1,681 | 1,893 → 1,933 |
| `censor` | 3,354 → 3,397 | 5,003 → 4,973 |

## Details of the design as built

**A pre-vote comes first,** because a window that only 20% to 40% has voted to skip is neither skipped nor promptly final. A validator signs that it suspects a leader that is absent, or has equivocated since the last notarized window. That binds nobody and is not logged.
Whoever holds an aggregate of 60% of [those](pre-vote.md) votes to skip, as does one that sees over 40% do so, or a fifth if it suspects the leader.
