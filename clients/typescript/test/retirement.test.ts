// What the signatures of a committee prove once it has been replaced, and what takes their place.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { hasCode } from "../src/errors.js";
import { Client, epochsFile, readEpochs, verifyBlock, verifyProof, verifyReceipt } from "../src/index.js";
import { verifyCertificate } from "../src/index.js";
import { verifyBalance, verifySlot, verifyStatement, type Chain, type Options, type Receipt } from "../src/index.js";
import { ANNOUNCED_AT, replaced, type Conduct } from "./replaced.js";

const UNTIED = { check: "Untied" };
const SMALL = 3;
const WORLDS = {
  "under a root of history": replaced(3, 20),
  "between an announcement and its boundary": replaced(3, ANNOUNCED_AT + 10),
  "of protocol 2": replaced(2, 20),
  "under a root, after one small member has left": replaced(3, 20, 0, [SMALL]),
  "of protocol 2, after one small member has left": replaced(2, 20, 0, [SMALL]),
};
const rooted = WORLDS["under a root of history"];
const busy: Conduct = { refuse: () => [429, "busy"] };
const down: Conduct = { refuse: () => [502, "down"] };
const lacking: Conduct = {
  refuse: ({ pathname }) => (pathname.includes("history") ? [503, "unavailable"] : undefined),
};
const idOf = ({ transfer }: Receipt) => rooted.fresh().transferId(transfer.payment);

/** Each way to read the block of a receipt. */
function readsOf({
  transfer,
  block: { header },
}: Receipt): Record<string, (client: Client, signal: AbortSignal) => Promise<unknown>> {
  const shop = transfer.payment.receiver;
  return {
    submit: async (client, signal) => (await client.submit(transfer, signal)).block.header,
    async submitMany(client, signal) {
      for await (const { receipt } of client.submitMany([transfer], signal)) return receipt!.block.header;
      return undefined;
    },
    receipt: async (client, signal) =>
      (await client.receipt(client.chain.transferId(transfer.payment), signal))?.block.header,
    block: async (client, signal) => (await client.block(header.height, signal))?.proof.header,
    slot: async (client, signal) => (await client.slot(header.slot, signal))?.proof.header,
    statement: async (client, signal) => (await client.statement(shop, "1", signal)).transfers[0]!.block.header,
    watch: async (client, signal) => (await client.watch([shop], "1", signal).next()).value.transfers[0]!.block.header,
  };
}

/** A client whose calls end with the first failure of its first node, other than being behind. */
async function strict(
  context: TestContext,
  world: typeof rooted,
  chain: Chain,
  conducts: Conduct[],
  options: Options = {},
) {
  const [urls, end] = [await Promise.all(conducts.map((it) => world.node(context, it))), new AbortController()];
  const onFailure = (url: string, failure: Error) =>
    url === urls[0] && !hasCode(failure, ["catching_up"]) && end.abort(failure);
  return [new Client(chain, urls, { patienceMs: 60_000, onFailure, ...options }), end.signal] as const;
}

test("offline, neither a true nor a forged receipt of retired keys is valid", () => {
  for (const receipt of [rooted.receipt, rooted.forged]) {
    const [chain, { block, transfer }] = [rooted.knowing(), receipt];
    verifyReceipt(rooted.fresh(), receipt);
    assert.throws(() => verifyReceipt(chain, receipt), { ...UNTIED, message: /client\.renew/ });
    assert.throws(() => verifyProof(chain, block), UNTIED);
    assert.throws(() => verifyCertificate(chain, (block.finality as any).one_round), UNTIED);
    assert.throws(() => verifySlot(chain, block.header.slot, block), UNTIED);
    assert.throws(() => verifyBlock(chain, block.header.height, { proof: block, transfers: [transfer] }), UNTIED);
    const page = { transfers: [receipt], next: "99.0", more: true };
    assert.throws(() => verifyStatement(chain, transfer.payment.receiver, "1", page), UNTIED);
  }
});

