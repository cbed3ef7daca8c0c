// Ties an old block to a later committee's by their hashes, which retired keys cannot forge. It takes every header
// between them.

import { sameBlock, type Chain } from "./chain.js";
import { readObject } from "./codec.js";
import { ensure } from "./errors.js";
import { Header, type BlockId } from "./formats.js";
import type { Api } from "./http.js";

/** So many headers are fetched at a time. */
const PAGE = 256;

/** What is known of the blocks below a final `top`. It keeps an id for each page, so the walk down is made only once. */
export class Ancestry {
  /** The highest first. */
  readonly #marks: [height: number, BlockId][];
  #lastPage = new Map<number, BlockId>();

  constructor(
    readonly chain: Chain,
    readonly top: Header,
  ) {
    this.#marks = [[top.height - 1, top.parent]];
  }

  async find(api: Api, height: number): Promise<BlockId> {
    ensure(height >= 1 && height < this.top.height, "WrongEpoch", "that block is no ancestor");
    let page = this.#lastPage;
    while (!page.has(height)) {
      const [last, id] = this.#marks.filter(([marked]) => marked >= height).at(-1)!;
      const first = last - ((last - 1) % PAGE);
      this.#lastPage = page = await this.#page(api, first, last, id);
      if (first <= this.#marks.at(-1)![0]) this.#marks.push([first - 1, page.get(first - 1)!]);
    }
    return page.get(height)!;
  }

  /** The ids from the parent of `first` to `last`, which has this `id`. */
  async #page(api: Api, first: number, last: number, id: BlockId): Promise<Map<number, BlockId>> {
    const [headers, ids] = [[] as Header[], new Map([[last, id]])];
    for await (const { proof } of api.sparing().stream(`/v1/blocks?from=${first}&transfers=false&descendants=16`)) {
      if (headers.push(Header.read(readObject(proof).header)) > last - first) break;
    }
    for (let height = last; height >= first; height--) {
      const header = headers[height - first];
      ensure(header && sameBlock(this.chain.blockId(header), ids.get(height)!), "BrokenChain", "a header is missing");
      ids.set(height - 1, header.parent);
    }
    return ids;
  }
}
