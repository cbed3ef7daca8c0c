// The quick ways agree with the library's.

import { ed25519 } from "@noble/curves/ed25519.js";
import { numberToBytesLE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import { attempt } from "../src/errors.js";
import { Account } from "../src/index.js";
import { nativeSigner, passesNatively } from "../src/native.js";
import { isOfSmallOrder, isPoint } from "../src/points.js";
import { readVectors } from "./harness.js";

const drawn = (count: number) => Array.from({ length: count }, (_, n) => sha256(numberToBytesLE(n, 4)));

test("a key is a point, and of small order, exactly when the library says so", async () => {
  const near = (base: bigint) => Array.from({ length: 40 }, (_, step) => base + BigInt(step));
  const powers = Array.from({ length: 256 }, (_, bit) => 1n << BigInt(bit));
  const edges = [...near(0n), ...near(2n ** 255n - 30n), ...near(2n ** 256n - 40n), ...powers];
  const small: Uint8Array[] = (await readVectors()).small_order.map((it: string) => hexToBytes(it));
  for (const key of [...small, ...edges.map((y) => numberToBytesLE(y, 32)), ...drawn(5000)]) {
    const point = attempt(() => ed25519.Point.fromBytes(key, true));
    const expected = [Boolean(point), point?.isSmallOrder() ?? false];
    assert.deepEqual([isPoint(key), isOfSmallOrder(key)], expected, bytesToHex(key));
  }
});

test("Node.js signs the same bytes as the library, and passes no other message", () => {
  for (const seed of drawn(50)) {
    const [key, message] = [ed25519.getPublicKey(seed), seed.subarray(3)];
    const signature = bytesToHex(ed25519.sign(message, seed));
    assert.deepEqual(
      [bytesToHex(nativeSigner(seed, key)!(message)), new Account(seed).sign(message)],
      [signature, signature],
    );
    assert.deepEqual(
      [message, seed].map((it) => passesNatively(hexToBytes(signature), it, key)),
      [true, false],
    );
  }
});
