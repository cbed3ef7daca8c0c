# The guide's TypeScript line emptied the saved books

**Who found it.** A model that tested the reports and saved files, and wrote none of the code.

**How it showed.** A day's job, `writeFile(path, client.snapshot())`, ran again while its node was down. The file then had no bytes, and no node keeps an old snapshot.

**Cause.** `writeFile` truncates before it reads the first chunk. The library gave only bytes, and left the rest to a line in the guide.

**Fix.** `client.saveSnapshot(path)` does as the program does: it refuses a path that exists, writes a draft, syncs it, links it and syncs the folder. A better recipe would have been ten lines for every user to copy, and `{ flag: "wx" }` alone leaves an empty file in the way of the retry.

**Cost.** Two syncs. A killed run leaves its draft, whose name ends in `.part`.

**Test.** The three of `clients/typescript/test/saving.test.ts`.