test("a damaged receipt of retired keys is called damaged, and not untied", () => {
  const { receipt, forged } = rooted;
  const finality = structuredClone(forged.block.finality) as any;
  finality.one_round.claim = (receipt.block.finality as any).one_round.claim;
  assert.throws(() => verifyReceipt(rooted.knowing(), { ...receipt, block: { ...receipt.block, finality } }), {
    check: "BadSignature",
  });
});

test("a path to the root of history proves only the true block", () => {
  const [chain, block] = [rooted.knowing(), rooted.pathAt(20)];
  for (let height = 1; height < ANNOUNCED_AT; height++) verifyProof(chain, rooted.pathAt(height));
  const { header } = rooted.forged.block;
  const withPath = (change: object) => ({ history: { ...(block.finality as any).history, ...change } });
  for (const [proof, check] of [
    [{ ...block, header }, "BrokenChain"],
    [{ ...block, header, finality: withPath({ block: chain.blockId(header) }) }, "NotInHistory"],
    [{ ...block, finality: withPath({ epoch: 0 }) }, "NotInHistory"],
    [{ ...block, finality: withPath({ epoch: 2 }) }, "UnknownEpoch"],
  ] as const)
    assert.throws(() => verifyProof(chain, proof), { check });
});

test("a change keeps its root of history in a file", () => {
  const chain = rooted.fresh();
  readEpochs(chain, epochsFile(rooted.knowing()));
  verifyProof(chain, rooted.pathAt(20));
});

for (const [where, world] of Object.entries(WORLDS)) {
  const { receipt, forged } = world;

  test(`renewal makes a true receipt valid offline, and refuses a forged one: ${where}`, async (context) => {
    const client = new Client(world.fresh(), [await world.node(context)]);
    const renewed = await client.renew(receipt);
    assert.deepEqual(
      verifyReceipt(world.knowing(), JSON.parse(JSON.stringify(renewed))).block.header,
      receipt.block.header,
    );
    assert.equal("history" in renewed.block.finality, where.startsWith("under"));
    assert.deepEqual(await client.renew(renewed), renewed);
    await assert.rejects(client.renew(forged), { check: "NotInHistory" });
    verifyReceipt(world.knowing(), await client.receipt(client.chain.transferId(receipt.transfer.payment)));
  });

  test(`every read takes a true block of retired keys from one node, while the others are busy: ${where}`, async (context) => {
    for (const [name, read] of Object.entries(readsOf(receipt))) {
      const [client, signal] = await strict(context, world, world.knowing(), [{}, busy], { patienceMs: 100 });
      assert.deepEqual(await read(client, signal), receipt.block.header, name);
    }
  });

  test(`no read takes a forged block, also if most nodes have it: ${where}`, async (context) => {
    for (const [name, read] of Object.entries(readsOf(forged))) {
      const [client, signal] = await strict(context, world, world.knowing(), [{ forged }, { forged }, {}]);
      await assert.rejects(read(client, signal), { check: "NotInHistory" }, name);
    }
  });
}

test("no read takes a forged block while the honest nodes are down or busy, or from a sole node", async (context) => {
  const world = WORLDS["of protocol 2"];
  const { forged } = world;
  for (const others of [[], [down, down], [busy, busy]]) {
    const options = { patienceMs: 100, timeoutMs: others[0] === busy ? 3_000 : undefined };
    const [client, signal] = await strict(
      context,
      world,
      world.knowing(),
      [{ forged, tells: true }, ...others],
      options,
    );
    await assert.rejects(
      readsOf(forged).receipt!(client, signal),
      options.timeoutMs ? { name: "Unanswered" } : { code: "untied" },
    );
  }
});

test("a client that knows only the genesis learns of the retirement from its other node", async (context) => {
  for (const tells of [false, true]) {
    const [client, signal] = await strict(context, rooted, rooted.fresh(), [{ forged: rooted.forged, tells }, {}]);
    await assert.rejects(client.receipt(idOf(rooted.forged), signal), { check: "NotInHistory" });
  }
});

