// Each request that gets no response costs a connection. A proxy shuts out an address that opens too many, and counts
// those that it rejects, so retries alone could keep it shut.

/** An origin may cost so many connections in vain, and then one in each interval. */
const MOST_LOSSES = 60;
const INTERVAL_MS = 50;
const LIMIT_MS = MOST_LOSSES * INTERVAL_MS;

/** By origin, and shared by all clients, as connections are. */
const all = new Map<string, Losses>();

export class Losses {
  /** When those so far will have had their intervals. */
  #repaidAt = 0;
  #answeredAt = -Infinity;
  #failure: unknown;

  static at(origin: string): Losses {
    return all.get(origin) ?? all.set(origin, new Losses()).get(origin)!;
  }

  /** While all requests fail, and they have used up the limit, another fails alike and is not sent. */
  async attempt(request: () => Promise<Response>, signal: AbortSignal): Promise<Response> {
    const began = performance.now();
    if (this.#repaidAt - began > LIMIT_MS && began - this.#answeredAt > LIMIT_MS) throw this.#failure;
    try {
      const response = await request();
      this.#answeredAt = performance.now();
      return response;
    } catch (failure) {
      if (signal.aborted) throw failure;
      const now = performance.now();
      // Many may have left before the first of them failed.
      this.#repaidAt = Math.min(Math.max(this.#repaidAt, now) + INTERVAL_MS, now + 2 * LIMIT_MS);
      throw (this.#failure = failure);
    }
  }
}
