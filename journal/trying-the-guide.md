# Trying the guide, as a newcomer

After [the manual was shortened](the-manual.md), nobody had followed it. So a model that had never seen the project read the README and `docs/`, and no code or journal, and ran the commands.
This is a model's trial, and says little about what a person finds hard. The program was that of 2355d717, on one busy machine, with chains of one to five validators and default parameters.
Hosts were names for loopback, ports differed, and `http://` stood for `https://` except at the proxy. The model had begun to read code before it tried the service, the clients' packages, moving and recovering a disk.

## What was run

| page | run | what was mended |
|---|---|---|
| installing | `cargo install`, the Debian package, the npm tarball and the wheel, each used outside the checkout. `--version` named `avx512-ifma`, and `avx2` in an emulator | |
| paying | all | It did not say that `./run` has a least balance of 100, which refused a first payout. |
| checking receipts | all, with the JavaScript in Node.js and not in a browser | Its transfer ended with status 3 after the README's, which had taken `paid.json`. `--json` gives the reference in hex. |
| following the committee | all, also with a receipt of epoch 1. No rival epochs or trusted hash | `--not-before 52000` failed on any young chain. |
| paying many | all; 20,000 lines with 10 kills, and then a restored journal. Every balance was exact | |
| watching many | all; those lines to a webhook that refused 3% of messages, with 14 kills. 20,150 payments came, with 20,000 ids, the right sum and good signatures | |
| finding a payment, signing elsewhere, Python | all, with SoftHSM | |
| launching | all, as a user who is not root | "No more money is ever made" was out of date. It never named `accounts.bin`. |
| money | at a launch, and by a proposal | `propose --issuer` needs `--max-supply`. |
| operating | under systemd 252 in QEMU: install, kill, reboot, `confirm`, a device, a hard reset with no `confirm`, and a purge. **No container** | "While the chain moves" means *without you*, and the model's chain of one stalled. `confirm` needs the service's `--config`. |
| monitoring | Prometheus scraped a node and loaded the alerts. **No Grafana or `ssh -L`** | |
| proxy | all, under systemd too | |
| upgrading | four validators from 0.1.0 in turn, each healthy in 7 to 12 s; the package over that of 0.1.0 | dpkg asks whose config to keep. |
| admitting, leaving | all | `approve` wants `yes` or `--yes`. A slot numbered 10000000011 looked like a fault. |
| replacing a key | all | `run` failed for lack of `accounts.bin`. |
| moving | between folders and addresses of one machine, without systemd. A second copy exited with 4 | It left out the genesis and `accounts.bin`. |
| recovering | a lost disk, a backup, a reboot of all. `restore` only with `--heights`, for **no block was lost**, and no disk was damaged | |
| follower | with one or two sources; from a snapshot; under the unit | |
| sizing, writing a client | They have no example to run. | |

`./run` and the README's payment also passed from a fresh clone, as a user with no root rights and a copy of the toolchain. Its installing of Rust was not run.
The guide went from 68.3 to 64.3 kB, mostly by linking to steps and facts that it had repeated.

## Faults of the program

| fault | mend |
|---|---|
| **`run --config validator.key` printed the whole key,** as 0.1.0 does. `pay`, `watch` and `genesis` printed 21 of its 64 digits, and `enact` on a folder that held a key its leading decimal digits. | The one reader of text refuses a file that has the form of a key. A webhook's secret may have that form, so it is read as keys are. |
| A mistake on the config's line of `sources` printed the URL with its password. | The error gives the line's number and beginning, and no quoted value. |
| A setting that was added at the config's end landed under `[tuning]`, and was called unknown. | The error says to move it. Printing dotted keys would remove the trap, but scripts that edit the printed file would silently miss. |
| The status said "It cannot reach nobody" of a validator that had left. | It gives its number. |

A wrong guess: that last message seemed to stay for good, and a filter was written to hide it. Its test failed, because a leaver is forgotten after seven minutes. The filter was dropped.

Three faults of the merchant's commands were passed on. After kills, `pay` said "0 were paid before this run" when 12,288 were. `balance --proven` failed at once on a chain with no snapshot yet. `receipt` did not name `--expires` when it needed that.

A script saved a payout, opening balances, two address lists, an entry, a proposal and a config in 286 ways, as spreadsheets and editors do. Each gave the same output as its original, or an error.
The output was a payout's count and total, a list's count and first payment, a chain id, a proposal, or for the config only that its validator was found.

## The fast path, in the model's words

From [protocol.md](../docs/design/protocol.md) alone: a validator checks my transfer, and sends it to whoever is about to lead. The leader streams its open block through relays, and everyone executes it as it comes.
The leader signs the finished block's id, and each validator attests to the first such signature that it sees. One that has the block and attestations from 60% syncs a vote to disk, and sends it.
Votes from 80% add up to one signature, which with the header and a Merkle path is my receipt. A second round begins at 60% in any case, and whichever ends first counts.

The code agrees (`witnesses.rs`, `rules.rs`, `certifier.rs`, `finality.rs`), but that account lacks three things:

- A validator also votes without the attestations, once 20% has voted or the block is certified. The page said "only once 60% has attested".
- Within a window it votes only if it voted for the parent. The page says so, far from the steps.
- After two rounds it still asks its peers for the one-round certificate.

## Words that stopped the reader

*Share* (of stake, or of the archive), *whole* (a block, or a validator), *log* (of votes, or of text), *fence*, *hand-over*, *read barrier*, *pairing*, and "date in doubt" on a new chain's first receipt.
In the protocol, the model could not follow the sentence on a *ready window* after "a run of skip certificates over five windows".
