// The guardian's orders. Each is a transfer of nothing to the account that it concerns.

import { bytesToHex, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { u64 } from "./codec.js";
import { Payment } from "./formats.js";

const ORDERS = ["freeze", "thaw"] as const;
const prefixOf = (order: string) => bytesToHex(utf8ToBytes(order));

/** The order that `payment` spells, if any. In a checked receipt or block, that is the guardian's. */
export function guardianOrder(payment: Payment): "freeze" | "thaw" | undefined {
  const { amount, reference } = Payment.read(payment);
  return ORDERS.find((order) => amount === "0" && reference.startsWith(prefixOf(order)));
}

export const freezeReference = () => prefixOf("freeze") + bytesToHex(randomBytes(10));

/** That of a thaw which ends the freezes up to the height `asOf`. */
export const thawReference = (asOf: number) =>
  prefixOf("thaw") + bytesToHex(randomBytes(4)) + bytesToHex(u64.bytes(asOf));
