// A node with retired keys would hide their retirement, so all are asked for their epochs before one is believed.

import { sleep } from "./deadline.js";
import { hasCode, Problem } from "./errors.js";
import { LEAST_RETRY_MS, type Question, type Validators } from "./failover.js";
import type { Api, Json } from "./http.js";
import type { Epochs } from "./learning.js";
import { isRetiredBy } from "./retirement.js";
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

  /** The nodes have just given their epochs, and none is beyond `height`. */
  onAnswered(height: number): void {
    this.#last = { elapsedMs: stopwatch(), height };
  }

  /** Twice in the time that a change takes, and at the boundary of one that retires the present committee. */
  #isDue(): boolean {
    if (!this.#last) return true;
    const { chain, present } = this.epochs;
    const latest = chain.epochs.at(-1)!;
    const blocksLeft = isRetiredBy(present.begun, latest) ? latest.firstHeight - 1 - this.#last.height : Infinity;
    const boundaryMs = Math.max(blocksLeft * chain.genesis.parameters.slot_ms, this.validators.options.patienceMs);
    return this.#last.elapsedMs() > Math.min(present.delayMs / 2, boundaryMs);
  }

  async #run(): Promise<void> {
    const { objectionMs, options, count } = this.validators;
    const [heights, healthy] = [[] as number[], [] as Json[]];
    // Nobody waits for these answers, so a failure is not reported, and costs no node its place.
    await this.validators.quietFork().survey(async (api, endIn) => {
      endIn(options.till ? Math.min(objectionMs, MOST_TILL_WAIT_MS) : objectionMs);
      const status = await this.#statusWhenFree(api);
      heights.push(Number(status.height) || 0);
      // It may lack a change, and must not cut short the wait for those that have it.
      if (status.healthy === false) throw new Problem("catching_up");
      healthy.push(status);
    });
    if (heights.length) this.onAnswered(Math.max(...heights));
    const latest = this.epochs.chain.epochs.at(-1)!;
    const waiting = healthy.filter(
      (it) => it.epoch === latest.number - 1 && it.boundary_height === latest.firstHeight - 1,
    );
    if (2 * waiting.length > count) this.epochs.present.onPending(latest);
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
