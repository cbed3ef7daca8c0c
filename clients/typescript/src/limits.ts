// Each request that waits holds a connection, and so one of its program's files, of which a service has 1,024.

import { Turns } from "./deadline.js";

/** For each route, over all of a client's URLs. Transfers wait for their blocks, and a thread signs 300 in a second. */
const MOST_POSTS = 384;
const MOST_READS = 96;
/** However many URLs there are. */
const LEAST_AT_ONE_URL = 8;

/** Each route of each URL has its own turns, so that what waits for a block or a silent node holds up nothing else. */
export class RequestLimits {
  readonly #turns = new Map<string, Turns>();

  constructor(readonly urls: number) {}

  /** Waits for a turn, and gives the function that ends it. */
  take(url: string, path: string, isPost: boolean, signal: AbortSignal): Promise<() => void> {
    // Without its query, and without each id, address and height.
    const route = path.replace(/\?.*/, "").replace(/\/(?![a-z]{1,16}(\/|$))[^/]+/g, "/*");
    const most = Math.max(LEAST_AT_ONE_URL, Math.floor((isPost ? MOST_POSTS / 2 : MOST_READS) / this.urls));
    const own = this.#turnsOf(`${isPost} ${route} ${url}`, most);
    // Nearly all transfers go to one URL, and could expire in the queue for its share. So half of the turns are anyone's.
    const common = isPost && own.isFull ? this.#turnsOf(route, MOST_POSTS / 2) : own;
    return (common.isFull ? own : common).take(signal);
  }

  #turnsOf(key: string, most: number): Turns {
    return this.#turns.get(key) ?? this.#turns.set(key, new Turns(most)).get(key)!;
  }
}
