# 1167. "Whole" was said without adopted shards while a further peer was silent

**Fixed. Found** by reading, by the model that fixed [1160](bug-1160-shards-kept-for-a-dead-newcomer.md) to [1162](bug-1162-a-paused-peers-shards-were-adopted.md).

**How it showed,** in four tests of the archivists, each with 30% excused:

- An old copy of `shares/` was whole while a peer with 22% stayed silent, for those who named its volumes were 18%.
- The same was for good, if that peer had spoken once and paused again.
- A new disk was whole with a silent peer's shards in place of its own adopted ones.
- The excused newcomer answered again without its shards, and a founder's new disk was whole without those that it had kept for it.

**Cause.** The [census](../../crates/archive/src/census.rs) still inferred from silence. It judged by whoever had answered, and only promised to judge again.

**Fix.** A volume is counted only on evidence.

- Blocks go on adopted shards only on the word of 67%. So a volume for which peers have adopted stays uncounted until as many answer. Meanwhile the validator takes a stopgap: as many shards as its part, of those that nobody who answers has.
- That nobody has adopted must be shown too. In the poll it takes over 33% that does not name the volume, for fewer may be the excused themselves. In a roll call it takes 13% that holds its own shards and no others, which with those 67% makes 80%. A member with over 40% needs neither.
- In an unfinished hand-over, a file that lacks shards which a former committee gave it takes a roll call, whoever answers.

**What we considered, and did not build.**

| option | why not |
|---|---|
| Adopt every shard that nobody who answers has | It would be whole at once. Beside 19% silent that is hundreds of shares, for one of 1,200 |
| Count only if the volume then outlasts any loss of 40% | It blames this disk for others'. After the silent have changed, nobody adopts for old volumes, so nobody would be whole again |
| Be whole once the further peer has been silent for seven minutes | A wait that ran out is no answer |
| Have peers record who adopted what | Exact, but a new format, and 0.4.0 has recorded nothing |

**Cost.** While over 33% is absent, a validator that starts is not whole if any volume rests on adopted shards. Silent liars beside the excused can cause that, as they can stop all dropping. A test had demanded the opposite, and was replaced: such a liar looks just like the paused peer.
A validator that hears under a third besides itself calls the roll of every volume, and so does a new disk in a hand-over. That disk may also adopt for heirs who are still copying, until the hand-over ends. None of this was timed.

**What is left.** With at most 33% absent, nobody can tell a further silent peer from the excused. The validator then adopts for both, which is a larger part, and counts again when that peer returns. In 40 seeds every volume outlasted any loss of 40% meanwhile, but that is no proof.
By reading, one whose extra shards are twice its own already adopts no more.

**Tests,** in [`absences.rs`](../../crates/archive/tests/archive/absences.rs): `…_knows_better_stays_silent`, `…_returns_twice`, `a_new_disk_is_not_whole_…` and `…_though_it_is_back_without_them` fail without the fix.
