# 300. 1,200 validators have not carried the full load

**Open.** Our own [runs on a fleet](../twelve-hundred-on-0.2.0.md) found it.

**How it showed.** The aim is 24,000 transfers every 400 ms. The best clean run carried 20,000 a second. Without AVX-512, 35,921 of 48,000 a second were carried, 178,827 went unanswered, and four leaders lost slots.

**Cause.** As far as those runs show, the machines that the validators shared lacked processor time and could not send enough datagrams. Later gains were measured only among 500.

**No fix was tried,** for it takes work on speed and a fleet to judge it. For the same reason no test shows it.
