# 21. A datagram of 52 bytes cost a megabyte

**Found** on `136a673` by an independent attacker of peers' messages.

**How it showed.** One validator sent 100,000 short datagrams a second, each claiming to hold a megabyte. Of 100,000 honest messages sent meanwhile, 71,012 were lost.

**Cause.** Borsh zeroes up to a megabyte on the word of a length prefix, and one thread decodes for all peers. Three strings of bytes were read so: an archive's chunk, a snapshot's fragment, and the introduction in a link's errand.

**The fix.** `read_short_bytes` refuses a length that no datagram can hold. The other prefixes were gone through. Pieces, signers, packed transfers and frames check theirs first. A list of anything but bytes reserves at most 4 KB,
and zeroes nothing. A snapshot's pages are hashed before they are read. A bundle can waste one megabyte, once for each answer to a follower's own request.

**Test.** `no_room_is_made_on_the_word_of_a_false_length` writes the greatest length over each early place of every kind of message.

**What it cost.** Nothing.

**Attacked.** The flood was run again. All 100,000 honest messages came within 160 ms, and the receiving thread took 2.35 s of processor time, against 2.46 s when the false length is small.
