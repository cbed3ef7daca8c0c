// How long receipts have lately taken, which tells when one is late.

const REMEMBERED = 15;

/** The waits for a client's last few receipts. */
export class UsualWait {
  #waitsMs: number[] = [];

  note(waitMs: number): void {
    this.#waitsMs = [waitMs, ...this.#waitsMs].slice(0, REMEMBERED);
  }

  /** Half as long again as the median. A sound chain's slowest receipts take three quarters of `mostMs`, so it is never less. */
  patienceMs(mostMs: number): number {
    const usualMs = [...this.#waitsMs].sort((a, b) => a - b)[this.#waitsMs.length >> 1] ?? Infinity;
    return Math.min(Math.max(1.5 * usualMs, 0.75 * mostMs), mostMs);
  }
}
