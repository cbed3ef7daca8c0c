# 891 to 895. The wait for every node, and an empty list

A model that wrote none of the clients tried [the fix of bug 890](bug-890-a-quick-majority-of-forgers.md) on four real validators. It ran sixteen uses of the program, before and after that fix,
with a first node that was silent, dripped its bytes, took 2.5 s, or dropped packets. Times are from crowded cores.

| | what happened | cause | fix |
|---|---|---|---|
| 891 | TypeScript with `timeoutMs: 2000` took a forged receipt from `receipt` and from `renew`, beside an honest node that took 3 s. | The timeout cut the survey short, which then vouched for minutes. `height`, and so `renew`, waited only half the timeout. | A survey has its own time, and only a sent transfer's receipt may go without it. |
| 892 | `submit --timeout 2` ended with status 3, and had taken 1.5 s before. | The receipt waited half the timeout from when it came. | It waits until three quarters of the timeout, counted from the call. |
| 893 | `epochs` and `propose` took 7.2 s. A Rust or Python client waited 3.6 s in every `renew`. | `sync_epochs` did not count as a survey. | It counts. `renew` asks a majority, and all only if a survey is due. |
| 894 | `watch` with no `--from` began at height 1040, and missed a payment at 1034, made a second after its start. | It took its height after the wait. | It takes the height from before. |
| 895 | `verify --addresses` gave a valid total of 0 for an empty file. | Nothing checked. | It is refused. |

**What held.** A till had its yes within 3.7 s and its no within 5.0 s, also beside a `busy` node. A TypeScript till beside a silent node paid every 3 s, 165 times across renewals and a boundary, and waited only at its start.

**What is left (K76).** While a retirement is announced, one node can answer each survey late and claim that the boundary is near. Every second payment of that till then took 3.4 s, for the whole seven minutes. None failed.
To survey in the background there would end that. It was not done, for after a small change the date of a block gives twice the time, and only this survey learns sooner that the boundary has passed.
In TypeScript, a lookup with a timeout under 3.6 s fails beside a silent node until the first survey has ended.

## A checkout, an exchange and an issuer, from the guides

The same model did these three jobs with the program, and with packages installed outside the checkout: requests, tags, a saved snapshot, a freeze and a thaw, each from the program, Python and TypeScript.
The guide did not say that `tagOf` takes a reference, nor that only the program watches a tagged address. Of 82 variants of a payout and of a list of addresses, only the two empty lists were misread.
