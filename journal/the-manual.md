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
