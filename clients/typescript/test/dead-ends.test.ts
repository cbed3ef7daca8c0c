// Transfers do not wait at a node that is cut off, or in the client's own queue.

import assert from "node:assert/strict";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Outcome } from "../src/batch.js";
import { sleep as pause } from "../src/deadline.js";
import type { Transfer } from "../src/formats.js";
import { Client } from "../src/index.js";
import { leaf } from "../src/merkle.js";
import { inBatches } from "../src/pipeline.js";
import { serve } from "./harness.js";
import {
  balancer,
  chain,
  frozen,
  nodeAt,
  NOT_FOUND,
  PAID_AT,
  payer,
  receipt,
  transfer,
  UP,
  type Node,
} from "./nodes.js";
import { fastFinal } from "./secrets.js";

const LIMIT = { timeout: 40_000 };
const lines = (...events: object[]) => events.map((event) => `${JSON.stringify(event)}\n`).join("");
const PAID = lines(
  { type: "block", proof: receipt.block },
  { type: "final", id: chain.transferId(transfer.payment), height: PAID_AT, index: 0, path: [] },
);

/** A URL that pays `transfer` in any batch, but for the first few, which go to a node that is cut off. */
async function paying(context: TestContext, cutOff = 0) {
  const node = { batches: 0, transfers: 0, url: "" };
  node.url = await serve(context, async (request, response) => {
    const body = await text(request);
    node.transfers += body.split("\n").length - 1;
    response.setHeader("content-type", "application/x-ndjson");
    if (request.method === "GET") return response.end(lines({ ...UP, height: 60 }));
    if (++node.batches > cutOff) return response.end(PAID);
    const beating = setInterval(() => response.write(lines({ type: "heartbeat", height: 10 })), 50);
    return response.on("close", () => clearInterval(beating));
  });
  return node;
}

const stale: Node = (url, request) =>
  request.method === "POST" && Number(url.searchParams.get("min_height")) <= 10
    ? [422, { code: "insufficient_funds" }]
    : nodeAt(10, false)(url, request);

test("a refusal is not believed though every barrier goes to the node that is cut off", LIMIT, async (context) => {
  let offers = 0;
  const node: Node = (url, request) => (request.method === "POST" && ++offers > 2 ? nodeAt(60) : stale)(url, request);
  const client = new Client(chain, [await balancer(context, [node])], { patienceMs: 300 });
  assert.deepEqual(await client.submit(transfer, context.signal), receipt);
});

test("a balancer of connections does not keep a payment at a node that is cut off", LIMIT, async (context) => {
  const sockets = new Set<unknown>();
  const node: Node = (url, request) =>
    ([...sockets.add(request.socket)].indexOf(request.socket) < 4 ? stale : nodeAt(60))(url, request);
  const client = new Client(chain, [await balancer(context, [node])], { patienceMs: 60_000, timeoutMs: 30_000 });
  assert.deepEqual(await client.submit(transfer, context.signal), receipt);
});

test("behind one URL, a payment gets past the refusal of a node that is cut off", LIMIT, async (context) => {
  const client = new Client(chain, [await balancer(context, [stale, nodeAt(60)])], { patienceMs: 60_000 });
  assert.deepEqual(await client.submit(transfer, context.signal), receipt);
});

test("a batch leaves a node whose heartbeats stand still while the chain moves", LIMIT, async (context) => {
  const outcomes = new Client(chain, [(await paying(context, 1)).url]).submitMany([transfer], context.signal);
  assert.deepEqual((await outcomes.next()).value, { transfer, receipt });
});

/** A URL that pays every line of a batch, each in a block of its own. */
async function payingAll(context: TestContext) {
  const node = { transfers: 0, url: "" };
  node.url = await serve(context, async (request, response) => {
    const sent = (await text(request)).split("\n").slice(0, -1);
    response.setHeader("content-type", "application/x-ndjson");
    if (request.method === "GET") return response.end(lines({ ...UP, height: 60 }));
    for (const paid of sent.map((line): Transfer => JSON.parse(line))) {
      const height = ++node.transfers;
      const header = { ...receipt.block.header, slot: height, height, root: leaf(paid) };
      const proof = { header, descendants: [], finality: fastFinal(chain, chain.blockId(header)) };
      const id = chain.transferId(paid.payment);
      response.write(lines({ type: "block", proof }, { type: "final", id, height, index: 0, path: [] }));
    }
    return response.end();
  });
  return node;
}

