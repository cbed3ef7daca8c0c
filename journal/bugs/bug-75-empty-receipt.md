# 75. An empty receipt kept a payment from being finished

**How it showed.** An independent tester of the clients filled the disk, or killed the program, as it wrote a receipt. That left an empty file, so `submit` gave status 3 for ever, and advised a look at that file and a new name. The money had moved.

**The cause.** The file was made under its own name, and then written.

**The fix.** Every file that the program creates in this way is written and synced as a draft, and then given its name if that is free. So a pending transfer is never cut short either.

**The test.** `a_new_file_appears_whole_or_not_at_all` failed before.

**The cost.** A kill can leave a draft behind. On a file system without hard links, the file is written as before.

**Attacked.** Another tester found that the first fix could not write there at all, nor in a folder whose parent may not be searched. Both are mended.
`without_hard_links_a_file_is_still_created_and_never_replaced` stands in for such a file system, and fails without the second way of writing.
`a_transfer_is_saved_in_a_folder_whose_parent_may_not_be_searched` fails if the draft is reached by its whole path, as it was at first.
