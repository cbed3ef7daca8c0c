# 463. A forged change ended a new machine's hearing of its peers

**Found** when `a_retired_source_does_not_outweigh_an_honest_peer` failed once, on a very busy machine.

**How it showed.** A validator with no log and no trusted hash had a retired key for its source. It served that key's chain a quarter of a second after its start, though an honest peer was up.

**Cause,** as the logs and the code suggest. The forged epoch began before the honest peer had answered. The validator then asked only the forged committee for their epochs, and stopped waiting once that had answered its hellos.

**The fix.** It asks the peers that it had at its start in any epoch, and waits until each has told of its epochs, for 2.2 s at most.

**The test** is `a_new_machine_waits_for_each_peers_epoch_even_when_a_whole_committee_has_answered_its_hello`.
