// Whose signatures still prove a block. Keys that have left the committee may leak, and a few are enough to complete the
// honest votes for a block that was skipped. So once any other committee has begun, the old one is retired, and its blocks
// count only if hashes tie them to the present. It is overturned too if such keys could sign by themselves.

import type { Chain, Epoch } from "./chain.js";
import type { Committee } from "./committee.js";
import type { Header } from "./formats.js";

const BYZANTINE_PERCENT = 20n;
const CERTIFICATE_PERCENT = 60n;

const least = (a: bigint, b: bigint) => (a < b ? a : b);

/**
 * Whether keys with a certificate's worth of the `past` stake may be in hostile hands, though under a fifth of the
 * `present` stake is. Those are all keys that have left, and as many of the others as that fifth can hold.
 */
function mayForge(past: Committee, present: Committee): boolean {
  const stakes = new Map(present.seats.map(({ entry, stake }) => [entry.vote_key, stake]));
  const keys = past.seats.map(({ entry, stake }) => ({
    was: BigInt(stake),
    is: BigInt(stakes.get(entry.vote_key) ?? 0),
  }));
  const staying = keys.filter(({ is }) => is > 0n).sort((a, b) => Number(b.was * a.is - a.was * b.is));
  // Amounts are in hundredths of a unit. The last key is taken in part, which can only overstate the total.
  let [budget, byzantine] = [present.totalStake * BYZANTINE_PERCENT, 0n];
  for (const { was, is } of staying) {
    const spent = least(budget, 100n * is);
    byzantine += (was * spent + is - 1n) / is;
    budget -= spent;
  }
  const gone = keys.reduce((sum, { was, is }) => (is ? sum : sum + 100n * was), 0n);
  const bearable = past.totalStake * CERTIFICATE_PERCENT - gone;
  return byzantine > bearable || past.totalStake * BYZANTINE_PERCENT > bearable;
}

/** By the present and the past committee. A verdict sorts a committee, and every receipt needs one. */
const verdicts = new WeakMap<Committee, Map<Committee, boolean>>();

/** Whether the certificates of the committee of `epoch` prove no block once `present` has begun. */
export const isRetiredBy = (epoch: Epoch, present: Epoch): boolean =>
  epoch.number < present.number && epoch.membersSince !== present.membersSince;

/** Whether they then need no honest vote, and so vouch neither for a date nor for a snapshot. */
export function isOverturnedBy(epoch: Epoch, present: Epoch): boolean {
  if (!isRetiredBy(epoch, present)) return false;
  const known = verdicts.get(present.committee) ?? new Map<Committee, boolean>();
  verdicts.set(present.committee, known);
  if (!known.has(epoch.committee)) known.set(epoch.committee, mayForge(epoch.committee, present.committee));
  return known.get(epoch.committee)!;
}

/** What every check of a block is given. */
export interface Verifier {
  readonly chain: Chain;
  /** The epoch by which it is judged who has retired. */
  present(): Epoch;
  /** Whether hashes tie the block that this untrusted JSON has certificates for. */
  hasTied?(finality: unknown): boolean;
  /** Online, whether a lease has been held since that JSON came. */
  hasLeased?(finality: unknown): boolean;
}

/** Whether good certificates prove the `certified` header. `finality` is the untrusted JSON that holds them. */
export const believes = (verifier: Verifier, certified: Pick<Header, "slot">, finality?: unknown): boolean =>
  verifier.hasTied?.(finality) || !isRetiredBy(verifier.chain.epochAt(certified.slot), verifier.present());

/** No honest validator attests to a false snapshot, so there are no honest signatures to complete. */
export const believesSnapshot = (verifier: Verifier, { slot }: Header): boolean =>
  !isOverturnedBy(verifier.chain.epochAt(slot), verifier.present());

/** For checks with nobody to ask. Every known change counts as begun, so no verdict rests on a clock. */
export const asOfLatest = (chain: Chain): Verifier => ({ chain, present: () => chain.epochs.at(-1)! });

/** It believes retired keys too. That is enough only where something else ties the block to the present. */
export const bySignatures = (chain: Chain): Verifier => ({ chain, present: () => chain.epochs[0]! });
