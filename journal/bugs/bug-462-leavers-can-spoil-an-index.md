# 462. Leavers that lie before their release can spoil a volume's index

**Fixed. Found** while [the one door](../the-one-door.md) was built.

**How it shows.** Leavers code other transfers under a volume's true headers. No fifth of the new committee has that volume, so the newcomers copy those shares. They then say that a transfer in it is absent, and cannot give its block.

**Cause.** Hashes tie a catalogue's headers. Its index and the root of its cells follow only from all the volume's transfers, so they are taken on the word of the most stake, if that is a fifth. A newcomer that has just started also hears released leavers, until its peers have told it of the release.

The newcomers then vouched for that root in their turn, so the lie outlived the liars.

**Options.**

| option | verdict |
|---|---|
| A block commits to the last volume's catalogue | It puts coding before votes, and does nothing for what protocols 1 and 2 have archived |
| Confirm each "absent" of a retired committee's volume from its blocks | After some years that is every old question, at up to 1.2 GB each. The false cells would stay, too |
| Mark each copied index as unchecked | It needs a new label and a new word, which 0.3.0 would not pass on |
| **Keep nothing that only a former committee vouches for** | Chosen. It stores nothing, and needs no protocol |

**Fix.** Such a catalogue is hearsay. Its headers count once hashes tie them. Its root only helps to fetch stripes, and each must then match the headers. Its index is never read, so a search goes block by block.
Members code the volume again from those checked blocks. Once a fifth of the present stake has done so, the rest copy their shares as before. We first feared that each newcomer must read the whole history. Each reads a little over a fifth, for each goes round it in its own order,
and only when under a fifth of the new stake has the volume at the boundary. Any smaller change costs nothing.

**What is left.** Leavers can still withhold a volume that only they have. It is then "unavailable", and they are not released. An index that a validator of 0.3.0 has already copied from liars is not found out.

`leavers_that_lie_before_their_release_cannot_hide_a_transfer` was an expected failure, and now passes.