test("a trusted hash ends the word of retired keys that call the change pending", async (context) => {
  const conduct = { forged: rooted.forged, tells: true };
  const [client, signal] = await strict(context, rooted, rooted.fresh(), [conduct, conduct], {
    trustedHash: rooted.epochHash,
  });
  await assert.rejects(client.receipt(idOf(rooted.forged), signal), { check: "NotInHistory" });
});

test("a node that lacks the path leaves it to another", async (context) => {
  const [client, signal] = await strict(context, rooted, rooted.fresh(), [lacking, {}]);
  const { block } = verifyReceipt(rooted.knowing(), await client.receipt(idOf(rooted.receipt), signal));
  assert.ok("history" in block.finality);
});

test("a sole node that lacks the path ties the block by its headers", async (context) => {
  const [client, signal] = await strict(context, rooted, rooted.fresh(), [lacking]);
  verifyReceipt(rooted.knowing(), await client.receipt(idOf(rooted.receipt), signal));
});

test("leavers that are quick and in the majority do not keep a slower node from telling of their retirement", async (context) => {
  const world = WORLDS["between an announcement and its boundary"];
  const leaver = { forged: world.forged, tells: true };
  for (const asksHeight of [false, true]) {
    const [client, signal] = await strict(context, world, world.fresh(), [leaver, leaver, { delayMs: 500 }]);
    if (asksHeight) await client.expiry(signal);
    await assert.rejects(client.receipt(idOf(world.forged), signal), { check: "NotInHistory" });
  }
});

test("nor do they once the client has asked for its height", async (context) => {
  const world = WORLDS["between an announcement and its boundary"];
  const leaver = { forged: world.forged, tells: true };
  const [client, signal] = await strict(context, world, world.fresh(), [leaver, leaver, { delayMs: 500 }], {
    onFailure: () => {},
  });
  assert.ok((await client.height(signal)) > world.boundary);
  const forged = await client.receipt(idOf(world.forged), AbortSignal.timeout(5_000)).catch(() => undefined);
  assert.equal(forged, undefined);
});

test("a quick majority of forgers hides no retirement from a client that has a slower honest node", async (context) => {
  const forger = { forged: rooted.forged, tells: false };
  for (const [name, read] of Object.entries(readsOf(rooted.forged))) {
    const [client, signal] = await strict(context, rooted, rooted.fresh(), [forger, forger, { delayMs: 500 }]);
    await assert.rejects(read(client, signal), { check: "NotInHistory" }, name);
  }
});

test("nor from a till that has signed by their height, though the honest node outlasts its patience", async (context) => {
  const forger = { forged: rooted.forged, tells: false };
  const options = { till: true, patienceMs: 4_000 };
  const honest = { delayMs: 5_000, delays: "/v1/status" };
  const [till, signal] = await strict(context, rooted, rooted.fresh(), [forger, forger, honest], options);
  await till.expiry(signal);
  await assert.rejects(till.submit(rooted.forged.transfer, signal), { check: "NotInHistory" });
});

test("nor do they give a client its height, or have it renew their receipt", async (context) => {
  const forger = { forged: rooted.forged, tells: false, height: 30 };
  const clientOf = async () => (await strict(context, rooted, rooted.fresh(), [forger, forger, { delayMs: 500 }]))[0];
  assert.ok((await (await clientOf()).height()) > rooted.boundary);
  await assert.rejects((await clientOf()).renew(rooted.forged), { check: "NotInHistory" });
});

test("nor does a short timeout keep a client from hearing the honest node", async (context) => {
  const forger = { forged: rooted.forged, tells: false };
  const nodes = [forger, forger, { delayMs: 3_000, delays: "/v1/status" }];
  const reads = [(it: Client) => it.receipt(idOf(rooted.forged)), (it: Client) => it.renew(rooted.forged)];
  for (const read of reads) {
    const [client] = await strict(context, rooted, rooted.fresh(), nodes, { patienceMs: 4_000, timeoutMs: 2_000 });
    for (let calls = 0; calls < 3; calls++) await assert.rejects(read(client));
  }
});

