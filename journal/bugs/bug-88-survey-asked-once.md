# 88. A till waited out the silent, though a node had come back

**How it showed.** The check of the promises broke D46 in `pauses`, on `264b4eb`. A TypeScript till took 18.8 s for a yes. Its nodes were dead or paused, but for one that was starting, and served after 8.2 s.

**The cause.** Both clients asked each node for its height once. While none had answered, they waited for the silent ones, and did not ask again those that had failed.

**The fix.** Until one has answered, those that fail are asked again. The question still ends once all have failed.

**The tests.** `one_that_has_failed_is_asked_again_while_all_others_are_silent`, and its like in TypeScript. Both failed before.

**The cost.** A few more requests a second to each node that fails, while no other answers.
