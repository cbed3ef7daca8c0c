# What to do with a transfer that can no longer be paid

**The problem.** Until 25def5c the outbox [set such transfers aside](shares.md#the-outbox), a block's worth, in case the funds came back.
Any more it dropped at once, with `insufficient_funds`. Three attacks came of that.

- It judged each transfer by itself too. A merchant that holds 1,000 and pays 50 and then 950 is admitted, but 950 by itself would leave
  less than the least balance. With the room filled by an attacker, the merchant was told `insufficient_funds`, and the leader, who had
  the transfer already, paid it.
- A transfer that was set aside stayed pending for 100 s, and every copy of it held a seat at the API's desk.
- Two transfers that empty and refill a receiver sent all that were set aside to the next leader again, past the check for room.

| option | why not, or why |
|---|---|
| answer `busy` when there is no room to set one aside | Mends the word only. The client sends it again, is refused at admission, and the leader pays it all the same. |
| judge a transfer only when it is about to be sent again | No stage is needed. But the attacker refills the account for the end of each window, and the same transfers go round until they expire. |
| drop it, and say so, as soon as it is unpayable | A leader still holds it, and may pay it. |
| **never send it again, and drop it when its leader's window is over** | An admission buys one trip to a leader for a transfer that fails, and no more. Nothing is pending for long, so there is no room to run out of, and its limit is gone. |

The verdict is taken when the transfer is dropped, by a rule that allows any order among the sender's transfers. If the funds are back by
then, the answer is `busy`, which means "send it again".

**The price.** A wallet that overdraws for a few seconds must send the refused transfers again. It had to be ready for that before,
since admission refuses them in the same seconds.

**What ran.** On a devnet of four, 200 merchants each paid 50 and then their last 950, while an attacker left thousands of transfers unpayable.
At 25def5c three were told `insufficient_funds` and paid. At 29784a0 none was, and the attacker could keep no transfers pending.
`overspender.toml` passes on ef34c0b with a p99 of 813 ms, and nobody told `busy`.
