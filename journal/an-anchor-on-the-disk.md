# An anchor on the data's own disk

After a power cut of all, 720 of 1,200 operators had to type `confirm`. [An anchor on a device](one-anchor.md) spares that, but most machines have one disk, and we refused the data folder's file system because one backup holds both.

| a way back in time | what shows it |
|---|---|
| Files are put back | The seal on the inode and its birth, and [the tally](the-anchors-tally.md), as on a device |
| A new volume is made from a snapshot | Inodes and the file system's id are the same. **The disk's serial is not,** so the seal now names it |
| A hypervisor or LVM reverts in place | Nothing. That is what the operator declares, and why it is no default |

The serial goes where the memory's id goes in a boot's seal, so no stored anchor changes, and a start that gives the disk up can still withdraw it. A volume is known by all the disks under it. One with no serial is refused, for the declaration would then cover more than its words say.
Some platforms give every machine's disk one serial. We cannot tell that, so the guide says it.

A seal to the machine's own id was rejected: a standby that takes over the volume would lose its vote.

**Who would resume** is told in a message of one byte after every fourth pong, and forgotten at the sender's next hello. A field in the pong would have broken links with 0.3.0. It is anyone's word, and only the status uses it.
There is no alert under 80%, for it would fire on every chain that keeps the defaults.
