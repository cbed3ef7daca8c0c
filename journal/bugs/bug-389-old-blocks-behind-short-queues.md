# 389. Behind short queues, an archived block does not arrive

**Open.** We found it by looking for [362](bug-362-short-queues.md)'s mistake elsewhere. It has not been shown on real processes.

**How it shows.** In the archive's test, every peer drops each answer of over 26 datagrams. A block of 50 transfers is rebuilt, and one of 2,000 is not.

**The cause.** A request for a cell asks for up to 512 chunks, and never for fewer after a loss. They leave in runs of 32, which a queue of under 46 kB can drop whole. Shares are remade by the same requests.

**No fix was tried.** 362's `Burst` would fit. But the archive's downloads are short and share one line, so the size must be kept for each peer, and a peer that sends less must not lose its turn.

**The test.** `an_old_block_comes_through_queues_…` in [the archive's known issues](../../crates/archive/tests/archive/known_issues.rs) is expected to fail.