test("payments go on while a change is pending, and their receipts can be renewed after its boundary", async (context) => {
  const great = WORLDS["between an announcement and its boundary"];
  const slight = replaced(3, ANNOUNCED_AT + 10, Date.now(), [SMALL]);
  const conduct: Conduct = { height: ANNOUNCED_AT + 20 };
  for (const [world, chain, conducts] of [
    [great, great.fresh(), [conduct, busy]],
    [great, great.fresh(), [conduct, conduct, down]],
    [slight, slight.knowing(), [conduct]],
  ] as const) {
    conduct.height = ANNOUNCED_AT + 20;
    const [client, signal] = await strict(context, world, chain, [...conducts], { patienceMs: 1_000 });
    const receipt = await client.submit(world.receipt.transfer, signal);
    assert.throws(() => verifyReceipt(chain, receipt), UNTIED);
    await assert.rejects(client.renew(receipt), { ...UNTIED, message: new RegExp(`height ${world.boundary + 1}`) });
    conduct.height = undefined;
    verifyReceipt(chain, await client.renew(receipt));
    assert.throws(() => verifyReceipt(chain, receipt), UNTIED);
  }
});

test("nodes that have never heard of a change do not make it pending", async (context) => {
  const [world, stale] = [WORLDS["between an announcement and its boundary"], { height: 30, tells: false }];
  const { forged } = world;
  const [client, signal] = await strict(context, world, world.knowing(), [{ forged }, stale, stale]);
  await assert.rejects(client.submit(forged.transfer, signal), { code: "untied" });
});

test("no majority of nodes makes a retirement pending that was announced long ago", async (context) => {
  const world = replaced(3, ANNOUNCED_AT + 10, 0);
  const leaver = { forged: world.forged, tells: true };
  const [client, signal] = await strict(context, world, world.knowing(), [leaver, leaver]);
  await assert.rejects(client.submit(world.forged.transfer, signal), { code: "untied" });
});

test("no majority of nodes makes a retirement from a file pending on the day of its announcement", async (context) => {
  const world = replaced(3, ANNOUNCED_AT + 10, Date.now());
  const leaver = { forged: world.forged, tells: true };
  const [client, signal] = await strict(context, world, world.knowing(), [leaver, leaver]);
  await assert.rejects(client.submit(world.forged.transfer, signal), { code: "untied" });
});

test("a small change from a file is pending only as long as its dates allow", async (context) => {
  const world = replaced(3, ANNOUNCED_AT + 10, Date.now() - 3_600_000, [SMALL]);
  const leaver = { forged: world.forged, tells: true };
  const [client, signal] = await strict(context, world, world.knowing(), [leaver, leaver]);
  await assert.rejects(client.submit(world.forged.transfer, signal), { code: "untied" });
});

test("offline, an announced retirement refuses its committee's receipts, whatever the clock says", () => {
  for (const ageMs of [0, 300_000, -300_000]) {
    for (const leavers of [[SMALL], [0, 1]]) {
      const world = replaced(3, ANNOUNCED_AT + 10, Date.now() - ageMs, leavers);
      for (const receipt of [world.receipt, world.forged])
        assert.throws(() => verifyReceipt(world.knowing(), receipt), UNTIED);
    }
  }
});

test("a proven balance outlasts a small change, for no honest validator attests to a false one", () => {
  const world = WORLDS["under a root, after one small member has left"];
  const old = world.balanceAt(32);
  assert.equal(verifyBalance(world.knowing(), old.page.accounts[0]!.address, old).height, 32);
  assert.throws(() => verifyReceipt(world.knowing(), world.forged), UNTIED);
});

