# The TypeScript client's statements, and its till's wait

## Statements must not hold up a payment

**The problem.** A browser opens six connections to a host. Each `statements()` held one, and proved the follower's height anew for each page. Beside six, a payment took 10.5 to 10.9 s.

| option | why not, or what it costs |
|---|---|
| HTTP/2 at the proxy | A follower without a proxy has the same fault. Not built |
| Hold at most four streams, and poll for the rest | Two mechanisms. Not built |
| Read each block once, and filter it for all accounts | A block of 10,880 transfers takes over 400 ms to check. Not built |
| Poll, with no limit | By arithmetic, 80 accounts then use all 200 requests a second that our proxy allows one address, and it refuses the payment. Not built |
| **Poll, four at a time and 80 a second for each origin, and share one proof of each block** | Chosen. A page can be a slot later than in a stream, and beyond 32 accounts the lag grows with their number |

The proof is shared for each URL, and not for the client: an empty page does not say which chain it is of, so the follower that sent it must prove the height.

In Chromium a payment now took 0.33 s beside six statements, and 0.18 s beside nine. In Node.js, with five payments a row, one run each, on two cores that a devnet shared:

| accounts watched | a payment, before → after | until its page came, before → after |
|---|---|---|
| 10 | 1.3 to 2.0 s → 0.3 to 0.5 | 0.8 to 1.6 s → 0.3 to 0.6 |
| 100 | 6 to 17 s → 0.3 to 0.7 | 10 to 16 s → 0.6 to 1.6 |
| 1,000 | not run → 0.4 to 0.5 | not run → 10 to 12 |

A thousand accounts need one stream for the set, which the follower does not have.

## How long a till waits for frozen nodes

A till with two frozen nodes first on its list was once seen to take 42.6 s over a true no. We could not reproduce that, and do not know its cause.
Here two of seven validators are stopped, and come first on a list of three. Each figure is of four unfunded payments, from before signing to the proven no.

| rule | the till's clock is right | it is a minute fast |
|---|---|---|
| before: wait 2.4 s, and doubt a node that has misled | 6.2 to 6.5 s | 6.3 to 6.6 s |
| dates and barriers, waiting 4.8 s at most | 5.1 to 5.2 s | 8.3 to 10.0 s |
| **waiting 3.6 s at most, and adding the date's age if there is no majority** | 6.0 to 6.4 s | 7.2 to 7.3 s |

On a list of five, the chosen rule took 4.8 to 5.3 s with either clock.

A till whose clock is out cannot tell an honest node beside frozen ones from a liar beside slow ones. We first gave it 4.8 s, and reckoned on a no at 8.5 s. Skipped slots took the rest, so we shortened it.
A liar's old height now wins only if no honest node answers in 3.6 s, and costs a true `expired`.
