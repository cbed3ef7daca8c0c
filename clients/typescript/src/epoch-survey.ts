// Nodes with retired keys would hide their retirement, and may be most of a client's, and the quickest. So all are heard
// on their epochs before one is believed.

import { sleep } from "./deadline.js";
import { hasCode, Problem } from "./errors.js";
import { LEAST_RETRY_MS, type Question, type Validators } from "./failover.js";
import type { Api, Json } from "./http.js";
import type { Epochs } from "./learning.js";
import { stopwatch } from "./stopwatch.js";

export class EpochSurvey {
  /** The last time that nodes answered, and the highest height that they named. */
  #last?: { elapsedMs: () => number; height: number };
  #running?: Promise<void>;

  constructor(
    readonly validators: Validators,
    readonly epochs: Epochs,
    readonly status: Question<Json>,
  ) {}

  /** Begins one once half of the last one's time is up, so that a client in use never waits for a second. */
  begin(): void {
    if (this.validators.count > 1 && this.#spentShare > 0.5)
      this.#running ??= this.#run().finally(() => (this.#running = undefined));
  }

  async ifDue(): Promise<void> {
    this.begin();
    if (this.#spentShare > 1) await this.#running;
  }

  /** One holds for half the time that a change takes, or up to the boundary of one that retires the present committee. */
  get #spentShare(): number {
    if (!this.#last) return Infinity;
    const { present } = this.epochs;
    const isOverdue = present.epoch !== present.begun;
    const blocksLeft = present.isRetiring ? (isOverdue ? 0 : present.blocksLeftAt(this.#last.height)) : Infinity;
    const boundaryMs = Math.max(blocksLeft * present.begun.parameters.slot_ms, this.validators.options.patienceMs);
    return this.#last.elapsedMs() / Math.min(present.delayMs / 2, boundaryMs);
  }

  async #run(): Promise<void> {
    const [{ objectionMs, count }, heard] = [this.validators, new Map<string, Json>()];
    const hear = async (api: Api, endIn: (ms: number) => void) => {
      endIn(objectionMs);
      heard.set(api.url, await this.#statusWhenFree(api));
    };
    const waitedMs = stopwatch();
    // A failure here is no call's, so it is not reported. But those that have kept a receipt back must not be asked next.
    // It vouches for later calls too, so a call's timeout must not cut it short.
    await this.validators.quietFork(undefined, Infinity).survey(hear, undefined, count);
    if (waitedMs() >= this.validators.options.patienceMs)
      for (const url of this.validators.urls) if (!heard.has(url)) this.validators.demote(url);
    const [statuses, latest] = [[...heard.values()], this.epochs.chain.epochs.at(-1)!];
    if (!heard.size) return;
    const height = Math.max(...statuses.map((it) => Number(it.height) || 0));
    this.#last = { elapsedMs: stopwatch(), height };
    const waiting = statuses.filter((it) => it.healthy !== false && it.boundary_height === latest.firstHeight - 1);
    this.epochs.present.onHeights(height, 2 * waiting.length > count);
  }

  /** A node that is busy counts as slow. */
  async #statusWhenFree(api: Api): Promise<Json> {
    for (;;) {
      try {
        return await this.status(api);
      } catch (error) {
        if (!hasCode(error, ["busy"])) throw error;
        const askedMs = Math.max((error as Problem).retryAfterMs, LEAST_RETRY_MS);
        await sleep(Math.min(askedMs, this.validators.objectionMs / 3), api.signal);
      }
    }
  }
}
