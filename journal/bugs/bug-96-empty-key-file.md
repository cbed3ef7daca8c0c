# 96. A full disk left an empty key file

**How it showed.** An independent tester of the clients read it in the code, beside [bug 75](bug-75-empty-receipt.md). `tidewater keygen` on a full disk failed, but left an empty file under the key's name. The next attempt was refused, for a key is never replaced.
No address had been printed, so no money was at risk.

**The cause.** The file was made, and nothing removed it when the write failed.

**The fix.** It is removed then. A kill between the two steps can still leave it, and every command says that it is no key file.

**The test.** `a_key_that_found_no_room_leaves_no_file` failed before.

**The cost.** None.

**Attacked.** On a full disk nothing was left, and no existing key was removed. A limit on the size of files kills the program, and does leave the file.

**Closed.** Keys had a writer of their own, beside the one for receipts that links a finished draft into place. Now there is one, in `node/src/files.rs`. A named draft would leave a copy of the secret behind at a kill, so the draft has no name
(`O_TMPFILE`) where the file system allows. `a_keygen_that_is_killed_leaves_no_file` passes. Only on a file system without hard links, such as FAT, is a file still written in place.
