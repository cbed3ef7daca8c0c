// A client that knows only the genesis, among nodes that have changed their committee, and keys that have retired.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { ANY_TRANSFER, Chain, Client, extendChain, readEpochs, verifyReceipt, type Options } from "../src/index.js";
import { readVectors } from "./harness.js";
import { balancer, DATE_MS, nodeAt, PAID_AT, receipt, shop, UP, type Node } from "./nodes.js";
import { fastFinal } from "./secrets.js";

const vectors = await readVectors();
const fresh = () => new Chain(vectors.genesis, vectors.chain_id);
const proofs = vectors.epochs.slice(1).map((it: any) => it.proof);
const rival = vectors.epoch_changes.find((it: any) => it.error === "Rival").input.proof;
const trustedHash: string = vectors.epochs.at(-1).hash;

/** A node in the epoch that `changes` lead to. It gives them one to a page. */
function nodeAfter(changes: any[]): Node {
  const chain = fresh();
  for (const change of changes) extendChain(chain, change);
  const { number, hash, firstHeight: height } = chain.epochs.at(-1)!;
  const header = { ...vectors.blocks[0].header, slot: number * 1e10 + 1, height };
  const proof = { header, descendants: [], finality: fastFinal(chain, chain.blockId(header)) };
  return ({ pathname, searchParams }) => {
    const from = Number(searchParams.get("from"));
    if (pathname !== "/v1/epochs") return [200, { ...UP, height, epoch: number, epoch_hash: hash, proof }];
    if (searchParams.size > 1) return [400, { code: "malformed" }];
    return [200, { proofs: changes.slice(from - 1, from), more: from < changes.length }];
  };
}
const [honest, height] = [nodeAfter(proofs), vectors.epochs.at(-1).first_height];
const forked = nodeAfter([...proofs.slice(0, rival.change.epoch - 1), rival]);

/** A client whose calls end with the first failure of a node. */
async function strict(context: TestContext, nodes: Node[], options: Options = {}) {
  const end = new AbortController();
  const onFailure = (_: string, failure: Error) => end.abort(failure);
  return [new Client(fresh(), [await balancer(context, nodes)], { ...options, onFailure }), end.signal] as const;
}

test("a client fetches the epochs that a proof needs, and hands them over to be kept", async (context) => {
  const kept = fresh();
  const [client, signal] = await strict(context, [honest], { onEpoch: (file, hash) => readEpochs(kept, file, hash) });
  assert.equal((await client.slot(proofs.length * 1e10 + 1, signal))?.status, "final");
  assert.equal(kept.epochs.at(-1)!.hash, trustedHash);
});

test("a change of an unknown kind says to upgrade, and hides no earlier one", async (context) => {
  const later = structuredClone(proofs[1]);
  later.change.approved.proposal.changes.push({ lend_stake: 1 });
  const node: Node = (url, request) =>
    url.pathname === "/v1/epochs" ? [200, { proofs: [proofs[0], later], more: false }] : honest(url, request);
  const [client, signal] = await strict(context, [node]);
  await assert.rejects(client.height(signal), /NewProtocol.*upgrade this client/);
  assert.equal(client.chain.epochs.length, 2);
});

test("with a trusted hash, retired keys give no height, no balance and no epoch", async (context) => {
  const founders: Node = (url, request) => (url.pathname === "/v1/epochs" ? honest : nodeAt(PAID_AT))(url, request);
  for (const [node, words] of [
    [founders, /catching_up/],
    [forked, /Untrusted/],
  ] as const) {
    const [client, signal] = await strict(context, [node], { trustedHash });
    await assert.rejects(client.height(signal), words);
    assert.equal(client.chain.epochs.length, node === forked ? 1 : vectors.epochs.length);
    const [other, otherSignal] = await strict(context, [node], { trustedHash });
    await assert.rejects(other.balance(shop, otherSignal), words);
  }
});

test("after a proven rival a client believes nobody", async (context) => {
  const [nodes, heard, end] = [[honest], [] as string[], new AbortController()];
  const onFailure = (_: string, { message }: Error) => ((nodes[0] = honest), heard.push(message) > 1 && end.abort());
  const client = new Client(fresh(), [await balancer(context, nodes)], { onFailure });
  assert.equal(await client.height(), height);
  nodes[0] = forked;
  await assert.rejects(client.height(end.signal));
  for (const message of heard) assert.match(message, /^Rival/);
});

/** A client that knows only the genesis, and hears `liar` before an honest node. */
async function outrun(context: TestContext, liar: Node) {
  const slow: Node = (url, request) => setTimeout(100).then(() => honest(url, request));
  const urls = [await balancer(context, [liar]), await balancer(context, [slow])];
  return new Client(fresh(), urls, { patienceMs: 9_000 });
}

