# Paying a file exactly once

The chain paid 10,000 lines in 0.9 s, but a user of our program needed 165 s, a process for each line, and two loops of their own after a kill. [The guide](../docs/guide/paying-many.md) describes `tidewater pay`, which replaces that.
The notes in the home folder and `--restored no`, of which this tells, have since given way to [an id](payout-identity.md).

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

The mark that this section describes is gone: see [periods](#periods-in-place-of-the-mark).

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

With those mends, 79 of that reader's 81 cases paid once. The other two paid twice: a run under another home, or none, signs a transfer that is held up, and a backup is then run under the first home.

## Periods in place of the mark

The mark had been patched five times. No file can vouch that nothing was signed elsewhere, so it was removed, and with it the trust in a follower's statement. Only the second option was built.

| option | why, or why not |
|---|---|
| Every resumed run reads the blocks, and waits out the replay window | It is the old path of a run with no home, which took 108 s after a kill. It still pays twice if two copies of a journal run at once, or one was only paused: both wait, and then each signs its own transfer. It also needs a true height, for nodes that show an old one shorten the wait |
| **Every last height is on a grid whose period is the replay window** | The blocks that can hold a transfer are then one period, and within it all copies sign the same transfer |

A run signs a row for a period only with proof that no earlier period has paid it: whole blocks, or the expiry of the row's only possible transfer of that period. Suppose two transfers of a row took effect. They are of different periods, for the chain takes one transfer once.
Then whoever signed the later had proof that the earlier is in no block. The argument uses no tip, clock or file but step 0, and the replay window is fixed in the genesis. `--restored no` puts the user's word in place of one search, and keeps to the grid.

| what could go wrong | what was done |
|---|---|
| With one grid for all, a new payout could begin just before a period's end. Worse, two payouts of one line and reference in one period would share a transfer, and both report it paid | Each payout has its own grid. Step 0 holds the first last height, chosen as for any transfer, so a new payout starts as before. That is format 3 |
| Two grids still agree once in 256 | A receipt from before the payout began is another's. The row waits for the next period. So does one that `--restored no` is to pay once more |
| A node names too high a height as the payout's start, which would hide blocks from the search | It was a balance's height, on a node's word. Now it is proven |
| A transfer signed at a period's end expires on its way, and at its start a node that is behind refuses it | Nothing is signed within 8 blocks of either, or an eighth of a short window. The 8 is a guess, and was not tuned |
| A run outlasts a period | It settles what is under way, and searches like a resumed run. To trust its own memory would spare that, and pay twice beside a copy |
| With no wait, the results could call a line `unpaid` while a lost step's transfer lives | A resumed run says `undecided` until it has searched to the end of the period. It waits for that only when the balances stop it |

The other known issue was a journal that is lost before its step 0 is copied, and comes back under another name after a successor has paid. It paid twice when we tried it. It is hardly more than a new journal under a new name, which pays the file again by design, for it has signed nothing.
But its user believes that they are resuming, and the mend is small: step 0 holds the name of its copy, so the successor is seen from any folder.

Four validators and release builds shared ten cores, at a load average of 100 to 200 on 32. Old and new ran alternately, and every balance was right.

| seconds | with the mark | with periods |
|---|---|---|
| 10,000 lines | 0.55, 0.43, 0.43, 0.70, 0.43 | 0.41, 0.64, 0.40, 0.39, 0.61 |
| A million lines, within the first period | 25.6 | 26.3 |
| The rest of 100,000 lines after a kill | 8.1, 39.5, 9.9 | 9.5, 13.2, 7.6 |
| The same with no home | 108.4 | 7.2 |

In another trial, 25 copies of one journal of 60,000 lines, each cut off at a random step, ran side by side under three homes, with a window of 24 blocks. They were killed and paused at random, and the validator was killed too.
Five such payouts each paid 60,000. With the mark, one of two paid 74,952. The scenario `payouts` ran once, unchanged, and broke nothing.

| changed test | why |
|---|---|
| `a_restored_journal_waits_unasked_for_…` is now `a_restored_journal_pays_once_with_a_line_…` | It let a new transfer stand for the one that was held back, and asked for the wait. Now the held transfers themselves arrive, and the line must be paid once |
| `…_while_its_old_mark_cannot_be_replaced` is now `…_while_an_old_copy_of_step_0_cannot_be_replaced` | The same modes and assertions, for the note that is left |
| `a_journal_that_signs_under_another_name_leaves_no_old_mark` is deleted | It read the mark's files |

## A review of the periods

A model that wrote none of it read 5a7906e3, and ran 36 cases on chains of its own, with windows of 4 to 256 blocks. The grid held. Transfers of lost steps that arrived around a period's end were paid once, 20 times of 20.
So were three payouts of 9,000 lines with a fee, under 130 copies that were killed and paused. But the results can be wrong, and a user who then follows the guide pays twice. Each row below was reproduced.

| fault | steps |
|---|---|
| A first run calls a paid line `unpaid`, even one whose receipt it has just found | Pause it, let a copy pay in a later period, and wake it. If the copy has spent the funds, it only asks for more. Once `knows_unpaid` is true it stays so |
| A restored journal calls a paid line `unpaid`, with honest nodes | One node is cut off. The other gives the balance, and is then silent for 10 s. `Client::height` gives the old height, so the search ends too early. The balance's own height is not used |
| A new payout reports an earlier one's transfer as its own, with status 0 | The same nodes, with one cut off at the height at which the earlier payout of that line and reference began |
| A line that validators always decline is `undecided` after every run, so it cannot be corrected | `max_accounts` or `max_supply` is reached. Each run proves the expiry, and signs again |
| A rerun never ends | Blocks come more slowly than the chain makes them, so each search ends in a later period |
| A journal that was moved, and then lost, pays again | Its note is under its first name only |
| `--restored yes` takes last month's receipts for this month's | The same file and name, and a machine that went back to last month's note |
| `--restored no` forgets, after a kill, that a line is to be paid once more | The resent transfer gets the old receipt |
| With no node that has the whole blocks, 40 expired lines are settled about one for each run | The message does not name the blocks |

Less serious: a dry run counts a lost step's live transfer as unpaid, a stall during a search brings the advice `--restored no`, and a lost journal with a missing key gives status 1.

The deleted test was obsolete, and the two replacements are as strict about paying twice. The test of the paused run goes through the first fault, and does not read the results.
The eleven tests ran nine times beside 8 to 40 busy loops on one or two cores. That test failed once, because its paused run ended by a signal, with the line paid once. The cause was not found, and 32 more runs did not show it.

## The mends after that review

| fault | the mend | turned down |
|---|---|---|
| A paid line was called `unpaid` | One rule for every run. When funds, a decline or three expiries stop it, it searches to the end of the latest period that any copy can have signed for, takes the height again, and calls lines `unpaid` only if no later period has opened. After any other end they are `undecided`, and so in a dry run of a journal that has begun | To search to the end of the period in which the wait began. A pause during the wait would bring the fault back |
| An old height ended a search, or began a payout | `Client::current_height` is at least a read barrier's height, with a proof. Both use it | The balance's height as it comes, which a liar could raise |
| A declined line was never `unpaid` | The run waits for that transfer's expiry, and does not sign the line again | To keep the decline in the journal, where a node's word would outlive its cause |
| `--restored no` was forgotten | Each step holds the height up to which the user has disowned equal payments. That is format 4 | |
| A moved journal had no note | A run notes its journal under the present name, if no note is there | |
| Status 1 for a lost journal with no key | Half of a note's name follows from the journal's path alone | |
| An earlier payout's note | It cannot be told from this one's. The run prints the height and date of the first receipt that it finds | |
| A search never ended | It stops, and says why, once its backlog has failed to shrink three times. At 2 kB/s that took about 110 s | |
| A stall brought the advice `--restored no` | A search waits as long as a batch does. Only a block that nodes refuse while the chain is past it brings that advice | |

The price: a declined line holds the run until its period ends, where it stopped at once. The verdict must fit in the margin after a period's end, and a run that misses three leaves the lines `undecided`. A refill during that wait takes another run.

Nine tests are new, and two are extended. Ten of those failed on the old program, and the one of the slow search did not end. The review's cases were run again on the new program, with no wrong result but for the earlier payout's note.
In its cases of an old height, the silence begins at the first balance, which now comes after the search. So `an_old_height_does_not_end_a_search_early` is the evidence there. The scenario `payouts` ran once, unchanged, and broke nothing.
The twenty tests passed eleven times of eleven, beside 8 to 40 busy loops on one to four cores.

| changed test | why |
|---|---|
| `a_paused_run_does_not_pay_…` | It now reads the results, waits until the run has stopped, and prints its status and log |
| `…_with_a_line_that_is_still_on_its_way` and `…_calls_no_line_unpaid_that_may_still_be_paid` | On a slow machine the lost transfer could expire first. They then start over on a new chain, and each try keeps the assertions on payments and heights. The second also starts over if the line stays `undecided` |

The paused run's one death by a signal is still unexplained. The old program went through the same steps 228 times, and always gave status 3. A hang-up of an orphaned group would have ended the test's own process too,
SIGINT and SIGTERM are handled before anything is sent, and the kernel logged no kill for memory. A kill from outside by a reused process id would fit, but nothing shows it.

## A review of those mends

A model that wrote none of it read ad3464dd, and ran 34 cases on chains of its own, ten of them twice. No journal that had its step 0 paid a line twice, and with honest nodes no `paid` or `unpaid` was wrong.
A fresh payout of 1 or 10,000 lines was about as quick as before, also under protocol 1 or with one of four nodes down. With one of two silent or cut off it took about 1.2 s longer. A follower alone served too. Each row below was reproduced.

| fault | steps |
|---|---|
| A lost journal pays again, with status 0, though its note is there | Its file was sorted. The note is found by the lines in their order. The guide now says so |
| A decline that has passed holds a run for 60 s, and ends it with status 3 | A line under the least balance comes before the line that opens its account, or the sender is refilled during the wait. The transfer is not sent again until it has expired. Two runs took 1 s before |
| A dry run says "Would pay 0 of 100 lines", and the run then pays 100 | Kill a run after it has signed. Signed lines are left out of the total and of the check of funds |
| A restored journal calls a paid line `unpaid` | Its only node gives an old status and an old barrier. An honest second node prevents it. It is now a known issue |
| A mistyped file gives status 3, and "lost its steps" | Last month's finished journal of that name was deleted |

With one of two nodes silent or cut off, a run that lacked funds missed the first margin, and took 162 s.

The changed tests are as strict about payments. Each try of one that starts over keeps those assertions, and no try begins after 120 s. But a program that reaches `unpaid` only now and then would pass.
The twenty tests ran six times, beside up to 30 busy loops on one core. `an_old_height_does_not_give_…` failed once, on its proxy's refusal of a barrier. That proxy refuses any that does not follow a status, and the client repeats a request after a second's silence.
`a_search_that_the_chain_outruns_…` must kill a run within about six blocks, or it removes a step from the middle. That is reasoned: it passed 77 runs of 77 beside up to 120 busy loops.

## What is open

- With no node that has the whole blocks, many expired lines are still settled about one for each run. The message now names the blocks.
- `unpaid` needs a current height. Nodes that all show an old one, with a made-up barrier, could have a line called so while a lost step's transfer lives. `pay` itself would not pay it twice.
- Power cuts are reasoned about, and were not tested. Nor were two grids that agree by chance, except through `--restored no`.
- The search saves no progress, and reads every block of the pause. A payout that outlasts its first 150 blocks reads every block of its own run. Neither was timed on full blocks.
- After the first period a transfer lives for up to a whole window, so on a chain with a long one, a declined line stays undecided for longer.
- After a late restart, many expired lines wait for the window's blocks to be read, and each batch reads them for itself.
- TypeScript signs in JavaScript. To sign a transfer and check it for sending took 5.4 to 6.6 ms of processor, with two checks of the signature. One check made that 3.4 to 4.2, and none for its own `Account` 2.1 to 2.3 (three alternating runs of 500, in Node.js). Any other signer is still checked once.

## Mends after that review

| fault | the mend, and its price |
|---|---|
| A lost journal with a sorted file | A journal without steps is refused if any payout is noted under its name, whatever the lines, key or chain. A hash that ignores order would still miss an edited file. So a deleted journal's name cannot be used again without `--restored no`, and the mistyped file's status 3 is now that same refusal |
| A decline that has passed | The same signed transfer is sent again, after 1 slot and at most 16, until it is paid or has expired. A paid line shows no reason |
| The dry run | It also gives the number and the total of the signed lines. Their funds are not checked, for they may be paid |
| The two tests that could fail by chance | A repeated barrier fares as the first did, and every step but step 0 is removed |

Nodes that all lie about the height remain a known issue. A check of the last block's date would narrow that, but would trust the user's clock.

A model that wrote none of these mends read them, and ran nothing. It found no wrong result, and the two changed helpers as strict as before. The refusal now also names the sender's statement, for a file that can no longer be had.
It left four remarks open. A signed line that needs an unsigned one to open its account still waits for its expiry in a resumed run. A dry run can pass though signed lines will take the funds.
`an_old_height_does_not_end_a_search_early` fails only if both `catch_up` and `prove_unpaid` take an old height. And the tests of a passing decline and of the dry run would fail after a pause of 8 to 15 s.
