# Two new requests were one, and one payment passed for both sales

**Who found it.** A model that used 0.4.0 as an exchange, a shop and an issuer would, and wrote none of it.

**How it showed.** Two tills asked one customer for the same sum at one height, with the customer's number as the reference. Six scans and six checks passed, and three payments were made.

**Cause.** A request was its terms and a height, with nothing of its own beside a chosen reference.

**Fix.** A request with a chosen reference gets a random nonce, in a new field of its URI. Before protocol 3 there is no nonce, so it is refused.

| option | why not |
|---|---|
| A nonce in every request | Wallets of 0.4.0 refuse an unknown field. A request with a random reference needs none, and stays as it was |
| A random `expires` | A few dozen values make the bug rare |
| Tell shops to keep references apart | The default would still be wrong |

**Cost.** A wallet of 0.4.0 refuses a request with a chosen reference, and says to upgrade. Its transfer takes up to 18 bytes more in a slice.

**Test.** `equal_requests_of_one_height_are_each_paid_and_neither_by_the_others_receipt`, and Python's `test_equal_orders_and_requests_of_two_clients_are_never_one_payment`.

TypeScript follows the same rule, and its tests are in `twins.test.ts`.
