// Checks that a stranger can make long are written as steps, so that a client can let other work run between them.

export type Steps<T> = Generator<void, T>;

/** How long a check may hold the event loop before it makes way. */
const TURN_MS = 20;

export function atOnce<T>(steps: Steps<T>): T {
  for (;;) {
    const step = steps.next();
    if (step.done) return step.value;
  }
}

/** Tells long work when to let timers and answers through. */
export class Pace {
  #began = performance.now();

  get isDue(): boolean {
    return performance.now() - this.#began >= TURN_MS;
  }

  async makeWay(): Promise<void> {
    await new Promise((resolve) => setTimeout(resolve));
    this.#began = performance.now();
  }
}

export async function inTurns<T>(steps: Steps<T>, signal?: AbortSignal): Promise<T> {
  for (const pace = new Pace(); ;) {
    const step = steps.next();
    if (step.done) return step.value;
    if (!pace.isDue) continue;
    await pace.makeWay();
    signal?.throwIfAborted();
  }
}
