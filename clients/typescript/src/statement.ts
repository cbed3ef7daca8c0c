// An account's transfers, as a follower lists them.

import { checkChain, type Chain } from "./chain.js";
import { bool, items, readObject, string, struct } from "./codec.js";
import { ensure } from "./errors.js";
import { Address, type Receipt } from "./formats.js";
import { asOfLatest, type Verifier } from "./retirement.js";
import { atOnce, type Steps } from "./steps.js";
import { checkReceipt } from "./verify.js";

const PageEnd = struct({ next: string, more: bool });

export interface Statement {
  /** Transfers to and from the account, in the chain's order. Each one's time is in its block's header. */
  transfers: Receipt[];
  /** Where the next page begins, at any follower. Save it together with what you make of this one. */
  next: string;
  /** Whether the follower has blocks from `next` on. An empty page may have more after it. */
  more: boolean;
}

/** `HEIGHT.INDEX`, or `HEIGHT` for the start of a block, as a number that orders it. */
export function order(position: string): bigint {
  // As a number, the position 5.10 would be 5.1.
  const isExact = typeof position === "string" || typeof position === "bigint" || Number.isSafeInteger(position);
  ensure(isExact, "Malformed", "a position is a string, or a whole height");
  const [, height, index = "0"] = /^(\d{1,15})(?:\.(\d{1,9}))?$/.exec(position) ?? [];
  ensure(height, "Malformed", "a position is HEIGHT.INDEX");
  return (BigInt(height) << 32n) + BigInt(index);
}

/** The last block that lies wholly before `position`. */
export const lastWhole = (position: string): number => Math.max(0, Number(order(position) >> 32n) - 1);

/** The last block of which any part lies before `position`. */
export const lastTouched = (position: string): number => Math.max(0, Number((order(position) - 1n) >> 32n));

/** How many blocks a page that was asked for at `from` has left behind. */
export const blocksPassed = (from: string, { next }: Statement): bigint => (order(next) >> 32n) - (order(from) >> 32n);

export function* checkStatement(verifier: Verifier, address: string, from: string, json: unknown): Steps<Statement> {
  const [account, end, transfers] = [Address.read(address), PageEnd.read(json), [] as Receipt[]];
  let least = order(from);
  for (const unread of items(readObject(json).transfers)) {
    const receipt = yield* checkReceipt(verifier, unread);
    const { sender, receiver } = receipt.transfer.payment;
    ensure(sender === account || receiver === account, "WrongTransfer", "a transfer is another account's");
    const place = order(`${receipt.block.header.height}.${receipt.index}`);
    ensure(place >= least, "WrongTransfer", "a transfer is repeated, or out of order");
    least = place + 1n;
    transfers.push(receipt);
    yield;
  }
  ensure(order(end.next) >= least, "Malformed", "the next page would repeat this one");
  return { transfers, ...end };
}

/** Checks that no transfer is false, another account's, or outside `from` to `next`. It cannot see one left out. */
export const verifyStatement = (chain: Chain, address: string, from: string, json: unknown): Statement =>
  atOnce(checkStatement(asOfLatest(checkChain(chain)), address, from, json));
