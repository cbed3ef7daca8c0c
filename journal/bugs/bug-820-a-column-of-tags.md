# 820. `pay` left out a column of tags

A model that tested tagged addresses, and wrote none of them, gave `pay` a file with the header `address,tag,amount`, which is how exchanges on other chains list withdrawals. The dry run passed, with only a note that `tag` was not read. Each payment would have reached the exchange with a random reference, and no customer.

**The fix** refuses a number under a heading with the word `tag`, unless the payment carries it. Text and 0 pass, for a file of 0.3.0 may have labels there. To read the column would be a guess: the number may be a cost centre's, and references are public.

**The tests** are `a_tag_is_never_dropped_in_silence`, which failed without it, and `no_column_of_tags_is_dropped_in_silence`.
