# Requests, tags and returning clients, attacked

A model that wrote none of [requests and tags](payment-requests.md) or [the cache of changes](returning-clients.md) tested them, on a crowded machine. No request was paid twice, and no paid one was called expired.
It found bugs [820](bugs/bug-820-a-column-of-tags.md), [821](bugs/bug-821-a-picture-over-a-key.md) and [822](bugs/bug-822-a-digest-carried-trust.md), which are mended.

## While nodes fail

Six validators and a follower ran with a fee. Every 20 s or so, up to four were killed or paused, or one came back with an old disk.
Each request was scanned six times, at once and up to 200 s later, by the program, Python and TypeScript, with keys, outside signers and the cold wallet. Some scans were killed, and half of the requests expired within five blocks.
Beside that, payouts to tagged addresses were killed and lost their journals, a `watch` of three tags was killed, and three rivals ran each refund or capture. Statements then judged the record.

| nodes | minutes | requests | scans: paid, expired, no outcome | lines paid | refunds and captures | wrong |
|---|---|---|---|---|---|---|
| protocol 3, across two changes of a stake and the slot's time | 27 | 1,927 | 7,514, 2,673, 1,236 | 129,000 | 1,231 | none |
| 0.3.0, and a liar that passes transfers on and calls them expired | 13 | 856 | 2,876, 1,144, 874 | 58,500 | 560 | none |
| protocol 3 with that liar, after the fixes | 7 | 414 | 1,398, 490, 416 | 27,000 | 246 | none |

A scan can lack an outcome if it is killed, has no funds, or asks only dead nodes or the liar. The record was not searched for other causes.

## The rest

| tried | result |
|---|---|
| Rust's `check_keys` and `committee_after` against the rules as 0.3.0 has them, on 1,280 chains of random proposals, with keys that begin alike and ids that are used again | The same. It stays as `random_changes.rs` |
| TypeScript's, against its code before the rewrite, on 3,840 proposals | The same |
| Node's Ed25519 on 13,292 signatures with points of small or mixed order, odd encodings or large scalars | It passes none that ZIP-215 refuses, and the 1,060 that it refuses wrongly pass the second check |
| The Jacobi symbol, on 20,000 addresses | As the library's square root |
| A bit of each byte of an epochs file changed, with a warm cache and after a run under a trusted hash | All 672 refused |
| The cache itself cut or overwritten, 93 ways | Only slower |
| A succession, with a scan that the stall had caught | Paid once. A warm cache does not stand in for the hash |
| `--restored yes` after a payment by hand | It stops for the same tag, and goes on for another |
| 60 ways of saving a payout with tags | Read alike, or refused with the cause |
| An exchange with one account: 2,020 deposits to 100 tags, and a webhook | All credited to their tags |

Not tried: the Rust library by itself, a browser, a phone, partitions, empty disks, and the times of a returning client. Python ran from a copy of the package with the debug library, and not from a wheel.
