# A paid request was called `Invalid` at a node that was cut off

**Who found it.** A model that tested the clients of 0.4.0, and wrote none of them.

**How it showed.** The only node had been cut off for 26 s. A request that another process had made and paid was scanned again. `Invalid` is the one error after which the refund recipe gives up, so its user would pay by hand.

**Cause.** It was judged too far ahead by a height that may be of any age.

**Fix.** Only a current height can refuse it. With none, the error is `Unanswered`.

**Cost.** One barrier before a refusal.

**Test.** `a_request_is_not_called_invalid_by_the_height_of_a_node_that_is_cut_off`.

TypeScript's `payRequest` does the same. Its test is `a request is not called too far ahead by the height of a node that is cut off`.
