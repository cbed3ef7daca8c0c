# 15. Money at an address of small order was anyone's

**Found** on `136a673` by an independent attacker of the clients and the API; and by an independent reader of our own notes and failing seeds.

**How it showed.** A payment to the address of 32 zero bytes became final. So did a transfer out of it, with a signature of zeros.

**The cause.** By ZIP-215, which lets all validators agree on every signature, anyone can sign for a key of small order. The program and the TypeScript client refused to pay one, but the ledger and the Rust client did not.

**The fix.** No such address ever holds money: the ledger refuses it as a receiver, and in the accounts file. Signatures are judged as before. The API says `unsafe_receiver`, and both clients refuse before they sign or send.
There are [14 such addresses](../../docs/reference/formats.md#cryptography), six of them not canonical, so the check compares words and does no arithmetic on the curve. The checker has its own list, and the simulator's clients try one.

**The tests.** `no_address_of_small_order_ever_holds_money` in the ledger's, the node's refusals, and one in each client. Those in Rust fail with the rule taken out. The chain's tests derive the 14 from the curve, and publish them among the vectors.

**Now.** The payment gets 422, and so does the theft, for there is nothing to take.

**The cost.** **It changes the chain's rules.** A chain that has paid such an address cannot be replayed, and old and new validators would disagree on a block that does. The protocol's version stays 1, for none is released.
Each transfer costs seven more comparisons of a word, which was not measured.

**Attacked.** By reading only. One check in the ledger judges every block, for leaders, voters and followers. The list of 14 is derived from the curve, the checker's agrees with it,
and `tidewater genesis` refuses such an account.
