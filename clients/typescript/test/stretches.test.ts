// A block that became final only through more descendants than any answer holds: here, after five hours.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { POSSESSION_TAG, VOTE_TAG } from "../src/crypto.js";
import { UnprovenEntry, Vote, type Header } from "../src/formats.js";
import { Account, Chain, Client } from "../src/index.js";
import { leaf } from "../src/merkle.js";
import { readVectors, serve } from "./harness.js";

const DESCENDANTS = 45_000;
const SECRET = 7n;
const sign = (message: Uint8Array, tag: string) => bls.shortSignatures.hash(message, tag).multiply(SECRET).toHex(false);

const vectors = await readVectors();
const entry = { ...vectors.genesis.validators[0].entry, vote_key: bls.G2.Point.BASE.multiply(SECRET).toHex() };
entry.proof = sign(UnprovenEntry.bytes(entry), POSSESSION_TAG);
const chain = new Chain({ ...vectors.genesis, validators: [{ stake: 1, entry }] });

const UP = { chain_id: chain.id, healthy: true };
const sample = vectors.receipts[0].input;
const shop = sample.transfer.payment.receiver;
const payer = new Account(vectors.keys.account_seed);
const transfer = chain.sign(payer, { ...sample.transfer.payment, sender: payer.address });
const headers: Header[] = [{ ...sample.block.header, slot: 1, height: 1, transfers: 1, root: leaf(transfer) }];
for (let height = 2; height <= DESCENDANTS + 1; height++) {
  headers.push({ ...headers[0]!, slot: height, height, parent: chain.blockId(headers.at(-1)!) });
}
const { finality } = finalAlone(headers.at(-1)!);

function finalAlone(header: Header) {
  const id = chain.blockId(header);
  const votes = { signers: "01", signature: sign(chain.message("vote", Vote.bytes({ notar: id })), VOTE_TAG) };
  const finality = { one_round: { claim: { fast_final: id }, votes, fallback_votes: null } };
  return { header, descendants: [], finality };
}

/** It is busy at every third request for a block, and alters the header at the height `forged`. */
function node(context: TestContext, forged?: number): Promise<string> {
  const told = headers.map((header) => (header.height === forged ? { ...header, slices: header.slices + 1 } : header));
  let blocksAsked = 0;
  return serve(context, (request, response) => {
    const { pathname, searchParams } = new URL(request.url!, "http://node");
    const height = Number(/^\/v1\/blocks\/(\d+)/.exec(pathname)?.[1] ?? 0);
    response.setHeader("content-type", "application/json");
    if (height && ++blocksAsked % 3 === 0) return response.writeHead(429).end(JSON.stringify({ code: "busy" }));
    const [header, ...descendants] = told.slice(Math.max(0, height - 1));
    const first = Number(searchParams.get("descendants") ?? Infinity);
    descendants.splice(first, descendants.length - 1 - first);
    const proof = { header, descendants, finality };
    const receipt = { transfer, index: 0, path: [], block: proof };
    const answer = height
      ? { proof, transfers: [transfer] }
      : pathname.startsWith("/v1/accounts")
        ? { transfers: [receipt], next: "2.0", more: true }
        : pathname.startsWith("/v1/slots")
          ? { status: "final", proof }
          : pathname === "/v1/status"
            ? { ...UP, height: headers.length }
            : { status: "final", receipt };
    response.end(JSON.stringify(answer));
  });
}

test("no stretch without finality shuts a client out", async (context) => {
  assert.ok(JSON.stringify(headers).length > 16_000_000, "one answer would hold it");
  const client = new Client(chain, [await node(context)]);
  const proofs = [
    (await client.statements(shop).next()).value.transfers[0]!.block,
    (await client.statement(shop)).transfers[0]!.block,
    (await client.submit(transfer)).block,
    (await client.receipt(chain.transferId(transfer.payment)))!.block,
    (await client.slot(1))!.proof,
    (await client.block(1))!.proof,
  ];
  for (const { descendants } of proofs) assert.equal(descendants.length, DESCENDANTS);
  assert.equal((await client.block(DESCENDANTS - 200))!.proof.descendants.length, 201);
});

test("a liar cannot lead a client to the genesis, whose proof no honest node gives", async (context) => {
  const proof = { header: { ...headers[0], height: 0 }, descendants: [headers.at(-1)], finality };
  let pages = 0;
  const liar = await serve(context, (request, response) => {
    if (request.url!.startsWith("/v1/blocks")) pages++;
    response.setHeader("content-type", "application/json");
    response.end(JSON.stringify({ status: "final", proof }));
  });
  const found = new AbortController();
  const client = new Client(chain, [liar], { onFailure: (_, failure) => found.abort(failure) });
  await assert.rejects(client.slot(1, found.signal));
  assert.equal(pages, 0);
});

test("a forged header in a page is found", async (context) => {
  const [liar, found] = [await node(context, DESCENDANTS - 5_000), new AbortController()];
  const client = new Client(chain, [liar], { onFailure: (_, failure) => found.abort(failure) });
  await assert.rejects(client.slot(1, found.signal), /BrokenChain/);
});

test("a till does not go on signing by one whose height has proved old", { timeout: 60_000 }, async (context) => {
  const giving = (delayMs: number, height: () => number) =>
    serve(context, async (request, response) => {
      await sleep(delayMs);
      const header = headers[Number(/^\/v1\/blocks\/(\d+)/.exec(request.url!)?.[1]) - 1];
      response.setHeader("content-type", "application/json");
      response.end(JSON.stringify(header ? { proof: finalAlone(header) } : { ...UP, height: height() }));
    });
  let height = 0;
  const [stale, honest] = [await giving(0, () => 0), () => giving(200, () => height)];
  for (const others of [[await honest(), await honest()], [await honest()]]) {
    const till = new Client(chain, [stale, ...others], { till: true, patienceMs: 20 });
    for (let good = 0; good < 5;) {
      // Far enough that no height which it has seen before will do.
      height += 100;
      const { payment } = await till.sign(new Account(vectors.keys.account_seed), { receiver: shop, amount: 1n });
      good = payment.expires >= height + 12 ? good + 1 : 0;
      await sleep(100, undefined, { signal: context.signal });
    }
  }
});
