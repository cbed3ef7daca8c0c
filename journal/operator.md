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

The systemd unit passes `systemd-analyze`, but has not been run under systemd.
