import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "../src/index.js";
import { TIMEOUT, serve } from "./harness.js";
import { chain, nodeAt, NOT_FOUND, PAID_AT, receipt, shop, type Answer } from "./nodes.js";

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
