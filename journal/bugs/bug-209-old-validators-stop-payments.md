# Validators of 0.1.0 passed `enact`, and then stopped all payments

**Who found it.** A model that tested the operator's tools, and wrote none of them.

**How it showed.** A quarter of the stake ran 0.1.0. `enact` passed if that validator was down, if a follower was asked, or at a second proposal. It then took the new committee's signatures for forgeries and banned everyone, and every validator refused all transfers.

**Cause.** `enact` counted as old only a link that it saw to be old, and only at the first proposal. And a validator believed any fifth of the stake about a ban.

**Fix.** On a chain that began with protocol 1, a founder's key counts as upgraded only if a named node has a link of version 5 with it, and none has an older one. That is checked at every proposal. Once a change is final, a ban that comes over an older link is not believed. We first thought of inferring that from a peer's messages, but in a large committee most peers send us none that names an epoch.

**Test.** `no_change_is_enacted_while_a_quarter_is_not_known_to_be_upgraded` and `after_a_change_only_peers_that_know_epochs_are_believed_about_a_ban`. Both failed before.

**Cost.** On such a chain, `enact` needs `--force` while founders with over a fifth of the stake are down, unless a later proposal removes them.
