# 387. Several `submit_many` at one address were shut out of the proxy in a stall

**How it showed.** Seven Python clients sent ten transfers a second each through a stall of 25 s. The proxy still rejected them 65 s after it, and 107 of 2,100 had receipts. 0.2.0 does the same. It was found by a model that tested the clients, and wrote none of them.

**A wrong guess** was that the client's idle connections filled the limit. `ss` showed 54 of one client's 63 in `CLOSE-WAIT`: it had closed them, and the proxy had not.

**Three causes, and their fixes.**

| cause | fix | test |
|---|---|---|
| HAProxy takes a close for half a close, and keeps the request until the node speaks or 75 s have passed. A wait for a block is silent in a stall. | `option abortonclose` | `test_a_wait_that_its_client_has_given_up_…` |
| It counted the connections that it rejected for their rate. Each client may try 20 a second, so three could keep their address shut out. | It rejects those before it counts them. | `test_an_address_connects_only_so_often` |
| Each of eight batches waited for its last block on three connections, and opened new ones every 10 s. | A batch does not ask a node for that block while that node's heartbeats say it is far below. A liar so holds back only its own answer. | `a_batch_does_not_wait_for_its_last_block_…` |

TypeScript had the third too, and has the same fix and test. Each test failed without its fix.

| with | clients | most connections | another program's requests | receipts |
|---|---|---|---|---|
| no fix | 1 | 64 | none refused | all |
| the first | 1 | 37 | none refused | all |
| the proxy's two | 7 | 128 | 19 of 88 refused, in the stall | all |
| all three | 7 | 79 | none refused | all |

With the proxy's two, seven TypeScript clients reached 128 connections, and 24 of 155 other requests were refused. With the third they reached 51, and none was. Both runs were short of processor, and were ended before their last receipts.

One wait for the height for each client was weighed, and not built: its batches would have paid for a silent node one after another.

**The third fix broke a balancer.** A model that tested it, and wrote none of it, put a sound node and a cut-off one behind one URL, in turns. `pay` of one line, which had taken 14 s, still ran after 100.
Each offer went to the cut-off node, and each look at the status to the other. Only the waits for the last block had broken that rhythm, by luck, and the cut-off node's heartbeats now held those back.
A batch now keeps the height at which it has left a node, and leaves a stream that names it with no second look. That, or a proof of a near height, also ends the holding back. `pay` takes 6 s.
`a_batch_gets_past_a_cut_off_node_that_takes_every_other_request` and its twin in TypeScript failed before. The end of the holding back has only the finder's script.

**The cost.** A client that closes its sending half after a request gets no answer through the proxy. An address that floods gets its 500 connections in each 10 s, as one that paced itself always did.

**What stays.** A `submit_many` takes about ten connections in a stall, and opens up to 55 in 10 s. So more than about eight at one address meet the proxy's limit while the stall lasts.
