# 8. Deposits hidden, and deposits credited twice

## Two keepers of one file of books

**How it showed.** Two of [the deposits example](../crates/client/examples/deposits/README.md) on one file both printed "credited" for the same deposits. And `books.alice` and `books.bob` were saved through one `books.draft`, so one keeper died.

**The cause.** Only a comment said that books have one keeper, and the draft's name replaced the end of theirs.

**The fix.** The keeper locks `NAME.lock`, after following links, and saves through `NAME.draft`.

**The test.** `books_have_one_keeper_and_share_no_file_with_others`, among the client's. It failed before.

**Now.** The second keeper ends with "another process keeps these books", and no deposit of 30 is credited twice. Those of `books.alice` and `books.bob` both run on.

**The cost.** An empty file beside the books.
