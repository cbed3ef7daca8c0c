# Trying it as an operator

We launched a chain of three strangers in three folders, as real processes on a shared, busy 32-core Xeon. We then cut
one off with a routing rule, paused two, filled a 1 MB disk, wiped a disk, and interrupted a payment in a terminal.

| what we saw | what changed |
|---|---|
| Ctrl-C during a stall printed nothing, and the payment went through afterwards. Anyone would have paid again. | It says that the transfer may still take effect and how to finish it, and exits with 3. |
| The log had no line for a validator that waits for peers, and none for a stall. | Both are logged, and again every 30 s. |
| `status` told the first validator of a launch that the chain had stalled. | While it catches up, it claims nothing about the chain. |
| Validators started without `init` wait for ever, and `status` did not say why. | It mentions `init`. |
| `status` gave the silent validators as numbers. | It gives names and stakes, largest first, and a stall's votes. |
| `genesis` funded the address of 32 zero bytes, which anyone can spend. | It checks each address. A million lines now take 5.8 s, under a progress bar. |

The full disk, the lost disk and SIGTERM needed no change.

A validator that can send but not receive still counts as heard by the others. Only its own status shows the fault.

The bandwidth in the guide is worked out from the formats: about 460 bytes a transfer. As a check, one validator of 16
at 5,000 transfers a second received 509 bytes of UDP payload for each final transfer, with votes and forwarded
transfers included. The machine was overloaded in that run. An idle chain of three grew by about 1.2 KB a slot, over
five slots.

## A second try, from a fresh clone

| what we saw | what changed |
|---|---|
| `submit` with another chain's genesis called the signature wrong, and deleted the unfinished transfer's file. The transfer could still take effect. | The file stays, and the error says to check `--genesis` and not to pay again (f3bed14). |
| The guide advises a proxy with TLS, and the program refused `https://`. | The Rust client speaks TLS. A test pays through a proxy, and is refused a wrong certificate and a wrong name. |
| Among 1,200 validators, `status` gave every silent one 0% of the stake. | Two decimals. |
| Under systemd the validator warned of a small UDP buffer. The steps for a service did not raise it. | They do. |

The systemd unit ran under systemd 252, booted in a container (`systemd-nspawn`) with a network of its own. We pasted the
guide's steps, for one validator of two. It ran as its own user, with the system call filter on and no capabilities, and
resolved the other's name. It made a payment final, was restarted 5 s after a SIGKILL, made another, and stopped with
status 0. Not tried: a boot with the unit enabled, the wait for `network-online.target` (the container had no network to
wait for), the guide's two `sysctl` lines, and whether `MemorySwapMax` takes effect.
