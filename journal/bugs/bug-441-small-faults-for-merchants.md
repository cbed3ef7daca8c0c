# 441 to 443, and 445. Dates of several widths, a consent that needed a key file, and two false messages

**Found** on `0d26b7ed` by a model that built a checkout, an exchange and an issuer, and wrote none of the code.

| | how it showed | fix | test |
|---|---|---|---|
| 441 | Dates dropped trailing zeros, so they sorted wrongly as text | Always three decimals | `dates_have_one_width_and_so_sort_as_text` |
| 442 | An issuer whose key is in a module could not consent | `consent --unsigned`, and then `--signature`, which checks it | `a_key_that_is_elsewhere_consents_to_be_the_issuer` |
| 443 | After a change of fee, `enact` spoke of new keys, and `status` of "the new stake" | `enact` does so only if a key comes or goes | the same |
| 445 | The API's reference did not say that a follower serves no snapshot | It does | none |

What `status` says in 443 was [mended later](bug-444-small-faults-left-over.md).