/** Equal transfers would share a line. */
const numbered = (number: number) => chain.sign(payer, { ...transfer.payment, amount: String(number) });

test("what has been signed is sent while the caller is busy with an outcome", LIMIT, async (context) => {
  const node = await payingAll(context);
  let signed = 0;
  async function* source() {
    while (signed < 12) yield await sleep(20, numbered(++signed));
  }
  let paid = 0;
  for await (const outcome of new Client(chain, [node.url]).submitMany(source(), context.signal)) {
    paid += +!outcome.error;
    while (node.transfers < signed) await sleep(10, undefined, { signal: context.signal });
  }
  assert.equal(paid, 12);
});

test("a transfer that its source has begun is sent though the room has gone since", LIMIT, async (context) => {
  const node = await payingAll(context);
  let signed = 0;
  const untilSent = async (count: () => number) => {
    while (node.transfers < count()) await sleep(10, undefined, { signal: context.signal });
  };
  // Each has a batch of its own, so the room runs out.
  async function* source() {
    while (signed < 7) yield await (signed++, untilSent(() => signed - 1).then(() => numbered(signed)));
  }
  for await (const outcome of new Client(chain, [node.url]).submitMany(source(), context.signal)) {
    assert.equal(outcome.error, undefined);
    await untilSent(() => signed);
  }
  assert.equal(node.transfers, 7);
});

test("a source that fills one object again gets each transfer's own outcome", LIMIT, async (context) => {
  const [row, amounts] = [numbered(9), [] as unknown[]];
  function* source() {
    for (const signed of [numbered(1), { ...numbered(2), signature: "none" }, numbered(3)])
      yield Object.assign(row, signed);
  }
  for await (const it of new Client(chain, [(await payingAll(context)).url]).submitMany(source(), context.signal)) {
    Object.assign(row, numbered(9));
    amounts.push([it.transfer.payment.amount, it.receipt?.transfer.payment.amount]);
  }
  assert.deepEqual(amounts, [
    ["1", "1"],
    ["2", undefined],
    ["3", "3"],
  ]);
});

test("a source that waits for each transfer does not get a request for each", LIMIT, async (context) => {
  async function* source() {
    for (let row = 0; row < 100; row++) yield await sleep(3, transfer);
  }
  let batches = 0;
  const settle = (batch: Transfer[]) => (
    batches++,
    sleep(
      1000,
      batch.map((transfer) => ({ transfer, receipt }) as Outcome),
    )
  );
  let paid = 0;
  for await (const outcome of inBatches(source(), () => 4000, settle, context.signal)) paid += +!outcome.error;
  assert.equal(paid, 100);
  assert.ok(batches <= 25, `${batches} batches`);
});

test("a source that fails to close does not end the process", LIMIT, async (context) => {
  let onClose = () => {};
  const closed = new Promise<void>((resolve) => (onClose = resolve));
  const rows: AsyncIterator<Transfer> = {
    next: () => sleep(5, { done: false, value: transfer }),
    return: () => (onClose(), Promise.reject(new Error("the database has gone"))),
  };
  const client = new Client(chain, [(await paying(context)).url]);
  for await (const outcome of client.submitMany({ [Symbol.asyncIterator]: () => rows }, context.signal)) {
    assert.equal(outcome.error, undefined);
    break;
  }
  // The runner fails a test in which a rejection goes unhandled.
  await closed.then(() => sleep(50));
});

test("a till goes on offering while no barrier passes", LIMIT, async (context) => {
  let offers = 0;
  const node: Node = (url, request) => {
    if (request.method === "GET") return (url.pathname === "/v1/status" ? nodeAt(60) : frozen)(url, request);
    return offers++ ? nodeAt(60)(url, request) : [422, { code: "insufficient_funds" }];
  };
  const till = new Client(chain, [await balancer(context, [node])], { till: true, patienceMs: 60_000 });
  assert.deepEqual(await till.submit(transfer, context.signal), receipt);
});

test("a refusal does not wait twice for a node that has failed", LIMIT, async (context) => {
  let offers = 0;
  const refusing: Node = (url, request) =>
    request.method === "POST" ? [422, { code: "insufficient_funds" }] : nodeAt(60)(url, request);
  // Each node is also asked for its epochs.
  const failing: Node = (url) => ((offers += Number(url.pathname !== "/v1/status")), [422, { code: "bad_signature" }]);
  const urls = await Promise.all([refusing, failing].map((node) => balancer(context, [node])));
  const client = new Client(chain, urls, { patienceMs: 60_000 });
  await assert.rejects(client.submit(transfer, context.signal), { name: "Unanswered" });
  assert.equal(offers, 1);
});

