# 538. With a trusted hash that is set too soon, a sleeper can lack both words

**Open.** **Found** by a model that tested [the one door](../the-one-door.md), and wrote none of it.

**How it shows.** A member with 50% of the coming epoch has its hash, and sleeps over the boundary. One with 15% has crossed, and 35% is down. The chain stands, though 65% runs. Release 0.3.0 went on.
The status says to remove the setting, and the chain then goes on at once.

**Cause.** The end of the old epoch needs the word of 20%, and that the new one has not begun needs the word of 60%.

**Why it stays.** The 15% may be Byzantine, and may have run the new epoch with those who are down and with the sleeper's earlier life. To believe it is [423](bug-423-a-member-passes-on-retired-keys.md).
For a sleeper with a confirmed log, the word of 60% could count members that have crossed and voted for no block. That narrows the gap, but one such vote reopens it.

`a_trusted_hash_that_is_set_too_soon_holds_up_no_sleeper_…` is expected to fail.
