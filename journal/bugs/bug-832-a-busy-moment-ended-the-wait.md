# 832. One busy answer ended `await-restart`

The command asks five times a second, for minutes. On a crowded machine two of four runs ended with "the validator is busy", after about two minutes. It now goes on until `--timeout`, once the validator has answered at all. The test is `a_restart_goes_on_waiting_while_the_validator_is_busy_for_a_moment`.
