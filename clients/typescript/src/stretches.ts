// After a stretch without finality, each block's only proof lists all the rest of the stretch, which may be more than
// any answer holds. So answers are asked for with a gap in such a proof, and its headers are fetched in pages.

import { Ancestry } from "./ancestry.js";
import { sameBlock, type Chain, type Epoch } from "./chain.js";
import { items, readObject } from "./codec.js";
import { Deadline, sleep } from "./deadline.js";
import { ensure, hasCode } from "./errors.js";
import type { Validators } from "./failover.js";
import { Header, type FinalityProof } from "./formats.js";
import type { Api } from "./http.js";
import type { Epochs } from "./learning.js";
import { contradicted, hearObjections, type Outages } from "./objections.js";
import { inTurns } from "./steps.js";
import { checkAncestors, checkProof, claimedFinal, outline } from "./verify.js";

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
  /** By the first height of a committee. */
  readonly #ancestries = new Map<number, Ancestry>();

  constructor(
    readonly chain: Chain,
    readonly validators: Validators,
    readonly epochs: Epochs,
  ) {}

  /**
   * The `proof` that `api` sent, or if that has a gap, the whole proof of the same height. The caller must still check
   * it. The others are asked too, so a liar can keep us reading headers only while no honest one answers.
   */
  async complete(api: Api, proof: unknown, outages?: Outages): Promise<unknown> {
    await this.epochs.cover(api, proof);
    const whole = await this.#fill(api, proof);
    await this.crossCheck(api, whole, outages);
    return whole;
  }

  /**
   * Retired keys can certify any block of their own time. So a block that the latest committee has not certified is
   * put to the other nodes, and more must have it than can prove another at its height. Only a stream has `outages`.
   */
  async crossCheck(source: Api, proof: unknown, outages: Outages = new Map()): Promise<void> {
    const { chain, validators } = this;
    const { header, finality } = outline(proof);
    const signers = chain.epochAt(claimedFinal(finality).block.slot).committee.id;
    if (signers === chain.epochs.at(-1)!.committee.id || validators.count === 1) return;
    const [id, path] = [chain.blockId(header), `/v1/blocks/${header.height}?transfers=false&${ABRIDGED}`];
    const isSame = (other: FinalityProof) => sameBlock(chain.blockId(other.header), id);
    const vote = async (api: Api) => {
      const told = await api.request(path).catch((error) => {
        if (!hasCode(error, ["not_found"])) throw error;
        return api.since(header.height).request(path);
      });
      return isSame(outline(told.proof)) || isSame(await this.#fetch(api, header.height, told.proof));
    };
    if (await hearObjections(validators, source, vote, outages)) return;
    // Only busy nodes stand in the way. A long walk outlasts most busy spells.
    const race = new Deadline(Infinity, source.signal);
    const api = validators.api(source.url, race.signal);
    const laterVote = async () => {
      do await sleep(validators.options.patienceMs, race.signal);
      while (!race.signal.aborted && !(await hearObjections(validators, api, vote, outages)));
    };
    await Promise.race([this.#link(api, header), laterVote()]).finally(() => race.abort());
    source.signal?.throwIfAborted();
  }

  /** Has `api` show that the first block of the present committee descends from this `header`. */
  async #link(api: Api, header: Header): Promise<void> {
    const [{ chain }, present] = [this, this.chain.epochs.at(-1)!];
    const isTheirs = (it: Epoch) => it.firstHeight > header.height && it.committee.id === present.committee.id;
    const top = (chain.epochs.find(isTheirs) ?? present).firstHeight;
    const walk = async () => {
      const ancestry = this.#ancestries.get(top) ?? new Ancestry(chain, (await this.#fetch(api, top)).header);
      this.#ancestries.set(top, ancestry);
      return ancestry.find(api, header.height);
    };
    const ancestor = await walk().catch(() => {
      throw new Error("has a block of an earlier committee, which the other nodes are too busy to confirm");
    });
    if (!sameBlock(ancestor, chain.blockId(header))) throw contradicted();
  }

  async #fill(api: Api, proof: unknown): Promise<unknown> {
    const { height } = gapIn(proof) ?? {};
    if (height === undefined) return proof;
    // No honest node gives that proof, so none would end the walk.
    ensure(height > 0, "WrongBlock", "the proof is of the genesis");
    const fetch = () => this.validators.fork(api.url).ask((api) => this.#fetch(api, height), api.signal);
    return this.#fromKept(height) ?? (this.#kept = await fetch());
  }

  /** Likewise for a receipt. */
  async completeReceipt(api: Api, receipt: unknown, outages?: Outages): Promise<unknown> {
    const fields = readObject(receipt);
    return { ...fields, block: await this.complete(api, fields.block, outages) };
  }

  /** The unchecked block at `height`, with its whole proof. */
  async block(api: Api, height: number, outages?: Outages): Promise<unknown> {
    const answer = await api.sparing().request(`/v1/blocks/${height}?${ABRIDGED}`);
    return { ...answer, proof: await this.complete(api, answer.proof, outages) };
  }

  #fromKept(height: number): FinalityProof | undefined {
    if (!this.#kept) return undefined;
    const headers = [this.#kept.header, ...this.#kept.descendants];
    const place = height - this.#kept.header.height;
    const header = headers[place];
    return header && { header, descendants: headers.slice(place + 1), finality: this.#kept.finality };
  }

  /** From the certificates backwards, so that a liar can make us hold only true headers. */
  async #fetch(api: Api, height: number, told?: unknown): Promise<FinalityProof> {
    const check = (proof: unknown) =>
      this.epochs.cover(api, proof).then(() => inTurns(checkProof(this.chain, proof), api.signal));
    // Each header is followed by its parent.
    const backwards = ({ header, descendants }: FinalityProof) => [header, ...descendants].reverse();
    const first = told && !gapIn(told) ? told : await pageFrom(api, height);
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
