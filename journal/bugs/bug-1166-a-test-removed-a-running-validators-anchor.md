# 1166. A test removed the anchor of a validator that still ran

**Found** by `./test`, in which the program `outage` once ended with status 1 and no message. The product is not at fault.

**The cause.** The test sends itself SIGTERM at the validator's first vote, which can come before the start has returned. `run` then returns at once, and leaves that validator to the end of the process. The test removed its folders, and the validator ended the process for want of its anchor, as it should.

**The fix.** The test waits until that validator has gone. Its assertions are the same.

**The evidence.** It did not recur in 72 plain runs. With the start's return delayed by 4 s, the folders removed a second before the end, and 150 runs on two cores, 44 ended so. With the fix none did.
