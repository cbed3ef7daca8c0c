# A second copy of a key exits

## The problem

We had filed two copies of a key under "no fix can close it", which is true only of a partition. A model review followed the guide's steps for a move, on real processes. Those left the key and the enabled unit on the old machine, so its next reboot started a second copy.
All three peers told that copy of the other, and it kept trying. At the new machine's next restart it took the links and voted, and the rightful one was shut out.

## What counts as proof

A peer sends *taken* when a round of probes that it began after our hello has been answered on another session. Release 0.1.0 sends it too, so the rule works beside peers that have not upgraded.
A false exit is costly, for nothing restarts the validator. An earlier life cannot have given that answer, since it was dead before our hello. But this life can: after a simultaneous open it holds two sessions, and one may leave from another address.

| count *taken* | outcome |
|---|---|
| always | Wrong. `a_validators_own_earlier_session_is_not_taken_for_a_second_copy` gets an honest peer to send it to the only copy |
| on the first session with each peer, as the review proposed | Sound, by argument. But an unanswered session is replaced after 4 s, so a copy whose network comes up slowly would never count it |
| **until we have acked a probe of that peer's** | Chosen. It stores the very fact that the proof needs. A copy is told after 10 s of loss too, and 720 restarts and changes of address, with lost and late datagrams and both kinds of NAT, count none |

The threshold is 20% of the stake, the least that includes an honest peer. It is checked every 2 s, and once more as the validator is about to begin voting, since one that resumes from its log can do so after 600 ms.

## What we left

- **One that has voted never exits.** It may be the rightful one, back from a pause, and the chain may need it when the other goes.
- **The verdict is not written to disk.** A supervisor that ignores the status restarts the copy, which exits again while the other runs. A note would also keep out the rightful one that lost a race, and need a command to clear it.
- **A copy that starts while the first is down or cut off** hears what a moved validator hears. So the guide's move now disables the unit and deletes the key.

## Details of the design as built

A copy of the key may have taken its place, and passed a fence. So a validator whose highest certificate jumps by six windows asks its peers for any vote of its key in the gap, and is catching up until 60% has answered, or for 2.2 s.
Such a vote, in an answer or a certificate, ends its voting until a new fence. It also voids a fence that is still awaited.
