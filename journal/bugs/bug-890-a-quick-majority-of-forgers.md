# 890. A quick majority of forgers hid a retirement

**The cause.** A client asked all its nodes for their epochs, and stopped once most had answered. A majority's heights counted as such a survey too, and at a till any one height did. So two nodes with retired keys passed a forged receipt to a client whose third was honest and a little slower.
The same two could give it a height or a proven balance, have `renew` pass their receipt, and keep the change out of the file that `tidewater epochs` writes.

**The fix** removes those shortcuts, and a till's shorter wait. There is one survey, the follower's: it ends when each node has answered or failed, or after nine slots.

## The price

[No reader can avoid one](../retiring-every-committee.md#what-no-reader-can-do). Beside a node that is silent, or whose status stays `busy`, a client's first proven answer comes 3.6 s after its first request. Each run of the program is a new client. That changes D227, which promised a till 1.2 s.
A no takes longer than the wait anyway, so D46's ten seconds hold.

| `transfer --till`, in ms; five validators, three runs each in turn, at a load of 120 | before (release build) | after (debug build) |
|---|---|---|
| all three nodes answer | 352 to 419 | 373 to 388 |
| the first is paused | 247 to 834 | 3,642 to 3,712 |
| the same, with no funds | 4,712 to 4,805 | 4,683 to 4,829 |

| way to lower it | verdict |
|---|---|
| Survey while the payment is signed and made | Taken. Only the check of the receipt waits, so a till's transfer loses none of its life. |
| Pay once for each client | Taken. A survey holds for half the time that a change takes, about 205 s. A call in the second half of that begins the next, and does not wait for it. So only a client that has been idle for 100 s or more can pay again, or one at a boundary. |
| Do not wait for a node that refuses the connection | It was so already. |
| Check the receipt first, and again after the survey | Unsound. The first check may tie an old block to a forged later committee, and ties are cached. |
| Skip the wait while the genesis is young | Unsound. Nothing holds a chain to its `start_ms`, which may be a year ahead. |
| Keep the survey's date between runs | Not built. A run that did not hear the honest node would vouch for later runs that could. So only a survey that heard all could be kept, which spares the first minutes of an outage and no more. The date of the epochs file says nothing of who was asked. |

The first try lost the nearest node its place, because its receipt had taken nine slots. The next payment then went to the silent one. Rust now judges that node by when its receipt came, and TypeScript puts the silent last.

## What is left

- An honest node that is down, or takes over nine slots, is not heard.
- With a timeout under 4.8 s, the receipt of one's own transfer [waits only three quarters of it](bug-891-the-wait-for-every-node.md).
- Signing goes by a majority's height, as D236 says. Forgers can thus make a transfer that expires at once or late, but can prove no false outcome for it.

**The tests.** `a_quick_majority_of_forgers_hides_…` was an expected failure. It, two more in Rust and three in TypeScript failed before the fix. `a_silent_node_costs_a_till_nine_slots_once` and `a silent node holds up only a client's first receipt` bound the price.
