# 1165. In a stall a follower gave no old block to an impatient reader

**Found** by a model that tried to break the fix of 1124, and wrote none of the code. No release had it.

**How it showed.** The sources gave blocks, but did not serve. A reader with a timeout of 3 s never got a block that the follower had to fetch.

**The cause.** After ten seconds with no proof, the next answer needs a survey. That ran inside the reader's request, and ended with it.

**The fix.** The survey is a task of its own. It costs nothing.

**What is left.** A source that names a change and never proves it makes each survey long, as in [1155](bug-1155-an-unproven-change-stops-short-calls.md). With a replay window of 16 the follower then stood for 7 s of every 8.

**The test** is `a_survey_of_a_followers_sources_outlasts_the_impatient_reader_that_began_it`.
