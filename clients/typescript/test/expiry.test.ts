// The check of an expiry, on a scripted chain whose blocks are all full.

import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { hexToBytes } from "@noble/hashes/utils.js";
import { hash } from "../src/crypto.js";
import { Account, Chain, Client, Expired, Unanswered, type Excerpt, type Options } from "../src/index.js";
import { readVectors, serve } from "./harness.js";
import { fastFinal } from "./secrets.js";

const vectors = await readVectors();
const chain = new Chain(vectors.genesis, vectors.chain_id);
const WINDOW = chain.genesis.parameters.replay_window;
const EXPIRES = 1_000;
const transfer = chain.sign(new Account(vectors.keys.account_seed), {
  ...vectors.transfers[0].transfer.payment,
  expires: EXPIRES,
});

/** By height. Only one page of each register is ever seen, so the rest is left to chance. */
const excerpts = new Map<number, Excerpt>();
const page = [...Array(16).fill("00".repeat(16)), "ff".repeat(16)];
const path = Array.from({ length: 11 }, (_, level) => hash(Uint8Array.of(level)));
const register = path.reduce(
  (left, right) => hash(hexToBytes(`01${left}${right}`)),
  hash(hexToBytes(`00${page.join("")}`)),
);
for (let height = EXPIRES - WINDOW + 1, parent = vectors.genesis_block; height <= EXPIRES; height++) {
  const header = { ...vectors.blocks[0].header, slot: height, height, parent, transfers: 24_000, register };
  excerpts.set(height, { header, page, index: 0, path });
  parent = chain.blockId(header);
}
const last = excerpts.get(EXPIRES)!.header;
const proof = { header: last, descendants: [], finality: fastFinal(chain, chain.blockId(last)) };

type Sender = (lines: string[], response: ServerResponse) => Promise<unknown>;

/** Validators that say "expired", have no whole blocks, and send excerpts each in its own way. */
async function client(context: TestContext, senders: Sender[], options: Options = {}): Promise<Client> {
  const start = (send: Sender) =>
    serve(context, async (request, response) => {
      const { pathname, searchParams } = new URL(request.url!, "http://validator");
      response.writeHead(request.method === "POST" ? 422 : 200, { "content-type": "application/json" });
      if (!pathname.endsWith("/excerpts")) return response.end(JSON.stringify({ code: "expired", proof }));
      const wanted = [...excerpts].filter(([height]) => height <= Number(searchParams.get("from"))).reverse();
      await send(
        wanted.map(([, excerpt]) => `${JSON.stringify(excerpt)}\n`),
        response,
      );
      response.end();
    });
  return new Client(chain, await Promise.all(senders.map(start)), options);
}

const honest: Sender = async (lines, response) => response.write(lines.join(""));
const dripper: Sender = async (lines, response) => {
  for (const line of lines) if (!response.destroyed) await sleep(1_000, response.write(line));
};

test("an expiry among full blocks is proven with half a megabyte", async (context) => {
  let bytes = 0;
  const counted: Sender = (lines, response) => ((bytes += lines.join("").length), honest(lines, response));
  await assert.rejects((await client(context, [counted])).submit(transfer), Expired);
  assert.ok(bytes > 400_000 && bytes < 500_000, `${bytes} bytes`);
});

test("a check that breaks off goes on from where it was", async (context) => {
  const breaking: Sender = (lines, response) => honest(lines.slice(0, 100), response);
  await assert.rejects((await client(context, [breaking])).submit(transfer), Expired);
});

test("a validator that drips its proof does not hold up another's", async (context) => {
  await assert.rejects((await client(context, [dripper, honest])).submit(transfer), Expired);
});

test("the oldest block is needed too", async (context) => {
  const caught = new AbortController();
  const onFailure = (_: string, failure: Error) =>
    /end before height 745/.test(failure.message) && caught.abort(failure);
  const short: Sender = (lines, response) => honest(lines.slice(0, -1), response);
  const merchant = await client(context, [short], { onFailure });
  await assert.rejects(merchant.submit(transfer, caught.signal), { check: "BrokenChain" });
});

test("the check ends with its call's timeout, and leaves no request open", async (context) => {
  const requests: Promise<unknown>[] = [];
  const watched: Sender = (lines, response) => {
    requests.push(dripper(lines, response).then(() => assert.ok(response.destroyed)));
    return requests.at(-1)!;
  };
  await assert.rejects((await client(context, [watched], { timeoutMs: 2_500 })).submit(transfer), Unanswered);
  await Promise.all(requests);
});
