// The short cuts in checking a certificate, against the plain way.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { Chain, referenceOf, referenceText, verifyReceipt } from "../src/index.js";
import { decompress, VoteKeys } from "../src/keys.js";
import { readVectors } from "./harness.js";

const G2 = bls.G2.Point;
const points = Array.from({ length: 24 }, (_, n) => G2.BASE.multiplyUnsafe(BigInt(n) ** 3n + 2n));

test("a vote key reads as the library reads it, and no other spelling is taken", () => {
  for (const point of points.flatMap((it) => [it, it.negate()])) assert.ok(decompress(point.toHex())!.equals(point));
  const key = points[0]!.toHex();
  const flagged = (flags: number) =>
    ((parseInt(key.slice(0, 2), 16) & 0x1f) | flags).toString(16).padStart(2, "0") + key.slice(2);
  const beyondField = key.slice(0, 96) + (BigInt(`0x${key.slice(96)}`) + bls.fields.Fp.ORDER).toString(16);
  for (const bad of [...[0, 0x20, 0x40, 0xc0, 0xe0].map(flagged), beyondField, G2.ZERO.toHex(), "80".padEnd(192, "0")])
    assert.equal(decompress(bad), undefined, bad);
});

test("a sum of keys does not depend on the sums before it", () => {
  const keys = new VoteKeys(points.map((it) => it.toHex()));
  for (const bitmap of [0xfffff0, 0xfff7f0, 1, 3, 0xffffff, 0x0f0f0f, 0x0f0f0f, 0x0f0f1e]) {
    const signers = [...points.keys()].filter((index) => (bitmap >> index) & 1);
    assert.ok(keys.sum(signers).equals(signers.map((it) => points[it]!).reduce((a, b) => a.add(b))));
  }
});

test("a certificate that has passed vouches for no altered one, and for none on another chain", async () => {
  const { genesis, chain_id, receipts } = await readVectors();
  const [chain, receipt] = [new Chain(genesis, chain_id), receipts[0].input];
  verifyReceipt(chain, receipt);
  const forged = structuredClone(receipt);
  const { one_round, two_rounds } = forged.block.finality;
  (one_round ?? two_rounds.finalization).votes.signature = genesis.validators[0].entry.proof;
  for (const _ of [1, 2]) assert.throws(() => verifyReceipt(chain, forged), { check: "BadSignature" });
  assert.throws(() => verifyReceipt(new Chain({ ...genesis, name: "another" }), receipt), { name: "Invalid" });
});

test("a reference reads back as it was written", () => {
  assert.equal(referenceOf("INV 7"), "494e562037".padEnd(32, "0"));
  for (const text of ["7", "0123456789abcdef", 'Löhne "März"', "वेतन", "1b".repeat(16), "0".repeat(32)])
    assert.equal(referenceText(referenceOf(text)), text);
  for (const text of ["", " a", "a\0", "a\nb", "\u202ea", "seventeen letters", "ééééééééé"])
    assert.throws(() => referenceOf(text), { check: "Malformed" });
});

test("a UUID whose bytes happen to be printable reads back in hex, as other UUIDs do", () => {
  const reference = referenceOf("e2b6aa44-4a58-41c6-ab79-5839532d2f4b");
  assert.equal(referenceText(reference), "e2b6aa444a5841c6ab795839532d2f4b");
});