test("payments that a proxy rejects stay within its limit on connections", LIMIT, async (context) => {
  let [rejections, isShut] = [0, true];
  const node: Node = (url, request) => {
    if (isShut) (rejections++, request.socket.destroy());
    return nodeAt(60)(url, request);
  };
  const [client, began] = [new Client(chain, [await balancer(context, [node])]), performance.now()];
  const payments = Promise.all(Array.from({ length: 30 }, () => client.submit(transfer, context.signal)));
  await sleep(3_000);
  const [count, seconds] = [rejections, (performance.now() - began) / 1_000];
  isShut = false;
  assert.deepEqual((await payments)[29], receipt);
  assert.ok(count <= 100 + 25 * seconds, `the proxy would stay shut: ${count} connections`);
});

test("a URL with no API does not end the wait for a barrier", LIMIT, async (context) => {
  let offers = 0;
  const node: Node = (url, request) => (request.method === "POST" && ++offers > 2 ? nodeAt(60) : stale)(url, request);
  const urls = await Promise.all([node, () => NOT_FOUND].map((it) => balancer(context, [it])));
  assert.deepEqual(await new Client(chain, urls, { patienceMs: 300 }).submit(transfer, context.signal), receipt);
});

test("a batch does not wait for its last block at a node that says it is far below", LIMIT, async (context) => {
  const late = chain.sign(payer, { ...transfer.payment, expires: 10_000 });
  const [end, waits] = [new AbortController(), [] as number[]];
  let offers = 0;
  const url = await serve(context, async (request, response) => {
    await text(request);
    response.setHeader("content-type", "application/x-ndjson");
    if (request.url === "/v1/status") return void response.end(lines({ ...UP, height: 1 }));
    if (request.method === "GET") return void (waits.push(offers), end.abort());
    // That it has expired starts the audit, with no need to wait for a timeout.
    const height = ++offers < 3 ? 1 : 10_000;
    response.end(lines({ type: "heartbeat", height }, { type: "expired", id: chain.transferId(late.payment) }));
  });
  await assert.rejects(new Client(chain, [url], { patienceMs: 60_000 }).submitMany([late], end.signal).next());
  assert.ok(waits[0]! >= 3, "it holds a connection in vain");
});

test("a transfer with a very short life does not wait long for its batch to fill", LIMIT, async (context) => {
  const [sizes, end] = [[] as number[], new AbortController()];
  // With the clock stopped only timers count, and they fire in their order, however late.
  context.mock.method(performance, "now", () => 0);
  async function* source() {
    for (const ms of [0, 23, 101]) yield await sleep(ms, transfer);
    end.abort();
  }
  const settle = (batch: Transfer[]) => (sizes.push(batch.length), pause(Infinity, end.signal).then(() => []));
  await inBatches(source(), () => 4000, settle, context.signal, 120).next();
  assert.deepEqual(sizes, [1, 1, 1]);
});

test("expected to fail: a transfer is sent though its source then blocks the thread", LIMIT, async (context) => {
  let [sent, sentInTime] = [0, 0];
  // A pause of the machine must not send it early.
  context.mock.method(performance, "now", () => 0);
  function* source() {
    yield transfer;
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 600);
    sentInTime = sent;
  }
  const settle = async (batch: Transfer[]) => ((sent += batch.length), []);
  await inBatches(source(), () => 4000, settle, context.signal).next();
  assert.equal(sent, 1);
  assert.throws(() => assert.equal(sentInTime, 1, "it waits unsent"), /it waits unsent/);
});

test("a batch gets past a cut-off node that takes every other request", LIMIT, async (context) => {
  let turn = 0;
  const url = await serve(context, async (request, response) => {
    const isCutOff = turn++ % 2 === 0;
    await text(request);
    response.setHeader("content-type", "application/x-ndjson");
    if (request.method === "GET") return response.end(lines({ ...UP, height: isCutOff ? 10 : 60 }));
    if (!isCutOff) return response.end(PAID);
    const beat = () => response.write(lines({ type: "heartbeat", height: 10 }));
    const beating = setInterval(beat, 50);
    return (beat(), response.on("close", () => clearInterval(beating)));
  });
  const outcomes = new Client(chain, [url], { patienceMs: 5_000 }).submitMany([transfer], context.signal);
  assert.deepEqual((await outcomes.next()).value?.receipt, receipt);
});
