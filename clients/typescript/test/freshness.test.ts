// Nodes that are honest, but behind or cut off, and old heights from liars.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "../src/index.js";
import { readVectors, TIMEOUT } from "./harness.js";
import { balancer, chain, DATE_MS, frozen, nodeAt, NOT_FOUND, PAID_AT, payer, receipt, shop } from "./nodes.js";
import { transfer, type Answer, UP, type Node } from "./nodes.js";

const id = chain.transferId(transfer.payment);
const ORDER = { receiver: shop, amount: 1n };
/** So long that a busy machine cannot bring in the next node before the first has answered. */
const PATIENT = { patienceMs: 60_000 };

const PROOFS: Record<string, (client: Client) => Promise<unknown>> = {
  "a payment": (client) => client.submit(transfer),
  "a receipt": (client) => client.receipt(id),
  "a height": (client) => client.height(),
  "a block": (client) => client.block(PAID_AT),
  "a slot": (client) => client.slot(PAID_AT),
  "a statement": (client) => client.statement(shop),
};

for (const [name, prove] of Object.entries(PROOFS)) {
  test(`after ${name}, a client gives no older balance, even from a node that ignores min_height`, async (context) => {
    const nodes = [nodeAt(PAID_AT)];
    const onFailure = () => (nodes[0] = nodeAt(PAID_AT));
    const client = new Client(chain, [await balancer(context, nodes)], { onFailure });
    await prove(client);
    for (const read of [() => client.balance(shop), () => client.balanceSince(shop, 0)]) {
      nodes[0] = (url, request) => nodeAt(3)(new URL(url.pathname, url), request);
      assert.deepEqual(await read(), { balance: 250n, height: PAID_AT });
    }
  });
}

test("a node below a proven height cannot say that something is absent", async (context) => {
  const nodes = [nodeAt(PAID_AT)];
  const onFailure = () => (nodes[0] = nodeAt(PAID_AT));
  const client = new Client(chain, [await balancer(context, nodes)], { onFailure });
  await client.submit(transfer);
  const listed = async () => (await client.statement(shop)).transfers[0];
  for (const look of [() => client.receipt(id), () => client.block(PAID_AT), () => client.slot(PAID_AT), listed]) {
    nodes[0] = nodeAt(3);
    assert.ok(await look(), String(look));
  }
  nodes[0] = nodeAt(3);
  assert.equal((await client.statements(shop).next()).value.more, true);
});

test("a new client takes no balance and no last page from a node that is cut off", async (context) => {
  const apis = [await balancer(context, [nodeAt(3, false)]), await balancer(context, [nodeAt(PAID_AT)])];
  assert.equal((await new Client(chain, apis, PATIENT).balance(shop)).balance, 250n);
  assert.deepEqual((await new Client(chain, apis, PATIENT).statement(shop)).transfers, [receipt]);
  await assert.rejects(new Client(chain, [apis[0]!], { timeoutMs: 500 }).balance(shop), { name: "Unanswered" });
});

test("a node that is cut off gives its receipts, but not as the last page", async (context) => {
  const client = new Client(chain, [await balancer(context, [nodeAt(PAID_AT, false)])]);
  assert.deepEqual(await client.statement(shop), { transfers: [receipt], next: `${PAID_AT + 1}.0`, more: true });
});

test("a proven balance counts only from a node that passes a barrier", async (context) => {
  const { address, proof } = (await readVectors()).balances.find((it: any) => it.valid).input;
  const cutOff: Node = (url, request) =>
    url.pathname.endsWith("/proof") ? [200, proof] : nodeAt(3, false)(url, request);
  const failed = new AbortController();
  const client = new Client(chain, [await balancer(context, [cutOff])], { onFailure: (_, why) => failed.abort(why) });
  await assert.rejects(client.provenBalance(address, failed.signal), { code: "catching_up" });
});

test("a statement from beyond the tip is refused, with the true height", async (context) => {
  const echo: Node = (url, request) =>
    url.pathname.endsWith("/transfers")
      ? [200, { transfers: [], next: "20270108.0", more: false }]
      : nodeAt(60)(url, request);
  for (const node of [echo, nodeAt(60)]) {
    const client = new Client(chain, [await balancer(context, [node])]);
    await assert.rejects(client.statement(shop, "20270108"), { check: "BeyondTip", message: /height 60/ });
  }
  const client = new Client(chain, [await balancer(context, [nodeAt(60)])]);
  assert.deepEqual(await client.statement(shop, "61.0"), { transfers: [], next: "61.0", more: false });
});

test("a node that has no statement or no barrier is said to lack just that", async (context) => {
  const ask = async (node: Node) => new Client(chain, [await balancer(context, [node])]);
  await assert.rejects((await ask(() => NOT_FOUND)).statement(shop), /tidewater follow/);
  const late = await ask(() => [404, { code: "not_found", first_height: 1537 }]);
  await assert.rejects(late.statement(shop), /begin at height 1537/);
  const old = await ask((url, request) => (url.pathname === "/v1/barrier" ? NOT_FOUND : nodeAt(3)(url, request)));
  await assert.rejects(old.balance(shop), /upgrade this node/);
});

