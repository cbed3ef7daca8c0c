# 850. Python gave a snapshot's date, and not that it was in doubt

**Found** by a model that tested saved snapshots, and wrote none of them. It was never released.

**How it showed.** A snapshot of a young chain was dated 1970. `verify` printed that the date was in doubt, but Python's `Books` and `snapshot --json` gave only that one time. After a stall near midnight, a script would have taken today's balances for yesterday's.

**The cause.** Both copied one field of the block's time, where receipts give [its bounds](../../docs/design/time.md#a-date-in-doubt).

**The fix.** `Books.time_bounds_ms`, and `earliest_ms` and `latest_ms` in the JSON. Rust and TypeScript give the whole header.

**The tests** are `test_every_saved_snapshot`, whose vector has such a date, and `the_books_are_saved_from_…`.
