# Installing the package ended a validator that ran by hand

**Who found it.** A model that tested the operator's tools, and wrote none of them.

**How it showed.** A validator ran as an ordinary user. The package was installed, and the validator exited within a second, for it could not read its anchor.

**Cause.** `postinst` applied the package's line for `/run/tidewater`, which also gives an existing folder to the service's user.

**Fix.** It does so only if there is no such folder, and otherwise says how to hand it over. A line that applies only to a new folder needs systemd 252, and would also keep the unit from taking the folder when it starts.

**Test.** `test_it_leaves_the_anchors_of_a_validator_that_runs_by_hand_to_their_owner` in `tools/check_package.py`, which failed before.

**A wrong first command.** It printed `systemd-tmpfiles --create tidewater.conf`. A second model that tested the fix found that this hands over the folder, and not the anchors in it, so the service could not start. It now prints `chown -R`. No test checks that text.

**Cost.** One more command when a validator that ran by hand becomes the service.
