# 1106. Many batches or watches at once use up a program's files

**Found** by a model that tested the clients, and wrote none of them. **It is open,** and breaks D917.

**How it showed.** One Python client made 2,000 calls at once of `submit_many`, or of `watch`, under the usual limit of 1,024 files. The program's own `open` failed, and 990 of the watches raised `Unanswered`. As many calls of `submit` held.

**The cause.** Single requests [take turns](bug-436-sockets-without-bound.md). `submit_lines`, `watch`, `statements` and `add_watchlist` of the Rust client's `Endpoint` take none.

**No fix was tried.** A turn for each stream is not enough: a watch, or a `submit_many` with an endless source, never gives its turn back, so those beyond the limit would wait for ever. Streams must share connections or hand their turns on.

Until then, give one `watch` all the addresses, and one `submit_many` all the transfers.

**The tests** are the expected failures [`batches_hold_a_bounded_number_of_connections` and `watches_hold_…`](../../crates/client/src/limits.rs).
