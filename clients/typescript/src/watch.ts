// Asks followers for the transfers of many accounts at once. A request waits for its block, so no stream is held.

import { bool, items, string, struct } from "./codec.js";
import { ensure, hasCode, Problem } from "./errors.js";
import { Address, Hash, Included, type Receipt } from "./formats.js";
import type { Api, Json } from "./http.js";
import { checkInclusion, sharedNodes } from "./merkle.js";
import { blocksPassed, order, type Statement } from "./statement.js";
import { inTurns, type Steps } from "./steps.js";
import { ABRIDGED } from "./stretches.js";
import type { Ties } from "./ties.js";
import type { Tip } from "./tip.js";
import { checkProof } from "./verify.js";

const MOST_WATCHED = 1_000_000;
/** A balancer may pass so many requests to other nodes before one comes to the node that has just taken the list. */
const TRIES_AFTER_UPLOAD = 32;
const NO_WATCHLISTS = "watches no addresses; ask a node that runs `tidewater follow`, of release 0.2.0 or later";
const PageEnd = struct({ next: string, more: bool });

export function* readAddresses(given: Iterable<string>): Steps<Set<Address>> {
  ensure(typeof given === "object" && given?.[Symbol.iterator], "Malformed", "expected a list of addresses");
  const addresses = new Set<Address>();
  for (const address of given) {
    yield void addresses.add(Address.read(address));
    ensure(addresses.size <= MOST_WATCHED, "Malformed", `a watchlist holds ${MOST_WATCHED} addresses at most`);
  }
  ensure(addresses.size, "Malformed", "there is no address to watch");
  return addresses;
}

/** One set of addresses, and its pages. */
export class Watchlist {
  /** By URL, so that no liar's id is asked of another. */
  readonly #ids = new Map<string, Hash>();
  /** How the backlog has come lately. */
  #pace = { blocks: 0, waitedMs: 0 };

  constructor(
    readonly ties: Ties,
    readonly tip: Tip,
    readonly addresses: ReadonlySet<Address>,
  ) {}

  /** The page at `from`, once a follower has its block. */
  async page(from: string, signal?: AbortSignal): Promise<Statement> {
    order(from);
    const question = async (api: Api) => {
      const began = performance.now();
      const page = await this.#fetch(api.sparing().inBackground(), from);
      const waitedMs = performance.now() - began;
      const block = await this.ties.complete(api, page.block);
      const checked = await inTurns(this.#check(from, { ...page, block }), api.signal);
      return { checked, waitedMs, url: api.url };
    };
    const { checked, waitedMs, url } = await this.tip.validators.ask(question, signal);
    if (this.#lags(checked.more, Number(blocksPassed(from, checked)), waitedMs)) this.tip.validators.demote(url);
    return checked;
  }

  /** Whether a backlog has come at under twice the pace of the chain, for long enough to try the next follower. */
  #lags(hasBacklog: boolean, passed: number, tookMs: number): boolean {
    const [blocks, waitedMs] = [this.#pace.blocks + passed, this.#pace.waitedMs + tookMs];
    const isDue = waitedMs >= 4 * this.tip.validators.options.patienceMs;
    this.#pace = hasBacklog && !isDue ? { blocks, waitedMs } : { blocks: 0, waitedMs: 0 };
    return hasBacklog && isDue && blocks * this.tip.slotMs < 2 * waitedMs;
  }

  async #fetch(api: Api, from: string): Promise<Json> {
    const read = (id: Hash) => api.request(`/v1/watchlists/${id}/transfers?from=${from}&${ABRIDGED}`);
    const known = this.#ids.get(api.url);
    try {
      if (known) return await read(known);
    } catch (error) {
      if (!hasCode(error, ["not_found"])) throw error;
    }
    const { id } = await api
      .once()
      .request("/v1/watchlists", [...this.addresses])
      .catch((error) => {
        throw hasCode(error, ["not_found"]) ? new Problem("not_found", 0, NO_WATCHLISTS) : error;
      });
    this.#ids.set(api.url, Hash.read(id));
    // Another node behind the same URL may lack the list, which is no refusal.
    for (let tries = 0; tries < TRIES_AFTER_UPLOAD; tries++) {
      try {
        return await read(Hash.read(id));
      } catch (error) {
        if (!hasCode(error, ["not_found"])) throw error;
      }
    }
    throw new Problem("unavailable");
  }

  *#check(from: string, page: Json): Steps<Statement> {
    const [block, end] = [yield* checkProof(this.ties, page.block), PageEnd.read(page)];
    const [{ header }, transfers, nodes] = [block, [] as Receipt[], sharedNodes()];
    let least = order(from);
    for (const unread of items(page.transfers)) {
      const receipt = { ...Included.read(unread), block };
      const { sender, receiver } = receipt.transfer.payment;
      const isWatched = this.addresses.has(sender) || this.addresses.has(receiver);
      ensure(isWatched, "WrongTransfer", "a transfer is of no watched account");
      checkInclusion(this.tip.chain, receipt, nodes);
      const place = order(`${header.height}.${receipt.index}`);
      ensure(place >= least, "WrongTransfer", "a transfer is repeated, or out of order");
      least = place + 1n;
      yield void transfers.push(receipt);
    }
    // Or a liar could hold the reader with empty pages that pass one transfer each, or send it into the future.
    const next = order(end.next);
    const endsWithin = transfers.length > 0 && next < order(`${header.height}.${header.transfers}`);
    const endsWell = next >= least && next > order(from) && (endsWithin || next === order(`${header.height + 1}`));
    ensure(endsWell, "Malformed", "the page does not end in its block");
    this.tip.note(header);
    return { transfers, ...end };
  }
}