test("a node that says that it is not healthy is asked last", async (context) => {
  const [first, asked] = [[nodeAt(PAID_AT)], [] as string[]];
  const client = new Client(chain, [await balancer(context, first), await balancer(context, [nodeAt(60)])], PATIENT);
  await client.submit(transfer);
  first[0] = (url, request) => (asked.push(url.pathname), nodeAt(PAID_AT, false)(url, request));
  await client.height();
  await client.submit(transfer);
  assert.ok(asked.length && !asked.includes("/v1/transfers"));
});

test("a till pays past the frozen nodes that it has waited for in signing", TIMEOUT, async (context) => {
  const [fickle, asked] = [[nodeAt(60)], [] as string[]];
  const apis = await Promise.all([fickle, fickle, [nodeAt(60)]].map((nodes) => balancer(context, nodes)));
  const till = new Client(chain, apis, { till: true, patienceMs: 3_000 });
  await till.submit(transfer);
  fickle[0] = frozen;
  await till.sign(payer, ORDER);
  const real = fetch;
  context.mock.method(globalThis, "fetch", (url: string, init: RequestInit) => (asked.push(url), real(url, init)));
  await till.submit(transfer);
  assert.equal(new URL(asked[0]!).origin, apis[2]);
});

test("a new till does not sign by a liar's old height while the honest are slow", async (context) => {
  const slow: Node = (url, request) => sleep(200).then(() => nodeAt(500)(url, request));
  const apis = await Promise.all([nodeAt(3), slow, slow].map((node) => balancer(context, [node])));
  const { payment } = await new Client(chain, apis, { till: true, patienceMs: 20 }).sign(payer, ORDER);
  assert.ok(payment.expires >= 512, `${payment.expires}`);
});

test("signing asks for a barrier only if the block is not dated now", async (context) => {
  for (const [offMs, expected] of [
    [0, false],
    [3_600_000, true],
    [-3_600_000, true],
  ] as const) {
    context.mock.method(Date, "now", () => DATE_MS + offMs);
    const asked: string[] = [];
    const node: Node = (url, request) => (asked.push(url.pathname), nodeAt(60)(url, request));
    const { payment } = await new Client(chain, [await balancer(context, [node])], PATIENT).sign(payer, ORDER);
    assert.deepEqual([payment.expires, asked.includes("/v1/barrier")], [210, expected]);
    context.mock.restoreAll();
  }
});

test("a node whose date is old proves one height for signing, after its barrier", async (context) => {
  const asked: string[] = [];
  const node: Node = (url, request) =>
    asked.push(url.pathname) <= 2 ? [200, { ...UP, height: 58, unix_ms: DATE_MS }] : nodeAt(60)(url, request);
  const { payment } = await new Client(chain, [await balancer(context, [node])], PATIENT).sign(payer, ORDER);
  assert.deepEqual([payment.expires, asked], [210, ["/v1/status", "/v1/status", "/v1/barrier", "/v1/blocks/60"]]);
});

test("a slow check of a current block does not make it old", async (context) => {
  let nowMs = DATE_MS;
  context.mock.method(Date, "now", () => nowMs);
  const asked: string[] = [];
  const node: Node = (url, request) => {
    if (asked.push(url.pathname) === 3) nowMs += 5_000;
    return nodeAt(60)(url, request);
  };
  await new Client(chain, [await balancer(context, [node])], PATIENT).sign(payer, ORDER);
  assert.deepEqual(asked, ["/v1/status", "/v1/status", "/v1/blocks/60"]);
});

test("without a majority, a height that is two seconds old takes nothing from a till's transfer", async (context) => {
  context.mock.method(Date, "now", () => DATE_MS + 2_000);
  const apis = await Promise.all([nodeAt(60), frozen, frozen].map((node) => balancer(context, [node])));
  const { payment } = await new Client(chain, apis, { till: true, patienceMs: 100 }).sign(payer, ORDER);
  assert.ok(payment.expires >= 60 + 5 + 12, `${payment.expires}`);
});

test("no answer may come from a cache", async (context) => {
  const { mock } = context.mock.method(globalThis, "fetch");
  await new Client(chain, [await balancer(context, [nodeAt(3)])]).balance(shop);
  assert.deepEqual(new Set(mock.calls.map((call) => call.arguments[1]?.cache)), new Set(["no-store"]));
});

