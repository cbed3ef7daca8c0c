// The guardian's orders, and nonces.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bytesToHex } from "@noble/hashes/utils.js";
import { Transfer } from "../src/formats.js";
import { Account, Chain, Client, guardianOrder, referenceOf, type Signer } from "../src/index.js";
import { readVectors, startDevnet, TIMEOUT } from "./harness.js";

const stranger = () => new Account(crypto.getRandomValues(new Uint8Array(32)));
const outside = (key: Account): Signer => ({ address: key.address, sign: async (message) => key.sign(message) });

test("orders and nonces have the bytes and ids of the vectors", async () => {
  const { genesis, chain_id, steps } = (await readVectors()).guardian;
  const chain = new Chain(genesis, chain_id);
  for (const { transfer, bytes, id, order } of steps) {
    assert.deepEqual(Transfer.read(transfer), transfer);
    assert.deepEqual(
      [bytesToHex(Transfer.bytes(transfer)), chain.transferId(transfer.payment), guardianOrder(transfer.payment)],
      [bytes, id, order ?? undefined],
    );
    assert.ok(chain.isSigned(transfer));
  }
  for (const unfit of [{ nonce: 2 ** 27 }, { nonce: 0, expires: 2 ** 36 }]) {
    assert.throws(() => chain.transferId({ ...steps[0].transfer.payment, ...unfit }), /2\^27/);
  }
  assert.throws(() => new Chain({ ...genesis, protocol: 2 }), /a guardian needs protocol 3/);
});

test("on a devnet", TIMEOUT, async (context) => {
  const guardian = stranger();
  const { genesis, key, apis } = (await startDevnet(context, ["--guardian", guardian.address])).network;
  const [alice, run] = [new Account(key), () => new Client(new Chain(genesis), apis)];

  await context.test("equal orders of two programs with one outside signer are each paid", async () => {
    const order = { receiver: stranger().address, amount: 700n, reference: referenceOf("tag 7") };
    const transfers = await Promise.all([run(), run()].map((it) => it.sign(outside(alice), order)));
    assert.ok(transfers.every((it) => it.payment.nonce !== undefined));
    for (const transfer of [...transfers, ...transfers]) await run().submit(JSON.parse(JSON.stringify(transfer)));
    assert.equal((await run().balance(order.receiver)).balance, 1400n);
    assert.equal((await run().sign(alice, order)).payment.nonce, undefined);
    assert.equal((await run().sign(alice, { ...order, reference: undefined })).payment.nonce, undefined);
  });

  await context.test("a frozen account is paid only after a thaw", async () => {
    const [client, { address }] = [run(), stranger()];
    const receipt = await client.submit(await client.signFreeze(outside(guardian), address));
    assert.deepEqual([guardianOrder(receipt.transfer.payment), client.chain.feeOf(receipt)], ["freeze", 0n]);
    assert.equal((await client.balance(address)).frozen, true);
    const payment = await client.sign(alice, { receiver: address, amount: 700n });
    await assert.rejects(client.submit(payment), /receiver_frozen|frozen the receiver/);
    await client.submit(await client.signThaw(guardian, address));
    await client.submit(payment);
    assert.equal((await client.balance(address)).frozen, undefined);
  });
});
