# Slices that never leave the leader

## The problem

On [real machines](scale-real-machines.md), 150 validators held 36,000/s and collapsed at 48,000/s. The median machine was
63% busy, so it was not simply short of processor. The traces showed the same thing at nearly every skipped window. All 149 had
the block's last slice, and none could execute the block. In those two seconds the leader's machine had dropped some 8,000
datagrams from its send queue, which holds 2,000.

The code is built for losses that are spread out. A slice leaves its leader in one burst, so a queue that is full for a few
milliseconds takes most of it. Repair asks peers, and no peer has it. The rest of the window is skipped, and its
backlog makes the next leader's queue overflow too.

## What was tried

All on 51 machines of 5 cores, with three validators each, at 48,000/s for 16 s.

**Asking the kernel.** With `IP_RECVERR`, a send can report a full queue. These machines dropped 11,992 of 19,200 datagrams
and reported none.

**Fewer threads.** The machines' network runs on their own cores. Three validators with four checking threads each starve it
whenever a slice arrives. With two threads each, drops fell from hundreds a second to 5 and 26 in two runs, and both held the
load (both also had the echoes below). A lower priority alone did less. This is advice for shared machines, and no cure: any network drops a burst now and then.

**Echoes.** About thirty relays of each slice tell the leader that they have it. If too few do, it deals the slice again.
The near relays answer first, so a leader in a large region knows within about 80 ms. In the same change, a small leader stopped
relaying its own slices, which was about two fifths of its datagrams. The two were not measured apart.

Four threads each and a lowered priority, so that the queues did overflow. The last four runs were alternated.

| | final a second | p99 ms | slices dealt again |
|---|---|---|---|
| with echoes | 48,700 | 1,532 | 80 |
| without | 13,300 | never | |
| with | 46,900 | 959 | 4 |
| without | 15,300 | never | |
| with | 47,200 | 936 | 28 |

Asking the leader for repair was not built. It would start 260 ms later, with a request from every validator at once.

## What it costs, and where it ends

A leader gets about 2,000 more small datagrams a second. It sent 2.75 to 2.92 times its blocks' bytes in these runs, against 2.70.

Echoes do not save a machine that is simply too small. Three runs with them still collapsed: one with four threads at the usual
priority, one with tripled closing slices, and one with slices of 64 pieces. There the repeats added to the load, and leaders
sent up to 3.4 times their blocks' bytes. That is why a slot has at most eight.

The first version let the leader relay its own share of a repeated slice again. The simulator's rule that nobody relays a
piece twice failed 960 of 2,500 seeds, and the code was changed.

At first a slice was dealt again only once. Among 1,200 validators [that was not enough](scale-real-machines.md#faults-at-1200-the-two-second-promise-broke).
