// Who votes in an epoch, with what stake, and who leads.

import { hexToBytes } from "@noble/hashes/utils.js";
import { blsVerify, VOTE_TAG } from "./crypto.js";
import { attempt } from "./errors.js";
import type { Aggregate, Entry, Hash } from "./formats.js";
import { VoteKeys } from "./keys.js";

export const MAX_VALIDATORS = 2048;

/** A member has its number for life. Its `index`, which is its bit among signers, changes with its keys. */
export type Seat = Readonly<{ member: number; index: number; stake: number; entry: Entry }>;

/** The numbers that new members and new keys can be given. The longest `freed` comes first. */
export type Unused = Readonly<{ member: number; index: number; freed: readonly number[] }>;

export function indexesIn({ signers }: Aggregate): number[] {
  const bitmap = hexToBytes(signers);
  return [...Array(8 * bitmap.length).keys()].filter((index) => (bitmap[index >> 3]! >> (index & 7)) & 1);
}

export class Committee {
  readonly totalStake: bigint;
  readonly voteKeys: VoteKeys;
  readonly #byIndex: (Seat | undefined)[] = [];

  constructor(
    /** What its votes and attestations are signed for, so that no other committee's stakes can count them. */
    readonly id: Hash,
    /** In the order of member numbers. */
    readonly seats: readonly Seat[],
    readonly unused: Unused,
    before?: Committee,
  ) {
    for (const seat of seats) this.#byIndex[seat.index] = seat;
    // It is rounded only from 2^53 on, and no such committee is taken.
    this.totalStake = BigInt(seats.reduce((sum, { stake }) => sum + stake, 0));
    const keys = this.#byIndex.map((seat) => seat?.entry.vote_key);
    this.voteKeys = new VoteKeys(keys, before?.voteKeys);
  }

  seat(index: number): Seat | undefined {
    return this.#byIndex[index];
  }

  /** The signers, unless they are none, padded, or not all members. */
  signersOf(aggregate: Aggregate): number[] | undefined {
    const indexes = indexesIn(aggregate);
    const known = indexes.length > 0 && !aggregate.signers.endsWith("00") && indexes.every((it) => this.seat(it));
    return known ? indexes : undefined;
  }

  /** Whether `signers` hold `percent` of the stake. Each counts once. */
  reaches(signers: number[], percent: bigint): boolean {
    const stake = [...new Set(signers)].reduce((sum, index) => sum + BigInt(this.seat(index)?.stake ?? 0), 0n);
    return stake * 100n >= this.totalStake * percent;
  }

  hasSigned(signers: number[], signature: string, message: Uint8Array): boolean {
    return attempt(() => blsVerify(signature, message, VOTE_TAG, this.voteKeys.sum(signers))) ?? false;
  }

  /** The index of the member whose stake covers `point`, which is below the total. */
  indexAt(point: bigint): number {
    return this.seats.find(({ stake }) => (point -= BigInt(stake)) < 0n)!.index;
  }
}
