// A node with retired keys would hide their retirement, so all are asked for their epochs before one is believed.

import { sleep } from "./deadline.js";
import { hasCode, Problem } from "./errors.js";
import { LEAST_RETRY_MS, type Question, type Validators } from "./failover.js";
import type { Api, Json } from "./http.js";
import type { Epochs } from "./learning.js";
import { stopwatch } from "./stopwatch.js";

/** A till that waited longer for silent nodes could not have its no within ten seconds. */
export const MOST_TILL_WAIT_MS = 3_600;

export class EpochSurvey {
  /** The last time that nodes answered, and the highest height that they named. */
  #last?: { elapsedMs: () => number; height: number };
  #running?: Promise<void>;

  constructor(
    readonly validators: Validators,
    readonly epochs: Epochs,
    readonly status: Question<Json>,
  ) {}

  async ifDue(): Promise<void> {
    if (this.validators.count > 1 && this.#isDue())
      this.#running ??= this.#run().finally(() => (this.#running = undefined));
    await this.#running;
  }

  /** A majority has just given its epochs for another call. That will not do if it may be of the very keys that retire. */
  onMajority(height: number): void {
    if (!this.epochs.present.isOverturning) this.#last = { elapsedMs: stopwatch(), height };
  }

  /** Twice in the time that a change takes, and from the boundary on of one that retires the present committee. */
  #isDue(): boolean {
    if (!this.#last) return true;
    const { present } = this.epochs;
    const isOverdue = present.epoch !== present.begun;
    const blocksLeft = present.isRetiring ? (isOverdue ? 0 : present.blocksLeftAt(this.#last.height)) : Infinity;
    const boundaryMs = Math.max(blocksLeft * present.begun.parameters.slot_ms, this.validators.options.patienceMs);
    return this.#last.elapsedMs() > Math.min(present.delayMs / 2, boundaryMs);
  }

  async #run(): Promise<void> {
    const [{ objectionMs, options, count }, heard] = [this.validators, new Map<string, Json>()];
    // Nobody waits for these answers, so a failure is not reported, and costs no node its place.
    await this.validators.quietFork().survey(async (api, endIn) => {
      endIn(options.till ? Math.min(objectionMs, MOST_TILL_WAIT_MS) : objectionMs);
      const status = await this.#statusWhenFree(api);
      heard.set(api.url, status);
      // It may lack a change, or have retired keys, and must not cut short the wait for the others.
      if (status.healthy === false || this.epochs.present.isOverturning) throw new Problem("catching_up");
    });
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
