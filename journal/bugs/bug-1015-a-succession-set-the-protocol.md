# 1015. A succession set protocol 3 unasked

On a chain that had lost a header, no change of committee could ever follow, for protocol 3 needs the root of history. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** `Succession::new` appended the upgrade, with none of the checks of `enact` or of the intents.

**The fix.** A succession keeps the protocol. Only protocol 1, which has no epochs, becomes 2, and `succeed` says so. The survivors switch afterwards, through the usual checks.

**The cost.** Below protocol 3, 0.4.0 works out another hash from the same testaments, so all survivors must run one release. They compare hashes before they take one.

**The test** is `it_keeps_the_protocol_unless_…`.
