# 82. Two small ones of the clients

An independent tester of the clients found both, the first on real processes and the second by reading. Each test failed before.

| how it showed | the cause | the fix | test |
|---|---|---|---|
| `tidewater statement` left out a deposit, with status 0, when its follower was cut off | A page is true as of the height that it names, and the program did not print that | It says on stderr how far the statement reaches | `payments_through_a_follower_outlast_…` |
| In TypeScript, every call failed at once with a `timeoutMs` of `Infinity`, or of over 24 days | A timer that is so long fires at once | It is held to the longest that works | "a time limit that no timer can hold is a long one" |

Neither costs anything. The program still takes that follower's page, though a healthy one is next on its list: in a stall no follower is healthy, and each must still answer.
