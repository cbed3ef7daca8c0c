// Ties an old block to a later committee's by their hashes, which retired keys cannot forge. It takes every header
// between them.

import { sameBlock, type Chain } from "./chain.js";
import { readObject } from "./codec.js";
import { ensure } from "./errors.js";
import { Header, type BlockId, type FinalityProof } from "./formats.js";
import type { Api } from "./http.js";

/** So many headers are fetched at a time. */
const PAGE = 256;

/** What is known of the blocks below a final `top`. It keeps an id for each page, so the walk down is made only once. */
export class Ancestry {
  /** The highest first. */
  readonly #marks: [height: number, BlockId][];
  #lastPage: Header[] = [];

  constructor(
    readonly chain: Chain,
    readonly top: FinalityProof,
  ) {
    this.#marks = [[top.header.height - 1, top.header.parent]];
  }

  /** Nothing below `height` is fetched, for a follower's blocks may begin there. */
  async find(api: Api, height: number): Promise<BlockId> {
    ensure(height >= 1 && height < this.top.header.height, "WrongEpoch", "that block is no ancestor");
    for (let page = this.#lastPage; ;) {
      const header = page.find((it) => it.height === height);
      if (header) return this.chain.blockId(header);
      const [last, id] = this.#marks.filter(([marked]) => marked >= height).at(-1)!;
      const first = Math.max(height, last - PAGE + 1);
      this.#lastPage = page = await this.#page(api, first, last, id);
      if (first <= this.#marks.at(-1)![0]) this.#marks.push([first - 1, page[0]!.parent]);
    }
  }

  /** The proof of the block at `height`, by the certificates of `top`. */
  async prove(api: Api, height: number): Promise<FinalityProof> {
    const pages: Header[][] = [];
    for (let child = this.top.header; child.height > height; child = pages.at(-1)![0]!)
      pages.push(await this.#page(api, Math.max(height, child.height - PAGE), child.height - 1, child.parent));
    const [header, ...descendants] = [...pages.reverse().flat(), this.top.header, ...this.top.descendants];
    return { header: header!, descendants, finality: this.top.finality };
  }

  /** The headers from `first` to `last`, which has this `id`. */
  async #page(api: Api, first: number, last: number, id: BlockId): Promise<Header[]> {
    const headers: Header[] = [];
    for await (const { proof } of api.sparing().stream(`/v1/blocks?from=${first}&transfers=false&descendants=16`)) {
      if (headers.push(Header.read(readObject(proof).header)) > last - first) break;
    }
    for (let height = last; height >= first; height--) {
      const header = headers[height - first];
      ensure(
        header?.height === height && sameBlock(this.chain.blockId(header), id),
        "BrokenChain",
        "a header is missing",
      );
      id = header.parent;
    }
    return headers;
  }
}
