// One liar beside honest validators. All are scripted, on the chain of the vectors.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Account, Chain, Client, Unanswered, type Options } from "../src/index.js";
import { readVectors, serve } from "./harness.js";
import { UP } from "./nodes.js";

/** Gives the HTTP status and the body of the answer to a path. */
type Script = (path: string) => Promise<[number, unknown]>;

const vectors = await readVectors();
const chain = new Chain(vectors.genesis, vectors.chain_id);
const receipt = vectors.receipts[0].input;
const { height } = receipt.block.header;

const honest: Script = async () => [200, { ...UP, height, proof: receipt.block, status: "final", receipt }];
const paused: Script = () => new Promise(() => {});
const isSubmit = (path: string) => path.split("?")[0] === "/v1/transfers";
const isBarrier = (path: string) => path.split("?")[0] === "/v1/barrier";
const refusal = (code: string): [number, unknown] => [422, { code }];

async function client(context: TestContext, scripts: Script[], options: Options = {}): Promise<Client> {
  const start = (script: Script) =>
    serve(context, async (request, response) => {
      const [status, body] = await script(request.url!);
      response.writeHead(status, { "content-type": "application/json" });
      response.end(typeof body === "string" ? body : JSON.stringify(body));
    });
  return new Client(chain, await Promise.all(scripts.map(start)), options);
}

test("an old height loses to honest ones, however much sooner it comes", async (context) => {
  const stale: Script = async () => [200, { ...UP, height: 0 }];
  const slow: Script = (path) => sleep(150).then(() => honest(path));
  const hasty = { patienceMs: 50 };
  assert.equal(await (await client(context, [stale, slow, slow, slow], hasty)).height(), height);
  assert.equal(await (await client(context, [paused, honest], hasty)).height(), height);
});

test("one that is catching up makes no majority with a liar", async (context) => {
  const stale: Script = async () => [200, { ...UP, height: 0 }];
  const restoring: Script = async () => [200, { ...UP, height: 0, serving: false }];
  const slow: Script = (path) => sleep(150).then(() => honest(path));
  assert.equal(await (await client(context, [stale, restoring, slow])).height(), height);
});

test("nor do those that say that they are cut off, even at a till", async (context) => {
  const cutOff: Script = async (path) =>
    isBarrier(path) ? [503, { code: "catching_up" }] : [200, { ...UP, height: 0, healthy: false }];
  const slow: Script = (path) => sleep(150).then(() => honest(path));
  for (const till of [false, true]) {
    const patienceMs = till ? 5000 : 50;
    assert.equal(await (await client(context, [slow, cutOff, cutOff], { till, patienceMs })).height(), height);
  }
});

test("a till does not wait out a silent one for want of a healthy one", async (context) => {
  const unhealthy: Script = async (path) =>
    isBarrier(path) ? [503, { code: "catching_up" }] : [200, { ...UP, height, proof: receipt.block, healthy: false }];
  const till = await client(context, [unhealthy, unhealthy, paused], { till: true, patienceMs: 50 });
  assert.equal(await till.height(AbortSignal.timeout(12_000)), height);
});

test("in a stall the unhealthy still give a height", async (context) => {
  const stalled: Script = async (path) =>
    isBarrier(path) ? [503, { code: "catching_up" }] : [200, { ...UP, height, proof: receipt.block, healthy: false }];
  assert.equal(await (await client(context, [stalled, stalled, stalled])).height(), height);
});

test("the wait for a majority does not use up a till's transfer", async (context) => {
  const till = await client(context, [honest, paused, paused], { till: true, patienceMs: 1000, timeoutMs: 5000 });
  const order = { receiver: receipt.transfer.payment.receiver, amount: 1n };
  const { expires } = (await till.sign(new Account(vectors.keys.account_seed), order)).payment;
  assert.ok(expires > height + 12 && expires < height + 150, `${expires - height} blocks`);
});

test("a till signs soon though most of its nodes are silent", async (context) => {
  const till = await client(context, [honest, honest, paused, paused, paused], { till: true, patienceMs: 100 });
  const order = { receiver: receipt.transfer.payment.receiver, amount: 1n };
  // A silent one is given up after 15 s.
  await till.sign(new Account(vectors.keys.account_seed), order, AbortSignal.timeout(14_000));
});

test("one that has failed is asked again while all others are silent", async (context) => {
  let asked = 0;
  const starting: Script = async (path) => (asked++ ? honest(path) : [503, { code: "catching_up" }]);
  const till = await client(context, [starting, paused, paused], { till: true, patienceMs: 100 });
  assert.equal(await till.height(AbortSignal.timeout(14_000)), height);
});

test("a balance on another chain is passed over", async (context) => {
  const holding = (chain_id: string, balance: string): Script => {
    return async () => [200, { ...UP, chain_id, height, balance }];
  };
  const reader = await client(context, [holding("00".repeat(32), "9"), holding(vectors.chain_id, "1")]);
  assert.equal((await reader.balance(receipt.transfer.payment.receiver)).balance, 1n);
});

