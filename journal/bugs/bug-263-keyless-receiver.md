# 263. Python paid an address that no key can have

**How it showed.** Python paid 5,000 to an address that is no point of the curve. A model that tried other systems' bug reports on ours, and wrote none of the code, found it.

**The cause.** The rule had three homes, and the Rust client's lacked half of it. By reading, `tidewater submit`, `attach` and TypeScript's `submit` lacked it too.

**The fix.** `Address::check_receiver` is the one rule in Rust, and `checkReceiver` in TypeScript. Every client calls it to sign, attach or send.

**The test.** The vectors' `unsafe_transfers` go through all four clients. The tests in Rust and TypeScript failed before; Python's was not run on the old code.

**The cost.** One decompression for each transfer, which was not measured.

**What remains.** Half of all wrong 32 bytes are points, and pass.
