// No call believes, signs by or stores what retired keys say while an honest node can be heard.

import assert from "node:assert/strict";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, extendChain, readEpochs, Unanswered, type Chain } from "../src/index.js";
import { writeRequest } from "../src/request.js";
import { afterChanges, fresh, serving } from "./changes.js";
import { openPage, serve, TIMEOUT } from "./harness.js";
import { balancer, dead, payer, shop, type Node } from "./nodes.js";
import { replaced, type Conduct } from "./replaced.js";

const world = replaced(3, 20);
const { forged } = world;
const FORGER: Conduct = { forged, tells: false };
const FORGED = { check: "NotInHistory" };
const slowly =
  (ms: number, node: Node): Node =>
  (url, request) =>
    sleep(ms).then(() => node(url, request));

/** A client whose calls end when its first node fails. */
function clientOf(urls: string[], options = {}): [Client, AbortSignal] {
  const end = new AbortController();
  const onFailure = (url: string, failure: Error) => url === urls[0] && end.abort(failure);
  return [new Client(world.fresh(), urls, { onFailure, ...options }), end.signal];
}

/** Passes requests on to `url`. */
const via =
  (url: string): Node =>
  async ({ pathname, search }) => {
    const response = await fetch(url + pathname + search);
    return [response.status, await response.json()];
  };

const cutOff: Node = ({ pathname }) =>
  pathname === "/v1/status"
    ? [200, { chain_id: world.fresh().id, height: 30, healthy: false, serving: true }]
    : [503, { code: "catching_up" }];

for (const [name, others] of Object.entries({
  "a cut-off node": [cutOff],
  "two cut-off nodes": [cutOff, cutOff],
  "four dead nodes": [dead, dead, dead, dead],
})) {
  test(`${name} cannot answer for the honest one behind the same balancer`, TIMEOUT, async (context) => {
    const honest = await balancer(context, [...others, via(await world.node(context))]);
    const [client, signal] = clientOf([await world.node(context, FORGER), honest]);
    await assert.rejects(client.submit(forged.transfer, signal), FORGED);
  });
}

test("nor can a cut-off node to which a balancer has dealt the client's connections", TIMEOUT, async (context) => {
  const [sockets, honest] = [new Set<unknown>(), via(await world.node(context))];
  const node: Node = (url, request) =>
    ([...sockets.add(request.socket)].indexOf(request.socket) < 3 ? cutOff : honest)(url, request);
  const [client, signal] = clientOf([await world.node(context, FORGER), await balancer(context, [node])]);
  await assert.rejects(client.submit(forged.transfer, signal), FORGED);
});

test("a short timeout leaves a payment undecided, and takes no forged receipt", TIMEOUT, async (context) => {
  const urls = [await world.node(context, FORGER), await world.node(context, { delayMs: 1_200 })];
  await assert.rejects(clientOf(urls, { timeoutMs: 2_000 })[0].submit(forged.transfer), Unanswered);
});

test("time in which the thread is blocked is not held against the honest node", TIMEOUT, async (context) => {
  const urls = [await world.node(context, FORGER), await world.node(context, { delayMs: 300 })];
  const [client, signal] = clientOf(urls);
  setTimeout(() => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 4_000), 100);
  await assert.rejects(client.submit(forged.transfer, signal), FORGED);
});

test("nothing is signed by the height of quick forgers", TIMEOUT, async (context) => {
  const urls = await Promise.all([FORGER, FORGER, { delayMs: 1_500 }].map((it) => world.node(context, it)));
  // Their height is one that the true chain has passed, so only the epochs show whose word was taken.
  const client = new Client(world.fresh(), urls);
  const signer = { address: payer.address, sign: () => Promise.reject(client.chain.epochs.length) };
  await assert.rejects(client.sign(signer, { receiver: shop, amount: 1 }), (known) => known === 2);
});

test("a survey that nobody answers does not end a call that has time left", TIMEOUT, async (context) => {
  let asked = 0;
  // The survey asks first, and again with connections that it closes.
  const node: Node = (url, request) => {
    const isSurvey = !asked || request.headers.connection === "close";
    return (isSurvey && ++asked <= 3 ? slowly(500, dead) : serving(fresh()))(url, request);
  };
  assert.equal(await new Client(fresh(), [await balancer(context, [node])], { patienceMs: 6_000 }).height(), 1);
});

/** A forger's own history, and two honest nodes that are further away. */
async function besideRival(context: TestContext, forgers: Chain): Promise<string[]> {
  const [forger, honest] = [serving(forgers), slowly(300, serving(afterChanges(1)))];
  return Promise.all([forger, honest, honest].map((node) => balancer(context, [node])));
}

test("no request is paid by a height that only a forger has proven", TIMEOUT, async (context) => {
  const forgers = afterChanges(2, 77);
  const client = new Client(fresh(), await besideRival(context, forgers), { timeoutMs: 3_000 });
  await Promise.allSettled([client.balanceSince(shop, 0, AbortSignal.timeout(250))]);
  const terms = { receiver: shop, amount: "1", expires: forgers.epochs[2]!.firstHeight, reference: "ab".repeat(16) };
  const signer = { address: payer.address, sign: () => Promise.reject(new Error("it was asked to sign")) };
  const uri = writeRequest({ ...terms, chain: client.chain.id });
  await assert.rejects(client.payRequest(signer, uri), /Rival|no validator/);
});

