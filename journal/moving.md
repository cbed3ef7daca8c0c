# Validators that move, or sit behind NAT

## The problem

Every datagram went to the address in the genesis, as resolved at the start. A validator that moved was cut off until all others had restarted, and one behind NAT for good.
A validator listed at an address of IPv6 was cut off from those of IPv4, and nothing said why. [links.md](../docs/design/links.md#addresses) has the rules that came of this.

## What was weighed

These were argued, and only the last was built.

| option | why not |
|---|---|
| Follow the source of any authentic datagram, as WireGuard does | A validator forges its source, and 1,199 others send their pieces to a victim. One who outruns a single datagram takes the link. |
| Prove each new source first, and then take it, as QUIC does | That ends the forging. But a second copy of a validator, which used to be deaf, would draw links away and vote. And it does not help two that have both moved. |
| Ask peers where a validator is | A liar answers with its own address, passes on the probes, and drops the rest. That cuts two honest validators apart, with no place on their path. |
| Gossip signed addresses with sequence numbers | It needs a disk or a clock, which the links do without. A validator behind NAT still has to learn what to sign, and the two NATs must still be opened at once. |
| Keep an address while it answers; prove others; introduce through a third | Chosen. The two already share a stamp key, so an introduction needs no signature and no store, and it is the very signal that opens both NATs. |

The price of keeping an address is one second on every move. After a restart a validator sits out 13 s anyway, so only a NAT that changes its port feels it.

A proof of address is a ticket, a keyed hash of the address, so there is no list of candidates for an attacker to fill. An introduction's addresses are called once and forgotten.
Remembered, they would let a liar aim a probe a second from every validator at a victim, for nothing.

A peer that falls silent is probed, and only rarely sent a hello. A hello with each probe would have made the end of a partition cost 600 handshakes on each side, a fifth of a second of the receiving thread.

## What ran

In simulated time (`crates/net/tests/roaming.rs`): six endpoints, 25 ms each way, and a message on every link in every step. The time until all hear all, over 100 runs:

| | median | worst |
|---|---|---|
| one moves, to a public address or behind either kind of NAT | 1.2 s | 1.2 s |
| then a peer restarts, with only the genesis | 1.1 s | 1.1 s |
| two move at once, also both behind NAT | 1.7 s | 1.7 s |
| then one of them moves again | 3.2 s | 4.3 s |
| two NATs change address at once | 4.8 s | 5.1 s |
| the original stops, and its waiting copy takes over | 2.0 s | 2.0 s |

One endpoint among 1,200, in the same way: a start is 3,597 datagrams, as before. If no peer ever sends it a message, it probes about 270 a second. With 240 peers down as well, it sends about 550.

The hot path gained a comparison of addresses and a flag. `examples/full_load`, with 1,199 peers on real sockets, took 3.2 to 3.6 µs a message, against 3.3 to 3.5 before,
in three alternating runs on a busy machine. Linking took 0.43 to 0.49 s, against 0.39 to 0.46, and a peer takes 0.5 KiB more.

Nine rules were each taken out in turn. Seven failed a test. Two did not, for they stop only a peer that writes its own acks, and now have tests in `route.rs`.

`scenarios/moves.toml`, with twelve real validators, emulated delays and a NAT in the lab's process, on a busy machine: all 375,301 transfers became final, no honest slot was skipped, and the slowest was final in 494 ms.
The p99 was 886 ms, and 1,560 in an earlier run, for a sixth of the stake lost its links for over a second every 20 s, and its clients waited.

Once by hand, seven real validators in network namespaces with an MTU of 1,500: four with both families, one with IPv6 alone, and two behind the kernel's own NAT (nftables `masquerade`).
All linked but the pairs with no family in common, which said so. Then one NAT and one public validator changed address at once, with no restart, and 12 s later all those links were up.
The longest datagram passes over IPv6 with an MTU of 1,499, and not with 1,498.

## Wrong guesses

- I first put a validator's own address only in acks. One who captured a link as it moved then kept it: it passed on datagrams one way, so that end heard no silence and never asked again. Probes now carry it too.
- The library that sends runs of datagrams takes `EINVAL` to mean that the kernel cannot segment, and stops for good. A liar could have caused that by naming port 0. Lone datagrams now go around it.
- Errands and introductions were first unlimited, since each earned about one datagram. But those leave from *our* address. A liar could have had us flood a validator, which would then have moved us onto a siding,
  with our votes. A plain budget would let replays use it up, so each address and each errand's goal now passes four times a second.
- What a lost peer had last said of our address still counted. Behind real NATs, a validator that was renumbered went on naming its old address, on the word of those who could no longer reach it.
- Every silent link was first asked after exactly 4 s, so 1,199 probes left at once. The wait is now drawn.
