# How submitted transfers reach the machine

**The problem.** A validator has 1.25 cores at full load, and up to 10,000 transfers/s may come through its API. A
signature costs about 10 µs in a batch of eight and 47 µs alone. Every hand-over to the core costs two wake-ups more.
But waiting to fill a batch would add to every merchant's latency.

**What was tried.** The API's thread checks whatever has arrived, and never waits for more. The one choice is the least
time between two batches, `MIN_GAP` in `desk/intake.rs`. A transfer that comes to an idle validator is never held.

Four validator processes on loopback, on a shared 32-core Xeon with a load average near 15. One stream into one
validator, open loop, one TCP write for each transfer, 6 s. Two runs of each, alternately. Cores are that validator's
`http` and `core` threads together. The mean is from arrival to finality, from its own metrics.

| transfers/s | gap | cores | mean, ms |
|---|---|---|---|
| 3,000 | none | 0.61, 0.54 | 214.8, 213.1 |
| 3,000 | 1 ms | 0.29, 0.24 | 219.2, 215.4 |
| 3,000 | **2 ms** | 0.24, 0.21 | 217.8, 214.9 |
| 10,000 | none | 1.14, 1.22 | 230.9, 236.2 |
| 10,000 | 1 ms | 0.54, 0.50 | 229.1, 232.0 |
| 10,000 | **2 ms** | 0.49, 0.46 | 227.7, 234.8 |

**The choice.** With no gap the API alone takes half the budget at 3,000/s, and all of it at 10,000/s. A gap of 2 ms
costs 2 to 3 ms at the lower rate, and nothing that shows at the higher. 1 ms is no faster within the noise, and costs a
little more. Setting the constant to zero repeats the loser.

**What remains.** At 10,000/s the `http` thread takes about 40 µs a transfer. In a profile, about 40% of that was
signatures and 30% the kernel, mostly waking for each TCP segment. A client that writes once a millisecond, not once a
transfer, should save most of the second part. That was not measured.

**A wrong guess.** 4,000 receipts took 6 to 8 ms on average to leave, and JSON seemed the likely cause. Timed alone,
their Merkle paths take 0.8 ms and serde takes 2.6 ms. Writing the line by hand takes 0.7 ms. Saving 1.9 ms for the last
of 4,000 receipts did not seem worth a second spelling of the format, so serde stays. The rest has not been profiled;
4.5 MB goes through the socket, and the same thread keeps checking new transfers meanwhile.
