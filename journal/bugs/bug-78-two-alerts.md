# 78. Two alerts were wrong after a restore or a new disk

An independent tester of the operator's tools found both in the metrics of real processes. Neither fix costs anything, and each test failed before.

| how it showed | the cause | the fix | test |
|---|---|---|---|
| `OldDisk` stayed silent when the anchor found an old disk, which is the usual way | Only a peer's proof was counted | The start counts it too | `one_copy_among_intact_disks_votes_again_at_its_fence` |
| `NotDropping` would fire for a day after each leap | It took a first whole block above 1 for a sign that blocks were due to be dropped | It fires only while as many are held as should be retained | `one has leapt, …`, in `ops/alerts.test.yml` |

An older case in that file had no series for the height or the retention. It was given them, and expects what it did.
