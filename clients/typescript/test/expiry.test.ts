// The check of an expiry, on a scripted chain whose blocks are all full.

import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { hexToBytes } from "@noble/hashes/utils.js";
import { hash } from "../src/crypto.js";
import { Account, Chain, Client, Expired, Unanswered, type Excerpt, type Options } from "../src/index.js";
import { fingerprint, leaf } from "../src/merkle.js";
import { readVectors, serve } from "./harness.js";
import { UP } from "./nodes.js";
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
      if (!pathname.endsWith("/excerpts"))
        return response.end(JSON.stringify({ ...UP, height: 0, code: "expired", proof }));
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
  await assert.rejects(merchant.submit(transfer, caught.signal), { code: "unavailable" });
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

test("a certified block that is no ancestor of the last proves no expiry, of one transfer or of many", async (context) => {
  const account = new Account(vectors.keys.account_seed);
  const many = Array.from({ length: 19 }, (_, at) =>
    chain.sign(account, { ...transfer.payment, amount: at + 1, expires: 2 }),
  );
  const paid = many.at(-1)!;
  const page = [fingerprint(chain.transferId(paid.payment))];
  const empty = {
    ...vectors.blocks[0].header,
    slot: 1,
    height: 1,
    transfers: 0,
    root: "00".repeat(32),
    register: "00".repeat(32),
  };
  const first = { ...empty, transfers: 1, root: leaf(paid), register: hash(hexToBytes(`00${page[0]}`)) };
  const second = { ...empty, slot: 2, height: 2, parent: chain.blockId(first) };
  const [forged, last] = [empty, second].map((header) => ({
    proof: { header, descendants: [], finality: fastFinal(chain, chain.blockId(header)) },
    transfers: [],
  }));
  const linesFor = (path: string) => {
    if (path === "/v1/status") return [{ ...UP, height: 2 }];
    if (path.includes("/excerpts")) return [second, first].map((header) => ({ header, page, index: 0, path: [] }));
    if (path.startsWith("/v1/transfers")) return [{ type: "rejected", line: 1, code: "expired" }];
    return [path.startsWith("/v1/blocks/1") ? forged : last];
  };
  const url = await serve(context, ({ url }, response) =>
    response.setHeader("content-type", "application/json").end(
      linesFor(url!)
        .map((line) => JSON.stringify(line))
        .join("\n"),
    ),
  );
  for (const batch of [[paid], many]) {
    const caught = new AbortController();
    const client = new Client(chain, [url], { onFailure: (_, failure) => "check" in failure && caught.abort(failure) });
    await assert.rejects(client.submitMany(batch, caught.signal).next(), { check: "BrokenChain" });
  }
});
