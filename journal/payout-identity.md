# A payout's identity

`pay` took missing files for a new payout. [Five rounds of patches](bulk-payout.md) added notes in the home folder, and each review found another way to lose or mistake them: bugs 230 to 233.
No file can mend that, for a machine that has gone back looks just like one that is to pay next month's wages. The difference must be in the command.

| option | why, or why not |
|---|---|
| More notes: under the path as typed, and stop at any failed read | It mends the cases that were shown, and not a restored machine. Not built |
| Keep the command. Derive an identity from the journal's name, and mark it by funding an address | Each payout would burn a least balance and an account. A name is a path, which links and moves change. And an empty marker is a node's word. Not built |
| A plan file, made by a command of its own | It is one more file to lose, and a script would make it anew. Not built |
| **An id in the command** | It holds the first height, the first expiry, 64 random bits, and a checksum that also covers the chain, the sender and the rows |

Every transfer follows from the id and the file, so the journal is a cache. The search that only a restored journal needed now runs in every payout that outlasts its first period. The argument of the periods is unchanged, with the id for step 0.

| choice | why |
|---|---|
| The id marks each signature | A reference is the user's, and an expiry has few values. Only the signature has room, and a block keeps it. The salt is hashed into Ed25519's secret prefix, so the nonce is as secret as before, and validators see nothing new |
| A line that is found counts, with no question | Its signature proves whose it is. An equal payment made in another way no longer stops a run, and does not count |
| A journal with an id is not run without it | It may be last month's |
| No id gives status 2, and with an id no failure gives 1 | Status 1 said that no earlier run had sent anything, which missing files cannot show |
| A journal of 0.2.0 gets an id and a mark too, and keeps `--restored` and its notes | What that release sent is unmarked, and may be another payout's. See bugs [231](bugs/bug-231-last-months-journal.md) and [232](bugs/bug-232-shared-transfer.md) |

## What it costs

- A script has one more step. One that makes a new id at each retry pays again, as one that chose a new journal name did.
- An id that has waited beyond its first period must read the blocks of its wait, unless its lines are few.
- A first run with an id that lacks funds waits for a period's end, since another run may have signed. The dry run that makes the id refuses at once.
- The id and the marked signature can never change. `an_id_gives_the_same_transfer_in_every_release` holds them.

## What a second test found

A model that tested the first fix, and wrote none of it, made no payout with an id pay twice. But it found these. The wrong guess behind the first five was that the old guards could go once the id was there: a payout of 0.2.0 has no id to take their place.
The tests are in `crates/cli/tests/program/payout`.

**A line that was paid by hand was paid again.** The search wanted the period's own expiry. Without an id it again matches a free row by its terms. Test: `a_line_that_was_paid_by_hand_…`.

**A journal that another had replaced paid the file again.** The notes that show this were no longer read. They are again. Only reading them would not do: a journal that is moved needs a note under its new name, and a payout with an id that takes a lost journal's name must replace its note. Tests: `a_journal_that_another_of_its_name_…`, `a_journal_that_a_payout_with_an_id_…`.

**Last month's step 0 gave "all paid", with no question.** A reference made from the salt was taken for proof, but the salt was last month's. Every free row now asks, with a date. Test: `last_months_step_0_…`.

**One of two payouts that shared a transfer could not be finished.** `--restored no` had been removed, and is back. Test: `a_line_whose_very_transfer_…`.

**A lost journal was invited to pay anew,** though its note was at hand. It stops with status 3 again, and `--restored yes` goes on from the note. Test: `a_lost_journal_is_known_by_its_note_…`.

**A new payout of one line paid nothing in 170 s** over 1 Mbit/s, for it searched before it signed. The present period needs no search: its transfer is the same in every run, and the receipt tells whose it is. Earlier periods are ruled out by proofs of expiry, if that takes 32 at most.
That bounds them at about 16 MB, since on an idle chain whole blocks are cheaper. More lines still need a link as fast as the chain. Tests: `a_new_payout_searches_no_blocks`, `a_few_lines_are_paid_once_…`.

