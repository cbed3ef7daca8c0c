# 329. A pending file that could not be written blocked its payment

**How it showed.** After a first attempt under `sudo` had expired, the folder's owner got status 3 for ever. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** The file was opened for writing only to be locked, and the error was dropped.

**The fix.** It is opened for reading if it cannot be for writing, which NFS needs for a lock. If it still cannot be removed, the expiry and the cause are told, with status 3.

**The test.** `an_expired_transfer_goes_though_its_file_cannot_be_written_or_else_the_cause_is_told` fails without it.

**The cost.** None.
