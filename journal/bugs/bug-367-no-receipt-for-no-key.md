# 367. `submit` gave no receipt for a transfer to an address with no key

**Who found it.** A model that checked a record of clients' requests against the promises, and wrote none of the code.

**How it showed.** Such a transfer was signed elsewhere and paid through the API. `submit` said `unsafe_receiver`, which means that it can never be valid.

**Cause.** Clients refuse such an address, though the chain takes it. The refusal borrowed a node's code, and came before any look at the chain.

**Fix.** Its code is `other`, in Rust and Python too. `submit` first looks the transfer up, and saves its receipt if it is paid. It still never sends one. A library's caller gets that receipt from `receipt`.

**Test.** `submit_gives_the_receipt_of_a_transfer_that_was_paid_…`.

**Cost.** That refusal takes a look-up.
