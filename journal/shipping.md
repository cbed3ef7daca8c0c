# Shipping it: a package, a proxy and a dashboard

**The problem.** The guide had an operator type eleven commands as root, and described a proxy without giving one. Nothing checked that the alerts named
real metrics. Whatever we hand over must be tried by `./test`, on a developer's own machine, without harming it and without making it much longer.

## The package

Debian's habit is to start a service when it is installed, and restart it when it is upgraded. Both are wrong here. A new validator has no key. And automatic
upgrades run at about the same hour everywhere, so they could restart over a fifth of the stake at once. So the package does neither, and its two scripts are
short enough to write by hand. It needs only `dpkg-deb`, where debhelper would have to be told to leave out most of what it is for.

| how to test it | for | against |
|---|---|---|
| an overlay of `/`, in a mount namespace | scripts run unchanged | needs root, or user namespaces with many ids, which containers and some distributions deny |
| a virtual machine | runs systemd too | minutes, and a gigabyte |
| **a scratch root, under fakeroot, never as the real root** | works anywhere, and a faulty script can touch nothing | the scripts must honour `DPKG_ROOT`, and systemd is not run |

We took the last. Once, by hand, we also followed the guide word for word in a virtual machine with a fresh Debian 12. The validator ran under the hardened unit and took a payment through
Debian's own HAProxy service. It ran on through a second installation, and a purge stopped it and left its key and data. Lintian has one error, which is meant: the program keeps its functions' names.

## The proxy

The validator shares its time among connections, and never looks at an address. So the proxy need not pass addresses on. It must bound the connections of each
address, and never let two clients share a connection behind it. HAProxy shares them by default, hence `http-reuse never`.

From a line sent on a stream to its answer, on loopback and a busy machine, over 30 lines:

| through | median |
|---|---|
| nothing | 0.4 ms |
| HAProxy 2.6, as it comes | **207 ms** |
| HAProxy 2.6, with `http-no-delay` | 0.7 ms |
| nginx 1.22, with both kinds of buffering off | 0.7 ms |

HAProxy tells the kernel that more of a chunked body is coming, and the kernel waits 200 ms for it. That would have come on top of a wait of about 500 ms. No test holds this, for tests here time nothing.

We chose HAProxy because it can refuse a connection before the TLS handshake, and can mask an IPv6 address to its /64. We tried the mask, and `accept-proxy`, by hand in a network namespace.
Each limit was then taken out of the config in turn, and the sharing of connections put in: the tests failed each time.

**Wrong guesses.** We expected nginx to stop sending a request's body once the answer had begun, and it did not. We expected IPv4 clients on an IPv6 socket to
fall into one /64, and they did not.

**Not done.** Nothing limits the transfers or bytes within one stream by address. An address gets the turns of at most 128 connections.

## The dashboard

Parsing a query does not show that it draws anything: a misspelt label, or a division of series whose labels differ, gives an empty panel. So a real Prometheus scrapes a devnet,
and every query must give a line. We had no Grafana to run. The file went through Grafana's own Python models, `grafana-foundation-sdk`, and came back with nothing lost, but **nobody has seen it drawn**.

## Doing without ed25519-simd

A build without it already worked. But an operator who hears of a flaw wants a restart, not a compiler, so there is also a flag. The published vectors found nothing: both paths gave every
verdict. One of Wycheproof's 139 with a whole signature is invalid by RFC 8032 and valid by ZIP-215, and the test names it.

## What it costs `./test`

`cargo-deny` must be compiled, for the one on PyPI is too old to read our workspace. Without optimisation that takes three minutes of one core, once, beside clippy. The other checks take about 35 s, beside the simulator's seeds.
