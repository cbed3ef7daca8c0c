# 880. Beside release 0.3.0, upgraded validators resigned though all waited alike

Silence means that a peer [does not wait for a core](../resigning.md#who-is-starved), and a peer on an old link cannot say that it does. So on crowded hosts each upgraded validator thought itself alone.
Among six of 0.3.0, with a quarter of everyone's time stolen, four upgraded ones resigned 10 windows of 35. Where `link_versions` kept four of six on link 5, all six resigned, for 42 windows. It broke D721, and was never released.

**The fix.** A peer on an old link counts as one that waits as long as any, while it is heard. So nobody is starved until three fifths have upgraded, and a liar gains nothing by an old link that it could not have by saying 100%.
The test is `peers_on_old_links_…`. It was found by a model that tested resigning, and wrote none of it.
