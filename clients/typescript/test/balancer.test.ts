// One URL that is many honest nodes, and the connections to it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";
import { Client, Invalid } from "../src/index.js";
import { TIMEOUT } from "./harness.js";
import { balancer, chain, dead, frozen, nodeAt, payer, receipt, shop, transfer, type Node } from "./nodes.js";

const OTHERS: Record<string, Node> = { "a block behind": nodeAt(59), "cut off": nodeAt(55, false), dead, frozen };

for (const [name, other] of Object.entries(OTHERS)) {
  test(`a URL whose every second answer is from a node that is ${name} serves, and is not accused`, async (context) => {
    const accused = new AbortController();
    const onFailure = (_: string, failure: Error) => failure instanceof Invalid && accused.abort(failure);
    const client = new Client(chain, [await balancer(context, [nodeAt(60), other])], { patienceMs: 100, onFailure });
    const { signal } = accused;
    assert.ok((await client.sign(payer, { receiver: shop, amount: 1n }, signal)).payment.expires > 200);
    assert.deepEqual(await client.submit(transfer, signal), receipt);
    assert.equal((await client.balance(shop, signal)).balance, 250n);
    assert.deepEqual((await client.statement(shop, "1", signal)).transfers, [receipt]);
    assert.deepEqual((await client.statements(shop, "1", signal).next()).value.transfers, [receipt]);
  });
}

test("statements leave two of a browser's six connections free", TIMEOUT, async (context) => {
  let [open, most] = [0, 0];
  const counting: Node = async (url, request) => {
    if (url.pathname.includes("/transfers")) {
      most = Math.max(most, ++open);
      await sleep(200);
      open--;
    }
    return nodeAt(10)(url, request);
  };
  const url = await balancer(context, [counting]);
  const firstPage = () => new Client(chain, [url], { patienceMs: 60_000 }).statements(shop).next();
  await Promise.all(Array.from({ length: 12 }, firstPage));
  assert.ok(most <= 4, `${most} were open at once`);
});

test("statements of many accounts share the proof of each block, and follow the chain", TIMEOUT, async (context) => {
  let [height, proofs] = [10, 0];
  const counting: Node = (url, request) => (
    (proofs += +url.pathname.includes("/blocks/")),
    nodeAt(height)(url, request)
  );
  const client = new Client(chain, [await balancer(context, [counting])], { patienceMs: 60_000 });
  const streams = Array.from({ length: 10 }, () => client.statements(shop));
  await Promise.all(streams.map((pages) => pages.next()));
  const waiting = Promise.all(streams.map((pages) => pages.next()));
  height = await sleep(1_000, 60);
  for (const { value } of await waiting) assert.deepEqual(value, { transfers: [receipt], next: "61.0", more: false });
  assert.equal(proofs, 2);
});

test("a password in a URL is sent, and neither it nor the path is shown", async (context) => {
  let sent: string | undefined;
  const guard: Node = (_, { headers }) => ((sent = headers.authorization), [422, { code: "too_early" }]);
  const url = `${(await balancer(context, [guard])).replace("//", "//me:secr%C3%A9t%40@")}/secret`;
  const error = await new Client(chain, [url], { timeoutMs: 20_000 }).submit(transfer).catch((error) => error);
  assert.equal(sent, `Basic ${Buffer.from("me:secrét@").toString("base64")}`);
  assert.match(inspect(error), /^(?![^]*secr)[^]*too_early/);
});
