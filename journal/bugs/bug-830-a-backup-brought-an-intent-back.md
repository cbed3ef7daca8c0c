# 830. A backup brought a withdrawn intent back

An operator intended to remove a member, took a backup, and withdrew the intent. The machine was lost, the chain changed its epoch, and the backup was restored. The validator told the others of the removal again, and would have signed it. A model that tested intents, and wrote none of them, saw this on five real processes.

**The cause.** Intents were set aside only when the log was *shown* to be old. After a reboot there is no anchor, so only a peer can show that, by a vote that the log lacks. Peers did so after 130 s away, but not once the epoch had changed.

**The fix** turns the question round, as it is for the log: intents are kept only at a start at which the anchor vouches for the folder. So a reboot now costs a validator its intents, unless its anchor outlasts that. The status shows it as missing, and its operator gives them again. We did not seal the file to its inode instead, for a volume's snapshot keeps that.

The test is `a_backup_that_no_peer_can_show_to_be_old_brings_no_withdrawn_intent_back`.
