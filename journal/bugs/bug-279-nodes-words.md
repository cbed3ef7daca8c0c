# 279. TypeScript's errors showed a liar's words

**How it showed.** A node added a field named "…sign a new one" to a receipt, and the error quoted it. A model that tested the clients, and wrote none of them, found it.

**The cause.** An unknown field was named. By reading, any error code of up to 32 letters was shown too.

**The fix.** The error lists the fields that are expected, and only the API's own codes are kept.

**The test.** "no failure shows a node's own words, as a field's name or as a code" failed before.

**The cost.** A code that a later node adds is a plain failure to this client.