**Payouts that began together behind the proxy gave up.** The search took `busy` for a block that is gone. It now pauses and asks again. Test: `a_search_waits_for_a_node_that_is_busy`.

**A payout passed its checks, and paid 399 of 400 lines.** Its first block's fees opened the empty fee account, which took the last place under the cap. That account is now counted first. So a file is also refused that would just fit if all of it came in one block. Test: `the_account_that_a_payouts_fees_open_…`.

**Lost receipts gave status 0.** A run now checks that each file of earlier receipts has all its lines, and otherwise ends with 3 and says how to fetch them again. Sending those rows again would also fetch them, but no paid row should ever go back to being signed. Test: `receipts_that_are_lost_…`.

**A dry run with last month's journal said "already paid".** It now wants the id, as a real run does. Test: `last_months_journal_and_receipts_…`.

**A `results.csv` with no steps was deleted.** It may be the user's, so the folder is refused again. Test: `results_without_their_steps_…`.

**A payout was stranded by a header that is now refused.** The message names `begun-with.csv`. Test: `a_payout_whose_table_is_refused_…`.

**A payout that filled the blocks gave up after three periods,** as in 0.2.0, because the last batches of each expired. Only periods in a row that pay nothing count now. Test: `a_payout_goes_on_while_…`.

**A node that lagged by 4 s could have a line called `unpaid`.** A block passed for new for 5.6 s, and a copy may sign again after 3.2 s. The limit is now that margin, from the earlier of the block's time and its leader's. So the clock must be closer. Test: `a_node_that_lags_by_just_over_…`.

`an_old_height_does_not_end_a_search_early` failed once, and load was blamed. It was no race. For a few commits `Client::current_height` refused a status that was a replay window behind the barrier, which is what that test's proxy gives. Commit 12c33495 ended that.

## Broken once more

A model that tested the payouts, and wrote none of them, found these three.

**Our own advice paid a finished payout of 0.2.0 again.** With its receipts gone, `pay` said to run step 0 alone. If the old command had `--restored no`, that disowned everything so far, the payout's own transfers too: 7,500 for 5,000. The advice now says `--restored yes`. And under `no` a run first looks for the references that its salt gives, and stops at one. It does not count them, for last month's step 0 would then pass for this month's payout. Test: `the_word_that_nothing_was_restored_…`.
The cost: `no` now needs the blocks since the journal's last step, and that reading is not saved. Lines with references of their own stay open, as a known issue: another payout can have made the very same transfer, and `no` exists for that case.

**A replaced journal of 0.2.0 sent its signed batch, and only then refused,** as under that release: 10,096 for 6,000. The check came after the resending, and only if a line was unsigned. It now comes first, if any line lacks a receipt. Test: `a_replaced_journal_does_not_send_…`.

**With 200 ms slots and a round trip of 300 ms, `unpaid` was not said, and a right clock was blamed.** The reads after a period's end outlasted the margin of 1.6 s. Asking for the height and the block's proof together cut about 2 s to 1.68 s, still too long, so we undid it. The warning now names slow nodes too, and `a_line_ends_unpaid_though_…` is expected to fail.
We did not read the clock when the block arrives: a node could then hold its next answer back until a copy has signed again, which `a_node_that_lags_by_just_over_…` forbids.

## A search that reads no blocks, not built

In each later period a run could pay one of its two largest unpaid lines first, and sign the others only after that receipt. Two proofs of expiry would then rule out a whole period, at about a megabyte however full the chain is, and no slow link would be outrun.
But it adds a wait for finality to each period, which in a short window leaves time for one line. One declined line would hold up all. And it is a second rule on which paying once depends, which journals of 0.2.0 do not keep.

## Later

An equal payment by hand [stops a resumed run again](bugs/bug-448-restored-was-ignored.md), and the search [covers the whole first period](bugs/bug-470-inflated-payout-id.md). [Every signer](equal-payments.md) now marks its signatures.
