# 9. A failed read was written over a sound share

**Found** on `136a673` by an independent attacker of logs, disks and clocks.

**How it showed.** Reads failed in the moment when a share was written again with better certificates. 1,752,539 bytes of it became zeros, and its blocks were then dropped.

**Cause.** The archivist's disk gave zeros, or nothing, for what it could not read, and `Shelf::update` copied the cells unchecked. It also took a block whose entry could not be read for one with no better certificates.

**The fix.** A read of a share that fails gives `None`. The update copies only cells that pass their check. If one does not, or the log cannot be read, nothing is replaced and nothing is dropped:
the share is made again from the log first.

**Tests.** `a_read_that_fails_for_a_moment_spoils_no_share` is the first reproduction, and also fails the log's reads. The share now ends as that of a sound disk, byte for byte. The planted bug is `dropped-unread`.

**What it cost.** An update hashes the cells that it copies, and dropping waited while a row was being mended, which [could be for ever](bug-65-dropping-stops.md).

**Attacked.** By reading, no cell reaches a share unchecked. But a certificate whose own page could not be read counted as none, so its block could be dropped with a share that lacked it.
The store now tells the two apart (`a_certificate_that_cannot_be_read_is_not_taken_for_none`). The archivist writes into the share those that it could read, and tries the rest every 8 s
(`dropping_waits_for_certificates_that_cannot_be_read_but_not_for_ever`). After four minutes it gives them up, or one bad sector would stop all dropping. This validator then proves that block
as if they had been damaged: by those that its share has, or by a descendant's. So such a sector costs dropping four minutes.
