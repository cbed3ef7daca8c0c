# 53. Catching up on short volumes took a roll call for each

**How it showed.** Fresh simulated seeds found it: 112102006 fails "live once healed", also on `26fd262`. All four validators restart, so none has a snapshot. The two that are in step hold 57%, and the others lack 485 blocks that have been dropped.
They got under five blocks a second from the archive, and 90 s after the heal the chain still stood.

**The cause.** The seed's replay window is five blocks, so each block is a volume. One who catches up asked whether a volume was dropped only once it knew that of the one before. Each block thus took a roll call of its own.
With the default window a volume is 64 blocks, and that wait is hidden.

**The fix.** The rolls of all volumes among the next eight blocks are called together. In that seed the needed validator now votes 35 s after the heal.

**The test.** `short_volumes_are_caught_up_on_faster_than_one_to_a_roll_call` plays the seed, which failed before.

**The cost.** One who is far behind calls up to eight rolls at once where volumes are single blocks, and two with the default window. No format changed. Catching up through the archive still takes time by the backlog.
