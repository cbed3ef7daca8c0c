// Addresses with a tag. The chain knows none: a payment to one carries the tag in the first half of its reference.

import { bytesToHex, concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { addressOf, decodePayee, encode, keyOf } from "./address.js";
import { string, type Codec } from "./codec.js";
import { ensure } from "./errors.js";
import { Reference } from "./formats.js";

const DIGITS = 16;

/** The address to give a customer, whose payments to it all carry `tag`. That is from 1 on, and below 2^64. */
export function withTag(address: string, tag: bigint | number | string): string {
  const isExact = Number.isSafeInteger(tag) || typeof tag === "bigint" || typeof tag === "string";
  const fits = isExact && /^[1-9][0-9]{0,19}$/.test(String(tag)) && BigInt(tag) < 2n ** 64n;
  ensure(fits, "Malformed", "a tag is a whole number from 1 on and below 2^64, or as a `number` below 2^53");
  return encode(concatBytes(keyOf(address), hexToBytes(BigInt(tag).toString(16).padStart(DIGITS, "0"))));
}

/** The account's own address, and the tag if there is one. If it is mistyped, this throws `Invalid`. */
export function splitTag(text: string): { address: string; tag?: bigint } {
  const bytes = decodePayee(string.read(text));
  if (bytes.length === 32) return { address: text.toLowerCase() };
  return { address: addressOf(bytes.subarray(0, 32)), tag: BigInt(`0x${bytesToHex(bytes.subarray(32))}`) };
}

/** The tag of the address that was paid with this reference. A payment to one without gives some number too, or none. */
export const tagOf = (reference: string): bigint | undefined =>
  BigInt(`0x${Reference.read(reference).slice(0, DIGITS)}`) || undefined;

/** A receiver as a caller names it, which may have a tag. */
export const Payee: Codec<ReturnType<typeof splitTag>> = {
  read: (given) => splitTag(given as string),
  bytes: ({ address }) => keyOf(address),
};

/** The reference that is `chosen`, or else a new one. It carries the `tag`, if there is one. */
export function referenceFor(tag: bigint | undefined, chosen?: string): string {
  const head = tag?.toString(16).padStart(DIGITS, "0") ?? "";
  if (chosen === undefined) return head + bytesToHex(randomBytes(16)).slice(head.length);
  const advice = "this address has a tag, which takes the place of the reference; leave the reference out";
  ensure(Reference.read(chosen).startsWith(head), "Malformed", advice);
  return chosen;
}
