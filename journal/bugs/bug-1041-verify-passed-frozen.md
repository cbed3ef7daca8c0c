# `verify` passed a balance with `"frozen": true` added

**Who found it.** A model that tested the clients, and wrote none of them.

**How it showed.** The field was added to what `balance --proven --json` printed. The verdict was valid, with nothing unproven.

**Cause.** The file is read as the API's account and a proof. The account gained that field, which no snapshot's page proves.

**Fix.** It is refused as not proven.

**Cost.** None.

**Test.** A case in `tests/program/verify.rs`, among those of a balance.
