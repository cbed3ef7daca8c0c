// A service has 1,024 files by default, and needs some of them for itself.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "../src/index.js";
import { TIMEOUT } from "./harness.js";
import { balancer, chain, nodeAt, payer, receipt, shop, transfer, type Node } from "./nodes.js";

const order = { receiver: shop, amount: 1n };
const times = <T>(count: number, call: () => T) => Array.from({ length: count }, call);

/** Three nodes that hold the requests which `isHeld` picks, until they are let go. */
async function stalled(context: TestContext, isHeld: (path: string) => boolean) {
  let letGo = () => {};
  const [stall, asked] = [new Promise<void>((resolve) => (letGo = resolve)), [] as string[]];
  const node: Node = async (url, request) => {
    asked.push(url.pathname);
    if (isHeld(url.pathname)) await stall;
    return nodeAt(60)(url, request);
  };
  const urls = await Promise.all(times(3, () => balancer(context, [node])));
  const count = (path: string) => asked.filter((it) => it === path).length;
  /** Waits until so many have come, and then for any that might follow. */
  async function settled(path: string, least: number): Promise<number> {
    while (count(path) < least) await sleep(10);
    await sleep(500);
    return count(path);
  }
  return { urls, letGo, count, settled };
}

test(
  "payments that wait in a stall hold a bounded number of connections, and no read waits behind them",
  TIMEOUT,
  async (context) => {
    const { urls, letGo, settled } = await stalled(context, (path) => path === "/v1/transfers");
    const client = new Client(chain, urls, { patienceMs: 50 });
    const payments = Promise.all(times(500, () => client.submit(transfer)));
    assert.equal(await settled("/v1/transfers", 384), 384);
    assert.equal((await client.balance(shop)).balance, 250n);
    letGo();
    for (const paid of await payments) assert.deepEqual(paid, receipt);
  },
);

test("the URL that gets the transfers is not held to an equal share of the turns", TIMEOUT, async (context) => {
  let [arrived, letGo] = [0, () => {}];
  const block = new Promise<void>((resolve) => (letGo = resolve));
  const node: Node = async (url, request) => {
    if (url.pathname === "/v1/transfers") {
      if (++arrived === 20) letGo();
      await block;
    }
    return nodeAt(60)(url, request);
  };
  // Among so many URLs the first has the least share.
  const client = new Client(chain, await Promise.all(times(48, () => balancer(context, [node]))), {
    patienceMs: 60_000,
  });
  const payments = times(20, () => client.submit(transfer, AbortSignal.timeout(12_000)).catch(() => {}));
  await Promise.race([block, Promise.all(payments)]);
  assert.ok(arrived >= 20, `only ${arrived} have left`);
  await Promise.all(payments);
});

test(
  "reads that wait hold a bounded number of connections, and those in line can be given up",
  TIMEOUT,
  async (context) => {
    const path = `/v1/accounts/${shop}`;
    const { urls, letGo, settled } = await stalled(context, (it) => it === path);
    const [client, end] = [new Client(chain, urls, { patienceMs: 60_000 }), new AbortController()];
    const reads = Promise.allSettled(times(100, () => client.balanceSince(shop, 1, end.signal)));
    assert.equal(await settled(path, 32), 32);
    end.abort();
    for (const { status } of await reads) assert.equal(status, "rejected");
    letGo();
    assert.equal((await client.balanceSince(shop, 1)).balance, 250n);
  },
);

test("payments that are signed together share one question for the height", async (context) => {
  const { urls, count } = await stalled(context, () => false);
  const client = new Client(chain, urls, { patienceMs: 60_000 });
  await Promise.all(times(100, () => client.sign(payer, order)));
  // Each slot that the calls take to begin brings another.
  assert.ok(count("/v1/status") <= 20 * urls.length, `${count("/v1/status")} requests`);
});

test("one who gives up a shared question does not end it for the others", TIMEOUT, async (context) => {
  const { urls, letGo, settled } = await stalled(context, (path) => path === "/v1/status");
  const [client, end] = [new Client(chain, urls, { patienceMs: 60_000 }), new AbortController()];
  const [first, second] = [client.sign(payer, order, end.signal), client.sign(payer, order)];
  await settled("/v1/status", 3);
  end.abort(new Error("gone"));
  await assert.rejects(first, /gone/);
  letGo();
  assert.ok((await second).payment.expires > 60);
});