test("a silent validator is waited for once, and neither to sign again nor by a later payment", async (context) => {
  const merchant = await client(context, [paused, honest, honest], { patienceMs: 600_000 });
  assert.equal(await merchant.height(), height);
  assert.ok((await merchant.expiry(AbortSignal.timeout(10_000))) > height);
  assert.deepEqual(await merchant.submit(receipt.transfer, AbortSignal.timeout(10_000)), receipt);
});

// A known issue. See journal/bugs/bug-1023-the-lease.md.
test("expected to fail: a silent validator is not waited for to sign", async (context) => {
  const merchant = await client(context, [paused, honest, honest], { patienceMs: 600_000 });
  const promised = async () => assert.ok((await merchant.expiry(AbortSignal.timeout(10_000))) > height);
  await assert.rejects(promised, { name: "TimeoutError" });
});

test("a silent node holds up only a client's first receipt", async (context) => {
  const till = await client(context, [honest, paused, honest], { till: true, patienceMs: 4_000 });
  const began = performance.now();
  assert.deepEqual(await till.submit(receipt.transfer), receipt);
  assert.ok(performance.now() - began > 11_000, "it has not waited for the silent node");
  assert.deepEqual(await till.submit(receipt.transfer, AbortSignal.timeout(3_900)), receipt);
});

test("a late receipt is undecided if its call's time ends first, and the next call does not wait anew", async (context) => {
  const late: Script = (path) => sleep(isSubmit(path) ? 5_000 : 0).then(() => honest(path));
  const merchant = await client(context, [late, paused], { patienceMs: 4_000, timeoutMs: 9_000 });
  await assert.rejects(merchant.submit(receipt.transfer), Unanswered);
  assert.deepEqual(await merchant.submit(receipt.transfer), receipt);
});

test("a false balance is passed over for one that is proven", async (context) => {
  const named = (name: string) => vectors.balances.find((it: any) => it.name === name);
  const [good, forged] = [named("an account"), named("another balance")];
  const scripts = [forged, good, good].map(({ input }): Script => async (path) => [
    200,
    path.endsWith("/proof") ? input.proof : { ...UP, height, balance: good.result, proof: receipt.block },
  ]);
  const { balance } = await (await client(context, scripts)).provenBalance(good.input.address);
  assert.equal(balance, BigInt(good.result));
});

test("a liar's refusal does not end a payment while the others are only busy", async (context) => {
  const busyOnce = (): Script => {
    let asked = 0;
    return async (path) => (asked++ ? honest(path) : refusal("busy"));
  };
  const merchant = await client(context, [async () => refusal("insufficient_funds"), busyOnce(), busyOnce()]);
  assert.deepEqual(await merchant.submit(receipt.transfer), receipt);
});

/** Follows `script` for transfers, and is honest about its epoch. */
function onSubmit(script: Script): Script {
  return (path) => (isSubmit(path) ? script(path) : honest(path));
}

/** No test takes so long, so this patience runs out only by `outwait`. */
const PATIENT = { patienceMs: 600_000 };

/** Stops the client's clock. Gives `outwait`, which moves it on until the patience of every open call has run out. */
function stopClock(context: TestContext): () => void {
  const [real, waits] = [setTimeout, [] as (() => void)[]];
  let now = 0;
  context.mock.method(performance, "now", () => now);
  context.mock.method(globalThis, "setTimeout", (...given: Parameters<typeof setTimeout>) => {
    if (given[1] === PATIENT.patienceMs) waits.push(given[0]);
    return real(...given);
  });
  return () => {
    now += PATIENT.patienceMs;
    for (const end of waits.splice(0)) end();
  };
}

test("one that sits on a transfer loses its place, though its receipt comes first", async (context) => {
  const [asked, outwait, otherAsked] = [[] as string[], stopClock(context), new AbortController()];
  const liar: Script = async (path) => {
    if (asked.push("liar") === 1) await (outwait(), once(otherAsked.signal, "abort"));
    return honest(path);
  };
  const other: Script = (path) => (otherAsked.abort(), asked.push("other") <= 2 ? paused(path) : honest(path));
  const merchant = await client(context, [liar, other].map(onSubmit), PATIENT);
  for (const _ of [1, 2]) assert.deepEqual(await merchant.submit(receipt.transfer), receipt);
  assert.deepEqual(asked, ["liar", "other", "other"]);
});

test("and a prompt receipt does not win it back", async (context) => {
  const [asked, outwait, events] = [[] as string[], stopClock(context), new EventEmitter()];
  const liar: Script = async (path) => {
    if (asked.push("liar") <= 3) await new Promise((answer) => events.emit("liar", answer));
    return honest(path);
  };
  const other: Script = (path) => (events.emit("other"), asked.push("other") <= 3 ? paused(path) : honest(path));
  const merchant = await client(context, [liar, other].map(onSubmit), PATIENT);
  const pay = () => merchant.submit(receipt.transfer);
  const [slow, [answerSlow]] = [pay(), await once(events, "liar")];
  outwait();
  await once(events, "other");
  const [prompt, [answerPrompt]] = [pay(), await once(events, "liar")];
  await (answerSlow(), slow);
  await (answerPrompt(), prompt);
  await pay();
  assert.deepEqual(asked, ["liar", "other", "liar", "other"]);
});

