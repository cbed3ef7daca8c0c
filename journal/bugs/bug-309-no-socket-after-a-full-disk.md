# 309. A validator that started on a full disk could not be confirmed

**Who found it.** It was seen once, and listed by a model that reviewed the known faults.

**How it showed.** `confirm` could not reach it until it was restarted.

**The cause.** The socket's name is written to the data folder, and that was tried once.

**The fix.** It is tried again every five seconds.

**The test.** `a_validator_that_could_not_write_at_its_start_can_be_confirmed_once_it_can` fails without it. A folder in the file's place stands for the full disk.

**The cost.** None.
