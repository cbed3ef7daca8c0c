// After a stretch without finality, each block's only proof lists all the rest of the stretch, which may be more than
// any answer holds. So answers are asked for with a gap in such a proof, and its headers are fetched in pages.

import type { Chain } from "./chain.js";
import { items, readObject } from "./codec.js";
import { sleep } from "./deadline.js";
import { ensure, hasCode } from "./errors.js";
import type { Validators } from "./failover.js";
import { Header, type FinalityProof } from "./formats.js";
import type { Api } from "./http.js";
import type { Epochs } from "./learning.js";
import { bySignatures, type Verifier } from "./retirement.js";
import { inTurns } from "./steps.js";
import { checkAncestors, checkProof } from "./verify.js";

/** For the query of whatever has a proof. So few descendants need no room at a busy server. */
export const ABRIDGED = "descendants=128";
/** So many come in a page, which is 1.8 MB. */
const PAGE = 4096;
const BUSY_PAUSE_MS = 250;

/** If `proof` leaves descendants out, the height of its block, and the unchecked proof of its last descendant. */
export function gapIn(proof: unknown): { height: number; end: unknown } | undefined {
  const { header, descendants, finality } = readObject(proof);
  const [{ height }, listed] = [Header.read(header), items(descendants)];
  if (!listed.length || Header.read(listed.at(-1)).height <= height + listed.length) return undefined;
  return { height, end: { header: listed.at(-1), descendants: [], finality } };
}

/** To give up at a busy moment would lose all the pages before, and a long enough walk always meets one. */
async function pageFrom(api: Api, height: number): Promise<unknown> {
  for (;;) {
    try {
      return (await api.sparing().request(`/v1/blocks/${height}?transfers=false&descendants=${PAGE}`)).proof;
    } catch (error) {
      if (!hasCode(error, ["busy"])) throw error;
      await sleep(BUSY_PAUSE_MS, api.signal);
    }
  }
}

export class Stretches {
  /** The last proof that had to be fetched. It proves every later block of its stretch too. */
  #kept?: FinalityProof;

  constructor(
    readonly chain: Chain,
    readonly validators: Validators,
    readonly epochs: Epochs,
  ) {}

  /**
   * The `proof` that `api` sent, or if that has a gap, the whole proof of the same height. The caller must still check
   * it. The others are asked too, so a liar can keep us reading headers only while no honest one answers.
   */
  async complete(api: Api, proof: unknown): Promise<unknown> {
    await this.epochs.cover(api, proof);
    const { height } = gapIn(proof) ?? {};
    if (height === undefined) return proof;
    // No honest node gives that proof, so none would end the walk.
    ensure(height > 0, "WrongBlock", "the proof is of the genesis");
    const fetch = () =>
      this.validators.fork(api.url).ask((api) => this.fetch(api, height, bySignatures(this.chain)), api.signal);
    return this.#fromKept(height) ?? (this.#kept = await fetch());
  }

  #fromKept(height: number): FinalityProof | undefined {
    if (!this.#kept) return undefined;
    const headers = [this.#kept.header, ...this.#kept.descendants];
    const place = height - this.#kept.header.height;
    const header = headers[place];
    return header && { header, descendants: headers.slice(place + 1), finality: this.#kept.finality };
  }

  /** From the certificates backwards, so that a liar can make us hold only true headers. */
  async fetch(api: Api, height: number, verifier: Verifier): Promise<FinalityProof> {
    const check = (proof: unknown) =>
      this.epochs.cover(api, proof).then(() => inTurns(checkProof(verifier, proof), api.signal));
    // Each header is followed by its parent.
    const backwards = ({ header, descendants }: FinalityProof) => [header, ...descendants].reverse();
    const first = await pageFrom(api, height);
    let end = await check(gapIn(first)?.end ?? first);
    let headers = backwards(end);
    for (let lowest = end.header; lowest.height > height; lowest = headers.at(-1)!) {
      const from = Math.max(height, lowest.height - PAGE);
      const page = readObject(from === height ? first : await pageFrom(api, from));
      const below = [page.header, ...items(page.descendants)].slice(0, lowest.height - from);
      if (below.length < lowest.height - from) {
        // It has nearer certificates for this page than it had for the block.
        headers = backwards((end = await check(page)));
        ensure(end.header.height === from, "WrongBlock", `this block is not at height ${from}`);
      } else {
        headers.push(...(await inTurns(checkAncestors(this.chain, lowest, below), api.signal)));
      }
    }
    const header = headers.pop()!;
    ensure(header.height === height, "WrongBlock", `this block is not at height ${height}`);
    return { header, descendants: headers.reverse(), finality: end.finality };
  }
}
