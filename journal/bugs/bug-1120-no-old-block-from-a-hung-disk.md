# A validator whose disk hung never answered for an old block

**Who found it.** A model that tested the core, and wrote none of it.

**How it showed.** The disk began to hang while a share was being synced. A request for a dropped block got no answer in 20 s, not even `busy`, and kept its seat. Every peer gave that block at once.

**Cause.** One thread writes the shares and answers questions to the coded archive. All limits on a question are that thread's, and `Handle::recall` awaited it with none.

**Fix.** The thread notes when it last took from its queues, which it does every second. Once that is 3 s ago, a block or a proof is borrowed from peers, and a search by slot or by transfer is `busy`. To ask peers after a fixed wait instead would double the traffic of large volumes, which take that long when all is well.

**Cost.** A lock for each turn and question. In the tester's script the blocks now come in 0.1 s.

**Test.** `one_whose_archivist_hangs_gives_dropped_blocks_from_its_peers_and_refuses_what_they_cannot_tell`.
