# One URL, many nodes

The client took a URL for one node, with one address, reached directly and with no secret in it. Each of those failed on real programs.

## Load balancers

A client asked for the status and then for that block, or for a statement's page and then for the height. Behind HAProxy, with one follower 100 ms behind another, the second answer could trail the first.
The payment then failed, or the client said that the node had sent a wrong answer.

Now only one answer that is false in itself is a lie. Where something is missing, the client asks again with `min_height`. It asks plainly first, for that nearly always does, and works on 0.1.0 too.
A request is made up to three times at one URL: at once after a dead node or a 503, and beside the first after three slots of silence. Large answers get half a request's time before a second copy, which would halve a thin line.
`busy` is not repeated at once. A submit is repeated so only if there is no second URL, for under overload every submit is slow.

## Names

With a paused node at a name's first address, a payment failed after 9.6 s. It now takes 1.6 s.
We first meant to rotate the addresses at each connection, but that sends every other connection to a dead second address. So the resolver counts each address's connections since its last answer, and puts the lowest first.
A connection that brings a 5xx is not used again.

A silent name server kept the program from ending after it had printed its receipt, for Tokio waits for its blocking threads, and `getaddrinfo` cannot be cancelled.
`shutdown_background` would have mended only our program. The look-up now has a detached thread, which mends the library's other users too.

## A proxy that buffers

By default nginx reads a whole request before it passes it on. A follower's endless stream never opened, so it refused every payment as `busy`, and was healthy.

| 20,000 transfers through a follower, one validator, on one machine | paid | time |
|---|---|---|
| before, behind nginx | 0 | |
| a stream, with no proxy | all | 2.5 and 2.7 s |
| batches, behind nginx | all | 3.6 and 3.7 s |

Batches alone would be one mechanism fewer. But each holds a connection until its transfers are final, and validators favour long-lived connections. So batches run only while no stream opens.
A batch is small because, as we remember nginx's code, it stops sending a body once the answer has begun. We did not try that, nor a long round trip. What is lost is sent again after four blocks.

Health now needs a source that takes transfers. An open stream does not show that, for a banned validator or a stuck follower takes one too. So the source's status is read as well.

## Secrets

A source's whole URL was in the public status, and its password was never sent. A key in the path cannot be told from any other path, so no path is shown. One type holds the URL, and neither of its formats prints the secret parts.
The same secrets showed in three more places: the argument parser's error, `--help`, which prints an environment variable's value, and the command that resumes a payment.
A secret in the host's name is still shown.
