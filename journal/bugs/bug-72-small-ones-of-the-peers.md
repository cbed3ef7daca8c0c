# 72. Three small ones among peers

An independent reader of the links and the archive found these. Each was shown by a test of the component, which failed before its fix, and not on real processes.

| how it showed | the cause | the fix, and its cost | test |
|---|---|---|---|
| Liars who said that a catalogue has no bytes delayed a validator's shares: 5.6 s, against 2.6 beside silent ones | No chunk of it was missing, so its source was never late | Such a length is not believed. It costs nothing | `liars_who_say_that_a_catalogue_is_empty_…` |
| One who overhears a link could have it begin 29 handshakes in 30 s, where [the bound](../../docs/design/links.md) is one every 5 s | A refusal has no stamp, and each began a handshake at once | Refusals begin one only every 5 s. A link to a peer that restarts twice within that, and does not know our address, can come back up to 5 s later | `forged_refusals_cost_a_handshake_only_every_five_seconds` |
| A liar could have probes sent to a multicast group, by naming `[::ffff:224.0.0.1]` | Only the plain forms of an address were checked | The address is first put in its plain form. It costs nothing | `a_liar_cannot_have_a_group_called_however_it_writes_the_address` |
