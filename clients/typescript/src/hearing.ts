// One URL's part in the survey for a lease. Many nodes may be behind it, and any may be dead, silent, cut off or busy.

import { Connections, IS_RATIONED, RESERVED } from "./connections.js";
import { Deadline } from "./deadline.js";
import { hasCode, Problem } from "./errors.js";
import { Api, type Json } from "./http.js";
import type { RunningTime } from "./stopwatch.js";

/** A URL is given up so many slots after the first status of any. */
export const SILENCE_SLOTS = 9;
/** One that has told of a change has so many to prove it, and as many again after each that is proven. */
export const PROOF_SLOTS = 24;
/** After so many bad answers, a URL is asked at a slower pace. */
const QUICK_TRIES = 3;
/** With these, the fault is this machine's, and the node was never asked. */
const OWN_FAULTS = ["EMFILE", "ENFILE", "ENOBUFS", "ENOMEM"];

export interface StatusChecks {
  /** Whether it tells of a change, or of the start of an epoch, that is not proven yet. */
  isNews(status: Json): boolean;
  /** Has the node prove that. */
  check(api: Api, status: Json): Promise<void>;
}

/** What the hearings of one survey share. */
interface Setting {
  time: RunningTime;
  checks: StatusChecks;
  chainId: string;
  signal: AbortSignal;
  onChange: () => void;
}

/** All times are in slots of running time. */
export class Hearing {
  /** The latest whose epochs are checked. */
  status?: Json;
  failure: Error = new Error("it has not answered");
  #isHealthy = false;
  #news?: { status: Json; at: number };
  #badAnswers = 0;
  /** Those that were not `busy`. */
  #failures = 0;
  #checking = 0;
  #askAt = 0;
  /** When the client's own requests last stood in its way. */
  #queuedAt = 0;
  /** When each open request, or the check that follows it, began. */
  readonly #open = new Map<Deadline, number>();
  readonly #connections: Connections;
  readonly #end: Deadline;

  constructor(
    readonly url: string,
    readonly setting: Setting,
  ) {
    this.#end = new Deadline(Infinity, setting.signal);
    this.#connections = Connections.at(new URL(url).origin);
    this.#connections.reserve(this.#end.signal);
  }

  get isHeard(): boolean {
    return this.#isHealthy && !this.#hasNews;
  }

  get isDown(): boolean {
    return this.#failures >= QUICK_TRIES && !this.#open.size;
  }

  get couldNotAsk(): boolean {
    return OWN_FAULTS.includes(Object(this.failure.cause).code);
  }

  get #hasNews(): boolean {
    return this.#news !== undefined && this.setting.checks.isNews(this.#news.status);
  }

  /** Whether it is heard, or has had its time since some URL's status was first checked. */
  isOver(firstCheckedAt: number): boolean {
    return this.isHeard || this.setting.time.slots >= Math.max(firstCheckedAt, this.#queuedAt) + SILENCE_SLOTS;
  }

  /** Whether it has told of something, and still has time to prove it. The client last proved a change at `provenAt`. */
  isProving(provenAt: number): boolean {
    return this.#hasNews && this.setting.time.slots < Math.max(this.#news!.at, provenAt, this.#queuedAt) + PROOF_SLOTS;
  }

  askIfDue(): void {
    if (this.isHeard) return this.#end.abort();
    const now = this.setting.time.slots;
    const isLate = [...this.#open.values()].some((began) => now >= began + 1);
    if (isLate && this.#connections.evict()) this.#queuedAt = now;
    if (this.#checking || now < this.#askAt) return;
    this.#askAt = now + 1;
    // A browser would ask again on the same connection, unless that is in use.
    const count = IS_RATIONED && this.#badAnswers === 1 && !this.#open.size ? RESERVED : 1;
    for (let sent = 0; sent < count; sent++) void this.#ask(now);
  }

  async #ask(now: number): Promise<void> {
    const { time, checks, chainId, onChange } = this.setting;
    // The earlier ones may be at a slow node, so they keep their connections.
    if (IS_RATIONED && this.#open.size >= RESERVED) [...this.#open.keys()].at(-1)!.abort();
    const request = new Deadline(Infinity, this.#end.signal);
    request.signal.addEventListener("abort", () => this.#open.delete(request));
    const closes = this.#badAnswers + this.#open.size > 0;
    const api = new Api(this.url, request.signal, {
      isForLease: true,
      isSole: true,
      closes,
      repeatAfterMs: 3 * time.slotMs,
    });
    this.#open.set(request, now);
    try {
      const status = await api.once().request("/v1/status");
      if (status.chain_id !== chainId) throw new Error("it serves another chain");
      if (checks.isNews(status)) this.#onNews(status, request);
      await this.#check(api, status);
      this.status = status;
      if (status.healthy !== true || status.serving === false) throw new Problem("catching_up");
      this.#isHealthy = true;
    } catch (failure) {
      if (request.signal.aborted) return;
      this.failure = failure as Error;
      const isBusy = hasCode(failure, ["busy"]);
      if (!isBusy) this.#failures++;
      const isQuick = ++this.#badAnswers < QUICK_TRIES && !isBusy;
      this.#askAt = Math.min(this.#askAt, time.slots + (isQuick ? 0 : 0.5));
    } finally {
      request.abort();
      onChange();
    }
  }

  #onNews(status: Json, request: Deadline): void {
    if (!this.#hasNews) this.#news = { status, at: this.setting.time.slots };
    // Its proof needs the connections.
    if (IS_RATIONED) for (const other of this.#open.keys()) if (other !== request) other.abort();
  }

  async #check(api: Api, status: Json): Promise<void> {
    this.#checking++;
    try {
      // The number of requests varies, or a balancer that deals in turn could give every one for a proof to a stale node.
      for (let spare = this.#badAnswers % QUICK_TRIES; ; spare--) {
        try {
          return await this.setting.checks.check(api, status);
        } catch (failure) {
          if (!spare) throw failure;
        }
      }
    } finally {
      this.#checking--;
    }
  }
}
