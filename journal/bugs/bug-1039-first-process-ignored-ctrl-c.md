# As a container's first process, `transfer` ignored Ctrl-C and then paid

**Who found it.** A model that tested 0.4.0 as its users would, and wrote none of it.

**How it showed.** It got three SIGINTs while it waited for a validator to catch up, and paid once that had. `freeze`, `thaw` and `pay` did alike.

**Cause.** The kernel drops a signal that process 1 does not handle. These commands were exempt from the handler that ends it, for they have their own, but they installed that only after signing.

**Fix.** They are no longer exempt. The common handler ends the process until the command has asked for the signals, and passes them on after that. So no command needs to remember to listen early.

**Cost.** None.

**Test.** `a_command_that_has_yet_to_sign_ends_on_either_signal_as_the_first_process`.
