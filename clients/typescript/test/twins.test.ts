// Equal payments with one last height are one transfer to the chain. Each sender must know whether it is its own.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { text } from "node:stream/consumers";
import { Account, Chain, Client, referenceOf, type Receipt, type Signer, type Transfer } from "../src/index.js";
import { readRequest } from "../src/index.js";
import { leaf } from "../src/merkle.js";
import { serve } from "./harness.js";
import { balancer, chain as known, nodeAt, payer, proofAt, shop } from "./nodes.js";
import { fastFinal } from "./secrets.js";

const order = { receiver: shop, amount: 250n, reference: referenceOf("tag 7") };
const fresh = () => new Chain(known.genesis, known.id);

/** A node whose height stands, and which takes each id once. */
async function ledger(context: TestContext) {
  const paid = new Map<string, Receipt>();
  function take(transfer: Transfer): [string, Receipt] {
    const id = known.transferId(transfer.payment);
    const header = { ...proofAt(41 + paid.size).header, root: leaf(transfer) };
    const block = () => ({ header, descendants: [], finality: fastFinal(known, known.blockId(header)) });
    if (!paid.has(id)) paid.set(id, { transfer, index: 0, path: [], block: block() });
    return [id, paid.get(id)!];
  }
  const url = await serve(context, async (request, response) => {
    const url = new URL(request.url!, "http://node");
    const taken = (await text(request)).split("\n").flatMap((line) => (line ? [take(JSON.parse(line))] : []));
    const streamed = taken.flatMap(([id, { block, transfer, index, path }]) => [
      { type: "block", proof: block },
      { type: "final", id, height: block.header.height, index, path, signature: transfer.signature },
    ]);
    const single = taken.length ? { status: "final", receipt: taken[0]![1] } : (await nodeAt(60)(url, request))[1];
    const lines = url.pathname.endsWith("stream") ? streamed : [single];
    response.setHeader("content-type", "application/json").end(lines.map((it) => JSON.stringify(it)).join("\n"));
  });
  return { paid, run: (chain = fresh()) => new Client(chain, [url], { patienceMs: 60_000 }) };
}

test("of two runs that sign one order at one height, one is paid and the other is told so", async (context) => {
  const { paid, run } = await ledger(context);
  const [first, second] = [await run().sign(payer, order), await run().sign(payer, order)];
  assert.deepEqual(first.payment, second.payment);
  const receipt = await run().submit(first);
  await assert.rejects(run().submit(second), { name: "Duplicate", receipt });
  assert.deepEqual(await run().submit(JSON.parse(JSON.stringify(first))), receipt);
  assert.equal(paid.size, 1);
});

test("in one batch, a transfer and its copy share a receipt, and an equal one of another run does not", async (context) => {
  const { run } = await ledger(context);
  const [first, second] = [await run().sign(payer, order), await run().sign(payer, order)];
  const outcomes = async (transfers: Transfer[]) => {
    const names = [];
    for await (const { error } of run().submitMany(transfers)) names.push(error?.name ?? "paid");
    return names;
  };
  const shouted = { ...first, signature: first.signature.toUpperCase() };
  assert.deepEqual(await outcomes([first, second, shouted]), ["paid", "Duplicate", "paid"]);
  assert.deepEqual(await outcomes([second]), ["Duplicate"]);
});

const outside: Signer = { address: payer.address, sign: async (message) => payer.sign(message) };

test("equal orders in one program are each paid", async (context) => {
  const [{ paid, run }, chain] = [await ledger(context), fresh()];
  const [one, other] = [run(chain), run(chain)];
  await Promise.all([one, one, other].map(async (client) => client.submit(await client.sign(payer, order))));
  assert.equal(paid.size, 3);
});

test("before protocol 3, what could share a payment with an equal order or request is refused", async (context) => {
  const client = (await ledger(context)).run();
  const unasked = { ...outside, sign: () => Promise.reject(new Error("it was asked to sign")) };
  await assert.rejects(client.sign(unasked, order), { check: "OldProtocol" });
  await assert.rejects(client.request(order), { check: "OldProtocol" });
  const plain = { receiver: shop, amount: 250n };
  await client.sign(outside, plain);
  const uri = (await client.request(plain)).replace("&reference", "&nonce=7&reference");
  await assert.rejects(client.payRequest(unasked, uri), { check: "FarExpiry" });
});

test("under protocol 3, equal requests, and orders for an outside signer, never have one id", async (context) => {
  const chain = new Chain({ ...known.genesis, protocol: 3 });
  const url = await balancer(context, [() => [200, { chain_id: chain.id, healthy: true, height: 0 }]]);
  const twice = <T>(call: (client: Client) => Promise<T>) =>
    Promise.all([0, 1].map(() => call(new Client(chain.atGenesis(), [url]))));
  const [one, other] = await twice(async (it) => chain.transferId((await it.sign(outside, order)).payment));
  assert.notEqual(one, other);
  const requests = (await twice((it) => it.request(order))).map(readRequest);
  assert.notEqual(requests[0]!.nonce, requests[1]!.nonce);
});

test("an account's order, signed again with its own expires, is the same payment", async (context) => {
  const chain = new Chain({ ...known.genesis, protocol: 3 });
  const url = await balancer(context, [() => [200, { chain_id: chain.id, healthy: true, height: 0 }]]);
  const { payment } = await new Client(chain, [url]).sign(payer, order);
  const again = chain.sign(payer, { ...order, expires: payment.expires });
  assert.equal(chain.transferId(again.payment), chain.transferId(payment));
});

test("more equal orders than there are last heights are refused before they are signed", async (context) => {
  const client = (await ledger(context)).run();
  const room = 60 + known.genesis.parameters.replay_window - (await client.expiry());
  for (let count = 0; count <= room; count++) await client.sign(payer, order);
  await assert.rejects(client.sign(payer, order), { check: "TooManyEqual" });
});

test("a payment whose last height the caller gives is one transfer, however often it is signed", () => {
  const [account, payment] = [new Account("07".repeat(32)), { ...order, expires: 99 }];
  assert.deepEqual(known.sign(account, payment), known.sign(account, payment));
});
