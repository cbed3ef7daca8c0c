// An account's address: its public key in bech32m. Money sent to a mistyped key is gone for good, so no form without a
// checksum is ever read.

import { isBytes } from "@noble/hashes/utils.js";
import { bech32m } from "@scure/base";
import { string, type Codec } from "./codec.js";
import { ensure } from "./errors.js";
import { RECENT_ADDRESSES, remembering } from "./recent.js";

const PREFIX = "tide";
/** Without a tag, and with one. */
const CHARACTERS = [63, 75];

export const encode = (bytes: Uint8Array): string => bech32m.encode(PREFIX, bech32m.toWords(bytes));

/** The address of an Ed25519 public key. */
export function addressOf(key: Uint8Array): Address {
  ensure(isBytes(key) && key.length === 32, "Malformed", "a public key is a Uint8Array of 32 bytes");
  return encode(key);
}

/** The public key of an address. If it is mistyped, this throws `Invalid`, in words for whoever typed it. */
export const keyOf = (address: string): Uint8Array => decodePlain(string.read(address)).slice();

/** The key, and after it any tag. The bytes are shared, so nobody may change them. */
export const decodePayee = remembering(RECENT_ADDRESSES, decode);

function decodePlain(address: string): Uint8Array {
  const [key, advice] = [decodePayee(address), "never pay it without its tag"];
  ensure(key.length === 32, "Malformed", `this address has a tag, and only an account's own serves here; ${advice}`);
  return key;
}

function decode(address: string): Uint8Array {
  const rule = (holds: unknown, detail: string) => ensure(holds, "Malformed", detail);
  const isHex = /^(0x)?[0-9a-fA-F]{64}$/.test(address);
  rule(!isHex, "this is hex, which has no checksum to catch a typo; ask for the address that begins with tide1");
  rule(/^tide1/i.test(address), "this is not an address, which begins with tide1");
  rule(
    CHARACTERS.includes(address.length),
    "this address is too long or too short: it must have 63 characters, or 75 with a tag; copy it again",
  );
  // The library lowers the case first, which turns a few letters from outside ASCII into plain ones.
  const decoded = /^\w*$/.test(address) ? bech32m.decodeUnsafe(address) : undefined;
  const key = decoded && decoded.prefix === PREFIX ? bech32m.fromWordsUnsafe(decoded.words) : undefined;
  const isSound = key && (key.length === 32 || key.subarray(32).some(Boolean));
  ensure(isSound, "Malformed", "this address has a typo; copy it again, and do not guess");
  return key;
}

export type Address = string;
export const Address: Codec<Address> = {
  read(json) {
    const address = string.read(json);
    decodePlain(address);
    return address.toLowerCase();
  },
  bytes: keyOf,
  decode: (input) => addressOf(input.take(32)),
};
