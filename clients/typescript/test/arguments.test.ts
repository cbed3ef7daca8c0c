// What a JavaScript caller can pass, whom no compiler stops.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import * as library from "../src/index.js";
import { readVectors } from "./harness.js";
import { balancer, UP } from "./nodes.js";

const { Account, Chain, Client, addressOf, keyOf, ...offline } = library as any;
const vectors = await readVectors();
const chain = new Chain(vectors.genesis, vectors.chain_id);
const account = new Account(vectors.keys.account_seed);
const { transfer } = vectors.transfers[0];
const { payment } = transfer;
const { receiver } = payment;
const receipt = vectors.receipts[0].input;
const MALFORMED = { check: "Malformed" };

const node = (context: TestContext) => balancer(context, [() => [200, { ...UP, height: 0 }]]);
const connect = async (context: TestContext) => new Client(chain, [await node(context)], { timeoutMs: 20_000 });

test("an amount is signed exactly, or refused", async (context) => {
  const client = await connect(context);
  const signers = [
    (amount: unknown) => client.sign(account, { receiver, amount }),
    async (amount: unknown) => chain.sign(account, { ...payment, amount }),
  ];
  const rounded = [JSON.parse("9007199254740993"), JSON.parse("1234567890123456789"), 2 ** 60];
  for (const sign of signers) {
    for (const amount of [...rounded, 1.5, -1, NaN, 2n ** 64n, "1e3", " 1", "", [5], true, null, undefined])
      await assert.rejects(sign(amount), MALFORMED, String(amount));
    for (const amount of [250, "250", Number.MAX_SAFE_INTEGER, 2n ** 64n - 1n, "9007199254740993"])
      assert.equal((await sign(amount)).payment.amount, String(amount));
  }
});

test("no field of an order is ignored", async (context) => {
  const client = await connect(context);
  for (const more of [{ expires: 5 }, { ref: payment.reference }, { sender: receiver }])
    await assert.rejects(client.sign(account, { receiver, amount: 1n, ...more }), /unknown field/);
  assert.throws(() => chain.sign(account, { ...payment, sender: receiver }), { check: "BadSignature" });
});

test("a key in WebCrypto signs", async (context) => {
  const keys = (await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"])) as CryptoKeyPair;
  const address = addressOf(new Uint8Array(await crypto.subtle.exportKey("raw", keys.publicKey)));
  const signer = { address, sign: (message: BufferSource) => crypto.subtle.sign("Ed25519", keys.privateKey, message) };
  const signed = await (await connect(context)).sign(signer, { receiver, amount: 1n });
  assert.ok(chain.isSigned(signed));
  assert.deepEqual(await chain.signAsync(signer, signed.payment), signed);
  assert.throws(() => chain.sign(signer, signed.payment), /use signAsync/);
});

test("a signer that gives no good signature makes no transfer", async (context) => {
  const [client, other, { address }] = [await connect(context), new Account("11".repeat(32)), account];
  const signing = [() => {}, async () => ({}), () => "", (message: Uint8Array) => other.sign(message)];
  for (const signer of [...signing.map((sign) => ({ address, sign })), { address }, vectors.keys.account_seed, null])
    await assert.rejects(client.sign(signer, { receiver, amount: 1n }), { name: "Invalid" });
});

test("what is not a key is not turned into one, or quoted", () => {
  const lookAlikes = [Array(32).fill("x"), { length: 32 }, new Uint16Array(32).fill(256), "z".repeat(32), null];
  for (const key of [...lookAlikes, Buffer.from(vectors.keys.account_seed), "zz".repeat(32)]) {
    assert.throws(() => new Account(key), { message: /^Malformed: [^z]*$/ });
    assert.throws(() => addressOf(key), MALFORMED);
  }
  for (const address of [[receiver], undefined, 5]) assert.throws(() => keyOf(address), MALFORMED);
});

test("an offline check refuses an argument that it would misread", () => {
  const skipped = vectors.slots.find((it: any) => it.result === "skipped").input;
  const page = { transfers: [], next: "9.0", more: false };
  for (const call of [
    () => offline.verifyReceipt(chain, receipt, null),
    () => offline.verifyReceipt(chain, receipt, undefined),
    () => offline.verifyReceipt(chain, receipt, chain.transferId(receipt.transfer.payment), undefined),
    () => offline.parseAmount(2 ** 60),
    () => offline.formatAmount(2 ** 60),
    () => offline.verifySlot(chain, skipped.slot + 0.5, skipped.proof),
    () => offline.verifyBlock(chain, "1", { proof: receipt.block }),
    () => offline.verifyStatement(chain, receiver, 5.1, page),
    () => chain.leader(2 ** 60),
    () => chain.leader(-1),
    () => chain.entry("length"),
    () => chain.voteKey("length"),
    () => chain.message("transfer", "text"),
    () => chain.blockId({ ...receipt.block.header, slices: 2 ** 16 }),
    () => chain.isSigned({ payment, signature: {} }),
  ])
    assert.throws(call, MALFORMED, String(call));
  for (const name of Object.keys(offline).filter((name) => name.startsWith("verify")))
    assert.throws(() => offline[name](vectors.genesis), /expected a Chain/, name);
});

test("a client refuses URLs and options that it would misread", () => {
  const url = "http://127.0.0.1:1";
  for (const apis of [url, [], ["localhost:1"], [undefined], [`${url}?a`], ["me:secret@127.0.0.1:1"]])
    assert.throws(() => new Client(chain, apis), { name: "TypeError", message: /^(?!.*secret).*URL/ });
  const wrong = [{ till: "false" }, { timeout: 5 }, { timeoutMs: NaN }, { patienceMs: "5" }, { onFailure: 1 }, true];
  for (const options of wrong) assert.throws(() => new Client(chain, [url], options), TypeError);
  assert.throws(() => new Client(vectors.genesis, [url]), /expected a Chain/);
});

test("a call refuses what is no signal, and a position that a number has changed", async (context) => {
  const client = await connect(context);
  const calls = {
    height: [],
    sign: [account, { receiver, amount: 1n }],
    submit: [transfer],
    receipt: [chain.transferId(payment)],
    slot: [1],
    block: [1],
    balance: [receiver],
    provenBalance: [receiver],
    provenBalanceSince: [receiver, 0],
    statement: [receiver, "1"],
  };
  for (const [name, given] of Object.entries(calls))
    await assert.rejects(client[name](...given, new AbortController()), /expected an AbortSignal/, name);
  await assert.rejects(client.statements(receiver, "1", {}).next(), /expected an AbortSignal/);
  await assert.rejects(client.statement(receiver, JSON.parse("5.10")), MALFORMED);
  await assert.rejects(client.receipt(null), MALFORMED);
});

test("a transfer that is changed after its signature has passed is checked again", () => {
  for (const change of [(it: any) => (it.payment.amount = "7"), (it: any) => (it.signature = "11".repeat(64))]) {
    const signed = chain.sign(account, transfer.payment);
    assert.ok(chain.isSigned(signed));
    change(signed);
    assert.ok(!chain.isSigned(signed));
  }
});

test("the signature of an Account that has been altered is checked", () => {
  for (const change of [{ address: transfer.payment.receiver }, { sign: () => "11".repeat(64) }]) {
    const signer = Object.assign(new Account(vectors.keys.account_seed), change);
    assert.throws(() => chain.sign(signer, { ...transfer.payment, sender: signer.address }), /no Ed25519 signature/);
  }
});
