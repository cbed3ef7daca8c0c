# The flow, attacked

[The controller, forwarding and the pace of sending](../docs/flow.md) were read and attacked by someone who had not written them. The figures are forecasts on five
continents, on seeds 11 to 13, which the mends were not made on. Each liar has a scenario of its name.

| liar | figure | before | after |
|---|---|---|---|
| `clog`, 19% among 40, 10,000 a second | honest leaders skipped | 5; 7; 7 | 0 |
| | p99, ms | 18,720; 13,556; 15,635 | 1,394; 1,249; 1,295 |

## What broke

The pace made a validator's sending a scarce thing: 40,000 datagrams a second, however small. Older limits had been sized for a link, and let others spend all of it.

**A leader could leave two seconds of its pieces in every relay's queue** (`clog`). The allowances of a window come to 71,000 datagrams at each relay. A liar dealt them at once, as tiny
pieces, and resigned. The next leader's pieces waited behind them, so it was skipped, and every relay took its standing queue for overload and asked for small blocks.
Now a relay forwards for one leader no faster than its pace, and at most 125 ms ahead of it. Half the pace for each leader would also cover two liars in a row, but among 1,200 it would
refuse an honest leader's fourth piece in a burst. Turns for leaders in the send queue would be exact, and need the queue to know what a leader is.
