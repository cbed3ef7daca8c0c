/** Gives the milliseconds since now, by the clock that has run further: one stops while the machine sleeps, and the other can be set back. */
export function stopwatch(): () => number {
  const [steady, wall] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - steady, Date.now() - wall);
}

const TICKS_PER_SLOT = 8;

/** Counts only the time in which this program runs and can read answers, so that its own pause is held against no node. */
export class RunningTime {
  #countedMs = 0;
  #sinceTickMs = stopwatch();

  /** It ticks until `signal` aborts. */
  constructor(
    readonly slotMs: number,
    onTick: () => void,
    signal: AbortSignal,
  ) {
    const tick = () => {
      [this.#countedMs, this.#sinceTickMs] = [this.#ms, stopwatch()];
      timer = setTimeout(tick, slotMs / TICKS_PER_SLOT);
      onTick();
    };
    let timer = setTimeout(tick, slotMs / TICKS_PER_SLOT);
    signal.addEventListener("abort", () => clearTimeout(timer));
  }

  get slots(): number {
    return this.#ms / this.slotMs;
  }

  /** A late tick counts for two at most. */
  get #ms(): number {
    return this.#countedMs + Math.min(this.#sinceTickMs(), (2 * this.slotMs) / TICKS_PER_SLOT);
  }
}
