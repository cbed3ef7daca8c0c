// Every call ends, in bounded memory, whatever a node or a proxy sends.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { gzipSync } from "node:zlib";
import { mostBytesAt, parse } from "../src/answers.js";
import { Api } from "../src/http.js";
import { Client, Unanswered } from "../src/index.js";
import { openPage, serve, TIMEOUT } from "./harness.js";
import { balancer, chain, nodeAt, PAID_AT, payer, receipt, shop, transfer, type Node } from "./nodes.js";
import { fastFinal } from "./secrets.js";

const ZERO = "00".repeat(32);
const HUNG = { timeout: 60_000 };
const JSON_TYPE = { "content-type": "application/json", "access-control-allow-origin": "*" };
const BAD_GZIP = Buffer.concat([Buffer.from([0x1f, 0x8b, 8]), Buffer.alloc(200, 0xff)]);
const TOO_LONG = { check: "Malformed", message: /too long/ };

/** It sends the head and the body apart, as a proxy does that does not buffer. */
const zipped = (context: TestContext, body: Buffer) =>
  serve(context, (_, response) => {
    response.writeHead(200, { ...JSON_TYPE, "content-encoding": "gzip" }).flushHeaders();
    setTimeout(() => response.end(body), 10);
  });
const padded = (context: TestContext, filling: string, times: number) =>
  zipped(context, gzipSync(`{"height":1,"padding":[${filling.repeat(times)}0]}`));

test("a node whose answers cannot be unpacked holds up no call", HUNG, async (context) => {
  const honest = () => balancer(context, [(url, request) => sleep(50).then(() => nodeAt(60)(url, request))]);
  const client = new Client(chain, [await honest(), await honest(), await zipped(context, BAD_GZIP)], {
    patienceMs: 300,
  });
  assert.ok((await client.sign(payer, { receiver: shop, amount: 1n })).payment.expires > 60);
  assert.deepEqual(await client.submit(transfer), receipt);
  assert.equal(await client.height(), 60);
});

test("a fetch or a body that disregards its signal ends no call late", HUNG, async (context) => {
  const deaf = [() => new Promise(() => {}), async () => new Response(new ReadableStream(), { headers: JSON_TYPE })];
  for (const fetch of deaf) {
    context.mock.method(globalThis, "fetch", fetch);
    const client = new Client(chain, ["http://127.0.0.1:1", "http://127.0.0.1:2"], { timeoutMs: 200 });
    for (const call of [() => client.fee(), () => client.provenBalance(shop), () => client.submit(transfer)])
      await assert.rejects(call(), Unanswered);
    const end = new AbortController();
    setTimeout(() => end.abort(), 50);
    await assert.rejects(new Api("http://127.0.0.1:1", end.signal).bytes("/v1/snapshots/1/0", 9), {
      name: "AbortError",
    });
    context.mock.restoreAll();
  }
});

test("an answer that is longer than its route allows is refused", HUNG, async (context) => {
  const api = new Api(await padded(context, " ", 5 << 20));
  const id = "ab".repeat(32);
  const short = ["status", "barrier?nonce=1", `accounts/${shop}`, `transfers/${id}`, "blocks/1?transfers=false"];
  for (const route of short) await assert.rejects(api.request(`/v1/${route}`), TOO_LONG, route);
  const long = [
    "blocks/1?descendants=128",
    `accounts/${shop}/transfers`,
    `watchlists/${id}/transfers`,
    "epochs?from=1",
  ];
  for (const route of long) assert.equal((await api.request(`/v1/${route}`)).height, 1, route);
});

test(
  "an answer of tiny values is refused before it is parsed, also where a long one may come",
  HUNG,
  async (context) => {
    const api = new Api(await padded(context, "{},", 3_000_000));
    await assert.rejects(api.request("/v1/blocks/1?descendants=128"), TOO_LONG);
  },
);

test("the largest block and the longest page of headers are within their limits", () => {
  const half = { payment: { ...transfer.payment, nonce: 1 }, signature: transfer.signature };
  const answers = {
    "/v1/blocks/1?descendants=128": { proof: receipt.block, transfers: Array(100_000).fill(half) },
    "/v1/blocks/1?transfers=false&descendants=4096": { descendants: Array(4097).fill(receipt.block.header) },
  };
  for (const [path, answer] of Object.entries(answers)) {
    const line = JSON.stringify(answer);
    assert.ok(line.length < mostBytesAt(path), path);
    parse(line, mostBytesAt(path));
  }
});

test("lines that come all at once keep no timer waiting", HUNG, async (context) => {
  const end = new AbortController();
  let read = 0;
  const reading = async () => {
    for await (const _ of new Api(await zipped(context, gzipSync("{}\n".repeat(1000))), end.signal).stream(
      "/v1/blocks",
    )) {
      if (!read++) setTimeout(() => end.abort());
      // As long as a pairing takes.
      for (const until = performance.now() + 10; performance.now() < until;);
    }
  };
  await assert.rejects(reading(), { name: "AbortError" });
  assert.ok(read < 10, `${read} lines were read`);
});

test(
  "in a browser, a call to nodes that send junk, padding or nothing ends by its timeout",
  TIMEOUT,
  async (context) => {
    const stalling = serve(context, (_, response) => void response.writeHead(200, JSON_TYPE).write(" "));
    const urls = await Promise.all([zipped(context, BAD_GZIP), padded(context, "{},", 15_000_000), stalling]);
    const [genesis, page] = [JSON.stringify(chain.genesis), await openPage(context)];
    const name = await page.evaluate(`import("/dist/src/index.js").then(({ Chain, Client }) =>
    new Client(new Chain(${genesis}, "${chain.id}"), ${JSON.stringify(urls)}, { timeoutMs: 2000 })
      .fee().catch((error) => error.name))`);
    assert.equal(name, "Unanswered");
  },
);

test("a lookup at nodes that need the expiry ends at once, and says so", HUNG, async (context) => {
  const dropping: Node = (url, request) =>
    url.pathname.includes("transfers") ? [400, { code: "expiry_needed" }] : nodeAt(60)(url, request);
  const client = new Client(chain, [await balancer(context, [dropping])]);
  await assert.rejects(client.receipt("ab".repeat(32), context.signal), /give \{ id, expires \}/);
});

for (const [conduct, answer] of Object.entries<ReturnType<Node>>({
  "lacks the blocks of its life": [503, { code: "unavailable" }],
  "calls it pending for ever": [202, { status: "pending" }],
})) {
  test(`an old unpaid transfer is proven expired at a node that ${conduct}`, HUNG, async (context) => {
    const unpaid = chain.sign(payer, { ...transfer.payment, amount: 7, expires: 1 });
    const empty = { ...receipt.block.header, slot: 1, height: 1, transfers: 0, root: ZERO, register: ZERO };
    const proof = { header: empty, descendants: [], finality: fastFinal(chain, chain.blockId(empty)) };
    const node: Node = (url, request) => {
      if (request.method === "POST") return answer;
      if (url.pathname.endsWith("excerpts")) return [200, { header: empty, index: 0, page: [], next: null, path: [] }];
      return url.pathname === "/v1/blocks" ? [200, { proof }] : nodeAt(PAID_AT)(url, request);
    };
    const client = new Client(chain, [await balancer(context, [node])], { patienceMs: 300 });
    await assert.rejects(client.submit(unpaid, context.signal), { name: "Expired" });
  });
}
