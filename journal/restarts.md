# When a restarted validator may vote

**The problem.** A restored backup looks like a perfect log. A validator that trusts it can sign against its earlier self.
[docs/design/restarts.md](../docs/design/restarts.md) has the rule. This is how we came to it.

| option | why not |
|---|---|
| trust the log | An old disk makes an honest validator a liar. The simulator shows it with the planted bug `no-fence`. |
| ask peers for one's votes, and adopt them | A vote that reached only liars, or is still in flight, is in no answer. |
| wait for a block that holds a fresh nonce | Sound, and needs no bound. But nobody can restart when the chain is stalled, and it adds a kind of transaction. Not built. |
| **a fence from the peers' certificates, and the log only in a stall** | Every restart costs about 13 s of not voting. |

**How far to skip ahead** sets the fence: nine windows for three. With a fifth of the stake dead, more than three dead leaders in a row
is one window in 600, and then costs one round of votes. Each further window would add 3.2 s to every restart.

**Believing only certificates.** An answer with its proofs does not fit a datagram at 2,048 validators. So the answer only
claims two slots, and counts once our own verified pool has reached them. A liar who claims too much is just not counted.

**What we got wrong.**

- A leader could begin one window further ahead than it could vote, which was the fence's own window. We saw it while
  writing the argument down (6655361).
- We said that the asker's own stake may count towards the 60%. The model check showed that it is then inside the 20%
  that may have forgotten. It now counts only when the others fall short for 600 ms, and the documents say so.
- Validators that start together raced: the first 60% resumed, and the rest saw a moving chain and sat out nine windows.
  The decision now latches, and a validator greets one that has just started (2b38792).
- A lost label made the validator refuse to start. That is safe, but a damaged disk is meant to cost only time (9ee5105).
- A validator is silent until its fence, and others skip a silent leader's window three ahead. So one that led just after its
  fence lost that window. The simulator had excused every skip until 2 s after a leader's first vote, and only a real run showed
  it. The oracle now counts from when the leader had caught up: 18 seeds of 2,000 failed, and none once it announced its
  return (805de11). We had meant it to say "ready" early, but then a window just before the fence would wait for a timeout.

**Left open.** Peers could also say how far they have voted, which would usually shorten the fence to five or six windows.

## Details of the design as built

It also waits for all other peers, for a sixteenth of the time since it last voted on this machine, and at most 2.2 s.
