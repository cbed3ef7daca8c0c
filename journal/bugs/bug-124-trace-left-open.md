# 124. Each start in one process left a trace open

**Found** on `b212ff96` by an independent tester, by reading. It came with the fix of [bug 110](bug-110-disk-is-back.md).

**How it showed.** With `--trace`, a validator that started again by itself kept the former start's thread and open file.

**Cause.** That thread ended only if a write failed.

**The fix.** It ends once its validator has gone, and all is written.

**The test.** `a_writer_lets_go_of_its_file_once_it_has_written_all` failed before.

**What it cost.** Nothing.

**Attacked.** Another tester found that traces still parse, and stops are prompt. The leak itself was not looked for.
