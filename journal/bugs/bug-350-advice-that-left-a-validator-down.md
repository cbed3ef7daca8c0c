# 350. Advice that left a validator down

**Found** by a model that followed the guides, and wrote none of them. Each time a step was missing.

| how it showed | the fix |
|---|---|
| A validator that had run by hand could not be handed to the service. The guide's line in `/etc/tmpfiles.d` gave the anchor's folder back at each start | The package and the refusal name that file |
| After a move, `anchor_on_device` in the copied config stopped the start | The guide takes it out |
| After going back, 0.2.0 refused a vote key in `moved` | The guide takes it out |
| `init` told a newcomer that had run too soon to just run, and the chain stood | It gives the status's advice too. A key that has voted is still refused |
| A run as root left folders that the usual user could not write | The guide says to give them back. Root's run does not do so itself |

**The tests.** `a_needed_newcomer_that_ran_before_init_is_told_by_init_how_to_join` follows the advice of `init` until the chain goes on. `the_refusal_of_anothers_anchor_names_the_file_that_would_give_it_back` needs root. Both fail without the fix.
The guides' steps have no test. Nor has the package's line, which is printed only when it is installed into the real root.

**The cost.** None.
