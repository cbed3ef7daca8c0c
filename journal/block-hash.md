# What a block's hash binds

**The problem.** The white paper hashes a block as the Merkle root of its slices' roots. A transfer then sits under a root
of *coded pieces*. A receipt would need the piece that holds it, 1 KB, or two when it straddles, and two paths. A stored
block could be checked only by coding it again. And slices from before a switch of parent would be under the hash, though
they must never be proven to a merchant.

**Options.** These were weighed on paper, and only the last was built.

| | receipt | serving an old block | switch of parent |
|---|---|---|---|
| root of the slices' roots | up to 2 KB of data and three paths | code it again, or store twice the bytes | a proof must also show where the block starts |
| both roots in the header | one path | code it again to check the hash | the abandoned slices must be kept |
| **a header with the root of the transfers** | one path of 15 hashes | read it | the abandoned slices are not in the block at all |

**What it costs.** Each transfer is hashed into a leaf as well as an id. With parsing, the two take about 12 ms a full block. And there
are two kinds of repair. A live slice is repaired by pieces, which the leader's signature vouches for. A block that votes
have named is fetched by transfers, which its hash vouches for. The second turned out to be catching up as well, so
there is no third.

A leaf covers the signature, though an id does not. Otherwise a peer could serve a final block with junk for signatures,
and a validator that checks only hashes would store it and pass it on.

**A path for each datagram, or for each segment.** A path would take 384 of a datagram's 1,420 bytes. Instead 256 transfers
share one path and come from one peer, so a bad segment still names its liar.

**A wrong guess.** We thought that one id meant one transfer's bytes. A sender can sign one payment twice, so the block may
hold another signature than the one a client sent. The stream now carries the signature when it differs.
