# 1005. Disks that were replaced in turn, each on the word "whole", lost old blocks

**Fixed. Found** in 0.4.0 by a model that tried the suspected bugs on real processes, and wrote none of the code. [Bug 672](bug-672-adopted-shards-were-not-kept-up.md) had left it open.

**How it showed.** With 30% gone and excused, four validators gave up their shares one at a time, each while all said "whole". Nobody lied. After the fourth, 9 of 9 blocks with receipts were lost.

**Cause.** "Whole" meant that nothing was known to be lacking. A validator that starts has excused nobody, so it knew of no adopted shards for seven minutes, and never counted them.

**Fix.** Each file of a dropped volume that was there at the start, or has been remade or copied since, is [uncounted](../../crates/archive/src/census.rs), and keeps the validator "not whole".

- One poll asks all peers for which volumes they have adopted shards. The answer is a new message, `Adopted`, which goes with `Standing`. A volume that under a fifth of the stake names is counted. So liars alone cause no work.
- The poll ends when 80% has answered, or 47% after eight seconds. That is what is left beside 33% silent and 20% lying, so liars cannot hold it up.
- Each other volume takes a roll call. Unless 80% holds its own shards, the validator adopts its part of those of the members who do not answer, and as many that nobody has.
- A peer of 0.4.0 sends only `Standing`. While under 80% answers, it counts as naming every volume, and the rolls decide.

**What we tried, and did not keep.**

| option | why not |
|---|---|
| A roll call for every volume | By arithmetic, a month for each year of history among 1,200, at each start |
| Adopt for all volumes while anyone is excused | Every outage of seven minutes would have all validators read the whole history, and grow their shares by half |
| Adopt nothing if the volume outlasts losses without our part | Built. The margin let one replaced disk stay without its shards, and the test with liars showed it |

**Cost.** After a start, a remaking or a hand-over, "whole" comes about a second later, or eight while over a fifth is silent. During an excuse a start also calls the rolls of the volumes that were dropped in it: by arithmetic, two hours for each day of it among 1,200.
Validators of 0.4.0 count each `Adopted` as an undecodable datagram, and ignore it.

**What is left.** Liars who name the very shards that a validator has lost, while others of them stay silent to it alone, can make it adopt shards that honest peers have already. That is by reading. It costs only that validator's adopted part.
A validator of 0.4.0 still says "whole" too early.

**Tests,** in [`absences.rs`](../../crates/archive/tests/archive/absences.rs): `disks_that_are_replaced_in_turn_on_the_word_whole_lose_no_block`, `an_old_copy_of_the_shares_…`, three with liars or older peers, and a seeded model.
The model changes the silent set and the committee, and replaces disks. It checks that dropping goes on, and tries every loss of 40% at each drop and whenever all say "whole".
