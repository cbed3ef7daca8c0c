# An intact disk is no lost disk

## The problem

A validator whose anchor proved its log current still waited for a fence, unless one of three guesses said that it was needed: under 60% heard for 600 ms, no certificate for 2.2 s, or eleven certified blocks not final.
Once it had resumed it was no witness for a window or two, for its words were recorded nowhere, and as a leader it gave up every window that it had merely claimed. Four rows of known issues came of this, with five expected failures.

## Where the record lies

| option | verdict |
|---|---|
| In the log, synced before each word | Not built. A word comes before every vote, so each slot would wait for two syncs in a row |
| In the log, unsynced | Not built. The log is written by another thread, so a kill loses what is queued, and nothing would show that |
| In the anchor's own 32 bytes | No room, and 0.1.0 must still be able to withdraw that file |
| **In a file beside the anchor, unsynced, written by the core thread before the word leaves** | Chosen. One small write for each slot |

The record holds whole seals, and not only hashes. So a restarted witness needs no new rule: the seals are simply the first that it has seen. It also repeats its words, which can save a block that was sealed just before the kill.

**It is believed only if nothing can have been signed without it.**

| what happened | why the record is not believed |
|---|---|
| a reboot or a power cut, even with the anchor on a device | its checksum is seeded with the boot's id |
| it was copied and put back, or is torn | the checksum, which is also seeded with the file's identity |
| the anchor does not vouch for the log, as after a move | the start clears it, before anything is signed |
| 0.1.0 has run, before an upgrade or in a downgrade | a start that finds a live mark of 0.1.0 clears it, before it takes that mark over |

In each case the old bound holds, for a witness still never speaks beyond its synced reach. That also keeps a downgrade safe. `init` writes an empty record, so a new key sits out nothing.
One case is assumed away: a device that loses unsynced writes and is mounted again within one boot. That counts as an anchor that was rolled back.

**Across epochs** the record names absolute slots, and is used only when a log resumes. It adds no claim of its own: whatever bounds the slots that a log covers bounds it too.

## When to resume

The rule is to keep the fence while blocks are becoming final without the validator. At a start it has seen nothing yet, so the question is what counts as evidence.

| reading | verdict |
|---|---|
| Wait for `standstill` with nothing final | Not built. Every restart of all would pay 1.1 s, and whoever starts a moment late would see blocks final and sit out nine windows |
| Any block final beyond the log | Not built. The nearest 60% make a block final within four hops, before far validators have their answers |
| **A window's worth final beyond the log, and the latest within `standstill`** | Chosen. It needs no new duration, and leaves about 1.3 s for stragglers |

The price: a validator that is back within three blocks resumes on a healthy chain too, and one lying leader can make any anchored log resume. So an anchor that was rolled back with its disk is believed more often. The stated assumption already counts that as lying.

One wait of the old three stays. With over a fifth away, liars can vote and never answer a hello, so no fence is ever set. The log then resumes after `stall`.

**Gone:** `start_patience`, `needed_since`, `moved_at`, `log_head`, `lacks_finality`, `Leader::earliest_close`, `Forfeit::from` and `is_stretched_in_vain`.

## Three blocks of grace convicted an honest leader

That price was too high. In the simulator, a leader of a healthy chain was put back 120 ms, with its anchor, as it began its window. It resumed, led the window again and was **convicted in 16 of 64 timings.** The rule of 0.1.0 waits for the fence there.
A height cannot tell a straggler after a restart of all from one who is quickly back on a healthy chain, but its peers can.

| option | verdict |
|---|---|
| Always wait for `standstill` | Not built. Every restart of all would pay for it |
| Look for a gap in the blocks' times | Not built. A straggler may have seen no new block, and a leader chooses the time |
| **Resume at once only if over 40% say that they are starting, and say so for a window's time after resuming** | Chosen. No message changes. Barriers, and validators with no log, still get the plain answer |

A restart of all costs what it did. A quick return to a healthy chain sits out the fence, as in 0.1.0. One that is needed because others are down waits a round trip more, and one that is needed because liars say that they vote waits `standstill`.
That wait at first counted only from the start, and a stretch that was long already then took 2.02 s to end, in one of a test's six seeds. So four blocks that are certified and not final count as a standstill too.
**Still wider than 0.1.0:** any 1.1 s with nothing final makes an anchored log resume, and one dead or lying leader can bring that about.

Two more faults were found by reading, and have unit tests only.

- A validator resumes on the first 60% of the answers, and then ignored a later one that showed a lost vote. That now revokes its log, as a certificate does.
- An anchor's device moves to a second machine, which loses power before its records reach the device, and moves back. The first machine then found its own old record beside a matching anchor. A start now erases, with a sync, any record that it does not believe. Without `/proc`, which tells boots apart, none is believed.

## A wrong guess

Three tests of empty disks failed at first, and looked like a stall of the new rules. It was the liar: its second twin now started after the first had voted, was shown that vote, and revoked itself. Twins now ignore such answers.

## On real processes

One run each on `0b131854`, on three cores that other work shared. **B5 is still broken in all five.** `upgrade`, from 0.1.0, broke nothing.

| scenario | the slowest slot | why |
|---|---|---|
| `kill-all` | 2.09 s | In the last restart, nine processes took 0.9 to 1.3 s to replay their logs. Links and hellos took 0.5 s, and the next final block 0.45 s |
| `reboots` | 2.06 s | One slot, after the restart of all. A till's true no also took 11.1 s (D46) |
| `split` | 2.21 s | Two lying leaders' windows in a row |
| `pauses` | 3.08 s | Catching up after the pause of 45 s. The first to know had those slots in about 0.5 s |
| `cut-off` | 6.56 s | Catching up, while a build shared its cores. D46 broke too |

What is left of a restart of all is mostly the replay, which checkpoints bound.
A start on a log of 100,000 transfers and no checkpoint took about 200 ms of processor time, by one profile. A quarter of the samples were in the two hash functions, and no other function had over 3%. Nine such starts on three cores explain most of that second.
Replay builds each block's tree and register again, though the log's checksums cover the bytes. Leaving that out has not been tried.

**Beside 0.1.0.** Four real validators of `bdeef6a8`, with no load, were killed 195 times in 200 s, alone, in pairs and all at once, and changed release 62 times. Waiting validators were confirmed. None held evidence afterwards, and all voted at one height.

## The check on `7e39afff`

One run each, on three cores. B5 held in `reboots`, and broke in these. None is mended.

| scenario | the slowest slot | why |
|---|---|---|
| `kill-all` | 2.83 s | One slot, which was open across two restarts of all, 1.8 s apart. Only three of nine had resumed before the second. The last process was up over 0.6 s after the first |
| `split` | 2.20 s | A lying leader's slot, which took 2.16 s at the first to know |
| `pauses` | 4.84 s | After its pause of 45 s, a validator spent 2.8 s executing and voting on about 45 old slots, in order, presumably from datagrams that had queued for it. Only then did it see a current certificate. The snapshot took 1.4 s more, and the last blocks 0.7 s |

For `pauses`, the lead is to drop what has waited in the socket for longer than a stall, so that the newest certificate is seen first.

## Details of the design as built

That file is not believed after a reboot, or if the key may have run without it. The log then bounds where the witness can have attested, because it never goes beyond the first window that its synced votes and skip certificates leave open.
It attests again from the window after that, and votes to skip those before. It never attests further ahead than it may vote, so one that has waited for its fence attests from there on.
