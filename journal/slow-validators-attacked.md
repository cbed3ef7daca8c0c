# Routing around slow validators, attacked

A model that wrote none of [it](slow-validators.md) tested this, and [the share for catching up](one-rate.md). It found bugs [700](bugs/bug-700-a-rival-holds-up-the-fetch.md), [701](bugs/bug-701-a-flood-passes-for-a-backlog.md), [702](bugs/bug-702-too-small-a-share-to-gain.md) and [703](bugs/bug-703-trailing-excused-everybody.md), and no wrong answer.

**No unchecked rival is executed,** by reading. A slice that gets no check counts as one that never ends, a cancelled job reports nothing, and only the notarized hash lifts the wait. That hash covers every byte of a half.

Each row is one run of real processes, from before the fixes, at 300 to 8,000 a second. The machine was shared, so times are provisional. Every transfer was answered.

| | what happened |
|---|---|
| `flood`, `resign`, `swamp` or `empty-forwards`, each beside `repair-storm`, with 19% in all | Nobody trailed. The last made honest leaders give way, which is bug 701. |
| all ten far too slow for 20 s | Nobody trailed, and no window was cut short. A fifth of the slots were skipped. |
| a third slow, and then another third | The first third stopped trailing as the second began. The p99 was 873 ms. |
| one of four slow, and another killed | It stopped trailing when it was needed, and began again afterwards. |
| one of four slow, with 43% of the stake | It never trailed, for certificates need it. One slot took 2,045 ms. |
| a chain of one, slowed and paused | It never trailed. |
| four that are each stopped half the time | Nobody trailed, though slots took up to 3.5 s. |
| a quarter killed for 10 s, and a region cut off for 12 | The killed voted 10 to 11 s after their start, and the region within 3 s of the heal. |

The node's `cluster` suite passed at a load average of over 500.

**Left as it is.**

- With slots of 200 ms only every second block is judged, so D573's five blocks are ten. Lateness that nothing local explains then never counts, until the validator is six slots behind. This is from reading.
- In seed 3000650037 a validator still trailed 2.3 s after its heal, and resigned a window that the oracle expects. D573 allows that. The seed passes since these fixes, perhaps only by chance.
- A client whose only node trails is refused for as long as that lasts.
- 0.3.0 counts the new message as `undecodable`, and bans nobody for it. That too is from reading: in a mixed chain of four, all was paid and nobody was late.
