# Saved snapshots and the leap in place, attacked

A model that wrote none of [the saved snapshot](closing-the-books.md) or [the join](joining-a-nation.md) tried them on real processes. The load average was 250 to 700 on 32 cores, so no time here means much. It met no wrong balance and no wrong leap.

## Found

- [Bug 850](bugs/bug-850-books-hide-a-doubtful-date.md): a date in doubt looked certain in Python and in `snapshot --json`.
- The simulator's test of a loan needed one only because its fetch happened to be slow. Now one page is lost for as long as any shelf has the snapshot.

## Held

| tried | what came of it |
|---|---|
| The new scenario `books` of the promise check: auditors beside a forger and a false-snapshot liar, through followers too, while a guardian freezes accounts | 44 files agreed with the judge's replay, in 14,000 cases. Two leaps had frozen accounts. Six kinds of doctored line each made the judge fail |
| The same auditors in `founders-gone`, with three changes of committee | 43 files agreed, and there were four leaps |
| Every cut and a flipped bit in every byte of a small file, in the program and TypeScript | All 926 were refused |
| Signals, two saves under one name, a full disk | No file was replaced or left in part under its name |
| 200,000 accounts and new receivers: an old disk and an empty one, each killed twice as it came back, beside a liar | Both leapt, and the checker passed the run |
| An empty disk among 4 million accounts, at 2,000 a second | It fetched for over three intervals, so from a loan, and voted 12 s after its restart |
| 2.5 million accounts: the program, TypeScript and `follow --from-snapshot`, two of them through a follower | All had the genesis's supply or caught up. A joiner that was killed as it came back fetched the blocks instead |
| Three followers that name each other | Every question ended within 15 s, and left no work behind. A snapshot that is gone can then give `busy` for `not_found` |
| Validators of 0.3.0, directly and through a new follower | The same file. A follower of 0.3.0 has none |

## Judged

**A retired committee's snapshot is sound until that is overturned.** Honest validators attest only to the state after a final block, so a false snapshot needs 60% from leaked keys and liars alone. The test for overturning adds just those two.

**SIGKILL and SIGHUP leave the `.part` file.** It never has the snapshot's name, and blocks no later save. An unnamed file would leave nothing, but only on Linux, and could fail to get its name after the whole download.

**A liar can keep a peer's one loan busy,** by reading. A joiner then has a chance only when that loan ends, and otherwise fetches the blocks. That costs time, and is [a known issue](../docs/known-issues.md). It was not run.

## Not shown

**No join of 20 million has yet been seen to end.** `bench-join-large` ran once, on a debug build, and the chain itself stalled for want of a processor. The joiner kept to one snapshot for 130 s, and had begun on the blocks when the run was stopped.

A first run with 400,000 accounts was starved too. Validators left out half their snapshots, so nobody leapt, and transfers with a life of 15 blocks expired. The checker failed it for 4,678 unanswered, and a liar had had the last word on 6,375.

`verify` does not say which of the listed accounts are frozen, though the file holds that.
