# 426. One UUID in 500,000 came back as other text

**Found** by a model that built a checkout on the clients, and wrote none of them.

**How it showed.** `e2b6aa44-4a58-41c6-ab79-5839532d2f4b` reached the webhook, Python and the statement as `ⶪDJXAƫyX9S-/K`, so the paid invoice matched nothing. 20 of ten million random UUIDs did so.

**The cause.** A reference is 16 bytes with no type. One field gave text if they were printable, and hex if not. No such field can be right for both.

**The options.**

| | |
|---|---|
| `reference` is always hex | Exact, and what the API and TypeScript do. But every program that matches `INV-6` would stop matching, in silence. |
| Refuse text that looks like a UUID | It refuses a payer for the merchant's invoice number, and mends nothing that is paid already. |
| A second field | Exact, and breaks nothing. But a program that is not changed keeps the bug. |
| Show whatever could be a UUID in hex | It mends those programs. ASCII is never a UUID, for byte 8 of one is `10xxxxxx`. But any text with an accent at byte 7 may be. |

**The fix** is the last two. `reference_hex` is the one form for programs. `reference` gives hex for versions 4 and 7, unless the last two bytes are zero, which leaves about one random UUID in five billion, by arithmetic.
The price is text of 15 or 16 bytes whose eighth byte begins an accented letter, after one of `@` to `O` or `p` to `~`: it is now shown in hex. The changelog says so.

**Test.** `a_reference_has_one_form_for_programs_and_a_uuid_is_never_taken_for_text`.
