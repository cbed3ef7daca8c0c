# 62. One wrong bit in its index hid deposits from a follower's statements, or stopped every start

**How it showed.** An attacker of the disks flipped single bits in the files of `statements/`, under the index alone.

| the damage | what followed |
|---|---|
| a bit in a table's number, in the database's list of its tables | No error. An account that was paid in blocks 1 to 5 was found only in 4 and 5, so its statement would have lacked three deposits, for good. |
| a bit in that list's count of levels | A panic at every start. |
| the top bit of the count of writes, in the database's journal | A panic at the next block. |
| a file that is empty | The start fails, with the advice to remove the index. |

**Cause.** The database writes a checksum of the list, but never reads it. If the wrong number is another table's, it takes the right one for a leftover, and deletes it. The keys that say "this block is indexed" lie
in another table, so our search for gaps saw none. The count of writes has no checksum at all. And an empty file gives a kind of error that we did not take for damage.

**The fix.** A start compares each list with its checksum before the database sees it, and refuses a count of writes that no index can reach. Those, and an empty file, are damage: the index is made again.

**Tests.** `one_wrong_bit_in_the_list_of_tables_hides_no_deposit`, `nor_does_it_stop_every_start`, `nor_does_one_in_the_journal` and `nor_does_any_file_that_is_emptied` each failed without the fix.
The first was too weak as first written, and passed: it looked at one account, and the journal still held the table's keys. It now looks at 600, and empties the journal first, as the database does with a full one.

**Attacked.** Each of a small index's twelve files was removed in turn, and bits were flipped: two in every byte of the lists and other small files, and samples of the tables and the journal. After each of those 3,934 cases,
two starts found every deposit of 200 accounts. Nothing was run on a whole follower.

**What it cost.** The check knows how the database lays out two of its files. If a new version changes that, every start would make the index again, and these tests fail.
An index that has already lost a table looks sound. Whoever fears that can remove `statements/`.
