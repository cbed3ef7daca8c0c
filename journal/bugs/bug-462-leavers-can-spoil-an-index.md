# 462. Leavers that lie before their release can spoil a volume's index

**Open. Found** while [the one door](../the-one-door.md) was built.

**How it shows.** Leavers code other transfers under a volume's true headers. No fifth of the new committee has that volume, so the newcomers copy those shares. They then say that a transfer in it is absent, and cannot give its block.

**Cause.** Hashes tie a catalogue's headers. Its index and the root of its cells follow only from all the volume's transfers, so they are taken on the word of the most stake, if that is a fifth. A newcomer that has just started also hears released leavers, until its peers have told it of the release.

**Options.** Each newcomer could rebuild every such volume, check it against the headers, and code it itself. That makes a hand-over cost each member the whole history, where it now costs its own shares.
A block could commit to the last volume's catalogue, which would tie all of it. That is a change of protocol, and would put coding before votes.

`leavers_that_lie_before_their_release_cannot_hide_a_transfer` is expected to fail.
