# 406. The advice of `init` ended the validator that ran on the same machine

**Found** by a model that followed the guides, and wrote none of them.

**How it showed.** A new key's `init`, by another user than the service's, said to `chown` the anchors' folder. That ended the old key's validator within a second.

**The cause.** The message was written for a change of user, and not for a second key.

**The fix.** It says first to run as that user, or else to stop that user's validators. So does the guide.

**The test.** `a_backup_from_before_a_change_of_user_is_found_to_be_old` requires those words.

**The cost.** None.
