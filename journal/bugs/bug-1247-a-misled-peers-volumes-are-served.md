# 1247. A misled peer's forged volumes are served, in spite of `trusted_hash`

**Open, K106. Found** on real processes by a model that tried to break the fix of [1235](bug-1235-a-misled-peer-vouched-for-a-forged-log.md), and wrote none of the code. 0.4.0 has it too.

**How it showed.** The stakes are 70, 22 and 8. The key of 70 is replaced, and its thief misleads the 22, which cannot reach the new key. The 8 starts on an empty disk with the true `trusted_hash`, and loses a tenth of the new key's datagrams.
In 7 runs of 9 it then served forged volumes while it was healthy, called the thief's payments `final`, and true ones `unknown`. A restart ended that. `renew` did not pass the forged receipt. It breaks B1, and L3's remedy.

**The cause,** by reading. `Roll::attested` believes the digest that a fifth of the present committee names, for that holds an honest member. But an honest member can be misled. `Library::catalogue` then ties the catalogue to no hash, even for a retired epoch's volume.

**A failed attempt.** [`informed-attesters`](../patches/informed-attesters.patch) leaves out a word that names an earlier epoch. The first test below passes with it, but real processes still served forgeries in five runs of six. A word names its epoch only by number, and not at all while its sender lacks a share. And a peer can know of the change, and still name the forged files.

**To try next.** Tie every catalogue of a retired epoch by `last_hash`, as hearsay is. Also check whether a forged catalogue can get into a remade share, tie lower volumes, or make a true payment `expired`.

**The tests** are `a_member_that_has_missed_the_retirement_attests_no_volume` and `a_member_that_has_followed_a_forged_change_attests_no_volume`, which are expected to fail.
