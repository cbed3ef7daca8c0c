# 361. A validator voted for a window after its fence, and did not attest

**Found** by the simulator, in [seeds 750945 and 2734100](../seeds-of-0.2.0.md).

**How it showed.** An honest leader lost a slot just after a large validator had come back. Its blocks waited for Byzantine witnesses.

**Cause.** A validator votes up to three windows beyond the ready one, but could attest in the fourth. The fence allows for three, so a witness sat out one window more.

**The fix.** A witness attests no further ahead than it may vote, and so attests from the fence on. Its log still reaches the fourth window in advance, so no word waits for a sync. No honest leader seals so far ahead of its own ready window.

**Tests.** `a_witness_attests_no_further_ahead_…` and `a_witness_attests_from_its_fence_on_…` fail without it, and replace a test of the old rule. Seed 750945 was an expected failure, and passes under all 128 timings.

**The cost.** At its first start after an upgrade, a validator's earlier life may have attested in the fence's window, if it was five windows ahead of all who answer. An equivocating leader could then get two words from it.
That can split a vote, which stalls the chain while under 80% votes. It cannot fork it. `a_witness_does_not_contradict_…` is expected to fail. A validator with an empty disk cannot tell which release ran last, so only the old rule for all would mend it.