test("a forger's epoch is not handed over to be trusted, and the rival is, to be kept", TIMEOUT, async (context) => {
  const [hashes, rivals] = [[] as string[], [] as Uint8Array[][]];
  const end = new AbortController();
  const client = new Client(fresh(), await besideRival(context, afterChanges(1, 77)), {
    onEpoch: (_, hash) => hashes.push(hash),
    onRival: (files) => (rivals.push(files), end.abort()),
  });
  await Promise.allSettled([client.balance(shop, end.signal), client.height(end.signal)]);
  assert.deepEqual([hashes, rivals.length], [[], 1]);
  const restarted = fresh();
  assert.throws(() => rivals[0]!.map((file) => readEpochs(restarted, file)), { check: "Rival" });
});

test("a currency that a change has set counts only once every node is heard", TIMEOUT, async (context) => {
  const currency = { code: "USD", decimals: 6 };
  const node = serving(afterChanges(1, 50, [{ set: { currency } }]));
  let answer = () => {};
  const held = new Promise<void>((resolve) => (answer = resolve));
  const urls = [await balancer(context, [node]), await balancer(context, [(url) => held.then(() => node(url))])];
  const client = new Client(fresh(), urls, { patienceMs: 60_000 });
  const balance = client.balanceSince(shop, 0);
  while (client.chain.epochs.length < 2) await sleep(10);
  assert.equal(client.chain.currency, undefined);
  await (answer(), balance);
  assert.deepEqual(client.chain.currency, currency);
});

test("after a sleep, the next receipt of a stream waits for a new lease", TIMEOUT, async (context) => {
  const honest: Conduct = { height: 30, tells: false };
  const [chain, lines] = [world.fresh(), (...all: object[]) => all.map((it) => `${JSON.stringify(it)}\n`).join("")];
  const paid = ({ block, transfer }: typeof forged) => {
    const id = chain.transferId(transfer.payment);
    return lines({ type: "block", proof: block }, { type: "final", id, height: 20, index: 0, path: [] });
  };
  const forger = await serve(context, async (request, response) => {
    await text(request);
    response.setHeader("content-type", "application/json");
    if (request.method === "GET") return response.end(lines({ chain_id: chain.id, height: 30, healthy: true }));
    response.write(paid(world.receipt));
    await sleep(1_500);
    Object.assign(honest, { height: undefined, tells: true });
    const laterMs = Date.now() + 3_600_000;
    context.mock.method(Date, "now", () => laterMs);
    return response.end(paid(forged));
  });
  const [client, signal] = clientOf([forger, await world.node(context, honest)], { patienceMs: 60_000 });
  await assert.rejects(client.submitMany([forged.transfer, world.receipt.transfer], signal).next(), FORGED);
});

test("a forger's empty page moves no statement past the true chain's blocks", TIMEOUT, async (context) => {
  const [forgers, next] = [serving(afterChanges(1, 77)), `${afterChanges(1).epochs[1]!.firstHeight + 1}.0`];
  const forger: Node = (url) =>
    url.pathname.endsWith("/transfers") ? [200, { transfers: [], next, more: false }] : forgers(url);
  const urls = [await balancer(context, [forger]), await balancer(context, [slowly(300, serving(afterChanges(1)))])];
  await assert.rejects(new Client(fresh(), urls, { timeoutMs: 3_000 }).statements(shop).next(), Unanswered);
});

for (const [name, start] of Object.entries({
  "a new client's": "",
  "another client's": "void pay(client([urls[0]])); await new Promise((resolve) => setTimeout(resolve, 500));",
})) {
  test(`in a browser, ${name} payments do not keep the honest node from being heard`, TIMEOUT, async (context) => {
    const open = (node: Node) =>
      serve(context, async (request, response) => {
        response.setHeader("access-control-allow-origin", "*").setHeader("access-control-allow-headers", "*");
        if (request.method === "OPTIONS") return response.end();
        const [status, body] = await node(new URL(request.url!, "http://node"), request);
        return response.writeHead(status, { "content-type": "application/json" }).end(JSON.stringify(body));
      });
    const [honest, forger] = [via(await world.node(context)), via(await world.node(context, FORGER))];
    const holding: Node = (url, request) => (request.method === "POST" ? new Promise(() => {}) : honest(url, request));
    const [urls, page] = [[await open(slowly(100, holding)), await open(forger)], await openPage(context)];
    const given = JSON.stringify([world.fresh().genesis, world.fresh().id, urls, forged.transfer]);
    const found = await page.evaluate(`import("/dist/src/index.js").then(async ({ Chain, Client }) => {
      const [genesis, id, urls, transfer] = ${given};
      const client = (urls) => new Client(new Chain(genesis, id), urls, { timeoutMs: 10_000 });
      const pay = (it) => Promise.allSettled(Array.from({ length: 20 }, () => it.submit(transfer)));
      ${start}
      const payer = client(urls);
      return [(await pay(payer)).filter((it) => it.value).length, payer.chain.epochs.length];
    })`);
    assert.deepEqual(found, [0, 2]);
  });
}

test("a change that is announced beyond a known change's boundary is its rival", () => {
  const late = afterChanges(1, 77, [], 50_000).epochs[1]!.proof;
  assert.throws(() => extendChain(afterChanges(2), late), /Rival/);
});
