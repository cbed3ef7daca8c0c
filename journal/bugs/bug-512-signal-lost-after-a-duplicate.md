# `transfer` ignored a signal after a duplicate, and paid

**Who found it.** A model that tested equal payments and payouts, and wrote none of that code. No release had it.

**How it showed.** A run met an equal payment, and got SIGTERM while it waited for the height to sign again. It went on, and paid.

**Cause.** Each attempt listened for signals only while it sent. The handler stays installed, so a signal between two attempts neither ended the process nor reached a listener.

**Fix.** One listener serves all attempts. Between two, a signal gives status 1, for nothing is on its way.

**Test.** `a_run_that_is_stopped_after_a_duplicate_does_not_pay` failed.
