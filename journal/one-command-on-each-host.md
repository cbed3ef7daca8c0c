# One command on each host

## The problem

A run on several hosts took six commands, a start time chosen by hand, and a fetch of every host's record. The machines are paid for by the minute.
[The second attempt](scale-real-machines.md#on-51-machines) spoiled three rehearsals by haste: two were stopped before the audit, and in one, two regions'
clients started late. Its records were too large to keep. Its honest validators were the lab's own program, and not the one that operators get.

## The choices

**Who keeps time.** A start time on the command line needs no talk between hosts, but it must allow for the slowest, and all pay for that margin.
It also cannot say who is missing. So one host calls the steps. The others ask, rather than being told: then only the keeper listens, and a host that comes back from
a power cut needs nothing but its usual question to find its place. Among 245 hosts that is some 500 small requests a second.

**When a power cut happened.** Marks by hand dated a fault from when it was ordered, and it took up to 3.5 s to reach every machine. The last question that a
host asked dates it to half a second, and the host records its own return. Partitions could be dated so only if the keeper were on one side, so they keep their declared times.
A declared fault excuses the chain. So the report looks for its signs, and fails the run if there are none.

**Which hosts lose power.** Picking a fifth of the stake among validators strikes nearly every host. Picking among hosts gives a list that is known only after
planning. Keeping named hosts for a group gives exactly a fifth, on machines that can be labelled before they are rented.

**When the records travel.** A minute at 48,000/s is about 1.3 GB, nearly all on the hosts that offer load. By the usual formula, one connection over 260 ms that loses one packet in a thousand
carries about 200 kB a second. So files go in pieces over 64 connections, and the large ones only after the last scenario, when the validators' hosts have left.
The price is that no verdict comes before the end. Checking between runs would keep every machine waiting, and checking during the next would make its load late.

**The shipped program.** The report needs each validator's trace, so `tidewater run` got `--trace`. It did not get the lab's link shaping, which is why a partition
on real hosts must come from outside.

## What ran

Only loopback addresses on one busy machine: 20 hosts, 25 validators and 20,000 accounts, in a development build. Four scenarios ran in one command, in 99 s, and passed:
one with 19% liars, and one in which the command was killed on every host of validators and started again. A killed process loses no unsynced writes, as a power cut does.
A second trial had 245 hosts, most of them empty, with 10 validators and 100 accounts: two idle scenarios took 41 s.
Nothing was sent over a long link, and no partition was made.

A launch took 2.3 to 2.5 s three times, and 10.6 s once. In that one, validators that started 0.3 s after the others found the chain moving, and waited before they voted.
