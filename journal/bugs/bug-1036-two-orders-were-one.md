# Two equal orders counted as paid, and one was

**Who found it.** A model that tried to show what the journal left suspected, and wrote none of the code.

**How it showed.** Under protocol 2, two clients had one outside signer sign equal orders: ten had receipts, and five were paid. Under protocol 3, two clients signed equal orders with a key, one was sent, and a lookup of the other's id gave a receipt.

**Cause.** An id leaves out the signature, so [a mark](../equal-payments.md) does not part two ids. Only an outside signer got a nonce, and before protocol 3 it got nothing, in silence.

**Half of this is open again.** A key's nonce [paid orders twice](bug-1130-signed-again-and-paid-twice.md), and is withdrawn. So under every protocol a lookup by id alone can find a key's equal order, and `a_lookup_by_id_finds_no_equal_orders_receipt` is expected to fail. The rest holds for outside signers.

**Fix.** One rule serves orders and [requests](bug-1035-two-requests-were-one.md): a chosen reference gets a nonce. Where there is none and no mark either, the order is refused. We had once rejected that refusal, for it ends invoices from a hardware module on such a chain. But two processes that give one order to one deterministic signer get the same 160 bytes, so nothing else can part them. Whoever knows a reference to be unique may still choose `expires`.

**Cost.** Up to 18 bytes in a slice.

**Test.** `under_protocol_2_an_outside_signer_or_a_request_gets_a_random_reference_and_no_chosen_one`.

TypeScript follows the same rule, and refuses with the check `OldProtocol`. Its tests are in `twins.test.ts`.
