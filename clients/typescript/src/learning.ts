// Fetches a chain's epoch changes from nodes that it does not trust. It only ever extends what the chain knows.

import { epochOf, type Chain, type Epoch } from "./chain.js";
import { items, u32 } from "./codec.js";
import { Turns } from "./deadline.js";
import { epochsFile, epochsFileTo, extendChain, extendVouched, hashOf } from "./epochs.js";
import { attempt, ensure, hasCode, Invalid, Problem } from "./errors.js";
import { EpochChangeProof, Hash, type Header } from "./formats.js";
import type { Api, Json } from "./http.js";
import type { Options } from "./options.js";
import { Present } from "./present.js";
import { inTurns, type Steps } from "./steps.js";
import { stopwatch } from "./stopwatch.js";
import { lastHeaderOf, outline } from "./verify.js";

/** The most that is held unchecked on the way to a trusted hash: a change a day for twenty years. */
const MOST_UNCHECKED_BYTES = 16 << 20;

/** The latest epoch that any client of a chain has trusted or seen begin. They may all save their hashes in one place. */
const latestKept = new WeakMap<Chain, number>();

const latestIn = ({ epoch, boundary_height }: Json) =>
  u32.read(epoch ?? 0) + Number(typeof boundary_height === "number");

export class Epochs {
  readonly #trusted: Hash;
  readonly #onEpoch: Options["onEpoch"];
  #onRival: Options["onRival"];
  /** Each node is asked by one caller at a time, and none waits for another node. Nor does a survey wait for a call. */
  readonly #turns = new Map<string, Turns>();
  /** The latest epoch of which this client has proven a block. */
  #begun = 0;
  /** The latest of those that a lease has confirmed. */
  #confirmed = 0;

