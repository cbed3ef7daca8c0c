// The one door for the blocks that nodes send. None passes without a lease. One that only retired keys have certified passes once hashes tie it to
// the present: a path to a root of history, or else the headers up to a later committee's block.

import { Ancestry } from "./ancestry.js";
import { sameBlock, type Chain, type Epoch } from "./chain.js";
import { readObject } from "./codec.js";
import { Deadline } from "./deadline.js";
import { ensure, Invalid, Problem, Unanswered } from "./errors.js";
import type { Question } from "./failover.js";
import { FinalityProof, type BlockId, type Header } from "./formats.js";
import type { Api } from "./http.js";
import type { Leases } from "./lease.js";
import type { Present } from "./present.js";
import { asOfLatest, believes, bySignatures, isRetiredBy, type Verifier } from "./retirement.js";
import { inTurns } from "./steps.js";
import { ABRIDGED, type Stretches } from "./stretches.js";
import { certifiedBy, checkProof, lastHeaderOf, outline } from "./verify.js";

/** A receipt that is looked up is given so many headers at most, which is 1.8 MB. `renew` has no limit. */
const MOST_UNASKED_HEADERS = 4096;

const UNTIED = "has a block of a retired committee, and no node has tied it to a later one yet";

const ensureSame = (chain: Chain, header: Header, found: BlockId) =>
  ensure(
    sameBlock(chain.blockId(header), found),
    "NotInHistory",
    "the chain has another block at that height: retired keys have forged this one",
  );

export class Ties implements Verifier {
  readonly chain: Chain;
  /** The JSON of the certificates whose blocks are tied, for as long as a caller holds it. */
  readonly #tied = new WeakSet<object>();
  /** Likewise, of those that came before a lease. */
  readonly #leased = new WeakSet<object>();
  /** By the height of their tops. */
  readonly #ancestries = new Map<number, Ancestry>();

  constructor(
    readonly stretches: Stretches,
    readonly leases: Leases,
  ) {
    this.chain = stretches.chain;
  }

