# 44. A stranger could pass for a validator's address

**Found** on `136a673` by an independent attacker of peers' messages; and by an independent reader of our own notes and failing seeds.

**How it showed.** In a flood the kernel sends strangers' datagrams to a siding. One with a choice of addresses, as anyone with IPv6 has, could work out some that reached the main socket: 251 did in a test.

**Cause.** Address and port were folded into 32 bits with a public constant.

**The fix.** The multiplier is [drawn at the start](../../crates/net/src/steering.rs). That is not enough, for a product carries a difference only upwards, where the next word can undo it. So each product's upper half is folded into the lower.

**Tests.** `a_stranger_cannot_choose_an_address_that_passes_for_a_validators`, and `a_change_to_one_word_of_an_address_cannot_be_undone_in_the_next_without_the_secret`.

**What it cost.** Four more steps in the kernel's filter for each word of an address. A blind guess still passes once in 2^32 for each known address.

**Attacked.** Both tests fail with the old key. Reading found no way to a validator's key without the secret.
