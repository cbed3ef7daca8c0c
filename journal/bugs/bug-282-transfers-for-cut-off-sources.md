# 282. A follower gave transfers to sources that were cut off

**Who found it.** Models that tested different parts, and wrote none of the code.

**How it showed.** With its first source cut off from the other validators, a healthy follower let every transfer with a life of four blocks expire. With three such sources, so did a till's.

**The cause.** Each such source cost four blocks, though the follower knew that it trailed. A transfer that expired by then did not count against it.

**The fix.** A transfer's first round passes over sources that trail by four blocks. Later rounds do not, for a trailing source may be the only honest one. A transfer with under eight blocks to live waits for half of them, and an expiry counts against the source that had it first.

**The test.** `sources_that_trail_are_not_the_first_to_get_a_transfer` and `a_short_lived_transfer_goes_to_a_second_source_and_its_expiry_counts_against_the_first` fail without it.

**The cost.** Short-lived transfers go to two sources more often. In the first four blocks of a cut, one can still be lost to it.
