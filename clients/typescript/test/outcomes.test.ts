// What a call says when it gives no answer, and when it says so.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";
import { inspect } from "node:util";
import { Client, type Unanswered } from "../src/index.js";
import { serve } from "./harness.js";
import { balancer, chain, frozen, nodeAt, PAID_AT, payer, receipt, shop, transfer } from "./nodes.js";
import type { Answer, Node } from "./nodes.js";

const ORDER = { receiver: shop, amount: 1n };
const never = new Promise<never>(() => {});

test("each declined transfer of a batch has its own reason", async (context) => {
  const codes = ["insufficient_funds", "below_least_balance", "too_early"];
  const lines = codes.map((code, place) => `${JSON.stringify({ type: "rejected", line: place + 1, code })}\n`);
  const url = await serve(context, (_, response) =>
    response.setHeader("content-type", "application/x-ndjson").end(lines.join("")),
  );
  const transfers = [1, 2, 3].map((amount) => chain.sign(payer, { ...transfer.payment, amount }));
  const heard = [];
  for await (const { error } of new Client(chain, [url]).submitMany(transfers))
    heard.push(...codes.filter((code) => (error as Unanswered).heard(code)));
  assert.deepEqual(heard, codes);
});

test("no failure shows a node's own words, as a field's name or as a code", async (context) => {
  const bait = "expired_sign_a_new_one";
  const padded = { ...receipt, transfer: { ...transfer, payment: { ...transfer.payment, [bait]: 1 } } };
  for (const answer of [
    [200, { status: "final", receipt: padded }],
    [422, { code: bait }],
  ] as Answer[]) {
    const failed = new AbortController();
    const client = new Client(chain, [await balancer(context, [() => answer])], {
      onFailure: (_, why) => failed.abort(why),
    });
    await assert.rejects(client.submit(transfer, failed.signal), (error) => !inspect(error).includes(bait));
  }
});

test("an abort ends a call whose signer or source is idle", { timeout: 60_000 }, async (context) => {
  const client = new Client(chain, [await balancer(context, [nodeAt(3)])]);
  const [signing, paying] = [new AbortController(), new AbortController()];
  const signer = { address: payer.address, sign: () => (signing.abort("ended"), never) };
  await assert.rejects(client.sign(signer, ORDER, signing.signal), /ended/);
  async function* idle() {
    yield await (paying.abort("ended"), never);
  }
  await assert.rejects(client.submitMany(idle(), paying.signal).next(), /ended/);
});

/** Timers fire in the order of their ends, however busy the machine is. */
test("a call of several steps has one timeout", async (context) => {
  const client = new Client(chain, [await balancer(context, [frozen])], { timeoutMs: 300 });
  const calls: ((signal: AbortSignal) => Promise<unknown>)[] = [
    (signal) => client.height(signal),
    (signal) => client.fee(signal),
    (signal) => client.sign(payer, ORDER, signal),
    (signal) => client.provenBalance(shop, signal),
  ];
  for (const call of calls) {
    const late = new AbortController();
    const outcome = call(late.signal);
    setTimeout(() => late.abort(), 550);
    await assert.rejects(outcome, { name: "Unanswered" });
  }
});

test("one of a crowd that waits for a later block holds up no other", { timeout: 30_000 }, async (context) => {
  const asked = new EventEmitter();
  const follower: Node = (url, request) => {
    if (url.pathname === "/v1/watchlists") return [200, { id: chain.id }];
    if (!url.pathname.startsWith("/v1/watchlists")) return nodeAt(PAID_AT)(url, request);
    if (url.searchParams.get("from") === "900") return (asked.emit("later"), frozen(url, request));
    return [200, { block: receipt.block, transfers: [receipt], next: `${PAID_AT + 1}.0`, more: false }];
  };
  const [client, end] = [new Client(chain, [await balancer(context, [follower])]), new AbortController()];
  context.after(() => end.abort());
  for (let count = 0; count < 40; count++)
    client
      .statements(shop, "900", end.signal)
      .next()
      .catch(() => {});
  await once(asked, "later");
  assert.deepEqual((await client.statements(shop, "1", end.signal).next()).value.transfers, [receipt]);
});
