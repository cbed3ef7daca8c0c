// What a caller gives to be signed, and who signs it. JavaScript callers are not held to the types, so all is checked.

import { bytesToHex, isBytes } from "@noble/hashes/utils.js";
import { closed, money, optional, type Codec } from "./codec.js";
import { checkReceiver } from "./crypto.js";
import { ensure } from "./errors.js";
import { Address, Reference, Signature, type Payment } from "./formats.js";
import { Payee, referenceFor } from "./tags.js";

export interface Order {
  /** An address, `tide1…`. It may have a tag, which takes the place of the reference. A mistyped one is refused. */
  receiver: string;
  /** In the chain's smallest unit. A `number` must be below 2^53, for a larger one may have been rounded already. */
  amount: bigint | number | string;
  /** 16 bytes in hex, such as an invoice's UUID without its dashes. Random by default. */
  reference?: string;
}

/** An Ed25519 signature, as 64 bytes or in hex. */
export type RawSignature = Uint8Array | ArrayBuffer | string;

/** Whoever holds an account's key: an `Account`, or your own wrapper around WebCrypto or a key service. */
export interface Signer<S = RawSignature | Promise<RawSignature>> {
  readonly address: string;
  sign(message: Uint8Array): S;
}

export const Amount: Codec<string> = {
  read(given) {
    const isExact = typeof given !== "number" || Number.isSafeInteger(given);
    ensure(
      isExact,
      "Malformed",
      "a number must be whole and below 2^53, or it may be rounded; give a BigInt or a string",
    );
    return money.read(typeof given === "number" || typeof given === "bigint" ? String(given) : given);
  },
  bytes: money.bytes,
};

const Order = closed({ receiver: Payee, amount: Amount, reference: optional(Reference) });

/** The terms of a new payment, with any tag in its reference. */
export function readOrder(order: Order): Pick<Payment, "receiver" | "amount" | "reference"> {
  const { receiver, amount, reference } = Order.read(order);
  checkReceiver(receiver.address);
  return { receiver: receiver.address, amount, reference: referenceFor(receiver.tag, reference) };
}

export function senderOf(signer: Signer): Address {
  ensure(typeof signer?.sign === "function", "Malformed", "expected an Account, or an object with address and sign");
  return Address.read(signer.address);
}

export function readSignature(given: unknown): string {
  // `instanceof` would miss the values of another realm.
  const kind = Object.prototype.toString.call(given);
  ensure(kind !== "[object Promise]", "Malformed", "this signer is asynchronous; use signAsync");
  const bytes = kind === "[object ArrayBuffer]" ? new Uint8Array(given as ArrayBuffer) : given;
  return Signature.read(isBytes(bytes) ? bytesToHex(bytes) : bytes);
}
