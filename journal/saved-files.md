# Files as people save them

## The problem

Model reviews found four faults, and reproduced each.

- `genesis` took a spreadsheet's `#N/A,2000` for a comment, and left that holder out with status 0. With lines that end in CR, one comment swallowed every later row. A genesis cannot be corrected after the launch.
- A byte-order mark, quotes or a header gave a false cause, such as "this is not an address" of a line that visibly is one.
- `verify` called the program's own `transfer --json` "NOT valid", and could not read a balance proof, a block or a statement.
- `statement --from 20270108` said that it had listed everything up to height 20,270,107, on a chain of 3,051 blocks.

## Text

One function decodes every file, with one call to `encoding_rs`: UTF-8, unless a byte-order mark says UTF-16. Anything else is refused with its line.
We did not replace bad bytes, for a config in Latin-1 would then name another data folder in silence. We did not guess the encoding either.

## Balances

The rule is that no row vanishes. Each is a holder, is empty, is a comment, is the header or a title above it, or is an error.

| question | rejected | chosen |
|---|---|---|
| What is a comment? | A list of spreadsheets' error values: they are translated (`#NV`, `#BEZUG!`). No comments at all: 0.1.0 allowed them | `#` before a space or an address, or on a line with no delimiter. `#todo, later` is now an error |
| What is a header? | A first row that does not parse: that would again drop `#N/A,#N/A` | A row that names `address`, and `amount` or `balance` |
| Formatted amounts? | Reading them: `1.000` has two meanings, `12.00` is not in the smallest unit, and `1.23E+11` has lost digits | Digits only. The error has the line, the value and the fix |

The `csv` crate brought two traps of its own. An unclosed quotation mark, as in a comment, takes in the rows below without complaint, so a cell that has an address after a line break is refused.
And it counts only LF as a line's end, so we count lines ourselves.

One ambiguity stays. Under the header `address,amount,note`, a typed `ADDRESS,1,000` is a sound row with the amount 1. A spreadsheet would have quoted it, and `genesis` prints the supply.

We saved nine samples again in 328 ways, with other encodings, line ends, delimiters, numbers and damage. None was misread. Three kinds of message hid the cause or the line, and were mended: an empty address, an empty path in a config, and a wrong type in a receipt.

### Ten million rows

Release builds, and a file of 710 MB. The four cores were shared with other work, so the processor's time says more than the clock's. Each pair ran in turn, and all wrote the same accounts file.

| | seconds by the clock | seconds of processor | most memory |
|---|---|---|---|
| 0.1.0, beside the first attempt | 88 | 84 | 0.8 GB |
| first attempt, on one core | 96 | 92 | 1.4 GB |
| 0.1.0, three runs | 119, 76, 137 | 83, 75, 83 | 0.8 GB |
| addresses checked on every core, three runs | 47, 42, 60 | 87, 77, 89 | 1.4 GB |

The first attempt was a tenth slower. Checking that each address is a point of the curve needs no order, so that step now uses every core. Its progress bar was added after these runs.
The memory is the price of holding the text whole, which lets us choose the delimiter and count lines without reading a pipe twice.

## What `verify` lets pass

A valid file must not show a later reader anything false about a payment. We could have dropped `file` and `took_ms` from `transfer --json`, but scripts read them, and saved files have them. Ignoring unknown fields would bless a forged `amount` beside a true receipt.
So exactly those two pass, and a page's `next` and `more`, each with its type. `verify` names them as unproven and never prints their values. A file's name may not hold a quotation mark, so it cannot look like a field to a text search.

Status 0 now covers more kinds of file, so `--json` gives the `kind`. A statement must list each transfer once, or one receipt could be shown as ten payments. An empty one proves nothing, and is refused.

## Statements from the future

A page's `next` tells its reader that all earlier blocks exist, and the follower echoed `from` there. Lowering `next` to the true height would send a reader who comes from a quicker follower back over transfers that it has credited.
A new field with the height would leave old clients wrong. So such a page waits a second and is then `catching_up`, which clients already handle, and a stream stays silent until the block comes.

Clients never show a node's own text, which is why its good advice came out as "there is no such thing". The error now carries `first_height` as a number, and the client has its own words for both causes.

## Mounted keys

A Kubernetes Secret is root's, read-only, and reaches the process through its group. Allowing every key that our group can read would pass one that a person left open to a shared group such as `users`.
So only that shape passes: root's, mode 440, and one of our groups.

## Why each doubtful cell is refused

| in the file | why | what to do |
|---|---|---|
| On a chain with a currency, a bare amount beside a currency or under a title with one, as in `1200,USD` | It may be dollars or cents. | Write `1200.00 USD` in the amount's cell. If it is in the smallest unit, remove the currency. |
| A column with `currency` in its heading that does not have the chain's code | The row is of other money. | Remove the row. |
| `1,000`, `12,50` or `250,50 EUR` between commas | It may be one amount or two cells. | Write no separators. If they are two cells, put quotation marks around the amount, or make it the last column. |
| A heading such as `Payment reference`, and no `reference` | References are public, and the receiver may need them. | Rename the column. |
| For `pay`, a number under a heading with `tag` | The payment would lack that [tag](../docs/guide/requests.md#addresses-with-a-tag). | Put it in the address, or rename the column. |
| A reference such as `#N/A`, `2.02701E+11` or `="00123"` | A spreadsheet has likely ruined it. | Save the column as text. If it is meant so, put an apostrophe before it. |
| A quoted cell with both an address and a line break | A quotation mark is not closed, and joins two rows. | Remove the mark, or double it. |
| More or fewer cells than the header has, where that may move the amount or the address | Another column would be read. | Quote any cell with a comma, and fill the row. |
| A comment that names other columns than `address,amount,reference` | It may be the header. | Remove the `#`. |
| For `watch`, a heading such as `Deposit address`, with addresses in several columns | The others may be strangers'. | Name one `address`. |
