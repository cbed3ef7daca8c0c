# 13. A validator trusted another's data folder, and two copies of a key could both vote

**How it showed.** Started on a copy of its neighbour's folder during a stall, a validator resumed from that log, sent the other's signatures as its own, and was banned.

**Cause.** The folder's label named the chain, but not the validator.

**The fix.** The label names the first validator to use the folder, and any other refuses to start on it, and changes nothing.

**Tests.** The store's `another_validators_folder_is_refused_and_left_as_it_is`, and the program's `a_neighbours_folder_is_refused`.

**What it cost.** A new validator cannot be seeded with a copy of another's folder. Labels from before name nobody, and are taken by the first validator to open them. No anchor vouches for their logs.