test("a proxy that caches in spite of no-store gives no old balance", async (context) => {
  const [cache, nodes] = [new Map<string, ReturnType<Node>>(), [nodeAt(3)]];
  const proxy: Node = (url, request) =>
    cache.set(url.href, cache.get(url.href) ?? nodes[0]!(url, request)).get(url.href)!;
  const client = new Client(chain, [await balancer(context, [proxy])]);
  assert.equal((await client.balance(shop)).balance, 0n);
  nodes[0] = nodeAt(PAID_AT);
  assert.equal((await client.balance(shop)).balance, 250n);
});

test("a node that is cut off cannot tell a new client that a paid transfer has no receipt", async (context) => {
  const nodes = [nodeAt(3, false)];
  const client = new Client(chain, [await balancer(context, nodes)], { onFailure: () => (nodes[0] = nodeAt(PAID_AT)) });
  assert.deepEqual(await client.receipt(id), receipt);
  assert.equal(await new Client(chain, [await balancer(context, [nodeAt(3)])]).receipt(id), undefined);
});

test("a balance of any age is asked for with min_height", async (context) => {
  const refusal: Answer = [503, { code: "catching_up" }];
  const node: Node = (url, request) =>
    url.searchParams.has("min_height") || url.pathname === "/v1/status" ? nodeAt(3, false)(url, request) : refusal;
  const client = new Client(chain, [await balancer(context, [node])]);
  assert.equal((await client.balanceSince(shop, 0, AbortSignal.timeout(20_000))).height, 3);
});

test("a proven balance is not of a snapshot below the barrier, whether or not it has changed since", async (context) => {
  const { input, result } = (await readVectors()).balances.find((it: any) => it.valid);
  const height = input.proof.snapshot.manifest.header.height + 9;
  for (const balance of [result, `${result}1`]) {
    const node: Node = (url, request) =>
      url.pathname.startsWith("/v1/accounts")
        ? [200, url.pathname.endsWith("/proof") ? input.proof : { balance, height }]
        : nodeAt(height)(url, request);
    const failed = new AbortController();
    const client = new Client(chain, [await balancer(context, [node])], { onFailure: (_, why) => failed.abort(why) });
    await assert.rejects(client.provenBalance(input.address, failed.signal), { code: "catching_up" });
    assert.equal((await client.provenBalanceSince(input.address, 0)).balance, BigInt(result));
  }
});

test("a node of another chain cannot say that a paid transfer has no receipt", async (context) => {
  const foreign: Node = (url, request) =>
    url.pathname === "/v1/status" ? [200, { chain_id: "00".repeat(32) }] : nodeAt(3)(url, request);
  const failed = new AbortController();
  const client = new Client(chain, [await balancer(context, [foreign])], { onFailure: (_, why) => failed.abort(why) });
  await assert.rejects(client.receipt(id, failed.signal), /another chain/);
});

test("a proven balance waits for a node's first snapshot", async (context) => {
  const { input, result } = (await readVectors()).balances.find((it: any) => it.valid);
  let asked = 0;
  const node: Node = (url, request) => {
    if (!url.pathname.endsWith("/proof")) return nodeAt(input.proof.snapshot.manifest.header.height)(url, request);
    return ++asked < 3 ? [404, { code: "not_found" }] : [200, input.proof];
  };
  const client = new Client(chain, [await balancer(context, [node])]);
  assert.equal((await client.provenBalance(input.address)).balance, BigInt(result));
});

const listed = (await readVectors()).balances.find((it: any) => it.valid);
const SNAPSHOT_AT = listed.input.proof.snapshot.manifest.header.height;
const proving =
  (answer: () => Answer): Node =>
  (url, request) =>
    url.pathname.endsWith("/proof") ? answer() : nodeAt(SNAPSHOT_AT)(url, request);

test("one node of three cannot make an old snapshot the current one", async (context) => {
  const nodes = [nodeAt(60, false), nodeAt(60, false), proving(() => [200, listed.input.proof])];
  const apis = await Promise.all(nodes.map((node) => balancer(context, [node])));
  // Each failure costs a pause, so the liar has long answered by the last.
  const [end, refusals] = [new AbortController(), [] as Error[]];
  const onFailure = (_: string, failure: Error) => refusals.push(failure) === 20 && end.abort(failure);
  await assert.rejects(new Client(chain, apis, { onFailure }).provenBalance(listed.input.address, end.signal), {
    code: "catching_up",
  });
});

test("a liar's refusal does not end the wait for a snapshot", async (context) => {
  let asked = 0;
  const honest = proving(() => (++asked < 13 ? [503, { code: "catching_up" }] : [200, listed.input.proof]));
  const nodes = [proving(() => [422, { code: "insufficient_funds" }]), honest, honest];
  const client = new Client(chain, await Promise.all(nodes.map((node) => balancer(context, [node]))));
  assert.equal((await client.provenBalance(listed.input.address)).balance, BigInt(listed.result));
});

test("a URL with a wrong path cannot say that a block does not exist", async (context) => {
  await assert.rejects(new Client(chain, [await balancer(context, [() => NOT_FOUND])]).block(1), {
    name: "Unanswered",
  });
});