test("retired keys give no height and no slot by being quicker than an honest node", async (context) => {
  const founders = nodeAt(height + 1_000);
  assert.equal(await (await outrun(context, founders)).height(), height);
  assert.equal((await (await outrun(context, founders)).slot(height + 1))?.status, "skipped");
  await assert.rejects((await outrun(context, forked)).height(), /Rival/);
});

test("a node with an empty disk gives the epochs of its proof, though it cannot say that they are all", async (context) => {
  const node: Node = (url, request) => {
    if (url.pathname !== "/v1/epochs") return honest(url, request);
    return url.searchParams.get("from") === "1" ? [200, { proofs, more: true }] : [503, { code: "catching_up" }];
  };
  const [client, signal] = await strict(context, [node]);
  assert.equal((await client.slot(proofs.length * 1e10 + 1, signal))?.status, "final");
});

test("a node that is behind or cut off makes no majority with retired keys", async (context) => {
  const slow: Node = (url, request) => setTimeout(300).then(() => honest(url, request));
  const nodes = [nodeAt(height + 1_000), nodeAt(1, false), slow];
  const urls = await Promise.all(nodes.map((node) => balancer(context, [node])));
  const client = new Client(fresh(), urls, { patienceMs: 60_000 });
  assert.equal((await client.slot(height + 1))?.status, "skipped");
});

test("a payee refuses a receipt from before its invoice", () => {
  verifyReceipt(fresh(), receipt, ANY_TRANSFER, PAID_AT);
  assert.throws(() => verifyReceipt(fresh(), receipt, ANY_TRANSFER, PAID_AT + 1), /before height/);
});

test("a proof of an earlier epoch does not move the kept hash back", async (context) => {
  const [chain, kept] = [fresh(), [] as string[]];
  for (const proof of proofs) extendChain(chain, proof);
  const url = await balancer(context, [nodeAfter(proofs.slice(0, 1))]);
  const client = new Client(chain, [url], { trustedHash, onEpoch: (_, hash) => kept.push(hash) });
  assert.equal((await client.slot(1e10 + 1))?.status, "final");
  assert.deepEqual(kept, []);
});

test("no fee is quoted by the epochs of a node that is far behind another at its URL", async (context) => {
  const mixed: Node = (url, request) =>
    url.pathname === "/v1/status" ? [200, { ...UP, height: 3, unix_ms: 0 }] : nodeAt(1_100)(url, request);
  for (const nowMs of [DATE_MS, 2 * DATE_MS]) {
    context.mock.method(Date, "now", () => nowMs);
    const [client, signal] = await strict(context, [mixed]);
    await assert.rejects(client.fee(signal), { code: "catching_up" });
    context.mock.restoreAll();
  }
  assert.equal(await (await strict(context, [nodeAt(1_100)]))[0].fee(), 0n);
});

test("no fee is quoted while a change that a status tells of has not come", async (context) => {
  const mixed: Node = (url, request) => {
    if (url.pathname === "/v1/epochs") return [200, { proofs: [], more: false }];
    return url.pathname === "/v1/status"
      ? [200, { ...UP, height: 1_100, boundary_height: 1_152 }]
      : nodeAt(1_100)(url, request);
  };
  const [client, signal] = await strict(context, [mixed]);
  await assert.rejects(client.fee(signal), { code: "catching_up" });
});

const busy: Node = () => [429, { code: "busy" }];
const besideForger = (context: TestContext, other: () => Node) =>
  Promise.all([nodeAt(PAID_AT), other(), other()].map((node) => balancer(context, [node])));
const atFirst =
  (times: number, first: Node, later: Node): Node =>
  (url, request) =>
    (times-- > 0 ? first : later)(url, request);

test("a node that is busy for a moment still shows that keys have retired", async (context) => {
  const [end, urls] = [new AbortController(), await besideForger(context, () => atFirst(2, busy, honest))];
  const client = new Client(fresh(), urls, { patienceMs: 60_000, onFailure: () => end.abort() });
  await client.slot(PAID_AT, end.signal).catch(() => {});
  assert.equal(client.chain.epochs.length, vectors.epochs.length);
});

test("a second client of one chain does not move the kept hash back", async (context) => {
  const [chain, kept] = [fresh(), [] as string[]];
  const of = async (node: Node) =>
    new Client(chain, [await balancer(context, [node])], { onEpoch: (_, hash) => kept.push(hash) });
  const [till, office] = [await of(honest), await of(nodeAfter(proofs.slice(0, 1)))];
  await till.height();
  assert.equal((await office.slot(1e10 + 1))?.status, "final");
  assert.deepEqual(kept, [trustedHash]);
});
