# Leaders that were buried, and leaders that starved

Three rules of forwarding each sent a leader the wrong amount. All forecasts are one run each.

## Credit from a limit that forwarders did not know

A forwarder's opening credit had half an equal share of the block limit. But only the coming leaders are told the limit, and the others took it to be a full block. On links of 5 Mbit/s, where a block of 500 is the most,
each new leader was sent 12,000 transfers at once: 3.4 s of its link. It lost its window, and so did the next. The test of recovery from overload passed on five seeds of eight, and we had called that a knife's edge.

The equal share is gone (539a0f4). 20 validators, 5,000/s for 10 s, seeds 1 to 4:

| | p99 of the overload's transfers, s | honest slots skipped | p99 a minute after the load, ms |
|---|---|---|---|
| before | 55 to 73 | 18 to 44% | 777; 7,972; 5,805; 736 |
| after | 39 to 48 | 16 to 22% | 752; 795; 784; 735 |

The first seconds of such an overload still cost several leaders in a row.

## A load that rises

Credit followed what blocks had lately taken, so a new load had to earn it, a round trip at a time and anew with each leader. Half a second of 48,000/s from rest left 13,000 behind, and three full blocks to drain them.
Now credit also follows what clients have brought in the last slot (38aed58), which took that run's p99 from 818 ms to 777. [An attack](unchecked-blocks-attacked.md) then bounded it.

One slot of the load was too little for a leader on a slow link, whose answers take two. `bad-links` on real processes had a p99 of 2,896, 2,406 and 2,187 ms on seeds 7302 to 7304. With two slots of the load it has 2,303, 2,154 and 2,021.

## Busy, while the leader had too little

Under congestion a forwarder held twice what blocks had lately taken from it, and counted all that it had not yet seen in a block. If the way to a block takes over two slots, as it does on slow machines, less gets
through than before, so the room shrinks, and so on. Traces of 60 real validators showed it: a leader queued 6,400 transfers in a slot while clients were being refused. At a change of leader it was worse.
The last one held 29,000 that it had no room for, they filled the forwarders' room, and the next leader had nothing for 300 ms.

Now only what a forwarder holds back counts (2633a73), so nobody is refused while the leader would take more. **We have no control that shows a gain.** On overloaded real machines it carried 33,787 a second against 33,064, with a
third fewer refusals, and the forecasts did not move. We kept it because the loop is gone.
