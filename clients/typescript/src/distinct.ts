// Equal payments with one last height are one transfer to the chain, and it is paid once.

import { equalBytes } from "@noble/curves/utils.js";
import { randomBytes } from "@noble/hashes/utils.js";
import type { Chain } from "./chain.js";
import { Duplicate, ensure } from "./errors.js";
import { type Hash, NONCES, Payment, type Receipt, Transfer } from "./formats.js";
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

/** Whether the blocks above `height` take a nonce. */
export const allowsNonces = (chain: Chain, height: number): boolean =>
  chain.epochAtHeight(height + 1).parameters.protocol >= 3;

/** What tells an order or a request with a chosen reference from an equal one. */
export function newNonce(chain: Chain, height: number): number {
  const risk = "before protocol 3, another order with this reference could share its payment";
  ensure(allowsNonces(chain, height), "OldProtocol", `${risk}: leave out the reference, or upgrade the chain`);
  return randomBytes(4).reduce((sum, byte) => sum * 256 + byte, 0) % NONCES;
}

/**
 * Whether `held`, from a checked receipt or block, is the transfer that was `sent`, and not an equal payment with another
 * signature. A block may keep only the first half of a signature.
 */
export function standsFor(held: Transfer, sent: Transfer): boolean {
  const [theirs, ours] = [Transfer.read(held), Transfer.read(sent)];
  return equalBytes(Payment.bytes(theirs.payment), Payment.bytes(ours.payment)) && hasSignatureOf(theirs, ours);
}

function hasSignatureOf({ signature }: Transfer, sent: Transfer): boolean {
  const isHalf = parseInt(signature.slice(-2), 16) >= 0x80;
  return sent.signature.startsWith(isHalf ? signature.slice(0, 64) : signature);
}

/** What the checked `receipt` of its id means for `transfer`, which has been read. */
export const outcomeFor = (transfer: Transfer, receipt: Receipt): Receipt | Duplicate =>
  hasSignatureOf(receipt.transfer, transfer) ? receipt : new Duplicate(receipt);
