# 430. With a large routing table, one dead peer stopped a validator's sending

**Found** by a model that tried failures from public reports on real processes, and wrote none of the code.

**How it showed.** With 60,000 routes of IPv6 and one peer down, 4 of 7 payments had no answer in 5 s, and the status said "Healthy."

**The cause.** Before a datagram to an address that had not answered, the sending thread read all of the kernel's routes, once a second and under a lock.

**The fix.** A thread of its own reads them when asked, and then rests for a second, or ten times as long as it took. Senders search its last result, which is sorted. Until there is one, every address counts as a neighbour's, which only holds it to its share.
The price is that on such a host a new network is learnt tens of seconds late.

**Not chosen,** by reading. `RTM_GETROUTE` for each address can wait for the kernel's routing lock, which a daemon that loads routes takes all the time. `SO_DONTROUTE` answers only for IPv4.

**The test** is `a_thread_that_sends_does_not_read_a_large_routing_table`. With 30,000 routes, three datagrams took 1,843 ms of the thread's time before.
