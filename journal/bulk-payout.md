# Paying a file exactly once

The chain paid 10,000 lines in 0.9 s, but a user of our program needed 165 s, a process for each line, and two loops of their own after a kill. [The guide](../docs/guide/paying-many.md) describes `tidewater pay`, which replaces that.

## The one rule

A line has at most one transfer that can still take effect. Its last height is on the disk before the transfer is sent, and the line is signed again only after that transfer is proven to have expired.
The rest of a transfer follows from the line and the journal's salt, so a later run rebuilds it, and the journal holds no signature.

| choice | why | what we turned down, on paper only |
|---|---|---|
| A step is a whole file, linked into place and never changed | There is no torn end, so any damage is an error. Creating a step fails if it exists, which stops a second copy even where locks do not work | One log, cut back to its last good record. It cannot tell a torn record, which was never sent, from a synced one that was damaged later, and to drop that pays twice |
| The folder is synced when it is opened | A killed run may have linked a step without syncing its name. The next run would send by it, and a power cut would take it back | |
| A line with no reference gets one from the salt and its place | Equal payments are one transfer to the chain, which would give two lines one receipt | |
| Equal lines with equal references are refused | They are more likely a mistake than meant | Giving each another last height. Heights chosen in different runs can collide |
| The journal is bound to the parsed rows | A spreadsheet may save the same rows differently | Matching an edited file line by line. A corrected amount looks like a new line |
| Up to 16 expiries are proven from pages, and more by reading the window's blocks once | Pages cost 57 ms and 193 kB for each transfer, which for 10,000 is ten minutes | Only blocks: one expired line would cost 1 GB on a full chain |
| A batch is a finite request, eight at once | It passes a proxy, a browser can send it, and failing over is the same as for one transfer | One endless stream, which needs its own rules for progress and for failing over |

## What was measured

Four validators and the program shared three cores of a busy machine. 10,000 lines took 1.5 to 1.7 s, of which the program used 0.6 s of processor. 100,000 lines, with one validator and a quarter of the processor stolen, took 8.2 s and 156 MB.
A million took 64 s and 254 MB, beside one validator, and left 2.2 GB of receipts. So memory grows by about 110 bytes a line, where a receipt has 2,200.

One run of 200,000 lines paid 2,000 addresses, unevenly and with many equal lines, on a chain with a replay window of 24 blocks. The journal's disk filled up first. Then the program was killed 29 times, often with a second copy beside it,
and sometimes after the validator had been paused or killed. 9,650 transfers were proven to have expired and were signed again. Every address ended with the right balance, and every line with its own id.

## A journal from a backup

A journal that loses only its last steps cannot be told from one that never had them, and it paid the later lines again. So a resumed run now searches the chain for the lines that seem unpaid. Only the last option was built.

| option | why, or why not |
|---|---|
| A mark outside the folder, or its inode | A machine's snapshot restores those too, and a move would look like a restore. It could refuse, but not mend. |
| Compare the sender's balance with the journal's | One request, but a refill hides the loss, and any other payment looks like one. |
| Sign every line in the first step | It covers a backup taken during a run. The likely backup is taken between two runs. |
| Put last heights on a grid, and look up each possible id of the next line | Thousands of look-ups for each day, and it misses if that one line expired. |
| **Search the sender's transfers since the last step** | It finds each line with its receipt. The price is paid by every late rerun: a statement, or all the blocks of the pause. |

A payout of 40,000 lines was finished, and its journal was then put back as it had been after its first batch was signed. The next run paid 53.8 million units again, of 60 million, and exited with 0.
With the search it stops in 1.2 s, and `--restored yes` ends in 1.6 s with nothing paid twice. That is one run each, on an idle devnet. The search was not timed on full blocks: the guide's figure is from a validator's default limit on serving them.

A match stops the run by default, because the same address, amount and reference may be the next month's payment. Until the search has ended, the results call no line `unpaid`.

Three more faults came from following the guide. A file that was sorted in place after a kill left no way to finish, so the journal keeps a copy of the rows. Unpaid rows copied from the results were paid with
the apostrophe in their references. And a spreadsheet saves the rows that a filter hides, so rows whose outcome is `paid` or `undecided` are now refused.

## A backup from before the first step

Such a journal is empty or absent, so it looked new, and paid everything again with status 0, even with `--restored yes`. The chain cannot decide it: the same lines may be next month's, a line's reference may come from the lost salt, and a validator cannot list an account's past.
So the mark outside the folder was built after all. It is a copy of step 0 in the user's state folder, named by the chain, the sender, the rows and the journal's path. With the salt and the first height it can mend as well as refuse.
Without a mark, `--restored yes` on an empty journal is refused. The price: to pay one file again under one name takes `--restored no`, and each payout leaves a small file.

If the mark goes back too, every file and block is as for a second payout that is meant, so no program can refuse one and make the other.

## A line that is still on its way

A review found two more ways to pay twice from a restored journal. Without `--restored yes` nothing waited for what the lost steps had signed, and after a long pause a follower could hide a line.
To wait in every resumed run would cost 100 s after each kill. So the state folder now also names the last step that signed, by its number and checksum, before anything of that step is sent.
A journal that has that step is searched as before. Any other, a moved one included, reads every block and waits out the replay window. So does `--restored yes`. The price falls on users with no state folder, after a kill.
A restored journal now also needs a node that can still give those blocks, and a state folder that fills up stops a payout until it is mended. Neither pays twice.
The second reader found that an old mark could vouch for a second backup. We patched that case, and another model then [paid twice with two restores](changed-tests-of-0.2.0.md#the-mark-moves-before-a-restored-journal-signs).
The fault was the order: a step was written before its mark, to spare a kill between them the wait. The mark now comes first, and both patches are gone. That model's steps, with the kill moved to just after the step, then paid once.

One case was left. If the mark could not be replaced, `pay` stopped only when that mark matched the journal in hand. But the danger is the other history, which it still matches.
So any mark that stays now stops the run before its step is written. `a_restored_journal_signs_nothing_while_its_old_mark_cannot_be_replaced` failed before that, and also holds the order of mark and step.
A run that cannot see the mark at all, under another home, is like a home that went back, and is listed with that limit.

The next reader [paid twice in three more ways](changed-tests-of-0.2.0.md). Each time, something stood for the journal's identity that was not it.

| how | the mend |
|---|---|
| A backup copied over a later history mixed the two | Each step's checksum covers the one before, in place of the salt. That is format 2; no release wrote format 1 |
| The journal was moved for one run, or the state folder could not be entered, so an old mark stayed | The mark is named by the salt. It holds the folder, so that a copy still waits. A note that cannot be written stops the run, unless it is known to be absent |
| A journal was lost before its step 0 was copied, a new one paid, and the old one came back | A journal whose salt is not its copy's signs nothing. To write the copy first would have made a plain kill look like a lost journal |

## What is open

- With those mends, 79 of that reader's 81 cases pay once. The other two pay twice: a run under another home, or none, signs a transfer that is held up, and a backup is then run under the first home.
  To wait in every resumed run would end that, and the mark with it. It would cost 100 s after every kill, and was not built.
- Power cuts are reasoned about, and were not tested.
- The search for a restored journal's transfers saves no progress, and without a follower it reads every block of the pause.
- After a late restart, many expired lines wait for the window's blocks to be read, and each batch reads them for itself.
- TypeScript signs in JavaScript. To sign a transfer and check it for sending took 5.4 to 6.6 ms of processor, with two checks of the signature. One check made that 3.4 to 4.2, and none for its own `Account` 2.1 to 2.3 (three alternating runs of 500, in Node.js). Any other signer is still checked once.
