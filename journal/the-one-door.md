# One door for every block

**The problem.** Keys that have left the committee can still sign. In 0.3.0 each way into a validator had its own idea of whom to believe, and a model that tested the release got a forged chain through three of them.

| way in | whom it believed | bug |
|---|---|---|
| live votes, repair, snapshots, the end of an epoch | any *sender* with a seat in the present, whatever it carried | [423](bugs/bug-423-a-member-passes-on-retired-keys.md) |
| the archive's feeder | the committee of the validator's *own tip* | [420](bugs/bug-420-archive-feeds-retired-keys.md) |
| `restore`, remnants, outlines | any *certificate* | [421](bugs/bug-421-restore-takes-retired-keys.md) |

**The rule.** One fact, `Chain::begun`, is shared by all threads, and one question is asked of it: has the committee of this slot retired? If so its signatures count for nothing, and something else must tie the block. [The design](../docs/design/epochs.md#retired-committees) lists the ties.

## Options

| for | option | why it lost, or won |
|---|---|---|
| a sleeper's blocks | Refuse every earlier epoch, retired or not | Each small change would cost every sleeper a leap, and so all its shares. |
| | Take old certificates bottom-up, each on the word of a fifth of the members | It keeps catching up as it was. But with 1,200 equal members it asks 240 peers for each 32 blocks, and members that joined from a snapshot have no word to give. |
| | Walk the headers down from the present | It needs no new message, so 0.3.0 peers serve it. But every header of the gap is held, at one to ten a round trip. **Chosen up to one snapshot's interval.** |
| | Leap to a snapshot of the present committee | **Chosen beyond that.** The sleeper then has to remake its shares of the gap. |
| the end of an epoch | Wait for a final block of the next | There is none if the new committee needs the sleeper. |
| | The same proof from a fifth of the present stake | **Chosen,** and also for a retired committee's snapshot, whose state no header covers. |
| when an epoch has begun | On its activation | Newcomers who all start late could then not use the boundary's snapshot, for no member has a word to give yet. |
| | On its first final block, the next one's announcement, or a trusted hash | **Chosen.** A trusted hash may be set too soon, so it is only *presumed*: it can be taken back, and is never written down. |
| `restore` | Restore from the top down | The blocks that a cut-off chain lacks must come in order, so there would be two ways. |
| | Show the headers top-down, then the blocks in order | **Chosen.** It costs one more request and 40 bytes of memory for each block, and only for a retired committee's. |
| the hand-over | Take nothing on the leavers' word | Each newcomer would download the whole history, to work out its own index and cells. |
| | Tie the headers, and take the rest on their word until the release | **Chosen.** It leaves [462](bugs/bug-462-leavers-can-spoil-an-index.md). |

## What went wrong on the way

- The first version let a sleeper count late votes of the epoch that it had just left. No forged block became final, but it logged and passed on forged certificates, in 33 of the simulator's first 40 seeds. One who comes after the retirement now keeps no voting of that epoch.
- What has passed on signatures must be taken back when the retirement is learnt: proofs that are held, a snapshot in download or being restored, and the archive's drafts and caches.
- A validator's own snapshot of the boundary is certified after the next epoch has begun. With the door inside the check of signatures, it would have banned its honest peers. So jobs check only signatures, and the door is asked after them.
- The first walk fetched each catalogue only once the one above was tied. They are now fetched side by side, and tied afterwards. In the archive's test, five newcomers take over 100 volumes in 10.2 s, with ties or without.
- Ignoring retired *senders* had also kept a rival change from halting a sleeper. That is now judged by the epoch that has begun.

## How it is tested

The simulator's seeds from 9000000 run [ghosts](../testing/sim/src/haunting.rs): unchanged validators with the retired keys, on copies of their old disks, which make and archive a chain of their own. Each seed jams some of the sleeper's ways to its honest peers.
In a fifth of them the new committee needs the sleeper. [Aimed attacks](../testing/sim/src/attacks/retired_keys.rs) leave one way each. Remnants, outlines, the hand-over and forged shares need lost volumes, which the simulator's disks do not allow, so [the archive's own tests](../crates/archive/tests/archive/retired.rs) have those.

## What is left

- A validator that does not know of the retirement is [misled as before](bugs/bug-219-retired-keys-mislead-a-validator.md), and keeps what it has committed.
- A volume that only retired keys vouch for is handed over only once every header above it has come, unless the newcomer's tree of history has its hash. So one that is lost for good holds up those below it, until it is restored. The leavers are not released meanwhile.
- Blocks that a sleeper ties by hashes may be committed before their own certificates come. They are then proven through a descendant.

## Details of the design as built

- **Its machine remembers** the epochs in a file beside the anchor, which outlasts the disk. Its data folder does too, which outlasts a reboot.
- **Its sources** are all asked at each start, now and then, and after an activation delay with no final block. One honest answer is enough, and a start waits up to nine slots for it. It stops if two prove different changes, unless its log has passed that change.
- **A trusted hash** in its config decides between them. Sources or peers bring the changes up to it, and no others are taken. Its epoch counts as begun, unless members with 60% of that epoch's stake say that they are still in an earlier one.

| a retired committee's | passes only by |
|---|---|
| block, [live or repaired](../crates/validator/src/door.rs) | parent hashes, from a later committee's block or from the boundary block. One who lacks more than a snapshot's interval syncs from a snapshot instead. |
| end of its epoch, or snapshot | the same from 20% of the present stake, which includes an honest member. So a sleeper gets in even if the new committee can make no block without it. |
| [volume or remnant](../crates/archive/src/library/ties.rs) | that word too, or the parent hash in the block above |
| [restored block](../crates/archive/src/ties.rs), or file in `shares/` | the parent hash in the block above, or the tree of history |
