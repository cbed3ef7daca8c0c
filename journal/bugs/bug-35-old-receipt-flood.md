# 35. A client that asked for one old receipt stopped the archivist

**Found** on `136a673` by independent attackers of catching up, and of the store and the archive, and of the clients and the API; and by an independent reader of our own notes and failing seeds.

**How it showed.** One address asked for the same old receipt about 200 times a second. Other clients waited up to 7.5 s for old blocks. The validator fell 20 blocks of 30 behind in coding its shares, so its peers could not drop theirs.

**Cause.** Each question hashed the whole block again, which took 20 ms. And the thread took 64 questions before each turn, in which it codes one stripe.

**The fix.** A block that has been rebuilt is kept for as long as it is asked for, up to 32 MiB of them. The thread takes four questions for each turn.

**Test.** `a_block_that_clients_keep_asking_for_is_hashed_only_once`. `a_turn_takes_up_four_questions_and_then_codes` covers the four questions.

**The first reproduction now.** The archivist's thread used 0.2 s for 5,400 requests, where it used 27.4 s. Another client got all of its 99 answers, in 0.35 s at most. No block was left to code, and the peer had dropped 30.

**What it cost.** Up to 32 MiB of memory while old blocks are asked for.

**A sibling, which the check from outside found.** In `greedy-clients` one address asked for bundles of a snapshot on 300 connections. Each held room for an answer while it waited for the line, so five validators of six
said `busy` to recent blocks for 10 to 13 s, and both followers fell behind. Bundles now wait there four at a time. `a_crowd_that_downloads_a_snapshot_leaves_room_for_blocks` fails without that.
It costs nothing but that a bundle is `busy` once it has waited 3 s for its turn.

**Attacked.** At first they waited one at a time. Then each bundle waited for a whole round of those who read blocks, and a follower that starts from a snapshot got a quarter of its part of a busy line.
Four is what one follower asks for at once. `one_who_reads_blocks_leaves_a_snapshot_its_part_of_the_line` fails with one.

## Turns

**How it showed.** Eight questions at a time about dropped blocks made them `busy` for all others, and so did one stream that sent old transfers again. A crowd that asked for blocks or bundles did the same to the room and the line.

**Cause.** Each of those went to whoever came first, and so to whoever asked most. And the transfers of many clients are settled in one batch, in which one `busy` was passed on to all.

**The fix.** Seats, reads, room and the line each have [a gate](../../docs/design/server.md#fair-shares), which uses the validators' [`Turns`](../../crates/chain/src/turns.rs) twice: among addresses, and among the connections of one.
Turns alone would not do, for a client that reads nothing gives nothing back. So an address also gets no more while it holds more than is left. Old transfers are settled for each connection by itself.
An old block now takes its seat before its room, or those who wait for seats would hold the room. The archivist lets a question wait for a seat, where it refused it. A follower has the same gates.

**Tests.** The node's `one_who_floods_the_archive_or_sends_old_transfers_again_is_busy_alone` and `a_crowd_from_one_address_leaves_another_its_turns_at_the_line`, and the archive's
`one_client_leaves_room_for_the_questions_of_another`. All fail without it. The gate has tests of its own.

**On real processes,** one run of `greedy-clients` broke no promise. There the greedy client shares its address with all others. While it asked for old blocks on 300 connections, the checking client had no `busy` to 540 requests
for blocks at the validators, and waited 0.7 s at most. But the control on `585631d` had none either, to 374, and waited 1.2 s at most. So that shows only that the gates do no harm.

**What it cost.** One address has five seats where it had eight, and half of the room. One that is turned away waits 3 s for that, where it was told at once. A proxy must send `X-Forwarded-For`, or all its clients are one address.

**What no fix can give.** A crowd is told from one client only by its address. One that shares an address with 300 greedy connections gets a part in 301, and a crowd from many addresses gets as many parts.

## Attacked

**Attacked.** Three things were found, in tests of the gate and in simulated time. None was run on real processes.

- A gate remembered all who had left while it was full, and then went through them all for each. After 20,000 addresses, which one IPv6 /48 has, that held the API's thread for 4.7 s in a test build. They are now swept out (`those_who_have_left_a_full_gate_are_forgotten`).
- While blocks were held only whole, questions took the whole line. No share of 16 was remade in 200 s beside searches, nor in 100 s beside questions for blocks, where all take 70 s alone. Now the stripe that a share waits for goes first in every other turn,
  and a search scans one volume at a time: all 16 took 89 s and 99 s (`shares_are_remade_beside_searches_of_whole_blocks`). Clients' questions are slower for it.
- Four addresses that hardly read kept all the room, for each took half of what was left. [That is mended below](#hoarders).

Only read: `X-Forwarded-For` is believed from loopback alone, so a client can forge it only through a proxy that does not add to it. Gates cannot deadlock, for each wait but that at the line ends after 3 s, and the line waits for no other.

## Hoarders

**Cause.** An answer holds its room until it is read, and a client that read a little every 20 s was never closed. A smaller part for each address would only take more addresses, and one IPv6 /56 has 256.

**The fix.** [Two rules](../../docs/design/server.md#fair-shares). The last quarter of the room is for addresses that hold none, so four hoarders delay nobody. Against more, the room is taken back: while another address needs it,
slow connections are closed, first those of the addresses that hold most. The socket says who is slow, so an answer that waits for the line is never held against its client.

**Tests.** `four_addresses_that_hardly_read_leave_room_for_another` now passes, by the first rule alone. These fail without the second: `a_slow_client_gets_whole_blocks_beside_hoarders_who_keep_coming_back` (500 kB/s, beside 4, 12 and 30 addresses
with 16 connections each), `slow_readers_stay_until_another_needs_the_room_and_then_only_the_slowest_goes`, `one_who_was_refused_finds_room_when_it_comes_back`, and on real sockets
`connections_that_read_nothing_are_closed_for_one_that_waits_for_room`. `those_who_read_at_a_fair_pace_are_not_closed_for_others` guards the other side. None has a limit on the line, and nothing was run on real processes or behind the proxy.

**What it cost.** An address that holds room already finds 192 MiB where it found 256. While the room is short, an honest client under 1 MB/s can be cut off, if no slow one's address holds more portions and none of those that hold as many is slower.

**A fair reader shielded slow ones,** as an independent attacker found. At first only the addresses that held most could be closed. So while one of those read at 1 MB/s nobody was, and others were `busy`. Now any address can be that holds over twice as much as one that waits.
`a_hoarder_who_reads_at_a_fair_pace_shields_no_slower_ones` failed before, and `a_slow_reader_that_holds_more_goes_before_slower_ones` keeps the order.
The cost is that a hoarder's new connection, which is not slow for its first second, no longer shields an honest slow reader either. We tried one at 500 kB/s in simulated time, beside 2 to 30 hoarding addresses and 1, 3 or 10 newcomers a second.
It was cut off in 15 of 36 cases, and in 13 before. Twelve of those are the ones with 10 newcomers, who fill the room by themselves.

**What is left.** Hoarders that all read at 1 MB/s keep each full block's room for 10 s, and others take turns with them. By reading, clients that share an address close nobody for each other.
