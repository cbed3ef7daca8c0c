# 833. "Withdrawn", of an upgrade that the validator still signs

After `intend --protocol 3`, `withdraw` said "Withdrawn", and named a height after which no approval would hold. But the build's own readiness has the same id and stays, so the validator would sign once the wait was over. It now says so, and names `withhold_upgrade`. The test of the upgrade checks that.

Likewise a newcomer's `init` asked for the hash that `enact` printed, which nobody runs with intents. It now names `epochs` too.
