// Nodes with retired keys would hide their retirement, and may be most of a client's, and the quickest. So nothing that a
// node sends is believed, signed by or stored without a lease: each URL has lately been heard on its epochs, or given up.
// The rule is that of docs/guide/writing-a-client.md, and docs/lease-vectors.json has its cases.

import { Deadline, unlessAborted } from "./deadline.js";
import { Problem, Unanswered } from "./errors.js";
import type { Validators } from "./failover.js";
import { Hearing, PROOF_SLOTS, SILENCE_SLOTS, type StatusChecks } from "./hearing.js";
import { MOST_SILENCE_MS } from "./http.js";
import type { Epochs } from "./learning.js";
import { beatMs } from "./spans.js";
import { RunningTime, stopwatch } from "./stopwatch.js";

/** However short its term, a lease outlasts its survey by so many slots. */
const SPARE_SLOTS = 3;
/** A call gives up after so many surveys whose leases had ended on arrival. */
const MOST_SURVEYS = 3;

interface Lease {
  /** Since its survey began, for an answer may be that old. */
  ageMs: () => number;
  /** The highest that a node has named. */
  height: number;
  leastTermMs: number;
}

export class Leases {
  #lease?: Lease;
  #running?: Promise<void>;

  constructor(
    readonly validators: Validators,
    readonly epochs: Epochs,
    readonly checks: StatusChecks,
  ) {}

  get isHeld(): boolean {
    return this.#spentShare(this.#lease) <= 1;
  }

  /** Begins a survey once half of the term is over, so that a client in use never waits for a second. */
  prepare(): void {
    if (this.#running || this.#spentShare(this.#lease) <= 0.5) return;
    this.#running = this.#survey().finally(() => (this.#running = undefined));
    this.#running.catch(() => {});
  }

  /** Waits for a lease. It vouches for the answers that came before this call, by the epochs that are known after it. */
  async take(signal?: AbortSignal): Promise<void> {
    for (let surveys = 0; ; surveys++) {
      this.epochs.chain.checkNoRival();
      if (!this.isHeld && surveys === MOST_SURVEYS)
        throw this.#unanswered("was heard too long ago, for this program was held up");
      this.prepare();
      if (this.isHeld) return this.epochs.confirm();
      await unlessAborted(this.#running!, signal).catch((error) => {
        const isTimeUp = error === signal?.reason && error instanceof Unanswered;
        throw isTimeUp
          ? this.#unanswered("is not believed until every node has had its time to tell of a change")
          : error;
      });
    }
  }

  #unanswered(meaning: string): Unanswered {
    return new Unanswered(new Map(this.validators.urls.map((url) => [url, new Problem("no_lease", 0, meaning)])));
  }

  /** One holds for half the time that a change takes, or up to the boundary of one that retires the present committee. */
  #spentShare(lease?: Lease): number {
    if (!lease) return Infinity;
    const { present } = this.epochs;
    const isOverdue = present.epoch !== present.begun;
    const blocksLeft = present.isRetiring ? (isOverdue ? 0 : present.blocksLeftAt(lease.height)) : Infinity;
    const termMs = Math.min(present.delayMs / 2, blocksLeft * present.begun.parameters.slot_ms);
    return lease.ageMs() / Math.max(termMs, lease.leastTermMs);
  }

  /** It vouches for later calls too, so no call's timeout cuts it short. Its failures are no call's, and are not reported. */
  async #survey(): Promise<void> {
    const [{ validators, epochs }, ageMs] = [this, stopwatch()];
    const beat = beatMs(epochs.chain, epochs.present.begun);
    const slotMs = Math.min(validators.options.patienceMs / 3, Math.max(beat, MOST_SILENCE_MS / SILENCE_SLOTS));
    const { hearings, slots } = await this.#hearAll(slotMs);
    // Those that have kept a call back must not be asked next.
    if (slots >= 3) for (const { url, isHeard } of hearings) if (!isHeard) validators.demote(url);
    const statuses = hearings.flatMap(({ status }) => (status ? [status] : []));
    const height = Math.max(...statuses.map((it) => Number(it.height) || 0));
    const leastTermMs = Math.min(slots, SILENCE_SLOTS + PROOF_SLOTS) * slotMs + SPARE_SLOTS * Math.min(slotMs, beat);
    const lease = { ageMs, height, leastTermMs };
    if (this.#spentShare(lease) > 1) return;
    this.#lease = lease;
    const boundary = epochs.chain.epochs.at(-1)!.firstHeight - 1;
    const waiting = statuses.filter((it) => it.healthy === true && it.boundary_height === boundary);
    if (validators.count > 1) epochs.present.onHeights(height, 2 * waiting.length > validators.count);
    epochs.confirm();
  }

  /** Ends once each URL is heard or given up, and fails unless some status has been checked. */
  async #hearAll(slotMs: number): Promise<{ hearings: Hearing[]; slots: number }> {
    const [{ chain }, end] = [this.epochs, new Deadline(Infinity)];
    let wake = () => {};
    const time = new RunningTime(slotMs, () => wake(), end.signal);
    const setting = { time, checks: this.checks, chainId: chain.id, signal: end.signal, onChange: () => wake() };
    const hearings = this.validators.urls.map((url) => new Hearing(url, setting));
    let [firstCheckedAt, provenAt, known] = [undefined as number | undefined, 0, chain.epochs.length];
    try {
      for (;;) {
        chain.checkNoRival();
        const now = time.slots;
        if (chain.epochs.length > known) [provenAt, known] = [now, chain.epochs.length];
        if (hearings.some((it) => it.status)) firstCheckedAt ??= now;
        const isProving = hearings.some((it) => it.isProving(provenAt));
        if (firstCheckedAt !== undefined && !isProving && hearings.every((it) => it.isOver(firstCheckedAt!)))
          return { hearings, slots: now };
        const isHopeless = firstCheckedAt === undefined && (now >= PROOF_SLOTS || hearings.every((it) => it.isDown));
        if ((isHopeless && !isProving) || hearings.some((it) => it.couldNotAsk))
          throw new Unanswered(new Map(hearings.map(({ url, failure }) => [url, failure])));
        for (const hearing of hearings) hearing.askIfDue();
        await new Promise<void>((resolve) => (wake = resolve));
      }
    } finally {
      end.abort();
    }
  }
}
