# 641. On a thin line, the guard against a slow path dropped votes

**Found** by a model that tested the fix of [bug 432](bug-432-slow-path-fills-the-socket.md), and wrote none of it.

**How it showed.** A sender's whole line had 4 Mbit/s and a deep queue on its own machine, and it sent more pieces than fit. Of 200 votes, 30 arrived.

**The cause.** Every probe waited behind the same queue, so every peer was late, and got nothing while the buffer was over half full. Pieces took whatever room came free, for a vote's priority counts only while both wait in our own queue.

**The fix.** If most linked peers are late, the line is to blame, and votes get the other half of the buffer. They wait behind the first half, but none is lost.

**Not chosen.** To spare votes always. A path that is too slow even for them would then fill the buffer again.

**The test** is `a_line_so_thin_that_every_peer_answers_late_…`.
