# 277. One address kept all others from paying

**Who found it.** A model that tested the path of a transfer, and wrote none of the code.

**How it showed.** One client held 3,000 connections, and asked for `/metrics` eight times on each new one. A merchant at another address failed in 20 of 25 tries.

**The cause.** Three queues took no note of addresses: the kernel's, the one in which requests begin, and the order in which connections are closed.

**The fix.** Each address has a queue of its own before the common one, both to begin and for the metrics. An address with over 128 connections loses those without credit first. Connections are taken by a thread of their own. Beside 4,200 such connections a second, payments then took 0.4 to 1.6 s.

**The test.** `a_request_does_not_wait_behind_the_crowd_of_another_address` and `an_address_that_holds_most_places_does_not_displace_the_young_connection_of_another` fail without it. The new thread was tried only on real processes. Two addresses can still have one 16-bit origin by chance, and `every_address_has_turns_of_its_own` is expected to fail for that.

**The cost.** One thread, a look-up for each request, and a second pass over the connections for each newcomer while all are taken.

**Other ways, and wrong guesses.** Turns and closing by address were not enough. No payment failed, but they took 1.6 to 3.2 s. The core's inbox was suspected, but 3,500 connections stood in the kernel's queue, for the thread that took them also wrote the metrics.

**Again, once all places were taken.** A model that tested the fix, and wrote none of it, ran the first script on a busier machine, and payments took 2.1 to 4.4 s. The two passes over 8,192 connections let the new thread take only 1,500 a second, so the merchant stood in the kernel's queue again. Now one look frees 64 places, in the same order as before. Beside 7,000 connections a second, payments took at most 0.8 s among the first twelve, and the thread was busy for 7 s of 30. `one_look_at_all_connections_makes_room_for_many_and_takes_no_address_below_its_share` fails without it. A full node closes up to 63 connections sooner than it must.

**Addresses that counted as one.** An address was known by a hash of 16 bits, so among 300 two shared their turns half the time, and a test had been given addresses that did not. The hash now has 64 bits, and the test its first addresses. `every_address_has_turns_of_its_own` failed before.
