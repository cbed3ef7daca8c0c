// Which epoch a reader with nodes takes for the present one. Only the latest known change can be in doubt, for the next
// is announced after its boundary. Until then the earlier committee must be believed, or payments would stop. But its
// keys can replay those minutes for ever after, with any dates, so a reader counts them down on its own clock.

import { boundaryAfter, type Chain, type Epoch } from "./chain.js";
import { MOST_SILENCE_MS } from "./http.js";
import { isRetiredBy } from "./retirement.js";
import { stopwatch } from "./stopwatch.js";
import { timeBounds } from "./time.js";

/** A reader that has only one node's word allows so many slots for each block before a boundary, since some are skipped. */
const SLOTS_PER_BLOCK = 2;

/** No majority of a reader's nodes can make a boundary later than this, for they may all be the leavers'. */
const LONGEST_STALL_MS = 24 * 3_600_000;

/** All clients of a chain share what they know of it. */
const all = new WeakMap<Chain, Present>();

export class Present {
  #begun = 0;
  /** For how long an epoch may be taken as yet to begin. One that no node has told of has no grace. */
  #grace?: { epoch: Epoch; elapsedMs: () => number; grantedMs: number; isAgreed: boolean };

  private constructor(readonly chain: Chain) {}

  static of(chain: Chain): Present {
    return all.get(chain) ?? all.set(chain, new Present(chain)).get(chain)!;
  }

  /** How long a change is pending at least, if no slot is skipped. */
  get delayMs(): number {
    return boundaryAfter(this.chain, 0) * this.chain.genesis.parameters.slot_ms;
  }

  /** The latest epoch that is proven to have begun. */
  get begun(): Epoch {
    const { epochs } = this.chain;
    return epochs[Math.max(this.#begun, epochs.length - 2)]!;
  }

  /** The same, or the next once its grace is over. */
  get epoch(): Epoch {
    const [latest, grace] = [this.chain.epochs.at(-1)!, this.#grace];
    return grace?.epoch === latest && grace.elapsedMs() < grace.grantedMs ? this.begun : latest;
  }

  /** Whether the latest change retires the committee of `begun`. */
  get isRetiring(): boolean {
    return isRetiredBy(this.begun, this.chain.epochs.at(-1)!);
  }

  onBegun({ number }: Epoch): void {
    this.#begun = Math.max(this.#begun, number);
  }

  /** A node has just shown the latest change. One that lies could as well have hidden it. */
  onLearned(): void {
    this.#grant(Infinity, false);
  }

  /** A node says that it has come to `height`. It may be too busy to prove that, so only a majority outweighs it. */
  onClaimed(height: number): void {
    if (this.blocksLeftAt(height) === 0 && !this.#grace?.isAgreed) this.#grace = undefined;
  }

  /** The chain is proven to have come to `height`. */
  onFinal(height: number): void {
    this.#limit(SLOTS_PER_BLOCK * this.blocksLeftAt(height));
  }

  /** No node has claimed more than `height`. If that `isAgreed`, the boundary is still so far off, unless a day has passed. */
  onHeights(height: number, isAgreed: boolean): void {
    if (isAgreed && !this.#isLongPast) this.#grant(this.blocksLeftAt(height), true);
    else if (this.isRetiring) this.#limit(this.blocksLeftAt(height));
  }

  /** Until the latest epoch's first block. */
  blocksLeftAt(height: number): number {
    return Math.max(0, this.chain.epochs.at(-1)!.firstHeight - height);
  }

  /** Retired keys can date their own proof of a change as they like, so a date can only refuse a grace. */
  get #isLongPast(): boolean {
    const block = this.chain.epochs.at(-1)!.proof?.block;
    if (!block) return true;
    const { header } = "suffix" in block ? block.suffix : block.reconfiguration;
    return Date.now() - timeBounds(header.time).latest_ms > this.#spanMs(this.#mostSlots) + LONGEST_STALL_MS;
  }

  get #mostSlots(): number {
    return SLOTS_PER_BLOCK * boundaryAfter(this.chain, 1);
  }

  #grant(slots: number, isAgreed: boolean): void {
    const grantedMs = this.#spanMs(Math.min(slots, this.#mostSlots));
    this.#grace = { epoch: this.chain.epochs.at(-1)!, elapsedMs: stopwatch(), grantedMs, isAgreed };
  }

  #limit(slots: number): void {
    const grace = this.#grace;
    if (grace) grace.grantedMs = Math.min(grace.grantedMs, grace.elapsedMs() + this.#spanMs(slots));
  }

  /** With time to ask the nodes again. */
  #spanMs(slots: number): number {
    return slots * this.chain.genesis.parameters.slot_ms + MOST_SILENCE_MS;
  }
}
