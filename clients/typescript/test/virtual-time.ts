// Runs a client on a simulated clock, against nodes that are functions. A file that uses it must make no real request, for the
// timers of `fetch` would be simulated too.

import type { TestContext } from "node:test";
import { setImmediate as turn } from "node:timers/promises";

export class VirtualTime {
  nowMs = 0;
  /** Nothing of the client runs between these times. */
  pausedMs = [0, 0];
  readonly #timers = new Map<object, { atMs: number; run: () => void }>();

  /** `node` gives the JSON of an answer, or throws as for a refused connection. */
  constructor(context: TestContext, node: (url: URL) => Promise<[status: number, body: unknown]>) {
    const startMs = Date.now();
    context.mock.method(performance, "now", () => this.nowMs);
    context.mock.method(Date, "now", () => startMs + this.nowMs);
    context.mock.method(globalThis, "setTimeout", (run: () => void, ms = 0) => this.#set(run, ms));
    context.mock.method(globalThis, "clearTimeout", (timer: object) => this.#timers.delete(timer));
    context.mock.method(globalThis, "fetch", async (url: string) => {
      const [status, body] = await node(new URL(url));
      return new Response(JSON.stringify(body), { status, headers: { "content-type": "application/json" } });
    });
  }

  #set(run: () => void, ms: number): object {
    const timer = {};
    this.#timers.set(timer, { atMs: this.nowMs + ms, run });
    return timer;
  }

  sleep(ms: number): Promise<void> {
    return new Promise((resolve) => this.#set(resolve, ms));
  }

  /** Moves the clock on until `work` has ended. */
  async run<T>(work: Promise<T>): Promise<T> {
    let isOver = false;
    void Promise.allSettled([work]).then(() => (isOver = true));
    for (await turn(); !isOver; await turn()) {
      const [timer, { atMs, run }] = [...this.#timers].reduce((a, b) => (b[1].atMs < a[1].atMs ? b : a));
      const [from, to] = this.pausedMs as [number, number];
      this.nowMs = Math.max(this.nowMs, atMs >= from && atMs < to ? to : atMs);
      this.#timers.delete(timer);
      run();
    }
    return work;
  }
}
