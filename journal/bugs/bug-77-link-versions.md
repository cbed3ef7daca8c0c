# 77. Builds with different messages spoke the same version

**How it showed.** An independent tester of the operator's tools upgraded six validators in turn from `136a673`, by the guide. Both builds said that they spoke versions 1 to 2, and each validator that it was healthy.
With three upgraded and 17% stopped, no block came in 10 s, where one build made 50.

**The cause.** The fixes of bugs 11 and 23 changed messages, and not the version. Each build dropped the other's in silence.

**The fix.** What were versions 1 and 2 are now 3 and 4. So the guide's first step shows that such an upgrade cannot be made in turn, and a validator that tries says `wrong_version`.

**The test.** `no_version_of_a_build_with_the_earlier_witnesses_is_spoken` failed before. The tests and scenarios that name a version were renumbered, and are otherwise as they were.

**The cost.** A config that names version 1 or 2 is refused. Nothing checks that the next change of a message raises the version.
