# Where the time goes, among 1,200

## The questions

These were written before any machine was rented. [The forecast](uneven-machines.md#how-true-it-is) lacks some delay that the real fleet had, and one machine cannot carry this load among more than about 30. So only 240 machines can answer them.

1. At 48,000 a second, when do half, nine tenths and all of the validators end each phase of a block?
2. Do the first nine tenths compute, send, sync or wait, and for what? What else takes their machines' time?
3. Why are the last tenth last?

A rehearsal on a few machines first tries the scripts.
