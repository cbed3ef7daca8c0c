// A node that is cut off, or has left, takes transfers, sends heartbeats and refuses by old balances. Only its height
// gives it away.

import { Deadline } from "./deadline.js";
import { DECLINES, hasCode, Problem, Unanswered } from "./errors.js";
import { REFUSALS } from "./failover.js";
import { Api, mayPass } from "./http.js";
import type { Tip } from "./tip.js";

export const HEARTBEAT_MS = 250;
const HOPEFUL = ["pending", "busy", "expired"];

/** Follows the heartbeats of one stream of transfers. */
export class Heartbeats {
  #height = 0;
  /** How many have come since the height rose. No clock would do, for they may be read late. */
  #repeats = 0;
  /** When another answer from the same URL was seen to be ahead of it. */
  #overtakenAt = Infinity;

  constructor(
    readonly api: Api,
    readonly patienceMs: number,
  ) {}

  /** It fails if the height stands still while another node at the same URL has gone on, so not in a stall. */
  async check(height: number): Promise<void> {
    if (height > this.#height) {
      [this.#height, this.#repeats, this.#overtakenAt] = [height, 0, Infinity];
      return;
    }
    // Those that have queued up during the look prove nothing.
    if (performance.now() - this.#overtakenAt > HEARTBEAT_MS / 2) throw new Problem("catching_up");
    const period = Math.ceil(this.patienceMs / HEARTBEAT_MS);
    const over = ++this.#repeats - period;
    // The first few looks come together, for one may find the same node.
    if (this.#overtakenAt < Infinity || over < 0 || (over >= 3 && over % (4 * period))) return;
    const look = new Deadline(this.patienceMs, this.api.signal);
    const other = await new Api(this.api.url, look.signal).request("/v1/status").catch(() => undefined);
    look.abort();
    if (Number(other?.height) >= height + 2) this.#overtakenAt = performance.now();
  }
}

/**
 * Makes an `offer` until it succeeds or all refuse. A till goes on even then. A first refusal does not count: the offer
 * is made again after a read barrier, with the height that a node must have reached.
 */
export function offerUntilRefused<T>(
  tip: Tip,
  offer: (api: Api, least?: number) => Promise<T>,
  signal: AbortSignal,
  raceAfterMs?: number,
): Promise<T> {
  const { validators } = tip;
  const { till, patienceMs } = validators.options;
  let [barrier, least] = [undefined as Promise<void> | undefined, undefined as number | undefined];
  const unable = new Set<string>();
  const passBarrier = async (signal?: AbortSignal) => {
    const wait = new Deadline(3 * patienceMs, signal);
    const pass = async (api: Api) => {
      try {
        await tip.proveAt(api, await tip.barrier(api));
      } catch (failure) {
        // A stall looks like a node that is cut off, so it is waited out. But none may be able to pass one.
        if (mayPass(failure) || unable.add(api.url).size < validators.count) throw new Problem("catching_up");
      }
    };
    const [passed] = await Promise.allSettled([validators.quietFork().ask(pass, wait.signal)]);
    wait.abort();
    if (passed.status === "fulfilled") least = tip.floor;
    else barrier = undefined;
  };
  const question = async (api: Api): Promise<T> => {
    if (least !== undefined) return offer(api, least);
    try {
      return await offer(api);
    } catch (refusal) {
      if (!hasCode(refusal, DECLINES)) throw refusal;
      barrier ??= passBarrier(api.signal);
      if (till) throw refusal;
      doubted.set(api.url, refusal as Problem);
      await barrier;
      api.signal?.throwIfAborted();
      return question(api);
    }
  };
  // If time runs out meanwhile, the first refusals are the last that was heard.
  const doubted = new Map<string, Error>();
  return validators.ask(question, signal, till ? [...HOPEFUL, ...REFUSALS] : HOPEFUL, raceAfterMs).catch((error) => {
    throw error instanceof Unanswered ? new Unanswered(new Map([...doubted, ...error.failures])) : error;
  });
}
