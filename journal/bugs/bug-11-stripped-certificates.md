# 11. Liars stripped certificates from remade volumes

**Found** on `136a673` by independent attackers of the store and the archive, and of peers' messages.

**How it showed.** Liars with 19.9% answered a roll call unasked, and then served true catalogues with no certificates. Among 300, a validator that remade its shares kept 24 volumes of 40 so, for good, and handed them on.
Its old receipts ran through many volumes of descendants. One that was fed from the archive held all those blocks in memory: ten volumes at once among 1,200.

**Cause.** The three copies that it compared came from the first 20% to answer, and any true copy counted. The feeder had no bound on what it handed over unproven.

**The fix.** A better draw is not enough: liars can leave one certificate in, or be the only ones with time to answer. So each peer's word in the roll call now says how many certificates its copy has, and a catalogue
is [taken only once it is as good as those of 20% of the stake](../../crates/archive/src/gather.rs). Sources are drawn from all who have not said that they lack it.
[The feeder](../../crates/archive/src/feeder.rs) stops after 65 unproven blocks with transfers, and fetches their catalogues afresh. Each search that finds nothing lets one more through, so it is never stuck.

**Tests.** The archive's tests `certificates`. The planted bug `any-catalogue-will-do` undoes the fix.

**What it cost.** The word has two more bytes, which changes the protocol. The roll is called for as long as a catalogue is fetched. While only liars will serve it, a validator that lacks a catalogue now waits, where it gave a longer proof.
A remade catalogue is sure to be only as good as the worst honest one.

**Attacked.** The first reproduction, among 300, now leaves 0 volumes of 40 without certificates, and one who is fed holds one volume at a time. Liars who overstate their copies hold nothing up.
But 19.9% and any one honest validator with a bare copy made up the fifth: while the rest were too busy to serve it, the victim kept catalogues with no certificate at all, and its proofs were `unavailable`.
It now also goes on asking while 40% says that theirs is better (`nor_with_the_help_of_one_honest_validator_whose_copy_is_as_bare`). That helps only once those have answered the roll.

## A one-round certificate was dropped after a long stretch

**How it showed.** When over 1,024 blocks became final at once, the next blocks were logged without their one-round certificates. The mangling liar met it on one seed.

**Cause.** The bound on proofs that wait to be committed counted the stretch's ancestors too. All validators are in that state together, so there was nobody to ask later.

**The fix.** [Only blocks with certificates of their own count](../../crates/validator/src/blocks/held.rs), so a certificate is kept whether or not its block has come. One for a block that is held or proven is always kept.

**Test.** `a_one_round_certificate_is_kept_however_long_the_stretch_that_waits_to_be_committed`. The planted bug `stretch-drops-certificate` undoes the fix. The liar has changed since, so the seed no longer shows it.

**What it cost.** A set of up to about 1,024 ids.

**Attacked,** by reading only. What is kept beyond the bound belongs to blocks that are held or proven, so liars cannot add to it.
