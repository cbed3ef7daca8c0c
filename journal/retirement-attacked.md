# The retirement of every committee, attacked

A model that wrote none of it tested [that rule](retiring-every-committee.md), the guard against [a slow path](bugs/bug-432-slow-path-fills-the-socket.md), and the clients' race and caches. The machine was crowded, so no time here is a measurement.

## Found

- [640](bugs/bug-640-offline-checks-refused-fresh-receipts.md): offline checks refused a shop's fresh receipts while any change was announced.
- [641](bugs/bug-641-a-thin-line-dropped-votes.md): a thin line dropped votes.
- [642](bugs/bug-642-joined-before-it-had-caught-up.md) and [643](bugs/bug-643-a-turnover-lost-the-peaks.md), which are older.
- The three checks of compatibility still expected old receipts to pass as they are. Now each must be `untied`, and pass once renewed.
- The changelog had no step for a paying client with an announced change in its epochs file.

## What held

| tried | outcome |
|---|---|
| The program and TypeScript paid in a loop through a change of stake, with one node or three, with an epochs file, and in TypeScript with a clock an hour ahead | No payment failed, and none waited for the boundary. |
| The same through a removal under protocol 2, with a stall of 40 s before the boundary, and the program of 0.3.0 beside them | Each waited for the stall. One waited 10 s more, with one node and the wrong clock. |
| A validator slept over a small change, for 2 or 15 s beyond its boundary: among peers of 0.3.0, of 0.3.0 among ours, and under protocol 3 | It was healthy within 8 s and gave the same old blocks, and the leaver was released. Old receipts were renewed through ours. |
| The lab with two changes, sleepers, a follower, a pause of 45% and a liar | No wrong answer. The runs missed their two seconds and left transfers unanswered, as did the program from before these changes beside them. So they say nothing of `boundary_p99_ms`. |
| TypeScript's own signing, on 600 keys and 1,800 messages | The same bytes as the library's and OpenSSL's. Hedged signatures verify. |

## The client that a test lost

`payments_go_on_between_…` no longer has a client that reads an overturning change from a file, and is paid by two honest nodes. It cannot come back. That client gets the same bytes as the one in `no_majority_of_nodes_makes_a_retirement_pending_on_…`, which must refuse them.

## Not tried

A program with a wrong clock and an announced change in its file, which by the code waits for the boundary. A slow path among many peers. A race under load.