  get #present(): Present {
    return this.stretches.epochs.present;
  }

  present(): Epoch {
    return this.#present.epoch;
  }

  hasTied(finality: unknown): boolean {
    return this.#tied.has(finality as object);
  }

  hasLeased(finality: unknown): boolean {
    return this.#leased.has(finality as object);
  }

  /** Makes the `proof` that `api` sent whole, and ties it. The caller must still check it, with this as the verifier. */
  async complete(api: Api, proof: unknown): Promise<unknown> {
    const whole = await this.stretches.complete(api, proof);
    await this.tie(api, whole);
    return whole;
  }

  /** Likewise for a receipt. */
  async completeReceipt(api: Api, receipt: unknown): Promise<unknown> {
    const fields = readObject(receipt);
    return { ...fields, block: await this.complete(api, fields.block) };
  }

  /** The unchecked block at `height`, with such a proof. */
  async block(api: Api, height: number): Promise<unknown> {
    const answer = await api.sparing().request(`/v1/blocks/${height}?${ABRIDGED}`);
    return { ...answer, proof: await this.complete(api, answer.proof) };
  }

  /** Waits for a lease, and ties the block that an unchecked `proof` has certificates for, if it needs that. */
  async tie(source: Api, proof: unknown): Promise<void> {
    const [certified, { finality }] = [lastHeaderOf(proof), readObject(proof)];
    const isPath = "history" in readObject(finality);
    await this.leases.take(source.signal);
    this.#leased.add(finality as object);
    if (isPath || believes(this, certified, finality)) return;
    const present = this.#present.epoch;
    // Only a holder of keys can make us look.
    await inTurns(
      checkProof(bySignatures(this.chain), { header: certified, descendants: [], finality }),
      source.signal,
    );
    this.#present.onCertified(certified);
    if (believes(this, certified)) return;
    const { height } = certified;
    const byPath = async (api: Api) => this.chain.blockId((await this.#path(api, height)).header);
    const byHeaders = async (api: Api) => (await this.#ancestry(api, height, present)).find(api, height);
    const found = await this.#fromAny(height, byPath, byHeaders, source.url, source.signal).catch((error) => {
      throw error instanceof Unanswered ? new Problem("untied", 0, UNTIED) : error;
    });
    // The tie has come later than that lease, and its own signers may have retired since.
    await this.leases.take(source.signal);
    if (isRetiredBy(present, this.#present.epoch)) return this.tie(source, proof);
    ensureSame(this.chain, certified, found);
    this.#tied.add(finality as object);
  }

  /** A checked `proof` that passes offline too, if that takes little. */
  async renewIfShort(source: Api, proof: FinalityProof): Promise<FinalityProof> {
    if (passesOffline(this.chain, proof)) return proof;
    if (this.renewableFrom(proof.header) > this.#present.begun.firstHeight) return proof;
    // It is proven already, so a node that cannot help must not keep it back.
    const wait = new Deadline(this.stretches.validators.objectionMs, source.signal);
    try {
      return await this.renew(proof.header, wait.signal, source.url, MOST_UNASKED_HEADERS);
    } catch (error) {
      if (error instanceof Invalid) throw error;
      return proof;
    } finally {
      wait.abort();
    }
  }

  /** The height that the chain must have reached for `renew`. */
  renewableFrom({ height }: Header): number {
    return this.#isUnderRoot(height) ? 0 : this.#topAbove(height, this.chain.epochs.at(-1)!);
  }

  /** A proof of `header` that passes offline. */
  async renew(header: Header, signal: AbortSignal, first?: string, mostHeaders = Infinity): Promise<FinalityProof> {
    const [{ height }, latest] = [header, this.chain.epochs.at(-1)!];
    const byHeaders = async (api: Api) => {
      if (this.#topAbove(height, latest) - height > mostHeaders) throw new Problem("unavailable");
      return (await this.#ancestry(api, height, latest)).prove(api, height);
    };
    const renewed = await this.#fromAny(height, (api) => this.#path(api, height), byHeaders, first, signal);
    await this.leases.take(signal);
    if (!passesOffline(this.chain, renewed)) return this.renew(header, signal, first, mostHeaders);
    ensureSame(this.chain, header, this.chain.blockId(renewed.header));
    // The caller may change it, and an ancestry shares its headers.
    return FinalityProof.read(renewed);
  }

  /** A tie proves itself, so any node may give it. All may lack a path, and still have the headers. */
  async #fromAny<T>(
    height: number,
    byPath: Question<T>,
    byHeaders: Question<T>,
    first?: string,
    signal?: AbortSignal,
  ): Promise<T> {
    const walk = () => this.#askOnce(byHeaders, first, signal);
    return this.#isUnderRoot(height) ? this.#askOnce(byPath, first, signal).catch(walk) : walk();
  }

  /** It fails once each node has, which is no sign of a lie. */
  #askOnce<T>(question: Question<T>, first?: string, signal?: AbortSignal): Promise<T> {
    const refusing = (api: Api) =>
      question(api).catch((error: Error) => {
        throw new Problem("not_found", 0, `cannot tie the block to a later committee yet: ${error.message}`);
      });
    return this.stretches.validators.quietFork(first).ask(refusing, signal);
  }

  #isUnderRoot(height: number): boolean {
    return this.chain.epochs.some(({ proof }) => height <= (proof?.change.history?.blocks ?? -1));
  }

  async #path(api: Api, height: number): Promise<FinalityProof> {
    const unread = await api.request(`/v1/history/${height}`);
    const { header, finality } = outline(unread);
    ensure(header.height === height && "history" in finality, "WrongBlock", `this is no path for height ${height}`);
    return inTurns(checkProof(asOfLatest(this.chain), { header, descendants: [], finality }));
  }

  /** The first height of the first epoch after `height` that `present` does not retire. */
  #topAbove(height: number, present: Epoch): number {
    return (this.chain.epochs.find((it) => it.firstHeight > height && !isRetiredBy(it, present)) ?? present)
      .firstHeight;
  }

  async #ancestry(api: Api, height: number, present: Epoch): Promise<Ancestry> {
    const top = this.#topAbove(height, present);
    const verifier = { chain: this.chain, present: () => present };
    const known = this.#ancestries.get(top);
    if (known && believes(verifier, certifiedBy(known.top))) return known;
    const proof = await this.stretches.fetch(api, top, verifier);
    this.stretches.epochs.note(proof.header);
    return this.#ancestries.set(top, new Ancestry(this.chain, proof)).get(top)!;
  }
}

/** Whether a checked `proof` needs no renewal. */
export const passesOffline = (chain: Chain, proof: FinalityProof): boolean =>
  "history" in proof.finality || believes(asOfLatest(chain), certifiedBy(proof));
