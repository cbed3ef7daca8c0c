// A call has one timeout for all its steps, and a stream has none.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Deadline } from "../src/deadline.js";
import { Client, Unanswered } from "../src/index.js";
import { writeRequest } from "../src/request.js";
import { chain, nodeAt, payer, shop, type Answer } from "./nodes.js";
import { VirtualTime } from "./virtual-time.js";

const requestTo = (expires: number) =>
  writeRequest({ receiver: shop, amount: "1", expires, reference: "ab".repeat(16), chain: chain.id });

test("in a stall, paying a request takes one timeout in all", async (context) => {
  const time: VirtualTime = new VirtualTime(context, async (url): Promise<Answer> => {
    if (url.pathname === "/v1/transfers" || url.pathname === "/v1/barrier") return new Promise(() => {});
    return nodeAt(60, false)(url, undefined!);
  });
  const client = new Client(chain, ["http://node:1", "http://node:2"], { timeoutMs: 20_000 });
  await assert.rejects(time.run(client.payRequest(payer, requestTo(100))), Unanswered);
  assert.equal(time.nowMs, 20_000);
});

test("a request is not called too far ahead by the height of a node that is cut off", async (context) => {
  const uri = requestTo(60 + 2 * chain.genesis.parameters.replay_window);
  const time = new VirtualTime(context, async (url) => nodeAt(60, url.hostname === "current")(url, undefined!));
  const payAt = (url: string) => time.run(new Client(chain, [url]).payRequest(payer, uri));
  await assert.rejects(payAt("http://cut-off"), Unanswered);
  await assert.rejects(payAt("http://current"), { check: "FarExpiry" });
});

test("a wait without limit outlasts the longest timer", async (context) => {
  const time = new VirtualTime(context, () => Promise.reject());
  const [endless, long] = [new Deadline(Infinity), new Deadline(2 ** 32)];
  await time.run(time.sleep(2 ** 32 - 1));
  assert.equal(long.signal.aborted, false);
  await time.run(time.sleep(2 ** 33));
  assert.deepEqual([endless.signal.aborted, long.signal.aborted], [false, true]);
});
