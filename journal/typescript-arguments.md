# What a JavaScript caller can pass

**The problem.** The client checked every byte from a node, and trusted its types for what came from its own caller. `sign` called `String(amount)`, so the number 2^53 + 1 from `JSON.parse` paid 2^53, with no error.
Given an asynchronous signer, it returned a transfer whose signature was `{}`.

Going through every export found more of the kind:

| given | did |
|---|---|
| `new Account({ length: 32 })`, or an array of letters | made the all-zero key, which anyone can spend from |
| the position `5.10` as a number | read from 5.1, and so repeated transfers |
| `verifyReceipt(chain, json, null)` | accepted the receipt of any transfer |
| `verifySlot` of slot 2.5 | said that it was skipped |
| an order with `expires`, or with `ref` for `reference` | ignored the field |
| `chain.sign` of a payment with another `sender` | paid from the signer's account. One of our own tests relied on that by accident |
| `{ till: "false" }` | made a till |

**Amounts.** To refuse every `number` is the simplest rule, but `amount: 250` was exact and worked. So a safe integer and a decimal string are taken. 2^60 is refused though a number holds it exactly: it cannot be told from its rounded neighbours.

**Signers.** To refuse all but an `Account` would have been enough. But whoever passes a signer has a key in WebCrypto or a key service, and awaiting it took a few lines. Every signature is verified before it is returned, which also catches a wrong key or algorithm.

**What stays open.** An explicit `undefined` as `verifyReceipt`'s id still means that no id is given, as the type allows.
