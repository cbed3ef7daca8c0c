# The Python client

A payment processor who tried 0.1.0 had no Python client, signed by hand, and checked no receipt. The client that `openapi-python-client` generated crashed on every receipt.

## A binding, and where its crate lives

A third implementation of the checks would need BLS in Python, and a third set of mistakes. So the client binds the Rust one with PyO3. Python keeps only what must be Python: the signer, the key file, and cutting an
iterable into batches.

| option | for | against |
|---|---|---|
| a workspace of its own | nothing else sees it | a second lock file, and CI builds every library again |
| an ordinary member | one lock file | every build of the workspace compiles PyO3 |
| **a member that is empty without a feature** | one lock file; `cargo tree` shows that no other crate's features change, even with the feature on | `./test` must name the feature |

`./test` copies the debug library beside the Python files, and builds no wheel: that takes 80 core-seconds. So the wheel's packing is checked only by hand.

## What failed: `pyo3-async-runtimes`

The first version used that crate to make asyncio futures, and passed all its tests once. Then 80 short programs were run, half of them ending with calls in flight. Four died of a segmentation fault at exit,
three of them after a single finished call, and 35 printed a panic. Its threads take the interpreter's lock to deliver a result, and may do so while the interpreter ends. I had guessed that PyO3 would park such a thread.
A payment script that exits with 139 after paying invites a second payment.

Now Rust's threads never touch Python. They put each result in a mailbox and write a byte to a socket that the event loop watches. All 80 programs then ended cleanly, and a test runs ten.

A watch holds its pending future across a cancellation, for a page that arrived just as its reader timed out would otherwise be lost.

## The OpenAPI file

`utoipa` writes an enum as a `oneOf` of unnamed schemas. The generator named them by position, met `FinalityType1TwoRounds` twice, and dropped the module that every receipt imports. The server now gives each variant a schema named
after its tag. That is done once for all enums, and not by an attribute on each. The generator still leaves out the routes of `application/x-ndjson`, which it does not support.

## Installing

`cargo install --git` already kept the fast signature code, and `--version` already named it. The command needs the package's name, `tidewater-cli`, because the workspace has other programs.
