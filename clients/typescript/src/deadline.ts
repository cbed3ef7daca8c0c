// Waits that end with their caller's signal.

import { checkSignal } from "./options.js";

/** A longer one fires at once. */
const LONGEST_TIMER_MS = 2 ** 31 - 1;

const listeners = new WeakMap<AbortSignal, Set<() => void>>();

/** Gives the function that stops listening. All share one listener, for Node.js warns of a signal with over ten. */
function onAbort(signal: AbortSignal | undefined, listener: () => void): () => void {
  if (!signal) return () => {};
  const all = listeners.get(signal) ?? new Set();
  if (!listeners.has(signal)) signal.addEventListener("abort", () => all.forEach((each) => each()), { once: true });
  listeners.set(signal, all.add(listener));
  return () => all.delete(listener);
}

/** A controller that also aborts with `parent`, and when its time is up. Abort it when done, to free its timer. */
export class Deadline extends AbortController {
  #timer?: ReturnType<typeof setTimeout>;

  constructor(
    readonly limitMs: number,
    parent?: AbortSignal,
    readonly timeUp = () => new Error(`no answer in ${limitMs} ms`),
  ) {
    super();
    checkSignal(parent);
    const follow = () => this.abort(parent?.reason);
    const unfollow = onAbort(parent, follow);
    this.signal.addEventListener("abort", () => {
      clearTimeout(this.#timer);
      unfollow();
    });
    this.renew();
    if (parent?.aborted) follow();
  }

  renew(leftMs = this.limitMs): void {
    if (this.signal.aborted) return;
    clearTimeout(this.#timer);
    const expire = () =>
      leftMs > LONGEST_TIMER_MS ? this.renew(leftMs - LONGEST_TIMER_MS) : this.abort(this.timeUp());
    this.#timer = setTimeout(expire, Math.min(leftMs, LONGEST_TIMER_MS));
  }
}

/** It ends early, and does not throw, if `signal` aborts. */
export function sleep(ms: number, signal?: AbortSignal): Promise<unknown> {
  const end = new Deadline(ms, signal).signal;
  return end.aborted ? Promise.resolve() : new Promise((resolve) => end.addEventListener("abort", resolve));
}

/** For a caller's own `work`, which takes no signal. */
export function unlessAborted<T>(work: Promise<T>, signal?: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const stopListening = onAbort(signal, () => reject(signal?.reason));
    void work.then(resolve, reject).finally(stopListening);
    signal?.throwIfAborted();
  });
}

/** A semaphore: so many turns at once, in the order of asking. */
export class Turns {
  readonly #waiting = new Set<() => void>();
  #free: number;

  constructor(count: number) {
    this.#free = count;
  }

  get isFull(): boolean {
    return this.#free === 0;
  }

  /** Waits for a turn, and gives the function that ends it. */
  async take(signal?: AbortSignal): Promise<() => void> {
    signal?.throwIfAborted();
    if (this.#free > 0) this.#free--;
    else {
      await new Promise<void>((resolve, reject) => {
        const stay = onAbort(signal, () => (this.#waiting.delete(begin), reject(signal?.reason)));
        const begin = () => (this.#waiting.delete(begin), stay(), resolve());
        this.#waiting.add(begin);
      });
    }
    return () => {
      const [next] = this.#waiting;
      if (next) next();
      else this.#free++;
    };
  }
}
