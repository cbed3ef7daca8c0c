# 538. With a trusted hash that is set too soon, a sleeper can lack both words

**Open.** **Found** by a model that tested [the one door](../the-one-door.md), and wrote none of it.

**How it shows.** A member with 50% of the coming epoch has its hash, and sleeps over the boundary. One with 15% has crossed, and 35% is down. The chain stands, though 65% runs. Release 0.3.0 went on.
The status says to remove the setting, and the chain then goes on at once.

**Cause.** The end of the old epoch needs the word of 20%, and that the new one has not begun needs the word of 60%.

**Why it stays.** The 15% may be Byzantine, and may have run the new epoch with those who are down and with the sleeper's earlier life. To believe it is [423](bug-423-a-member-passes-on-retired-keys.md).
For a sleeper with a confirmed log, the word of 60% could count members that have crossed and voted for no block. That narrows the gap, but one such vote reopens it.

**A fix that failed.** A sleeper with a confirmed log and over 40% of the coming stake knows that the epoch has certified nothing, so we let it stop waiting. The simulator's `a_sleeper_that_the_new_committee_needs_…` then failed. Its sleeper has 45%, and the leavers run their keys once the old epoch has ended.
That the new epoch has no block does not show that the old one has not *ended*, and its leavers may leak from then on. So take two worlds. In one the 15% is honest, and shows the true end. In the other it shows an end that the leavers have forged, while the 35% has crossed at the true one and is cut off.
The sleeper hears the same in both, and to cross in the second forks the chain. No rule ends this wait. It costs time, and no answer is wrong.

`a_trusted_hash_that_is_set_too_soon_holds_up_no_sleeper_…` is expected to fail.
