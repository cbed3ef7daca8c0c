# 652. The judge of promises took a register's page for a half

**Found** by a model that tested half signatures, and wrote none of them.

**How it showed.** `short-disks` broke B15 and D19 with "excerpts that are not the chain's", at two honest validators and for one block, which had 42 transfers.

**The cause.** The judge gave a half's tag to any leaf of 160 bytes that ends in `80` or above. A register's last page is that long if it has ten fingerprints. The validators were right.

**The fix.** The caller says whether its leaves are transfers.

**The test.** `doctor.py` climbs from such a page.
