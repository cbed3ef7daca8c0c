// An account's address: its public key in bech32m. Money sent to a mistyped key is gone for good, so no form without a
// checksum is ever read.

import { isBytes } from "@noble/hashes/utils.js";
import { bech32m } from "@scure/base";
import { string, type Codec } from "./codec.js";
import { ensure } from "./errors.js";
import { RECENT_ADDRESSES, remembering } from "./recent.js";

const PREFIX = "tide";
const CHARACTERS = 63;

/** The address of an Ed25519 public key. */
export function addressOf(key: Uint8Array): Address {
  ensure(isBytes(key) && key.length === 32, "Malformed", "a public key is a Uint8Array of 32 bytes");
  return bech32m.encode(PREFIX, bech32m.toWords(key));
}

/** The public key of an address. If it is mistyped, this throws `Invalid`, in words for whoever typed it. */
export const keyOf = (address: string): Uint8Array => decodeOnce(string.read(address)).slice();

const decodeOnce = remembering(RECENT_ADDRESSES, decode);

function decode(address: string): Uint8Array {
  const rule = (holds: unknown, detail: string) => ensure(holds, "Malformed", detail);
  const isHex = /^(0x)?[0-9a-fA-F]{64}$/.test(address);
  rule(!isHex, "this is hex, which has no checksum to catch a typo; ask for the address that begins with tide1");
  rule(/^tide1/i.test(address), "this is not an address, which begins with tide1");
  rule(
    address.length === CHARACTERS,
    "this address is too long or too short: it must have 63 characters; copy it again",
  );
  // The library lowers the case first, which turns a few letters from outside ASCII into plain ones.
  const decoded = /^\w*$/.test(address) ? bech32m.decodeUnsafe(address) : undefined;
  const key = decoded && decoded.prefix === PREFIX ? bech32m.fromWordsUnsafe(decoded.words) : undefined;
  ensure(key, "Malformed", "this address has a typo; copy it again, and do not guess");
  return key;
}

export type Address = string;
export const Address: Codec<Address> = {
  read(json) {
    const address = string.read(json);
    decodeOnce(address);
    return address.toLowerCase();
  },
  bytes: keyOf,
  decode: (input) => addressOf(input.take(32)),
};
