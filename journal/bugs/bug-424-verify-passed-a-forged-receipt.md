# 424. `verify` said "valid for good" of a forged receipt

**How it showed.** In a drill by a model that wrote none of the code, four retired keys of six made a second history in 3 s. Its receipt for 999,999 passed `verify`, with the true epochs and `--trusted-hash`.

**The cause.** A certificate was enough, whoever had signed it. [Bug 264](bug-264-retired-keys-forge.md) had left this open, because a receipt was promised to stay valid for ever.

**The fix.** Offline, every known change counts as begun, and a retired committee's receipt gets a third answer: `untied`, with status 5. `tidewater renew` and each library's `renew` then tie a true one to a later committee, and call a forged one so. [The design](../readers-and-retired-keys.md) has the options.

**The test.** `retired_keys_cannot_forge_a_receipt_of_their_own_time_for_an_offline_reader` was an expected failure. `a_retired_committees_receipt_is_valid_only_once_renewed_…` repeats the drill with real processes.

**What remains.** A reader whose epochs end before the retirement cannot know of it.
