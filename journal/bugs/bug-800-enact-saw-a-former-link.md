# 800. `enact` refused just after the last upgrade

`check_new_protocol.py` failed once in CI: `enact` said that a validator spoke link 5, a tenth of a second after that one had been upgraded and was voting.

**The cause.** A validator that the chain needs resumes once 60% has answered it. Another peer still held the session with its former process, and `enact` goes by the oldest link that any node shows. An operator's script that upgrades and then enacts would meet the same.

**The fix.** `enact` looks again for up to 5 s before it refuses. The test is unchanged. A true refusal now takes those 5 s.

**Its own test** came later: `an_enactment_waits_for_a_node_that_still_shows_…`, which fails without the wait.
