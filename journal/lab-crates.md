# The lab's crates

The lab had grown to 22,800 lines in one crate, whose modules imported each other in circles. A scenario named lies and floods, and so imported the
liars and the flooders, which imported the plan. The report read the runner's traces, and the runner made the report. The forecast borrowed from both.

## What was chosen

The names go below the things that they name. `scenario` has the lists of faults, lies and floods, and `liars` and `runner` carry them out.
`report` owns the format of the record, which `runner` writes, and the measures that a forecast shares with a run. So `sim` and `runner` know nothing
of each other, and `lab` is only the command line and the suite.

The other way was to keep `Lie` in `liars`, below `scenario`. Then a new lie would touch one crate, and not two. But liars derive keys from a
run's seed as the plan does, and that would have needed one more crate for fifteen lines.

The simulator's digest of 72 seeds was the same before and after, and so was a forecast with liars and a crash, byte for byte.

## Keeping it so

Cargo forbids a cycle of crates, but not one of modules. [`tools/check_imports.py`](../tools/check_imports.py) reads the paths in the source, since that takes
no time and needs no tool that we do not have. When it was first run it found cycles in `node`, `follower`, `rotor` and `fuzz` too. It sees paths that
begin with `crate` or `super`, so it misses a cycle that goes through a parent's re-export, or through a method call alone.
