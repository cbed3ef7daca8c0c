# 272. A wrong path gave "no such transfer"

**How it showed.** With `/v1` at the end of the URL, Python gave `None` for a paid transfer. A model that tested the clients, and wrote none of them, found it.

**The cause.** Any `not_found` counted as an absence, even that of the status. Blocks and slots had the same mistake, and blocks in TypeScript too.

**The fix.** Only a node whose status is found, and is this chain's, can say that a receipt or a block is absent. A slot must be called `undecided`.

**The test.** `a_url_with_a_wrong_path_cannot_say_that_something_does_not_exist` and its TypeScript twin failed before.

**The cost.** One more request for a block that does not exist.
