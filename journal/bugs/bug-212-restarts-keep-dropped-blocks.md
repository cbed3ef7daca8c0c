# 212. A validator that was restarted now and then never freed the room of dropped blocks

**Found** on `3bd97c64` by a model that tested storage, and wrote none of it.

**How it showed.** It ended with a full disk and 719 MB of log, of which it kept 25 MB of blocks.

**Cause.** What each checkpoint needs of the log was only in memory. One from before the start kept everything, so no file went before the third checkpoint of one run.

**The fix.** The needs of such a checkpoint are read from it, on the checkpoint's thread: it names the files of its blocks. Whatever the present state needs is kept too. That works on the checkpoints of earlier releases.

**Tests.** `the_log_stops_growing_though_it_is_opened_again_after_every_checkpoint`, which then starts from the oldest checkpoint.

**What it cost.** The oldest checkpoint is read once more for each of the first two or so of a run. A damaged one keeps everything until it is replaced.

**Not done.** A start itself removes no file, for the run before has removed all that its checkpoints allowed.
