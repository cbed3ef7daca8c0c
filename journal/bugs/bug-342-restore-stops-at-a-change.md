# 342. `restore` could not cross a change that the validator did not know

**Found** on `6c0a3d8a` by a model that tested the operator's tools, and wrote none of them.

**How it showed.** The chain stayed stopped, and `restore` said that the validator listens only to its own user.

**Cause.** Only blocks went over the operator's socket, and a block that announces a change waits for that change. Every lack of an answer had the same words.

**The fix.** `restore` first hands a validator that has not caught up the sources' changes. It checks each, and takes only those after its latest. A timeout has its own message.

**Test.** `restore_brings_a_change_that_the_validator_does_not_know_…`.

**What it cost.** One more request on the socket. As with `sources`, a source that holds the keys of 60% of the validator's last committee can mislead it.
