# TypeScript saved a forger's epoch as its trusted hash

**Who found it.** A model that tested the clients, and wrote none of them.

**How it showed.** A node with retired keys was first of three, and had made a change of its own. The client read a balance, handed that epoch to `onEpoch`, and was then shown the rival. After the README's restart it trusted the forged hash, called both honest nodes `Untrusted`, and gave the forger's receipt.

**Cause.** `onEpoch` fired for any proven block, also for one that was proven before the other nodes were asked. Nothing told the caller of a rival, so a restart forgot it.

**Fix.** An epoch is handed over only while a lease is held, and a rival ends every lease. `chain.currency` likewise leaves out the epochs that no lease has confirmed, for a program could scale an amount by it. The new `onRival` gives the epochs file of each history, and reading both at the next start throws `Rival` again.

| option | why not |
|---|---|
| Add the rival to the file that `onEpoch` gives | The file would differ from the other clients', and the callback would fire with no hash to trust |
| Keep the file and no hash | A succession needs the hash, and so does a start without a pairing for each change |

**Cost.** Beside a silent node, `onEpoch` comes 3.6 s later. A program that gives no `onRival` still forgets a rival at its restart, and finds it again if an honest node answers.

**Test.** `a forger's epoch is not handed over to be trusted, and the rival is, to be kept`, and `a currency that a change has set counts only once every node is heard`.
