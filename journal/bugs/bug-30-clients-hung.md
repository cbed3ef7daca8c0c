# 30. One liar could hang a client

**Found** on `136a673` by an independent attacker of the clients and the API; and by an independent reader of our own notes and failing seeds.

**How it showed.**

1. In Node.js 20 and 22, an answer that never ended held the TypeScript client's `sign()` for good, whatever its timeout and signal. A stream stayed 301 s with a paused follower.
2. A false receipt through 38,000 descendants held that client's event loop for 1,361 ms, at every request.
3. `tidewater statement` never ended if its first follower sent empty pages with `more`.

**The causes.** With `redirect: "error"`, Node's `fetch` loses its signal at the next collection of garbage. A proof was read and hashed whole, in one go, before its certificates were looked at. And any page counted as an answer.

**The fixes.**

1. `redirect: "manual"`, which does not follow one either.
2. The certificates come first, and headers are read from there backwards, so nothing is hashed beyond the first lie. That is not enough, for a liar can take true headers from the chain.
   So proofs, blocks and statements are checked in steps, and the client makes way every 20 ms. Paths and pages that are too long are refused unread.
3. In both clients, an empty page with `more` is an answer only if it passes 256 blocks. One that moved by a single place would otherwise do as well as one that stood still. Meanwhile the next follower is asked.

**The tests.** Three in [`runtimes.test.ts`](../../clients/typescript/test/runtimes.test.ts), and in each client "pages that promise more, and get nowhere or crawl, are no answer". All failed before.

**Now.** Twenty sales beside the liar are paid in 17 s. The stream leaves the paused follower after 16 s. The forgery holds the loop for 100 ms, against 37 for a short one. `statement` gives the honest follower's pages.

**The cost.** A lone follower that is rebuilding its index slowly can now give an error where it gave empty pages.

**What is left.** Parsing an answer, of up to 16 MB, is still done in one go. The Rust client hashes headers before it checks certificates, as validators do. That is compiled code, and was not measured.

**Attacked.** By reading, the three fixes held, and no honest page is empty and short for long. But the pages of [31](bug-31-long-stretch.md) gave a liar a new way to hold up the Rust client, which is mended there.
