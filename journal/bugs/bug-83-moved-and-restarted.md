# 83. Validators that had all moved lost each other at a restart

**How it showed.** An independent tester of the operator's tools moved four validators of six as the guide said, killed all, and started those four. With 67% running, the chain stood for the 40 s watched. With one more, which had not moved, it resumed in 8 s.

**The cause.** A validator forgot at a restart the addresses that it had learnt. Two that had both moved then met only through one that had not.

**The fix.** It notes in its data folder where each peer last answered, if that is not its published address, and looks there too after a start.

**The test.** `those_who_have_moved_find_each_other_after_a_restart_of_all` fails if the note is not read. In the first case the four now resume in 2.6 s.

**The cost.** A new file, `sightings`, which is written at most every 2 s, and only when a peer has moved. A lying peer can leave in it an address at which it once answered, which is then probed like its published one.
