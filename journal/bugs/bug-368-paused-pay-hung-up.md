# 368. A paused `pay` died by a signal in a test

**Who found it.** The model that wrote [the payout's tests](../bulk-payout.md), once.

**How it showed.** A run that the test had stopped ended by a signal, with its line paid once. We saw it again when we paused 240 runs from a script in the background: the 40 that were stopped as the script's shell ended all died of SIGHUP, and no other died by a signal.

**Cause.** The kernel hangs up a process group that is orphaned while it has a stopped member. We had ruled that out because the test's own process lived. But with two runs of `sleep` in such a group, our kernel ended only the stopped one. The first failure's signal was not recorded, so this is its likely cause and no more.

**Fix.** The test gives the paused run a group of its own. `pay` is unchanged, for any signal may end it safely.

**Test.** None shows it, for it takes the end of the shell that started the tests.

**Cost.** None.
