# 4. Reads that failed for a moment destroyed a sound log

**Found** on `136a673` by an independent attacker of logs, disks and clocks.

**How it showed.** Four validators started after a power cut while their reads failed for 3 s, and then again on disks that were well. All were healthy, and a transfer that
had a receipt was unknown: the chain had forked. With other files failing, they had lost their whole logs, or their checkpoints.

**Cause.** The store gave zeros for a page that it could not read, so that a bad sector would be damage like any other. A start then took the zeros for a torn tail and cut it off,
for a lost label and replaced it, or for a damaged checkpoint and removed it. A write into such a page also put zeros in the rest of it.

**The fix.** A read gives bytes or a failure, never zeros ([`reads.rs`](../../crates/store/src/reads.rs)). To cut the log or discard a checkpoint takes a value, `AllRead`, that
exists only while no read has failed. A start first waits for the disk. If that is not enough, it does without the pages, leaves the tail for a later start to judge, and lets the log go on beyond it.
So a sector that is bad for good still heals. [storage.md](../../docs/design/storage.md#reads-that-fail) has each case.

**Tests.** The store's tests `outages` fail each call of a start in turn, alone and with all that follow, with an anchor and without, and every set of files. The next start must have every vote,
block and checkpoint, and the fence. The planted bug is `unread-is-torn`.

**Now.** In all three cases the four validators come back by themselves, with the same block and the same receipt. So they did in the two that fail the log's reads, with the disks away for 16 s.
With their anchors gone too, they wait for `confirm`, and then have lost nothing. The validator whose checkpoint could not be read keeps it, and its height.

**What it cost.**

- A start that meets a bad sector takes up to 10 s longer. If it cannot judge the tail, the log skips 4 MiB, with a new kind of frame.
- A bad sector in the page that is being written stops the validator until it is restarted. It used to be written over.
- If the log's end cannot be read for over 10 s, the log is no longer anchored. Where that stops the chain, the operators must confirm, as after a reboot.
- The folder has [two more files](#spares), and each sync one more small write.
- Indexes that the log can make again, which are `heights` and the runs of ids, are still replaced when they cannot be read.
- After any read has failed, a leap first reads the head of every frame in the log. A block whose entry cannot be read then either is given up.

**Attacked.** Two faults in a row, and failed reads beside the anchor, broke it in six ways. Each now has a test in `outages` that failed first.

| what broke | the mend |
|---|---|
| In a second outage, the search for the end of an unjudged tail passed over a synced vote, and the log kept its fence and its anchor | That search counts among the reads that must not fail |
| Damage to the last vote of an unjudged tail passed for a tear, though a start had read that vote | Such a start writes its votes again |
| A copy whose fence was hidden by a failed read was not revoked. Once it had claimed a window, the next start found it anchored | It is revoked, and a claim alone never makes the anchor vouch |
| An outage and then a power cut had the new frame cut off, so an anchor on a device took a sound log for a copy | That frame shows itself to be synced |
| A validator that could read no checkpoint, and then leapt, removed all its old blocks | The leap finds them, and leaves them behind |
| One entry that a start could not read had its file removed before the block was dropped | Such a start keeps all files since its checkpoint for as long as its last block |

A later attack found that the second mend left out the fence. Damage to one in an unjudged tail passed for a tear, and brought back the fence before it, which may be a copy's.
Such a fence is now written again too (`nor_does_damage_to_its_fence`).

With the anchor gone, a page of votes that cannot be read leaves no fence, so `confirm` has no log to confirm. Runs of ids are needed only for blocks that the log still has, so replacing them is safe.

A write into `heights` that failed, followed by one failed read, lost the other rows of that page, though the start was still waiting for the disk. That read now waits too, and `a_start_waits_for_a_disk_that_soon_comes_back_and_keeps_its_anchor` tries every call, where it tried every third.

## Spares

That fix left two kinds of bad sector to the operator: under both copies of the label, and under `synced` beside a torn tail. Either file may be sound, and nothing else could take its place. Now each has a spare in a file of its own,
which is written first, and read only when the other cannot be. A spare that is missing or damaged counts for nothing, so the start then fails as before.

The tests are `a_label_of_which_neither_copy_can_ever_be_read_needs_no_operator` and `nor_does_a_watermark_beside_a_torn_tail`, which failed before, and `a_start_on_the_spares_has_every_vote_and_block_and_mends_both_files`.
The second write is not synced. Its time has not been measured.

**Attacked.** A backup without spares, copied over another folder, keeps that folder's spares. If `label` then failed at the first start, the foreign spare was written over it, though the log cannot be read without it.
Such a spare is now refused (`the_spare_of_another_folder_does_not_take_the_place_of_a_label`). At first that went by the salt of `synced`, and took a failed read for consent: the label was still overwritten if `synced` failed too,
or was the other folder's as well. Now the spare must prove itself, by a sound frame near the end of every file of the log. `nor_does_it_if_the_watermark_cannot_be_read_either`, `nor_does_it_if_the_backup_had_no_watermark`
and `a_foreign_spare_is_refused_though_part_of_the_log_is_as_foreign` failed before. It costs a start without its label a search in each file, and up to a read of the whole log if the spare is foreign. Neither has been timed.
If the last 12 MiB of a file are lost together with the label, the start needs the operator.

An attacker of that mend found that the search began 12 MiB before a file's end, so a shorter file passed on the frames of the one before it. If that was the other folder's, the label was still overwritten: `so_it_is_if_a_short_file_of_ours_follows_a_foreign_one` failed.
Now a head must begin in the file itself, or a sound frame reach into it. So the operator is needed too if the label is lost while the last file holds nothing but the end of a torn frame.

After a power cut `spare-synced` may be behind `synced`. Damage to the last vote then passes for a tear, as it does when `synced` is behind, and the anchor shows it (`a_spare_watermark_that_is_behind_hides_no_lost_vote_from_the_anchor`, which passed at once).

## An end that cannot be read

A start that could not read the log's end for over 10 s let the log go on without its anchor. So in a stall it waited for `confirm`, even once the disk was well.
Such a start now leaves the verdict open. The anchor and the watermark stay where they are until something is signed or revoked, and a later start judges the same bytes. The anchor has no room for a second mark.

The cost is a watermark that lags in that life, as after a power cut. Damage to its last sync then passes for a tear, but that sync holds no vote.
`a_log_whose_end_could_not_be_read_is_anchored_once_it_can` passes, beside five new tests of old copies, other machines and revocations.
