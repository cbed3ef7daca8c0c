# A silent or stalled source delays the end of a long stall

**Open.**

**Who found it.** A model that tested the core, and wrote none of it.

**How it shows.** The validators name each other as `sources`, and one is paused. After a stall longer than a change's delay, 410 s by default, each has the next block's certificates within 0.3 s of the heal, and gives it as final after 3.7 s. That breaks B5 and D3. Since a survey waits for a *healthy* status, sources that have stalled too cost the same 3.6 s, with none paused.

**Cause.** After so long, the door admits no block until the sources have been asked, and each gets nine slots.

| option | why not |
|---|---|
| Count the surveys that run during the stall | A validator that was cut off from its one honest source sees the same as one whose source is off. When its link is back, retired keys may be the first to speak, and only a survey after that can tell |
| Count those that every source has answered | It helps with neither a silent source nor a partition |
| Take an unhealthy status as final, as 0.4.0 did | A cut-off node behind a balancer then answers for it |
| Wait less | It weakens what one slow honest source is promised |

None was built. Each that helps gives up a right answer for 3.6 s after a stall of minutes.

**Test.** `a_silent_source_does_not_delay_the_end_of_a_long_stall`, which is expected to fail. It times the survey that the door waits for.
