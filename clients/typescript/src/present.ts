// Which epoch a reader with nodes takes for the present one. Only the latest known change can be in doubt, for the next
// is announced after its boundary. All clients of a chain share what they know of it.

import { boundaryAfter, type Chain, type Epoch } from "./chain.js";
import { isRetiredBy } from "./retirement.js";
import { stopwatch } from "./stopwatch.js";

const all = new WeakMap<Chain, Present>();

export class Present {
  #begun = 0;
  /** What nodes have said of a change that may still be pending: each is the time left in which it counts as such. */
  #notice?: { epoch: Epoch; leftMs: () => number };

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

  /** The same, or the next once its boundary is overdue: retired keys would say for ever that it is yet to come. */
  get epoch(): Epoch {
    const latest = this.chain.epochs.at(-1)!;
    return latest === this.begun || this.#leftMs(latest) > 0 ? this.begun : latest;
  }

  /** Whether the latest change retires the committee of `begun`. */
  get isRetiring(): boolean {
    return isRetiredBy(this.begun, this.chain.epochs.at(-1)!);
  }

  onBegun({ number }: Epoch): void {
    this.#begun = Math.max(this.#begun, number);
  }

  /** A node has just shown the change to `epoch`. One that lies could as well have hidden it. */
  onLearned(epoch: Epoch): void {
    this.#give(epoch, 2 * this.delayMs);
  }

  /** Most nodes say that the change to `epoch` is pending. */
  onPending(epoch: Epoch): void {
    this.#give(epoch, Math.max(this.delayMs, this.#leftMs(epoch)));
  }

  #give(epoch: Epoch, ms: number): void {
    const elapsedMs = stopwatch();
    if (epoch === this.chain.epochs.at(-1)) this.#notice = { epoch, leftMs: () => ms - elapsedMs() };
  }

  /** A change that came from a file or the caller has only the date of its announcement. */
  #leftMs(epoch: Epoch): number {
    if (this.#notice?.epoch === epoch) return this.#notice.leftMs();
    const { block } = epoch.proof!;
    return "suffix" in block ? 0 : block.reconfiguration.header.time.unix_ms + 2 * this.delayMs - Date.now();
  }
}
