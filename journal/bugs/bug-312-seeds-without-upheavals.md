# 312. The simulator did not draw what broke the real chain

**Who found it.** A model that read the tests, and wrote none of them.

**How it showed.** Models that tested real processes stopped the chain in ways that 50,000 seeds had not.

**The cause.** A seed removed the highest index or a liar only by chance, and its committee seldom shrank. It rebooted machines at five moments of a change only. A share rotted only while its validator was down, and no read failed.
Also, any leaver that stopped early excused every answer from the archive.

**The fix.** Seeds from 8000000 draw all of those, and shares that are older than the log. The other ranges keep their plans. The oracle now excuses the archive only while some volume has under 40% of its shares and no whole copy.

**The test.** `./test` plays a range of each kind.

**The cost.** Such a seed takes about 4 s of processor in a debug build.

**What it still lacks.** The disk holds whole records, so a failed read is only a start that finds no fence, and the file of epochs cannot be older than the log. The store's own tests cover those. One lost volume still excuses answers about the others.
