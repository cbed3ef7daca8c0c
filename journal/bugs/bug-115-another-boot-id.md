# 115. A life under another boot id left the usual anchor vouching

*The anchor has since moved to [one place](../one-anchor.md), which replaces the links, turns, spares and notes below.*

**Found** on `a947bfe3` by an independent tester of the anchor.

**How it showed.** One user ran a validator on the host, and then in a container with the host's `/dev/shm`, a boot id of its own and a config that named another anchor. Back on the host, the first life's folder resumed by itself in a stall, and the chain forked.

**Cause.** A mark in memory is sealed with the boot id. The second life opened the usual anchor, could not unseal it, and so found no word to withdraw.

**The fix.** The name of the usual anchor, or of a spare, says whose it is. So a start that has another erases such a file if it cannot unseal it. A named anchor needs no such rule, for it vouches only while its link stands.

**The test.** `nor_a_change_that_is_made_under_another_boot_id` failed before.

**What it cost.** An anchor that has been erased no longer shows a copy to be old. Such a log waits for a fence or for `confirm`, as after a reboot.

**Attacked.** A tester forked it again by giving the usual anchor a second name. Such a file is known for ours only by its mark, so the second life took it for a stranger's, and erased nothing.
Now the life that comes back sees to it: it withdraws its own anchor if it finds a spare that it cannot unseal, or a link that stands to another anchor. `not_even_if_the_usual_one_has_a_second_name` failed before.
