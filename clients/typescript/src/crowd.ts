// Serves many `statements` of one client from one watchlist, for a request each would take longer than a block does.

import { Deadline } from "./deadline.js";
import type { Address, Receipt } from "./formats.js";
import { lastWhole, order, type Statement } from "./statement.js";
import type { Ties } from "./ties.js";
import type { Tip } from "./tip.js";
import { Watchlist } from "./watch.js";

/** So many can each ask for a page in every slot. */
const MOST_ALONE = 32;
/** One that is further behind reads its own pages, which the follower finds by its index, and holds up no other. */
const MOST_BLOCKS_BEHIND = 256;

interface Request {
  address: Address;
  from: string;
  place: bigint;
  resolve(page: Statement): void;
  reject(error: unknown): void;
}

export class Crowd {
  readonly #members = new Set<{ address: Address }>();
  readonly #requests = new Set<Request>();
  #list?: Watchlist;
  /** While pages are being fetched. It aborts when nobody waits for them. */
  #serving?: AbortController;
  /** The place of the page that is being fetched. */
  #awaited?: bigint;
  #height?: Promise<unknown>;

  constructor(
    readonly ties: Ties,
    readonly tip: Tip,
  ) {}

  /** Gives the function that leaves. */
  join(address: Address): () => void {
    const member = { address };
    this.#members.add(member);
    return () => this.#members.delete(member);
  }

  /** The next page of a member, or `undefined` if it had better ask by itself. */
  async page(address: Address, from: string, signal?: AbortSignal): Promise<Statement | undefined> {
    // Those that begin together have all joined after this.
    await undefined;
    if (this.#members.size <= MOST_ALONE) return undefined;
    const call = new Deadline(Infinity, signal);
    let request: Request | undefined;
    try {
      return await new Promise<Statement | undefined>((resolve, reject) => {
        call.signal.throwIfAborted();
        call.signal.addEventListener("abort", () => reject(call.signal.reason));
        const enter = () => {
          if (call.signal.aborted || lastWhole(from) + MOST_BLOCKS_BEHIND < this.tip.floor) return resolve(undefined);
          this.#requests.add((request = { address, from, place: order(from), resolve, reject }));
          // The awaited page may be of a block that is yet to come.
          if (this.#awaited !== undefined && request.place < this.#awaited) this.#stop();
          if (!this.#serving) void this.#serve((this.#serving = new AbortController()));
        };
        (this.#height ??= this.tip.refresh().catch(() => {})).then(enter).catch(reject);
      });
    } finally {
      call.abort();
      if (request && this.#requests.delete(request) && !this.#requests.size) this.#stop();
    }
  }

  #stop(): void {
    this.#serving?.abort();
    this.#serving = this.#awaited = undefined;
  }

  async #serve({ signal }: AbortController): Promise<void> {
    for (;;) {
      // Those who have just had a page ask for the next meanwhile.
      await new Promise((resolve) => setTimeout(resolve));
      if (signal.aborted) return;
      const requests = [...this.#requests];
      if (!requests.length) return this.#stop();
      if (!this.#list || requests.some(({ address }) => !this.#list!.addresses.has(address)))
        this.#list = new Watchlist(this.ties, this.tip, new Set([...this.#members].map((it) => it.address)));
      const [list, first] = [this.#list, requests.reduce((one, other) => (other.place < one.place ? other : one))];
      this.#awaited = first.place;
      try {
        this.#share(list, first.place, await list.page(first.from, signal));
      } catch (error) {
        for (const request of requests) if (!signal.aborted && this.#requests.delete(request)) request.reject(error);
      }
    }
  }

  /** Answers all whose place is within `page`, which begins at `start`. */
  #share(list: Watchlist, start: bigint, { transfers, next, more }: Statement): void {
    const [byAddress, end] = [new Map<Address, Receipt[]>(), order(next)];
    for (const receipt of transfers) {
      const { sender, receiver } = receipt.transfer.payment;
      for (const party of new Set([sender, receiver]))
        (byAddress.get(party) ?? byAddress.set(party, []).get(party)!).push(receipt);
    }
    for (const request of this.#requests) {
      const { address, place } = request;
      if (place < start || place >= end || !list.addresses.has(address)) continue;
      const isNew = ({ block, index }: Receipt) => order(`${block.header.height}.${index}`) >= place;
      this.#requests.delete(request);
      request.resolve({ transfers: (byAddress.get(address) ?? []).filter(isNew), next, more });
    }
  }
}
