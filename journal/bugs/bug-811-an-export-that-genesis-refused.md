# 811. `genesis` refused an export with a frozen account

**Found** by a model that [tested the guardian](../guardian-attacked.md), and wrote none of it.

**The fault.** `export` wrote a frozen account as `# frozen: ADDRESS,AMOUNT`, and said that `genesis` would leave it out. But words before a row are just what a row looks like that has run into a comment, so `genesis` refused the whole file.
The test had looked for the comment, and had not given the file to `genesis`. No release had this.

**The fix.** The line is `# ADDRESS,AMOUNT # frozen`. Without its first sign it is a valid row.

**The test** is `a_proposal_names_a_guardian_whose_freeze_outlasts_a_restart`, which now makes the new genesis.
