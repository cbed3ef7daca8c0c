# 122. A till waited out a silent node while no other was healthy

**Found** on `b212ff96` by an independent tester of the clients. It came with the fix of [bug 120](bug-120-cut-off-majority.md).

**How it showed.** A till listed a validator that was paused, and one that had just restarted, or had lost some links. The chain moved. A yes took 10 to 15 s, and a no 13 to 18 s, where the aim is 10. No answer was wrong.

**Cause.** No wait was bounded until a healthy node had answered. A validator serves, and is not healthy, for some seconds after each start.

**The fix.** A till's six slots run from the first answer of a node that is not in doubt, healthy or not. In the tester's runs a yes now takes at most 4.2 s and a no 6.9 s, and in those of bug 120 every transfer is still paid.

**The tests.** `a_till_does_not_wait_out_a_silent_one_for_want_of_a_healthy_one` failed before, and so did the one of that name in TypeScript.
The two tests of bug 120 had asked that a till wait for longer than six slots, which is this bug. Their tills now have a patience that covers the far node, and their plain clients are as they were.

**What it cost.** A healthy node that needs over 2.4 s loses to cut-off ones at a till. [That is open](bug-120-cut-off-majority.md#what-stays-open), and has the test that was given up above.

**Attacked.** For another tester, with a silent node beside a restart, lost links or a short stall, a yes took at most 5.8 s and a no 6.8 s, in both clients.
