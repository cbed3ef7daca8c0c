// A node that hides a change of the slot's time, and calls a transfer expired that only the longer replay window could hold.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { hexToBytes } from "@noble/hashes/utils.js";
import { hash } from "../src/crypto.js";
import { hashOf } from "../src/epochs.js";
import { Hash, Proposal, type EpochChange, type Header, type Transfer } from "../src/formats.js";
import { Account, Chain, Client, Expired, extendChain, Unanswered } from "../src/index.js";
import { fingerprint, growLevels, historyLeaf, leaf } from "../src/merkle.js";
import { boundaryAfter, firstHeightFor } from "../src/spans.js";
import { atOnce } from "../src/steps.js";
import { readVectors, serve } from "./harness.js";
import { everyone, fastFinal, signAs } from "./secrets.js";

const vectors = await readVectors();
const [ZERO, WINDOW, ANNOUNCED_AT] = ["00".repeat(32), 16, 2];

/** A chain that goes from 400 ms to `slotMs`. The first block of its second epoch holds `paid`, which expires as late as it may. */
function changing(slotMs: number) {
  const genesis = {
    ...vectors.genesis,
    protocol: 3,
    parameters: { ...vectors.genesis.parameters, replay_window: WINDOW },
  };
  const [chain, payer] = [new Chain(genesis), new Account(vectors.keys.account_seed)];
  const boundary = boundaryAfter(chain, chain.epochs[0]!, ANNOUNCED_AT);
  const [paidAt, expires] = [boundary + 1, boundary + Math.floor((WINDOW * 400) / slotMs)];
  const pay = (amount: number) => chain.sign(payer, { ...vectors.transfers[0].transfer.payment, amount, expires });
  const [paid, headers] = [pay(1), [] as Header[]];
  const page = [fingerprint(chain.transferId(paid.payment))];

  function append(fields: Partial<Header> = {}): Header {
    const height = headers.length + 1;
    const parent = height > 1 ? chain.blockId(headers.at(-1)!) : { slot: 0, hash: ZERO };
    const slot = height > boundary ? 1e10 + height - boundary : height;
    const time = { unix_ms: Date.now(), leader_ms: Date.now(), leap_ms: 0, leap_support: 0 };
    headers.push({ slot, height, parent, slices: 1, transfers: 0, root: ZERO, register: ZERO, time, ...fields });
    return headers.at(-1)!;
  }
  const signed = (header: Header) => ({ header, descendants: [], finality: fastFinal(chain, chain.blockId(header)) });

  const root = atOnce(growLevels([append()], (it) => historyLeaf(chain.blockId(it).hash))).at(-1)![0]!;
  const proposal = { previous: chain.id, expires: 99, changes: [{ set: { slot_ms: slotMs } }] };
  const approval = chain.message("approval", Hash.bytes(hash(chain.message("proposal", Proposal.bytes(proposal)))));
  const all = signAs(everyone(chain, 0), approval);
  const approved = { proposal, present: all, coming: all };
  const change: EpochChange = { epoch: 1, boundary_height: boundary, approved, history: { blocks: 1, root } };
  const announcement = { change, block: { reconfiguration: signed(append({ register: hashOf(chain, change) })) } };
  extendChain(chain, announcement);
  while (headers.length < boundary) append();
  append({ transfers: 1, root: leaf(paid), register: hash(hexToBytes(`00${page[0]}`)) });
  while (headers.length < expires) append();

  /** Its status never tells of the change. It gives the proof only if it `tells`, and only once it has sent a later block. */
  async function node(context: TestContext, tells: boolean, sent: Transfer[], tip = 1): Promise<string> {
    let hasShown = false;
    function answer({ pathname, searchParams }: URL): [number, ...unknown[]] {
      const [, , route, name, part] = pathname.split("/");
      const from = Number(searchParams.get("from"));
      if (route === "status") return [200, { chain_id: chain.id, height: tip, healthy: true, epoch: 0 }];
      if (route === "barrier") return [200, { height: tip }];
      if (route === "epochs")
        return [200, { proofs: tells && hasShown && from === 1 ? [announcement] : [], more: false }];
      if (part === "excerpts") {
        const excerpt = (header: Header) => ({ header, page: header.transfers ? page : [], index: 0, path: [] });
        return [200, ...headers.slice(0, from).reverse().map(excerpt)];
      }
      if (name === "stream") return [200, ...sent.map((it) => ({ type: "expired", id: chain.transferId(it.payment) }))];
      if (route === "transfers") return [422, { code: "expired" }];
      const height = name ? Number(name) : from;
      if (route !== "blocks" || !headers[height - 1]) return [404, { code: "not_found" }];
      hasShown ||= height > boundary;
      return [200, { proof: signed(headers[height - 1]!), transfers: height === paidAt ? [paid] : [] }];
    }
    return serve(context, async (request, response) => {
      const [status, ...lines] = answer(new URL(request.url!, "http://node"));
      response.writeHead(status, { "content-type": "application/json" });
      response.end(lines.map((it) => `${JSON.stringify(it)}\n`).join(""));
    });
  }
  const client = async (context: TestContext, tells: boolean, sent: Transfer[] = []) =>
    new Client(new Chain(genesis, chain.id), [await node(context, tells, sent)], tells ? {} : { timeoutMs: 2_000 });
  return { chain, boundary, paid, paidAt, pay, payer, node, client };
}

const { chain, paid, paidAt, pay, client } = changing(200);
assert.equal(firstHeightFor(chain, paid.payment.expires), paidAt);

test("an audit that learns of a longer window on its way searches all of it", async (context) => {
  const receipt = await (await client(context, true)).submit(paid);
  assert.equal(receipt.block.header.height, paidAt);
  await assert.rejects((await client(context, true)).submit(pay(2)), Expired);
});

test("so does a batch that reads whole blocks", async (context) => {
  const sent = [...Array.from({ length: 20 }, (_, it) => pay(it + 2)), paid];
  const outcomes = new Map<string, unknown>();
  for await (const { transfer, receipt, error } of (await client(context, true, sent)).submitMany(sent))
    outcomes.set(transfer.payment.amount, receipt?.block.header.height ?? error instanceof Expired);
  assert.deepEqual(outcomes, new Map(sent.map((it) => [it.payment.amount, it === paid ? paidAt : true])));
});

test("while the change stays hidden, nothing is proven expired", async (context) => {
  await assert.rejects((await client(context, false)).submit(paid), Unanswered);
});

test("a till's transfer lives for eight blocks, though longer slots begin among them", async (context) => {
  const { chain, boundary, paid, payer, node } = changing(1_600);
  const till = new Client(chain, [await node(context, true, [], boundary - 1)], { till: true });
  const { payment } = await till.sign(payer, { receiver: paid.payment.receiver, amount: 1 });
  assert.equal(payment.expires, boundary - 1 + 8);
});
