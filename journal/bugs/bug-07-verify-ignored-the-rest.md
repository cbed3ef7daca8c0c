# 7. `tidewater verify` gave 0 for a file that held a forged receipt

**Found** on `136a673` by an independent attacker of the clients and the API.

**How it showed.** A forged receipt passed if it had a true one under `receipt`, or true `evidence` beside it. So did an answer with another transfer's `id`. A script that checked the status and then read the file was deceived.
True bare evidence of two seals was refused.

**The cause.** It checked one part of the file and ignored the rest. That also let through a field that came twice, of which parsers take either, and added fields at any depth.

**The fix.** It writes out again what it has checked, and the file may say nothing else: no other field, no field twice, and no other spelling. Spaces, the order of fields and leaving out a `null` are free.

**The test.** [`verify.rs`](../../crates/cli/tests/program/verify.rs) has 16 files. Eleven were misjudged before. The planted bug is `verify-ignores-the-rest`.

**Now.** Each of the four first cases gets the right status.

**The cost.** A true receipt is refused if somebody has added a note to it, or written its hex in capitals. So is the output of `transfer --json`, whose `file` and `took_ms` are not proven: verify the file that it names.

**Attacked.** It held. Of 140 files, which were the vectors' receipts and evidence, and true ones with one value altered, none was misjudged.
It takes what `transfer`, `receipt` and `statement --json` write, the answers of a validator and a follower, and what the TypeScript client saves of a receipt that came in capitals.
