# 13. A validator trusted another's data folder, and two copies of a key could both vote

**Found** on `136a673` by an independent attacker of the store and the archive; and by an independent reader of our own notes and failing seeds.

**How it showed.** Started on a copy of its neighbour's folder during a stall, a validator resumed from that log, sent the other's signatures as its own, and was banned.

**Cause.** The folder's label named the chain, but not the validator.

**The fix.** The label names the first validator to use the folder, and any other refuses to start on it, and changes nothing.

**Tests.** The store's `another_validators_folder_is_refused_and_left_as_it_is`, and the program's `a_neighbours_folder_is_refused`, which fails on `136a673`.
The first reproduction now ends with "the data folder … is that of validator 1, but the key is that of validator 0".

**What it cost.** A new validator cannot be seeded with a copy of another's folder. Labels from before name nobody, and are taken by the first validator to open them. No anchor vouches for their logs.

## Two copies of one key

A second copy takes over the links once the first is cut off for a second. When it goes away, the first takes them back, and used to vote on in slots where the second had voted.

- **On one machine,** the second no longer starts, for the anchor is locked and its name follows from the chain and the key: `a_second_copy_of_a_key_does_not_start_on_the_same_machine`. That takes the same user, or root, and the usual anchor for the first.
- **On two,** a validator that finds its own signature in a certificate, on a vote that it has not cast, revokes its log and sits out to a new fence: `a_validator_stops_voting_when_it_sees_that_a_copy_has_voted_for_it`.
  At first that held only in slots where it had cast none at all, which two copies that both run seldom leave: `so_does_one_that_has_cast_another_vote_in_that_slot`.
  Nobody can forge that, so liars cannot use it. The cost is that a chain which needs that validator then stands.
- **We did not act on a rival link.** A link that is welcomed and never acked can also come of loss or overload, or of someone on the path, and would then stop honest validators when the chain is weakest.

**Attacked,** by reading only. No way was found to stop an honest validator by that rule: each certificate that reaches it has been verified, the archive's too, and it passes over slots below the fence and those whose votes are no longer kept. A leap changes neither.
The wider rule was read again, and held: one place signs votes and records each first, the log gives back all from its tip on, and nothing else is signed under a vote's domain. The simulator's oracle fails any seed in which a sound log is revoked.

Later, [a copy that is told of the other was made to exit](../second-copy.md).

**What stays open.** Two copies that do not hear of each other each read and hear just what a single one would with the other side cut off, and that one must vote. Peers could lease each key to one copy at a time, but two quorums of 60% need share
only the liars and the copied keys themselves. Where those are under 20% nothing forks anyway. [The model](../../spec/README.md#trusting-a-log) has that for a copy that follows the other: a lease helps only if it needs more stake than is sure to answer, and then silent liars beside a crashed fifth can keep an honest validator from starting.
So no fix is possible. It is [a limit](../../README.md#limits), and such a validator counts among the liars.
