// Equal payments with one last height are one transfer to the chain, and it is paid once.

import { randomBytes } from "@noble/hashes/utils.js";
import type { Chain } from "./chain.js";
import { Duplicate, ensure } from "./errors.js";
import { type Hash, NONCES, type Payment, type Receipt, Transfer } from "./formats.js";
import { lastExpiry } from "./spans.js";

/** By last height, the ids of the payments that the clients of a chain have prepared. */
const prepared = new WeakMap<Chain, Map<number, Set<Hash>>>();

/** The first last height, from the payment's own on, with which it is none that has been prepared. The chain is at `height`. */
export function distinctExpiry(chain: Chain, payment: Payment, height: number): number {
  const byExpiry = prepared.get(chain) ?? new Map<number, Set<Hash>>();
  prepared.set(chain, byExpiry);
  for (const expires of byExpiry.keys()) if (expires <= height) byExpiry.delete(expires);
  for (let { expires } = payment; ; expires++) {
    const isNear = expires === payment.expires || expires <= lastExpiry(chain, height + 1);
    ensure(isNear, "TooManyEqual", "too many equal payments have just been signed; give each a reference of its own");
    const [ids, id] = [byExpiry.get(expires) ?? new Set<Hash>(), chain.transferId({ ...payment, expires })];
    if (ids.has(id)) continue;
    byExpiry.set(expires, ids.add(id));
    return expires;
  }
}

/** A random nonce, if the blocks above `height` take one. */
export function nonceAbove(chain: Chain, height: number): number | undefined {
  if (chain.epochAtHeight(height + 1).parameters.protocol < 3) return undefined;
  return randomBytes(4).reduce((sum, byte) => sum * 256 + byte, 0) % NONCES;
}

/**
 * Whether `held`, from a checked receipt or block, is the transfer that was `sent`, and not an equal payment with another
 * signature. A block may keep only the first half of a signature.
 */
export function standsFor(held: Transfer, sent: Transfer): boolean {
  const [ours, theirs] = [Transfer.bytes(sent), Transfer.bytes(held)];
  const kept = theirs.at(-1)! & 0x80 ? theirs.subarray(0, -32) : theirs;
  return kept.every((byte, at) => byte === ours[at]);
}

/** What the checked `receipt` of its id means for `transfer`, which has been read. */
export const outcomeFor = (transfer: Transfer, receipt: Receipt): Receipt | Duplicate =>
  standsFor(receipt.transfer, transfer) ? receipt : new Duplicate(receipt);
