# Why transfers expired in two seeds of chaos

In the audit of `d05225b8`, 8,110 of 54,888 transfers expired in `chaos@618739`, where finality came 30 s after a heal, and 85 in `chaos@253234`. Each lives 13 blocks. Those records are gone, so we ran both again on the same product. Nothing was mended then. [Bug 292](bugs/bug-292-backlog-expires.md) has the later trace, and the mends.

| seed | cores | expired |
|---|---|---|
| 618739 | three, idle | 3,348; 6,563 |
| 618739 | shared with other runs | 28,106 |
| 253234 | three, idle | 2,406; none |

## The 30 s were no fault

That heal, at 47 s, returns only 9% of the stake. Another 30% is dead or paused from 22.6 to 75 s, but for 0.25 s and 1.5 s, and a liar has 18%. So honest validators have at most 52% at other times, and nothing is owed.
In the idle runs one block became final in those 1.5 s, 18 s after the heal, and the next 1.6 and 2.2 s after the restart at 75 s. Without that one block the wait is 30 s, which we take to be what the audit saw.

## 618739: the lab's clients send again too late

The stall leaves about 27,000 transfers, with 13 blocks to live. In the idle runs blocks grew to 7,900 within seven, and the last ones held only about 600.
About nine in ten of those that expired had last been told `busy`, and in one run none had been sent in its last 4 s. The lab's clients send again at twice the load's rate, oldest first. That is [a known issue](../docs/known-issues.md#clients).
On shared cores blocks also stayed at about 250.

## 253234: blocks grow too slowly for so short a life

Here 30% has 300 ms of delay and 30% loss from 55 to 75 s, and blocks fell to about 250. That stake is then dead for 8 s, and nothing was final for 10 s.
The 13 blocks after that grew only from 250 to 619, by about 6% each, while `busy` was still the answer. They held 5,700, and 5,000 had been offered in the stall alone.
That looks like [the ceiling after a fault that is taken for an overload](bugs/bug-25-overload.md#faults-that-were-no-overload), but we did not trace the controller. It has a new row in the known issues.
