# Shortening the manual

The README had 25 kB, nine tenths of it known issues and limits, and showed no payment. `docs/` had 444 kB. The aims were 9 kB and 250 kB. The README is now 7 kB. **`docs/` came to 271 kB, which misses.** The pages on Python and installing have since brought it to 278.

| change | before, kB | after |
|---|---|---|
| The operator's guide, the follower's and the API's page became a page for each task, and three references | 88 | 57 |
| Five pages on testing became one, and two references | 102 | 32 |
| Thirteen pages of design leave thresholds and corner cases to the code | 166 | 72 |
| The known issues left the README | 0 | 13 |

Not all of that is deleted. The table of planted bugs and the bugs that the checks found are [in the journal](what-the-checks-caught.md), for they are history. How the checker decides each promise stands beside its rules.
The oracle's table of checks, the archive's budgets, the protocol's constants and the list of lies were not moved, because the code has each with its reason.

- **A table of constants that a test holds against the code** was true, but made every new threshold an edit of the page. Both are gone.
- **Cutting the last 21 kB** would have meant dropping formats, the steps of a recovery, or the list of what the checks excuse. Byte formats alone are about 60 kB.
- **The code's own words** (*liar*, *word*, *leap*, *till*) remain where users type or read them, and in some pages. The glossary gives the field's word for each.

The guide's commands for paying, signing, launching, following, a lost disk and `confirm` were run on one machine. Those that need systemd, a device, a proxy or a webhook were not run again. No newcomer has yet tried the manual.

## The second cut

Epochs and fees brought `docs/` to 281 kB. It is now under 250, so we were wrong that the rest needed formats or steps to go. The guide gave 4 kB, and these the rest:

| what went | kB, about |
|---|---|
| Tables that the code has too: the validator's components, the status's fields, the scenario's and the report's keys, the ranges of seeds, and the lanes | 10 |
| Thresholds and corner cases of flow control, restarts, links and the standstill, which their modules state | 9 |
| What two pages both said, the list of routes that have a section each, and two diagrams | 7 |
| A heading and an example for each line of the record, where a row will do | 2 |

The price is that a user of the lab or of `/v1/status` must now open a source file or `/openapi.json` for the rarer keys.

## The code that went with it

- **Repeats.** A search for runs of six like lines found 103 pairs in `crates/`. The product's largest were derives, signatures and calls of a shared helper, so nothing was merged.
- **Older builds.** `Found::Unpledged` went. The follower's test of older index keys stays, because 0.1.0 left such keys in place.
- **Hooks.** `Validator::share_key` and `held_block`, and `Piece::altered` and `sign_all`, serve only Byzantine validators in tests. They stay: the program never calls them, and without the first a liar stops voting when it sees its own lie. A feature would not help, because a build of the workspace turns it on for all.
- **Files.** The store's `init`, the chain's `Chain` and the follower's keys each got their own.
- **Not done.** The components still share one `Timing`, because one slot time scales every wait. *Word*, *turn*, *stretch* and *leap* still have several meanings, though no two types are now called `Standing` or `Turns`.

## The third cut

Protocol 3 brought `docs/` to 53,056 words, and it is now under 49,300. The known issues gave 750, though each row gained a number, a severity and an action.
The rest was the table of keys that `tidewater config` prints, examples that the vectors have, what two pages both said, and the design pages' thresholds and corner cases. Those are now on their decisions' pages here, under "Details of the design as built".

Checking the pages against the program found three untruths. The formats gave leaps back in time to protocol 2 alone, `/v1/leaps` lacked its `from`, and the formula of a block's limit lacked its floor and the leader's own window.
