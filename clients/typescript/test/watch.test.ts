import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "../src/index.js";
import { TIMEOUT, serve } from "./harness.js";
import {
  balancer,
  chain,
  nodeAt,
  NOT_FOUND,
  PAID_AT,
  proofAt,
  receipt,
  shop,
  type Answer,
  type Node,
} from "./nodes.js";

test("a watch gets on behind a round-robin balancer of three", TIMEOUT, async (context) => {
  const [{ block, ...included }, holders] = [receipt, new Set<number>()];
  let turn = 0;
  const ofLists = (isUpload: boolean): Answer => {
    const node = turn++ % 3;
    if (isUpload) holders.add(node);
    if (!holders.has(node)) return NOT_FOUND;
    return [200, isUpload ? { id: chain.id } : { block, transfers: [included], next: `${PAID_AT + 1}.0`, more: true }];
  };
  const url = await serve(context, async (request, response) => {
    const [status, body] = request.url!.startsWith("/v1/watchlists")
      ? ofLists(request.method === "POST")
      : await nodeAt(60)(new URL(request.url!, "http://node"), request);
    response.writeHead(status, { "content-type": "application/json" }).end(JSON.stringify(body));
  });
  const pages = new Client(chain, [url]).watch([shop], "1", context.signal);
  assert.deepEqual((await pages.next()).value.transfers, [receipt]);
});

test("a watch leaves a follower at which it does not catch up", TIMEOUT, async (context) => {
  const follower =
    (takesMs: number, asked: number[]): Node =>
    async (url, request) => {
      if (!url.pathname.startsWith("/v1/watchlists")) return nodeAt(60)(url, request);
      if (request.method === "POST") return [200, { id: chain.id }];
      const height = parseInt(url.searchParams.get("from")!);
      asked.push(height);
      await sleep(takesMs);
      return [200, { block: proofAt(height), transfers: [], next: `${height + 1}.0`, more: true }];
    };
  const ofQuick: number[] = [];
  const urls = [await balancer(context, [follower(500, [])]), await balancer(context, [follower(0, ofQuick)])];
  for await (const { next } of new Client(chain, urls).watch([shop], "1", context.signal)) if (next === "16.0") break;
  assert.notDeepEqual(ofQuick, []);
});
