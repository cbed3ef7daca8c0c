# 362. Behind short queues, a missed block never arrives

**Open.** A model that tested the pace of the chain, and wrote none of the code, found it on real processes.

**How it showed.** Eight validators had uplinks of 3 Mbit/s with queues of 37 kB. After a brief overload some stayed behind on idle links. In one run three did, and the chain stood for over 70 s, until the run was ended. It also showed once before [296](bug-296-late-outcomes.md)'s and 297's latest fixes.

**The likely cause.** A segment of 41 kB is answered in one burst. In the fetcher's test, a block takes 4 s through such a queue, 16 s through one of 40 ms, and over a minute through one of 10 ms.
So that model needs a shorter queue than the real runs did. Our guess is that the kernel queues an offloaded run of up to 32 datagrams as one packet, and drops it whole. We did not check that.

**No fix was tried.** A late segment could be asked for a few chunks at a time, which requests already allow, and its chunks could be kept when its source changes.

**The test.** `a_block_is_fetched_through_queues_that_drop_most_…` is expected to fail.
