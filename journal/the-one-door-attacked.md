# The one door, attacked

A model that tested the validator's side of [the one door](the-one-door.md), and wrote none of it, ran retired keys on copies of their old folders, as real processes.

**What broke** was not the door, but the knowledge that it rests on: [535](bugs/bug-535-a-newcomers-trusted-hash.md), [536](bugs/bug-536-a-snapshot-with-an-early-slot.md) and [537](bugs/bug-537-a-rival-change-silences-the-sources.md). [538](bugs/bug-538-too-few-for-either-word.md) is a wait that the door has added.

## What held

- The four attacks of bugs 420 to 423, and their controls. The three on validators held on protocol 2 too.
- 240 new seeds of the simulator with retired keys, half of them on protocol 3. With the word's threshold halved, four of the seven aimed attacks fail, as they should.
- Two sleepers through two whole retirements, and through three small changes that add up to one, on protocol 2. The old keys and one member forged a chain, honest peers were cut off, a source was dead, and both were killed fourteen times meanwhile. They leapt, remade their shares and served the true old headers.
- The same sleepers with most of the new stake, so that the chain waited for them, also beside three validators of 0.3.0. The leavers were released.
- A whole committee replaced, with the coming hash at every newcomer, and three kills of all at the boundary.
- A volume that is lost for good, whose headers a validator asks for without end. Four validators used 8% more processor time and datagrams than with none lost, which includes their own search for it.
- False peaks of history, by reading: only a validator that is current in the begun epoch asks for them.

## What is left

- The word of a fifth needs one member that is honest *and right*. One that retired keys have misled, as they can one of 0.3.0, counts as Byzantine.
- [462](bugs/bug-462-leavers-can-spoil-an-index.md) has no small mend. To confirm each "absent" from the blocks would let any question cost a replay window of them. A client's "expired" is proven from the registers, and is not misled.
- Not tried: a committee that has *not* retired may have up to 59% in hostile hands. With the recorded votes of 21% for a block that was then skipped, that makes a one-round certificate.
