// Asks followers for the pages of a statement. It holds no stream, for a browser has only six connections to a host.

import { items, readObject } from "./codec.js";
import type { Crowd } from "./crowd.js";
import { sleep } from "./deadline.js";
import { hasCode, Invalid, Problem, Unanswered } from "./errors.js";
import type { Api } from "./http.js";
import { blocksPassed, checkStatement, lastTouched, lastWhole, type Statement } from "./statement.js";
import { inTurns } from "./steps.js";
import { ABRIDGED } from "./stretches.js";
import type { Ties } from "./ties.js";
import { ensureReached, type Tip } from "./tip.js";

/** An empty page that promises more is an answer only if it passes so many blocks, or its reader might never end. */
const LEAST_STRIDE_BLOCKS = 256;
const NO_STATEMENTS = "keeps no statements, as validators do not; ask a node that runs `tidewater follow`";

/** One account's pages. */
export class Pages {
  constructor(
    readonly ties: Ties,
    readonly tip: Tip,
    readonly address: string,
  ) {}

  /** The page at `from`. If it is the last, it has all that was final when it was asked for. */
  async one(from: string, signal?: AbortSignal): Promise<Statement> {
    const { floor, validators } = this.tip;
    const start = lastTouched(from);
    const question = async (api: Api) => {
      // A follower gives no page from beyond its own height.
      const first = await this.#read(api, from).catch((error) => {
        if (!hasCode(error, ["catching_up"]) || start <= floor) throw error;
        return undefined;
      });
      const page = first?.more
        ? first
        : await this.#current(api, from, floor, first).catch((error) => {
            // Receipts cannot be out of date. Only the claim that there are no more can.
            if (!first?.transfers.length || error instanceof Invalid) throw error;
            return { ...first, more: true };
          });
      const isIdle = page.more && !page.transfers.length && blocksPassed(from, page) < LEAST_STRIDE_BLOCKS;
      if (isIdle) throw new Problem("unavailable");
      return this.#vouched(api, page);
    };
    return validators.ask(question, signal).catch((error) => {
      if (!(error instanceof Unanswered && error.heard("beyond_tip") && start > this.tip.floor)) throw error;
      throw new Invalid("BeyondTip", `no node has come beyond height ${this.tip.floor}, so none has position ${from}`);
    });
  }

  /** The pages from `from` on that get anywhere, without end. */
  async *all(from: string, crowd: Crowd, signal?: AbortSignal): AsyncGenerator<Statement, never> {
    lastTouched(from);
    const leave = crowd.join(this.address);
    try {
      for (;;) {
        const { floor } = this.tip;
        const shared = await crowd.page(this.address, from, signal);
        const page = shared ?? (await this.#next(from, signal));
        from = page.next;
        const nextBlockAt = performance.now() + this.tip.slotMs;
        yield { ...page, more: page.more || lastWhole(from) < floor };
        if (!shared && !page.more) await sleep(Math.max(0, nextBlockAt - performance.now()), signal);
      }
    } finally {
      leave();
    }
  }

  /** Polls until the page at `from` gets anywhere. */
  #next(from: string, signal?: AbortSignal): Promise<Statement> {
    const { validators } = this.tip;
    return validators.ask(async (api) => {
      for (const began = performance.now(); ; await sleep(this.tip.slotMs, api.signal)) {
        const page = await this.#read(api.inBackground(), from);
        if (page.transfers.length || blocksPassed(from, page) > 0) return this.#vouched(api, page);
        if (performance.now() - began > 2 * validators.options.patienceMs) throw new Problem("unavailable");
      }
    }, signal);
  }

  /** `page` if it reaches both `floor` and a barrier, or else a newer one. */
  async #current(api: Api, from: string, floor: number, page?: Statement): Promise<Statement> {
    const least = Math.max(floor, await this.tip.barrier(api));
    if (lastTouched(from) > least) {
      await this.tip.proveAt(api, least);
      throw new Problem("beyond_tip", 0, `has come only to height ${least}`);
    }
    if (page && lastWhole(page.next) >= least) return page;
    const newer = await this.#read(api.since(least), from);
    if (!newer.more) ensureReached(lastWhole(newer.next), least);
    return newer;
  }

  /** A gap ends a page. Any other is a false proof, or one page could make us hold a long stretch hundreds of times. */
  async #read(api: Api, from: string): Promise<Statement> {
    const path = `/v1/accounts/${this.address}/transfers?from=${from}&${ABRIDGED}`;
    const page = await api
      .sparing()
      .request(path)
      .catch((error) => {
        // Every account has a statement, so what was not found is the route.
        throw hasCode(error, ["not_found"]) && !error.meaning ? new Problem("not_found", 0, NO_STATEMENTS) : error;
      });
    const transfers = items(page.transfers);
    if (transfers.length) transfers.push(await this.ties.completeReceipt(api, transfers.pop()));
    for (const receipt of transfers.slice(0, -1)) await this.ties.tie(api, readObject(receipt).block);
    return inTurns(checkStatement(this.ties, this.address, from, { ...page, transfers }), api.signal);
  }

  /**
   * An empty page has no proof, not even of which chain it is about, and whatever its `next` passes over is never read.
   * So the follower must prove that it has come so far on this chain.
   */
  async #vouched(api: Api, page: Statement): Promise<Statement> {
    await this.tip.proveAt(api, lastTouched(page.next));
    return page;
  }
}
