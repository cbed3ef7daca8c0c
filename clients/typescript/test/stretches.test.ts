// A block that became final only through more descendants than any answer holds: here, after five hours.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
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

const sample = vectors.receipts[0].input;
const shop = sample.transfer.payment.receiver;
const transfer = chain.sign(new Account(vectors.keys.account_seed), sample.transfer.payment);
const headers: Header[] = [{ ...sample.block.header, slot: 1, height: 1, transfers: 1, root: leaf(transfer) }];
for (let height = 2; height <= DESCENDANTS + 1; height++) {
  headers.push({ ...headers[0]!, slot: height, height, parent: chain.blockId(headers.at(-1)!) });
}
const end = chain.blockId(headers.at(-1)!);
const votes = { signers: "01", signature: sign(chain.message("vote", Vote.bytes({ notar: end })), VOTE_TAG) };
const finality = { one_round: { claim: { fast_final: end }, votes, fallback_votes: null } };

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
            ? { height: headers.length }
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
