# 903. `check-blocks` refused a true folder while a change was announced

It counted the last change as begun, as `verify` did before [that learnt to read the dates](../retirement-attacked.md). That was [known](../cold-storage-attacked.md#what-is-left).

**The fix** removes that rule, so both commands judge alike. A folder passes until the boundary is due.

**What stays.** If the change overturns the committee, its keys could sign any date, so nothing offline tells a true folder from a false one. The check still fails then, and with the coming epoch's hash as the trusted one. It now names the boundary that the folder must pass.

**The test** is `a_true_folder_passes_while_…`, which failed before.
