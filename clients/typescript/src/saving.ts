// Writes a file that cannot be made again. It imports nothing of Node.js, so no bundler looks for that.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { string } from "./codec.js";

/** The file appears only when it is whole and on the disk, and never in place of another. */
export async function saveNew(path: string, chunks: AsyncIterable<Uint8Array>): Promise<void> {
  const load = globalThis.process?.getBuiltinModule;
  if (!load) throw new TypeError("there are no files here; take the bytes from `snapshot`");
  const [fs, { dirname }] = [load("node:fs/promises"), load("node:path")];
  const refuseIfTaken = async () => {
    if (await fs.lstat(path).catch(() => undefined))
      throw Object.assign(new Error("the file exists already; choose another path"), { code: "EEXIST", path });
  };
  const draft = `${string.read(path)}.${bytesToHex(randomBytes(4))}.part`;
  await refuseIfTaken();
  const file = await fs.open(draft, "wx");
  try {
    await fs.writeFile(file, chunks);
    await file.sync();
    // Not every file system has links.
    await fs.link(draft, path).catch(() => refuseIfTaken().then(() => fs.rename(draft, path)));
  } finally {
    await file.close().finally(() => fs.rm(draft, { force: true }));
  }
  // Windows cannot sync a folder.
  if (globalThis.process.platform === "win32") return;
  const folder = await fs.open(dirname(path));
  await folder.sync().finally(() => folder.close());
}
