# 83. Validators that have all moved lose each other at a restart

**How it showed.** An independent tester of the operator's tools moved four validators of six as the guide said, killed all, and started those four. With 67% running, the chain stood for the 40 s watched. With one more, which had not moved, it resumed in 8 s.

**The cause.** A validator forgets at a restart the addresses that it has learnt. Two that have both moved then meet only through one that has not.

**It is open.** The guide now has those who have moved list each other, which avoids it. The fix would be to keep the last proven addresses in the data folder, and has not been tried.

**The test.** `those_who_have_moved_find_each_other_after_a_restart_of_all` is expected to fail.
