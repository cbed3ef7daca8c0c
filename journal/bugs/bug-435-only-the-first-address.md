# 435. A validator tried only the first address of a name

**Found** by a model that tried failures from public reports on real processes, and wrote none of the code.

**How it showed.** Three validators had names with two records of IPv4, of which the first was dead. No link came up in 40 s.

**The cause.** One address of each family was kept, and always the first.

**The fix.** All are kept, with the families alternating. A search asks the lost address and two others, and the next search begins one further on. To ask all at once would let a Byzantine name aim thousands of hellos.
They go out in that order, and no longer sorted, for a peer's share of the table of neighbours may have room for only the first of the two.

**The tests** are `every_address_of_a_name_is_kept_…` and `each_of_many_published_addresses_is_asked_in_turn_…`. Both failed before.