  constructor(
    readonly chain: Chain,
    { trustedHash = chain.id, onEpoch, onRival }: Options = {},
  ) {
    this.#trusted = Hash.read(trustedHash);
    [this.#onEpoch, this.#onRival] = [onEpoch, onRival];
    this.#keep(0);
  }

  /** What is known of the present epoch, which is no earlier than the trusted one. */
  get present(): Present {
    const present = Present.of(this.chain);
    if (this.#trustedEpoch) present.onBegun(this.#trustedEpoch);
    return present;
  }

  /** Gives the latest epoch whose hash is kept, now that this one's may be. */
  #keep(number: number): number {
    const latest = Math.max(number, this.#trustedEpoch?.number ?? 0, latestKept.get(this.chain) ?? 0);
    if (this.#onEpoch) latestKept.set(this.chain, latest);
    return latest;
  }

  /** Nothing below this height is current, and retired keys may have forged it. */
  get leastHeight(): number {
    return this.present.begun.firstHeight;
  }

  /** Takes note of a header that is proven final. */
  note({ slot, height }: Header): void {
    const epoch = this.chain.epochAt(slot);
    this.present.onBegun(epoch);
    this.present.onFinal(height);
    this.#begun = Math.max(this.#begun, epoch.number);
  }

  /** A lease is held, so what the nodes have proven may be stored. */
  confirm(): void {
    if (!this.chain.confirmEpochs() || this.#begun <= this.#confirmed) return;
    const { number, hash } = this.chain.epochs[(this.#confirmed = this.#begun)]!;
    // The hash that the caller keeps must only move on.
    if (!this.#trustedEpoch || number < this.#keep(number)) return;
    // Apart from this call, so that what it throws is not taken for a node's failure.
    if (this.#onEpoch) queueMicrotask(this.#onEpoch.bind(undefined, epochsFile(this.chain), hash));
  }

  /** Sees that the epochs of an unchecked `proof` from `api` are known. */
  async cover(api: Api, proof: unknown): Promise<void> {
    const { finality } = outline(proof);
    if ("history" in finality) await this.#learn(api, finality.history.epoch);
    return this.coverSlot(api, lastHeaderOf(proof).slot);
  }

  /** Even if the committee of a later epoch is the same, its parameters may not be. */
  async coverSlot(api: Api, slot: number): Promise<void> {
    await this.#learn(api, epochOf(slot));
    ensure(this.chain.epochs[epochOf(slot)], "UnknownEpoch", "the node has no epoch change that leads to its proof");
  }

  /** Whether a node's status tells of a later epoch, or of another than the one that is known. */
  isNews(status: Json): boolean {
    return attempt(() => !this.chain.epochs[latestIn(status)] || !this.#agrees(status)) ?? false;
  }

  #agrees({ epoch, epoch_hash }: Json): boolean {
    return [undefined, epoch_hash ?? this.chain.id].includes(this.chain.epochs[u32.read(epoch ?? 0)]?.hash);
  }

  /** Fetches what it tells of. */
  async onStatus(api: Api, status: Json): Promise<void> {
    const [latest, agrees] = [latestIn(status), () => this.#agrees(status)];
    await this.#learn(api, latest);
    // Another node behind the same URL may lack the change.
    if (!this.chain.epochs[latest]) await this.#learn(api, latest);
    if (!this.chain.epochs[latest]) throw new Problem("catching_up");
    await this.#fetchUnless(api, true, agrees);
    ensure(agrees(), "WrongEpoch", "the node's epoch is none of this chain's");
    this.present.onClaimed(Number(status.height));
  }

  get #trustedEpoch(): Epoch | undefined {
    return this.chain.epochs.find(({ hash }) => hash === this.#trusted);
  }

  #learn(api: Api, number: number): Promise<void> {
    return this.#fetchUnless(api, false, () => Boolean(this.chain.epochs[number] && this.#trustedEpoch));
  }

  async #fetchUnless(api: Api, fromFirst: boolean, isNeedless: () => boolean): Promise<void> {
    this.chain.checkNoRival();
    if (!isNeedless()) {
      const key = `${Boolean(api.manner.isForLease)} ${api.url}`;
      const turns = this.#turns.get(key) ?? new Turns(1);
      this.#turns.set(key, turns);
      const giveBack = await turns.take(api.signal);
      try {
        if (!isNeedless()) await this.#download(api, this.chain.epochs.at(fromFirst || !this.#trustedEpoch ? 0 : -1)!);
      } catch (error) {
        // A node that has lost its disk gives the epochs that it has, and cannot say that they are all.
        if (!hasCode(error, ["catching_up"]) || !isNeedless()) throw error;
      } finally {
        giveBack();
      }
    }
    this.chain.checkNoRival();
  }

  async #download(api: Api, known: Epoch): Promise<void> {
    let [{ number, hash }, held] = [known, 0];
    const unchecked: EpochChangeProof[] = [];
    for (let more = true; more && held <= MOST_UNCHECKED_BYTES;) {
      const ageMs = stopwatch();
      const page = await api
        .sparing()
        .since(undefined)
        .request(`/v1/epochs?from=${number + 1}`);
      more = page.more === true && items(page.proofs).length > 0;
      for (const unread of items(page.proofs)) {
        const proof = attempt(() => EpochChangeProof.read(unread));
        ensure(proof, "NewProtocol", "an epoch change cannot be read; unless the node lies, upgrade this client");
        const follows = proof.change.epoch === number + 1 && proof.change.approved.proposal.previous === hash;
        // Its changes may part from ours at an earlier one.
        if (!follows && known.number > 0) return this.#download(api, this.chain.epochs[0]!);
        ensure(follows, "Gap", "the node's epoch changes do not follow each other");
        [number, hash] = [number + 1, hashOf(this.chain, proof.change)];
        unchecked.push(proof);
        if (hash === this.#trusted || this.#trustedEpoch)
          await inTurns(this.#add(unchecked.splice(0), ageMs), api.signal);
        else held += EpochChangeProof.bytes(proof).length;
      }
    }
    const cause = "it is behind or lying, or the hash is mistyped or another chain's";
    ensure(this.#trustedEpoch, "Untrusted", `the node has no epoch with the trusted hash: ${cause}`);
  }

  /** `ageMs` runs from when they were asked for. */
  *#add(proofs: EpochChangeProof[], ageMs: () => number): Steps<void> {
    for (const proof of proofs) {
      const known = this.chain.epochs[proof.change.epoch];
      if (known?.hash === hashOf(this.chain, proof.change)) continue;
      const isOpen = proof.change.epoch > (this.#trustedEpoch?.number ?? 0);
      ensure(isOpen, "Untrusted", "the node's epoch changes do not lead to the trusted hash");
      try {
        (this.#trustedEpoch ? extendChain : extendVouched)(this.chain, proof);
      } catch (error) {
        if (error instanceof Invalid && error.check === "Rival") this.#report(error.cause as EpochChangeProof);
        throw error;
      }
      this.chain.doubtEpoch(proof.change.epoch);
      this.present.onLearned(ageMs);
      yield;
    }
  }

  #report(rival: EpochChangeProof): void {
    const files = [epochsFile(this.chain), epochsFileTo(this.chain, rival)];
    if (this.#onRival) queueMicrotask(this.#onRival.bind(undefined, files));
    this.#onRival = undefined;
  }
}
