// Which epoch a reader with nodes takes for the present one. Only the latest known change can be in doubt, for the next
// is announced after its boundary. Until then the earlier committee must be believed, or payments would stop. But its
// keys can replay those minutes for ever after, with any dates, so a reader counts them down on its own clock.

import type { Chain, Epoch } from "./chain.js";
import type { Header } from "./formats.js";
import { MOST_SILENCE_MS } from "./http.js";
import { isOverturnedBy, isRetiredBy } from "./retirement.js";
import { boundaryAfter } from "./spans.js";
import { stopwatch } from "./stopwatch.js";

/** A reader that has only one node's word allows so many slots for each block before a boundary, since some are skipped. */
const SLOTS_PER_BLOCK = 2;

/** All clients of a chain share what they know of it. */
const all = new WeakMap<Chain, Present>();

export class Present {
  #begun = 0;
  /**
   * For how long an epoch may be taken as yet to begin. One that no node has told of has no grace. No majority of a
   * reader's nodes can ask for more than the `mostMs` that it had at first, for they may all be the leavers'.
   */
  #grace?: { epoch: Epoch; elapsedMs: () => number; grantedMs: number; mostMs: number; isAgreed: boolean };

  private constructor(readonly chain: Chain) {}

  static of(chain: Chain): Present {
    return all.get(chain) ?? all.set(chain, new Present(chain)).get(chain)!;
  }

  /** How long a change is pending at least, if no slot is skipped. */
  get delayMs(): number {
    return boundaryAfter(this.chain, this.begun, 0) * this.begun.parameters.slot_ms;
  }

  /** The latest epoch that is proven to have begun. */
  get begun(): Epoch {
    const { epochs } = this.chain;
    return epochs[Math.max(this.#begun, epochs.length - 2)]!;
  }

  /** The same, or the next once its grace is over. */
  get epoch(): Epoch {
    return this.#leftMs > 0 ? this.begun : this.chain.epochs.at(-1)!;
  }

  /** Whether the latest change retires the committee of `begun`. */
  get isRetiring(): boolean {
    return isRetiredBy(this.begun, this.chain.epochs.at(-1)!);
  }

  /** Whether it overturns that committee too. */
  get isOverturning(): boolean {
    return isOverturnedBy(this.begun, this.chain.epochs.at(-1)!);
  }

  onBegun({ number }: Epoch): void {
    this.#begun = Math.max(this.#begun, number);
  }

  /** A node has shown the latest change, when asked `ageMs` ago. One that lies could as well have hidden it. */
  onLearned(ageMs: () => number): void {
    this.#grant(this.#spanMs(this.#mostSlots), ageMs);
  }

  /**
   * Takes a header whose certificates are good. Unless its committee is being overturned, an honest validator has voted
   * for it, so its date tells when the boundary was still to come. So does the announcement's.
   */
  onCertified(certified: Header): void {
    for (const { ageMs, blocksLeft } of this.#trueDates(certified)) {
      const leftMs = this.#spanMs(Math.min(SLOTS_PER_BLOCK * blocksLeft, this.#mostSlots)) - ageMs;
      if (leftMs > this.#leftMs) this.#grant(leftMs);
    }
  }

  #trueDates(certified: Header): { ageMs: number; blocksLeft: number }[] {
    const block = this.chain.epochs.at(-1)!.proof?.block;
    if (!block || "succession" in block || !this.isRetiring || this.isOverturning) return [];
    return [certified, ("suffix" in block ? block.suffix : block.reconfiguration).header]
      .filter(({ slot }) => this.chain.epochAt(slot) === this.begun)
      .map(({ height, time }) => ({
        ageMs: Math.abs(Date.now() - time.unix_ms),
        blocksLeft: this.blocksLeftAt(height),
      }));
  }

  /** A node says that it has come to `height`. It may be too busy to prove that, so only a majority outweighs it. */
  onClaimed(height: number): void {
    if (this.blocksLeftAt(height) === 0 && this.#grace?.isAgreed === false) this.#grace.grantedMs = 0;
  }

  /** The chain is proven to have come to `height`. */
  onFinal(height: number): void {
    this.#limit(SLOTS_PER_BLOCK * this.blocksLeftAt(height));
  }

  /** No node has claimed more than `height`. If that `isAgreed`, the boundary is still so far off. */
  onHeights(height: number, isAgreed: boolean): void {
    if (isAgreed && this.#grace) Object.assign(this.#grace, { grantedMs: this.#grace.mostMs, isAgreed });
    if (this.isRetiring) this.#limit(this.blocksLeftAt(height));
  }

  /** Until the latest epoch's first block. */
  blocksLeftAt(height: number): number {
    return Math.max(0, this.chain.epochs.at(-1)!.firstHeight - height);
  }

  get #leftMs(): number {
    const grace = this.#grace;
    return grace?.epoch === this.chain.epochs.at(-1)! ? Math.max(0, grace.grantedMs - grace.elapsedMs()) : 0;
  }

  get #mostSlots(): number {
    return SLOTS_PER_BLOCK * boundaryAfter(this.chain, this.begun, 1);
  }

  #grant(grantedMs: number, elapsedMs = stopwatch()): void {
    const epoch = this.chain.epochs.at(-1)!;
    this.#grace = { epoch, elapsedMs, grantedMs, mostMs: grantedMs, isAgreed: false };
  }

  #limit(slots: number): void {
    const grace = this.#grace;
    if (grace) grace.grantedMs = Math.min(grace.grantedMs, grace.elapsedMs() + this.#spanMs(slots));
  }

  /** With time to ask the nodes again. */
  #spanMs(slots: number): number {
    return slots * this.begun.parameters.slot_ms + MOST_SILENCE_MS;
  }
}
