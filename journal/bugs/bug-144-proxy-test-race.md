# 144. The proxy's test did not wait for its validator to stop

**Fixed, in the test.** The check of the promises found it on `70c2f6e`, as a break of D51.

**How it showed.** `test_an_address_reads_only_so_many_proofs_of_expiry_at_once` stops a validator, opens eight requests, and requires that the proxy refuses a ninth. The ninth was passed on, and timed out after 30 s.
The next two tests then got 503 from `/health`, just after that validator had been let go on.

**The cause.** `SIGSTOP` takes effect a moment after it is sent. The validator could still answer one of the eight, and the proxy then rightly had room for another.
That run did not record it. So those steps were repeated on the same programs, mostly on busy cores. The ninth was passed on in 56 of 673 tries, and in just those one of the eight had had its answer.

**The fix.** The test waits until every thread of the validator has stopped. Its limits and assertions are as they were. With that wait, the ninth was refused in all of 667 tries, which alternated with the others.

**The test** is that one, in [`check_proxy.py`](../../tools/check_proxy.py). **The cost:** none. No program has changed.