test("a node that says the boundary has passed stops a forger, though it gives no block", async (context) => {
  const world = WORLDS["between an announcement and its boundary"];
  const honest: Conduct = { refuse: ({ pathname }) => (pathname.includes("blocks") ? [502, "down"] : undefined) };
  const [client, signal] = await strict(context, world, world.fresh(), [{ forged: world.forged, tells: true }, honest]);
  await assert.rejects(client.receipt(idOf(world.forged), signal), { code: "untied" });
});

test("a proven balance waits for a snapshot of the present committee", async (context) => {
  const [old, present] = [rooted.balanceAt(32), rooted.balanceAt(rooted.boundary + 4)];
  const { address } = old.page.accounts[0]!;
  assert.throws(() => verifyBalance(rooted.knowing(), address, old), UNTIED);
  const conduct: Conduct = { balance: old };
  const onFailure = () => (conduct.balance = present);
  const client = new Client(rooted.knowing(), [await rooted.node(context, conduct)], { onFailure });
  assert.equal((await client.provenBalanceSince(address, 0)).height, rooted.boundary + 4);
});

test("one node cannot keep a change pending for ever, also while the machine sleeps", async (context) => {
  const world = WORLDS["between an announcement and its boundary"];
  const conduct: Conduct = { height: ANNOUNCED_AT + 20 };
  const [client, signal] = await strict(context, world, world.fresh(), [conduct]);
  await client.height(signal);
  await client.submit(world.receipt.transfer, signal);
  Object.assign(conduct, { forged: world.forged, tells: true });
  const laterMs = Date.now() + 3_600_000;
  context.mock.method(Date, "now", () => laterMs);
  await assert.rejects(client.submit(world.forged.transfer, signal), { code: "untied" });
});

test("a change from a file is not pending on its date, which retired keys can choose", async (context) => {
  const world = replaced(3, ANNOUNCED_AT + 10, Date.now());
  const [client, signal] = await strict(context, world, world.knowing(), [{ forged: world.forged, tells: true }]);
  await assert.rejects(client.submit(world.forged.transfer, signal), { code: "untied" });
});

test("a change is pending no longer than the blocks before its boundary can take", async (context) => {
  const world = WORLDS["between an announcement and its boundary"];
  const conduct: Conduct = { height: world.boundary - 10 };
  const [client, signal] = await strict(context, world, world.fresh(), [conduct]);
  await client.height(signal);
  Object.assign(conduct, { forged: world.forged, tells: true });
  const laterMs = Date.now() + 30_000;
  context.mock.method(Date, "now", () => laterMs);
  await assert.rejects(client.submit(world.forged.transfer, signal), { code: "untied" });
});

test("the nodes are asked again at the boundary of a pending change", async (context) => {
  const world = WORLDS["between an announcement and its boundary"];
  const [leaver, honest]: Conduct[] = [{ height: world.boundary - 10 }, { height: world.boundary - 10 }];
  const [client, signal] = await strict(context, world, world.fresh(), [leaver!, honest!], { patienceMs: 5_000 });
  await client.submit(world.receipt.transfer, signal);
  Object.assign(leaver!, { forged: world.forged, tells: true });
  honest!.height = undefined;
  const laterMs = Date.now() + 6_000;
  context.mock.method(Date, "now", () => laterMs);
  await assert.rejects(client.submit(world.forged.transfer, signal), { check: "NotInHistory" });
});

test("the headers below a later committee's block are walked once, and none below the wanted block is asked for", async (context) => {
  const [world, asked] = [WORLDS["of protocol 2"], [] as string[]];
  const refuse: Conduct["refuse"] = ({ pathname, searchParams }) =>
    pathname === "/v1/blocks" && Number(searchParams.get("from")) < 20 ? [404, "not_found"] : undefined;
  const [client, signal] = await strict(context, world, world.knowing(), [{ asked, refuse }]);
  for (let slot = 20; slot < 26; slot++) await client.slot(slot, signal);
  assert.equal(asked.filter((it) => it === "/v1/blocks").length, Math.ceil((world.boundary - 19) / 256));
});
