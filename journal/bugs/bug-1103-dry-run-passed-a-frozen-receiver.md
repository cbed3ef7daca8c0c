# The dry run of a payout passed a frozen receiver

**Who found it.** A model that tested the clients of 0.4.0, and wrote none of them.

**How it showed.** The run then paid the other lines, and ended with status 3.

**Cause.** The checks looked up few receivers, and read only their balances.

**Fix.** On a chain that has had a guardian, a dry run asks for each receiver's account, for no node lists the frozen ones. The run that pays does not ask again: every id comes from a dry run, and a freeze may come at any time after either.

**Cost.** Two requests for each distinct receiver, sixteen at a time. Over loopback on three cores of a busy machine, a dry run of 20,000 took 1.3 to 1.6 s, against 0.1. At a round trip of 100 ms that would be about four minutes.

**Test.** `a_dry_run_names_the_line_of_a_frozen_receiver`.
