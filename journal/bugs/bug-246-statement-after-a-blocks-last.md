# 246. A statement from just after a block's last transfer was refused for good

**Who found it.** Models that tested different parts, and wrote none of the code.

**How it showed.** A reader who went on from its last index plus one got `unavailable` at every try.

**The cause.** The index gives runs of 512 places. They were cut at the block's end only once a part of the block had been read, so the first place was asked for unchecked.

**The fix.** A position within a block is first compared with the header's count. Watchlists search whole blocks, and lacked the fault.

**The test.** `a_statement_goes_on_from_just_after_any_of_its_transfers` fails without it.

**The cost.** One more read of a proof for a page that begins within a block.
