// One piece of work for the callers who ask at about the same time.

import { unlessAborted } from "./deadline.js";
import { checkSignal } from "./options.js";

export class Shared<T> {
  #latest?: { began: number; callers: number; control: AbortController; result: Promise<T> };

  /** Work that is still running is joined for `joinMs` after it began. It is aborted once all its callers have left. */
  constructor(
    readonly work: (signal: AbortSignal) => Promise<T>,
    readonly joinMs: number,
  ) {}

  async get(signal?: AbortSignal): Promise<T> {
    checkSignal(signal);
    signal?.throwIfAborted();
    if (!this.#latest?.callers || performance.now() - this.#latest.began > this.joinMs) {
      const control = new AbortController();
      this.#latest = { began: performance.now(), callers: 0, control, result: this.work(control.signal) };
    }
    const run = this.#latest;
    run.callers++;
    try {
      return await unlessAborted(run.result, signal);
    } finally {
      if (!--run.callers) run.control.abort();
    }
  }
}