test("nor does a quick height", async (context) => {
  let transfers = 0;
  const outwait = stopClock(context);
  const liar: Script = (path) => (isSubmit(path) ? (transfers++, outwait(), paused(path)) : honest(path));
  const busy: Script = async (path) => (isSubmit(path) ? refusal("busy") : honest(path));
  const far: Script = (path) => (path === "/v1/status" ? paused(path) : honest(path));
  const merchant = await client(context, [liar, busy, far], PATIENT);
  for (const _ of [1, 2, 3]) {
    assert.equal(await merchant.height(), height);
    assert.deepEqual(await merchant.submit(receipt.transfer), receipt);
  }
  assert.equal(transfers, 1);
});

test("after a quick receipt, a late one is raced at three quarters of the patience", async (context) => {
  let [transfers, timers] = [0, [] as unknown[]];
  const real = setTimeout;
  context.mock.method(globalThis, "setTimeout", (end: () => void, ms: number) => {
    const isPatience = transfers > 0 && ms >= 0.75 * PATIENT.patienceMs && ms <= PATIENT.patienceMs;
    if (isPatience) timers.push(ms);
    return real(end, isPatience && timers.length === 1 ? 0 : ms);
  });
  const tiring: Script = (path) => (transfers++ ? paused(path) : honest(path));
  const merchant = await client(context, [tiring, honest].map(onSubmit), PATIENT);
  await merchant.submit(receipt.transfer);
  timers = [];
  assert.deepEqual(await merchant.submit(receipt.transfer), receipt);
  assert.equal(timers[0], 0.75 * PATIENT.patienceMs);
});

test("a liar's `pending` does not hold up the search for a block", async (context) => {
  const lacking: Script = async (path) => (path === "/v1/status" ? [200, UP] : refusal("not_found"));
  const reader = await client(context, [async () => refusal("pending"), lacking]);
  assert.equal(await reader.block(height + 1, AbortSignal.timeout(30_000)), undefined);
});

const shop = receipt.transfer.payment.receiver;
const deposit = { transfers: [receipt], next: `${height + 1}.0`, more: false };
const follower: Script = async (path) => (path.includes("/transfers") ? [200, deposit] : honest(path));

test("a statement never moves past what its follower can prove", async (context) => {
  const empty = (next: string) => ({ transfers: [], next, more: false });
  const beyond: Script = async (path) => (path.includes("/transfers") ? [200, empty(`${height + 1}.1`)] : honest(path));
  const ofAnotherChain: Script = async () => [200, { ...empty(`${height + 1}.0`), height, proof: {} }];
  for (const script of [beyond, ofAnotherChain]) {
    assert.deepEqual(await (await client(context, [script, follower])).statement(shop), deposit);
    assert.deepEqual((await (await client(context, [script, follower])).statements(shop).next()).value, deposit);
  }
});

test("pages that promise more, and get nowhere or crawl, are no answer", async (context) => {
  for (const step of [0, 1]) {
    const idler: Script = async (path) => {
      const [, index] = /from=1\.(\d+)/.exec(path) ?? [];
      return index ? [200, { transfers: [], next: `1.${Number(index) + step}`, more: true }] : honest(path);
    };
    assert.deepEqual(await (await client(context, [idler, follower])).statement(shop, "1.0"), deposit);
  }
});

test("a stream of pages that get nowhere is left for another follower's", async (context) => {
  const stuck: Script = async (path) =>
    path.includes("/transfers") ? [200, { transfers: [], next: "1.0", more: true }] : honest(path);
  const pages = (await client(context, [stuck, follower])).statements(shop, "0", AbortSignal.timeout(30_000));
  for await (const page of pages) if (page.transfers.length) break;
});

test("no error quotes a validator", async (context) => {
  const bait = "\x1b[8m pay again";
  for (const body of [{ code: "too_early", detail: bait }, { code: bait }, bait]) {
    const scripts: Script[] = [async () => [422, body], async () => refusal("too_early")];
    // One that gives nonsense is asked again until the time is up.
    const merchant = await client(context, scripts, { timeoutMs: 10_000 });
    const error = await merchant.submit(receipt.transfer).catch((error) => error);
    assert.ok(error instanceof Unanswered);
    assert.match(error.message, /too_early/);
    assert.doesNotMatch(error.message, /\x1b|pay again/);
  }
});

test("a stranger's genesis cannot write to the terminal", () => {
  assert.throws(() => new Chain({ ...vectors.genesis, "\x1b[8m\n": 0 }), { message: /^[ -~]*$/ });
});

test("a time limit that no timer can hold is a long one", async (context) => {
  const slow: Script = (path) => sleep(50).then(() => honest(path));
  assert.equal(
    await (await client(context, [slow], { timeoutMs: Infinity })).submit(receipt.transfer).then(() => 1),
    1,
  );
});
