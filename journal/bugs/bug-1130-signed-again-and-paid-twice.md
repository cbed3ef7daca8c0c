# A payment that was signed again from its own fields was paid twice

**Who found it.** A model that tried to break the fix of [1036](bug-1036-two-orders-were-one.md), and wrote none of the code.

**How it showed.** A program kept the receiver, amount, reference and `expires` of a payment, signed those again after a doubt, and submitted. Release 0.4.0 paid once, as its guide said. Now the program, Python and TypeScript each paid 500 for an order of 250. Our own check of a succession did just that, and we had changed the check.

**Cause.** That fix gave a key's order a nonce. It is a sixth field, which such a program does not keep.

**Fix.** A key's order has no nonce again, and the check is as it was. Where a payment does have one, as with an outside signer or a request, `tidewater sign --nonce` and Python's `sign(nonce=)` take it, as TypeScript's `chain.sign` did.

The two bugs cannot both be fixed. If five fields are to give the same id again, then two orders with those five fields share that id.

| option | why not |
|---|---|
| No nonce where the caller chooses `expires` | That was so already. It is the first signing that had one |
| `submit` refuses a payment whose twin with a nonce is on the chain | It must read every block of its life, the twin may yet come, and `curl` goes around it |
| A nonce that follows from the five fields | It parts nothing |
| A random `expires` | About 30 values make the lookup's fault rare, and no more |
| Keep the nonce, with an upgrade step | A program that follows the guide loses money in silence. The lookup misleads only one that omits the guide's `stands_for` |

**Cost.** A lookup by id alone can again find another client's equal order. And the five fields of a paid request with a chosen reference, signed without its nonce, are still a second payment: there the nonce is the only cure for [1035](bug-1035-two-requests-were-one.md), and the way to pay again is to scan again.

**Test.** `a_payment_that_is_signed_again_from_its_receipt_is_paid_once`, Python's `test_the_receipt_of_another_clients_equal_payment_is_not_taken_for_ours`, and TypeScript's `twins.test.ts`.
