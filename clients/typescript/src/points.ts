// What kind of point an address names. Every receiver is asked, and to find the point itself takes five times as long.

import { ED25519_TORSION_SUBGROUP, ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { hexToBytes } from "@noble/hashes/utils.js";

const { p: P, d: D } = ed25519.Point.CURVE();

/** As ZIP-215 reads it: with either sign, and perhaps with the prime added. */
const yOf = (key: Uint8Array) => BigInt.asUintN(255, bytesToNumberLE(key)) % P;

const SMALL_ORDER = new Set(ED25519_TORSION_SUBGROUP.map((key) => yOf(hexToBytes(key))));

export const isOfSmallOrder = (key: Uint8Array): boolean => SMALL_ORDER.has(yOf(key));

/** Whether some `x` has x² = (y² − 1) / (d y² + 1). */
export function isPoint(key: Uint8Array): boolean {
  const square = yOf(key) ** 2n;
  return isSquare(((square + P - 1n) * (D * square + 1n)) % P);
}

/** By the Jacobi symbol, whose time depends on the value. That is public here. */
function isSquare(top: bigint): boolean {
  let isPositive = true;
  for (let bottom = P, bottomBits = Number(P & 7n); top > 0n;) {
    const low = Number(BigInt.asUintN(32, top));
    const twos = low ? 31 - Math.clz32(low & -low) : 32;
    if (twos) top >>= BigInt(twos);
    if (twos & 1 && (bottomBits === 3 || bottomBits === 5)) isPositive = !isPositive;
    if (!low) continue;
    const topBits = twos < 30 ? (low >>> twos) & 7 : Number(top & 7n);
    if (topBits & bottomBits & 2) isPositive = !isPositive;
    [top, bottom, bottomBits] = [bottom % top, top, topBits];
  }
  return isPositive;
}
