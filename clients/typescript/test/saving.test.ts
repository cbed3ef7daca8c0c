// No node keeps an old snapshot, so a saved one must survive a job that fails or runs twice.

import assert from "node:assert/strict";
import { mkdtemp, readdir, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { Client, Unanswered } from "../src/index.js";
import { saveNew } from "../src/saving.js";
import { balancer, chain, dead } from "./nodes.js";

async function newFolder(context: TestContext): Promise<[folder: string, path: string]> {
  const folder = await mkdtemp(join(tmpdir(), "tidewater-books-"));
  context.after(() => rm(folder, { recursive: true }));
  return [folder, join(folder, "books.bin")];
}

async function* chunks(text: string, meanwhile = async () => {}) {
  yield Buffer.from(text);
  await meanwhile();
  yield Buffer.from(text);
}

test("a second run leaves the saved books as they are", async (context) => {
  const [folder, path] = await newFolder(context);
  await saveNew(path, chunks("a"));
  const client = new Client(chain, [await balancer(context, [dead])]);
  await assert.rejects(client.saveSnapshot(path), { code: "EEXIST" });
  assert.deepEqual([await readdir(folder), await readFile(path, "utf8")], [["books.bin"], "aa"]);
});

test("so does a run that began earlier and ends later", async (context) => {
  const [folder, path] = await newFolder(context);
  const outrun = chunks("b", () => saveNew(path, chunks("a")));
  await assert.rejects(saveNew(path, outrun), { code: "EEXIST" });
  assert.deepEqual([await readdir(folder), await readFile(path, "utf8")], [["books.bin"], "aa"]);
});

test("a run that fails leaves nothing in the way of the next", async (context) => {
  const [folder, path] = await newFolder(context);
  const client = new Client(chain, [await balancer(context, [dead])], { timeoutMs: 300 });
  await assert.rejects(client.saveSnapshot(path), Unanswered);
  const broken = chunks("a", () => Promise.reject(new Error("cut")));
  await assert.rejects(saveNew(path, broken), /cut/);
  assert.deepEqual(await readdir(folder), []);
});
