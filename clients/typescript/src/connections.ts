// A balancer of connections keeps a client at one node, and `fetch` cannot drop a connection. But outside browsers,
// which leave this header out, a request can ask that its own be closed.

/** A proxy may shut out an address that opens many connections. */
const LEAST_INTERVAL_MS = 100;

/** By origin. */
const deadEnds = new Map<string, { isMet: boolean; leftAt: number }>();

/** Takes note of an answer, which may show that its node is cut off or behind. */
export function onAnswer(origin: string, { code, serving, status }: Record<string, unknown>): void {
  if (code === "catching_up" || serving === false || status === "pending")
    deadEnds.set(origin, { leftAt: -Infinity, ...deadEnds.get(origin), isMet: true });
}

/** For the next request, which likely gets the same connection. */
export function connectionHeader(origin: string): Record<string, string> {
  const [deadEnd, now] = [deadEnds.get(origin), performance.now()];
  if (!deadEnd?.isMet || now - deadEnd.leftAt < LEAST_INTERVAL_MS) return {};
  deadEnds.set(origin, { isMet: false, leftAt: now });
  return { connection: "close" };
}

/** A browser has six connections to a host, and one queue for them, which a page cannot see. */
export const IS_RATIONED = "XMLHttpRequest" in globalThis || !globalThis.process?.versions?.node;
/** So many of them are kept free while a lease is being sought. */
export const RESERVED = 4;
const UNRESERVED = 6 - RESERVED;

/** By origin, and shared by all clients. */
const all = new Map<string, Connections>();

/** Sees that a survey never waits in a browser's queue, where an honest node would seem silent. */
export class Connections {
  /** The other requests, oldest first. */
  readonly #open = new Set<AbortController>();
  readonly #waiting = new Set<() => void>();
  #surveys = 0;

  static at(origin: string): Connections {
    return all.get(origin) ?? all.set(origin, new Connections()).get(origin)!;
  }

  /** Waits until there is room for a request, which is then open until it aborts. */
  async enter(request: AbortController): Promise<void> {
    if (!IS_RATIONED) return;
    const { signal } = request;
    signal.throwIfAborted();
    return new Promise((resolve, reject) => {
      const begin = () => (this.#waiting.delete(begin), this.#open.add(request), resolve());
      this.#waiting.add(begin);
      signal.addEventListener("abort", () => {
        this.#waiting.delete(begin);
        this.#open.delete(request);
        reject(signal.reason);
        this.#admit();
      });
      this.#admit();
    });
  }

  /** Until `signal` aborts, new requests leave room for a survey's. */
  reserve(signal: AbortSignal): void {
    this.#surveys++;
    signal.addEventListener("abort", () => (this.#surveys--, this.#admit()));
  }

  /** Ends the requests that were in the way already, for each is safe to repeat. Says whether there were any. */
  evict(): boolean {
    const excess = [...this.#open].slice(UNRESERVED);
    for (const request of excess) request.abort(new Error("the request made way for a question about the committee"));
    return excess.length > 0;
  }

  #admit(): void {
    for (const begin of this.#waiting) {
      if (this.#surveys && this.#open.size >= UNRESERVED) return;
      begin();
    }
  }
}
