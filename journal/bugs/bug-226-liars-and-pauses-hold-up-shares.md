# 226. Liars kept a last copy from coming back, and a pause remade an epoch

**Found** on `3bd97c64` by a model that read the journal's open ends. Neither half had been run. Both showed at the first try, among archivists on disks in memory.

**How it showed.** With one holder of 2% and a liar of 18%, nobody had its shares again after five minutes. After a pause of 10 s in a hand-over, a newcomer remade 153 of 200 volumes that it could have copied.

**Cause.** The liar brought the true digest to a fifth, so the way for unattested catalogues was never taken. It also claimed better certificates, so no fifth ever vouched for the true copy. And an heir that had begun to remake an epoch never called that off.

**The fix.** If the roll shows a loss, and under a fifth claims anything better, the best catalogue that comes in 2.4 s is taken. A copy that succeeds calls off the remaking of those volumes of its epoch that have not failed themselves.

**Tests.** `a_liar_that_overstates_its_certificates_…` and `a_newcomer_goes_back_to_copying_after_a_pause_in_the_hand_over`.

**What it cost.** After a loss, a catalogue may lack certificates that only a slow honest holder has. The volumes that are in hand during a pause, up to eight every 8 s, may still be remade.

**Not chosen.** To call off the failed volume too would never remake a share that its only holder has lost.

**What is left.** Sources are drawn by stake, so a very small holder among many lying keys is found only after many draws.
