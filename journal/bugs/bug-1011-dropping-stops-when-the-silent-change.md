# 1011. Dropping stopped for good when one silent validator returned and another went

**Fixed. Found** in 0.4.0 by a model that tested the storage, and wrote none of it.

**How it showed.** With 31% silent throughout, no block was dropped after the swap, so disks would have filled.

**Cause.** A file was taken to be good enough with three quarters as many vacant shards as the validator's part, whichever they were. After a swap the parts shift, so some shards were held twice and others by nobody. The count failed, and nobody saw anything to add.

**Fix.** A validator adopts exactly its present part of an awaited volume, and names that first. The dropper also works its bound out from those parts alone, so shards that are held twice, or that a liar names, cannot lower it.
We did not give up the earlier part, as the finder proposed: another validator's blocks may have gone on its word.

**Cost.** Each change of the silent set can add half again to the files of the volumes that are awaited after it, until 80% is back.

**What is left.** Stake that answers but does not store is not silent, and over a fifth of that and the silent together still stops dropping. Validators of 0.4.0 still keep the old part.

**Tests.** `dropping_goes_on_when_one_silent_validator_returns_and_another_goes`, and the model in [`absences.rs`](../../crates/archive/tests/archive/absences.rs).
