# 1151. A forged change with an early boundary hid the true one

**Found** by a model that tried to break [the lease](bug-1023-the-lease.md), and wrote none of the code. Release 0.4.0 has it too.

**How it showed.** A retired key enacted a change of its own, whose boundary lay below the true change's announcement. Beside two healthy honest nodes, the program, Python and TypeScript took its forged receipt.

**The cause.** The true change was checked by a chain that already had the forged epoch. Its block lay beyond that epoch's end, so it was invalid, and no rival. The honest nodes counted as liars.

**The fix.** A change that differs from a known one is checked by the epochs before it alone, as an epochs file always was. It costs a copy of those epochs, and only for such a change.

**The tests** are `a_change_that_is_announced_beyond_a_known_changes_boundary_is_its_rival` and its TypeScript twin. Both failed before.
