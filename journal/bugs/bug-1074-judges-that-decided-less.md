# 1074. Judges decided less than they claimed, and tests had been eased

**Found** by a model that read the project's tests and records, and wrote none of them.

| judge or test | what passed | now |
|---|---|---|
| D455 | A change with no root, or a root over too few or too many blocks | The root must be due, and be that of all blocks before the announcement |
| D770 | Any scan with no outcome | Only within ten seconds of a fault |
| D15 | Any broken stream at a validator that trails | Half the streams take `undecided`, and those must answer every line |
| D570 | A validator that trails and takes transfers | A new transfer between two such statuses must get 503 |
| `clocks` | It ran with ten minutes of uptime, which hid [1019](bug-1019-a-false-jump-after-a-boot.md) | The machine's own |
| the node's test of trailing | Any 49 transfers could be paid first | Only those in the validator's own blocks |

**The tests.** `doctor.py` has 16 more spoilt records and four more controls, among them the first for B14, D455, D720, D721, D780 and D782 to D784. The former judges missed eight of the 16.

**Still open.**

- D34 forgives two lost blocks for each damage to a disk, and cannot tell which.
- D42 and D48 let the side client renew a receipt over the network.
- `bench-overload` was eased from 66,000 to 36,000 a second, and the program's case `intend --expires 500` was dropped.
- The looser tests of [311](bug-311-loosened-tests.md) remain, and 90 scenarios pin protocol 1.
