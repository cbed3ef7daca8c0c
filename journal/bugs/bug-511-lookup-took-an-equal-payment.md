# `receipt` finished a transfer with an equal payment's receipt

**Who found it.** A model that tested equal payments and payouts, and wrote none of that code.

**How it showed.** A `transfer` timed out, and another run's equal payment took effect. `tidewater receipt ID --receipt b.json` gave status 0, and saved the other's receipt under the first one's name. Two orders counted as paid, and one was.

**Cause.** An id leaves out the signature, so [the check of bug 425](../equal-payments.md) was only where a transfer is sent.

**Fix.** If the pending file beside the receipt has that payment with another signature, `receipt` saves nothing, and fails as `duplicate`. With no such file, and in the libraries, a lookup has only the id, so the guide says to compare the signature.

**Test.** `a_lookup_does_not_finish_a_pending_transfer_…` failed.
