// How far the chain has come: the highest block that a client has proven, and how it learns of the newest.

import { epochOf, type Chain } from "./chain.js";
import { u64 } from "./codec.js";
import { sleep, Turns } from "./deadline.js";
import { ensure, hasCode, Problem, Unanswered } from "./errors.js";
import { LEAST_RETRY_MS, type Validators } from "./failover.js";
import type { Header } from "./formats.js";
import type { Api, Json } from "./http.js";
import type { Epochs } from "./learning.js";
import { Leases } from "./lease.js";
import { bySignatures } from "./retirement.js";
import { Shared } from "./sharing.js";
import { inTurns } from "./steps.js";
import { ABRIDGED, gapIn } from "./stretches.js";
import { beatMs, blocksIn, firstHeightFor, msBetween } from "./spans.js";
import { checkProof } from "./verify.js";

const VALIDITY_BLOCKS = 150;
/** It outlasts a silent validator and a leader who censors, and leaves half of ten seconds for skips and the proof. */
const TILL_VALIDITY_MS = 4_800;
/** A till that waited longer for silent nodes could not have its no within ten seconds. */
const MOST_TILL_WAIT_MS = 3_600;
/** However slow the blocks, a till's transfer meets a second leader. */
const LEAST_TILL_BLOCKS = 8;
/** A block that is dated within so many slots of our clock, either way, is current. */
const CURRENT_SLOTS = 6;

/** In this time a transfer normally is final or expires. */
export const defaultTimeoutMs = (slotMs: number): number => Math.max(120_000, 2 * VALIDITY_BLOCKS * slotMs);

/** The best height that had been proven for a node's answer, and when that came. */
interface Sighting {
  height: number;
  came: number;
  /** How old that block was then, if its date shows that it is current. */
  datedAgeMs?: number;
}

interface Survey {
  sightings: Sighting[];
  isMajority: boolean;
}

/** An answer below the height that it must reflect is no lie: its node may be behind. */
export function ensureReached(height: number, least: number): void {
  if (height < least) throw new Problem("catching_up");
}

export class Tip {
  /** The highest that each epoch has proven. */
  readonly #headers = new Map<number, Header>();
  /** By URL, the highest block that it has proven for a statement, and the queue of those who need a higher one. */
  readonly #followers = new Map<string, { height: number; turns: Turns }>();
  readonly leases: Leases;
  /** Those who sign within one slot need no later height than the first of them. */
  readonly #forSigning: Shared<Survey>;

  constructor(
    readonly chain: Chain,
    readonly validators: Validators,
    readonly epochs: Epochs,
  ) {
    this.leases = new Leases(validators, epochs, {
      isNews: (status) => epochs.isNews(status) || this.#tellsOfStart(status),
      check: (api, status) => this.#onStatus(api, status),
    });
    this.#forSigning = new Shared((signal) => this.refresh(signal), chain.genesis.parameters.slot_ms);
  }

  /** The highest proven height. No answer to a call that begins now may be of a lower one. */
  get floor(): number {
    return this.#header?.height ?? 0;
  }

  get #header(): Header | undefined {
    const inside = [...this.#headers.values()].filter((header) => this.chain.isInside(header));
    return inside.sort((one, other) => other.height - one.height)[0];
  }

  /** Takes note of a header that is proven final. */
  note(header: Header): void {
    this.epochs.note(header);
    const epoch = epochOf(header.slot);
    if (header.height > (this.#headers.get(epoch)?.height ?? 0)) this.#headers.set(epoch, structuredClone(header));
    if (this.leases.isHeld) this.epochs.confirm();
  }

  /** A node's status, once the epochs that it tells of are known, and proven to have begun if it says so. */
  async status(api: Api): Promise<Json> {
    const status = await api.request("/v1/status");
    await this.#onStatus(api, status);
    return status;
  }

  async #onStatus(api: Api, status: Json): Promise<void> {
    await this.epochs.onStatus(api, status);
    if (this.#tellsOfStart(status)) await this.#prove(api, u64.read(status.height));
  }

  /** Whether a status says that another committee has begun than is proven. */
  #tellsOfStart({ epoch, height }: Json): boolean {
    const [latest, { begun }] = [this.chain.epochs.at(-1)!, this.epochs.present];
    return (
      latest.committee.id !== begun.committee.id && epoch === latest.number && Number(height) >= latest.firstHeight
    );
  }

  /** An answer with no proof does not show which chain it is about. */
  async checkChain(api: Api): Promise<void> {
    const status = await api.request("/v1/status").catch((error) => {
      throw hasCode(error, ["not_found"]) ? new Problem("no_api", 0, "has no /v1/status; check the URL's path") : error;
    });
    if (status.chain_id !== this.chain.id) throw new Error("it serves another chain");
    await this.#onStatus(api, status);
    // The caller may go on to read the chain's currency.
    if (this.chain.hasUnconfirmedEpochs) await this.leases.take(api.signal);
  }

  /** On the node's word, no block that was final anywhere before this request is above the height that it gives. */
  async barrier(api: Api): Promise<number> {
    // The nonce gets past a cache that disregards `no-store`.
    const nonce = Math.floor(Math.random() * Number.MAX_SAFE_INTEGER);
    const answer = await api.request(`/v1/barrier?nonce=${nonce}`).catch((error) => {
      throw hasCode(error, ["not_found"])
        ? new Problem("outdated", 0, "has no read barrier; upgrade this node")
        : error;
    });
    return Math.max(u64.read(answer.height), this.epochs.leastHeight);
  }

  /** Has the follower itself prove that this chain has come to `height`. All who wait for one block share its proof. */
  async proveAt(api: Api, height: number): Promise<void> {
    const follower = this.#followers.get(api.url) ?? { height: 0, turns: new Turns(1) };
    this.#followers.set(api.url, follower);
    if (height <= follower.height) return;
    const giveBack = await follower.turns.take(api.signal);
    try {
      if (height <= follower.height) return;
      const header = (await this.#prove(api, height))!;
      await this.leases.take(api.signal);
      this.chain.checkPlace(header);
      follower.height = header.height;
    } finally {
      giveBack();
    }
  }

  /** As many transfers as blocks carry in a quarter of the life that `expiry` gives. */
  get mostInFlight(): number {
    const limits = [this.chain.epochAt(this.#header?.slot ?? 0), this.chain.epochs.at(-1)!];
    return (Math.min(...limits.map((it) => it.parameters.block_transfers)) * this.#validity(0)) / 4;
  }

  /** How long a transfer lives that gets its last height from `expiry`. */
  get lifeMs(): number {
    return msBetween(this.chain, this.floor, this.floor + this.#validity(0));
  }

  /** The time from one block to the next, as far as the chain is proven to have come. */
  get slotMs(): number {
    return this.chain.epochAtHeight(this.floor + 1).parameters.slot_ms;
  }

  get #beatMs(): number {
    return beatMs(this.chain, this.chain.epochAtHeight(this.floor + 1));
  }

  /** The last height for a transfer that is signed now. */
  async expiry(signal?: AbortSignal): Promise<number> {
    const { sightings, isMajority } = await this.#forSigning.get(signal);
    const missedMs = ({ came, datedAgeMs }: Sighting) => {
      const sinceMs = performance.now() - came;
      // Without a majority this may be a liar's, and as old as its date allows.
      if (!isMajority && datedAgeMs !== undefined) return datedAgeMs + sinceMs;
      // Every validity allows for one silent validator already.
      return Math.max(0, sinceMs - this.validators.options.patienceMs);
    };
    return Math.max(...sightings.map((sighting) => sighting.height + this.#validity(missedMs(sighting))));
  }

  /**
   * Raises the floor to the best height of a majority of current nodes, or of all that answer: an old height has a good
   * proof too. A node is current if its block is dated about now, or else once it has passed a barrier.
   */
  refresh(signal?: AbortSignal): Promise<Survey> {
    return this.#refreshUnderLease(false, signal);
  }

  /** Like `refresh`, and gives the floor. */
  async height(signal?: AbortSignal): Promise<number> {
    await this.refresh(signal);
    return this.floor;
  }

  /** Likewise, but it fails unless some node is current, so the epochs are current too. */
  async current(signal?: AbortSignal): Promise<number> {
    await this.#refreshUnderLease(true, signal);
    return this.floor;
  }

  /** The heights are asked for beside the lease, and again if it has changed whose word counts. */
  #refreshUnderLease(needsCurrent: boolean, signal?: AbortSignal): Promise<Survey> {
    const knowledge = () => `${this.chain.epochs.length} ${this.epochs.leastHeight}`;
    return this.validators.inTime(async (signal) => {
      for (;;) {
        this.leases.prepare();
        const [known, survey] = [knowledge(), await this.#refresh(signal, needsCurrent)];
        try {
          await this.leases.take(signal);
          if (known === knowledge()) return survey;
        } catch (error) {
          if (signal.aborted || !(error instanceof Unanswered)) throw error;
          await sleep(LEAST_RETRY_MS, signal);
        }
      }
    }, signal);
  }

  async #refresh(signal: AbortSignal, needsCurrent: boolean): Promise<Survey> {
    const { till, patienceMs } = this.validators.options;
    const [floor, sightings] = [this.floor, [] as Sighting[]];
    let isCurrent = false;
    const sight = async (api: Api, height: number) => {
      // A slow machine must not take the time of its own pairing for the age of the block.
      const [came, cameMs] = [performance.now(), Date.now()];
      if (height > this.floor) await this.#prove(api, height, () => height <= this.floor);
      sightings.push({ height: this.floor, came, datedAgeMs: this.#datedAgeMs(this.floor, cameMs) });
      return this.#datedAgeMs(height, cameMs) !== undefined;
    };
    const statusOf = async (api: Api) => {
      const status = await api.request("/v1/status");
      if (status.healthy === false) this.validators.demote(api.url);
      if (status.serving === false) throw new Problem("catching_up");
      await this.epochs.onStatus(api, status);
      // Retired keys can give a block any date.
      ensureReached(u64.read(status.height), this.epochs.leastHeight);
      return { height: u64.read(status.height), isOld: this.#isOld(status.unix_ms) };
    };
    const fromStatus = async (api: Api) => sight(api, (await statusOf(api)).height);
    const confirm = async (api: Api, endIn = (_: number) => {}) => {
      const status = await statusOf(api);
      // If the date will not do, the barrier comes first, and one proof serves both. In a stall it may never come.
      const barrier = status.isOld ? this.barrier(api) : undefined;
      const passed = barrier && (await Promise.race([barrier.catch(() => undefined), sleep(patienceMs, api.signal)]));
      const isDated = await sight(api, typeof passed === "number" ? Math.max(passed, status.height) : status.height);
      if (till) endIn(MOST_TILL_WAIT_MS);
      // A liar can feign a barrier, but not a date.
      if (isDated) endIn(patienceMs);
      else {
        const height = await (barrier ?? this.barrier(api));
        if (height !== passed) await sight(api, height);
        ensureReached(height, floor);
      }
      // Only a status tells of a pending change, and the first may be from a stale node behind the same URL.
      const least = firstHeightFor(this.chain, this.floor) - 1;
      if (needsCurrent && status.height < least) ensureReached((await statusOf(api)).height, least);
      isCurrent = true;
    };
    let isMajority = await this.validators.survey(confirm, signal);
    if (!sightings.length) {
      // Waits for one to be up, and then hears the others.
      await this.validators.ask(fromStatus, signal);
      isMajority = await this.validators.survey(confirm, signal);
    }
    if (needsCurrent && !isCurrent) await this.validators.ask(confirm, signal);
    return { sightings, isMajority };
  }

  /** Whether a node says that its last block is not dated now. That has no proof, and only sets the order of requests. */
  #isOld(unixMs: unknown): boolean {
    return typeof unixMs === "number" && Math.abs(Date.now() - unixMs) > CURRENT_SLOTS * this.#beatMs;
  }

  /** The age at `nowMs` of the block at `height`, which is at most the floor, if it is current by its date. */
  #datedAgeMs(height: number, nowMs: number): number | undefined {
    const [ageMs, belowMs] = [
      nowMs - (this.#header?.time.unix_ms ?? Infinity),
      msBetween(this.chain, height, this.floor),
    ];
    return Math.abs(ageMs) + belowMs <= CURRENT_SLOTS * this.#beatMs ? Math.max(0, ageMs + belowMs) : undefined;
  }

  /**
   * Proves a height that another answer from this URL has named, and gives the header. That answer may have been
   * another node's, so this one may not have the block yet. `isNeedless` saves the pairing if others were quicker.
   */
  async #prove(api: Api, height: number, isNeedless = () => false): Promise<Header | undefined> {
    const path = `/v1/blocks/${height}?transfers=false&${ABRIDGED}`;
    const { proof } = await api.request(path).catch(async (error) => {
      if (!hasCode(error, ["not_found"])) throw error;
      return api
        .since(height)
        .request(path)
        .catch((error) => {
          throw hasCode(error, ["not_found", "malformed"]) ? new Problem("catching_up") : error;
        });
    });
    await this.epochs.cover(api, proof);
    if (isNeedless()) return undefined;
    // A height needs no tie: the keys that sign it are honest, or else their boundary has passed.
    const { header } = await inTurns(checkProof(bySignatures(this.chain), gapIn(proof)?.end ?? proof), api.signal);
    ensure(header.height >= height, "WrongBlock", `this block is not at height ${height}`);
    this.note(header);
    return header;
  }

  /** How far above a height a transfer expires, if the chain has gone on for `missedMs` since. */
  #validity(missedMs: number): number {
    const { chain, floor } = this;
    const { till } = this.validators.options;
    const lifeMs = till ? TILL_VALIDITY_MS : VALIDITY_BLOCKS * beatMs(chain, chain.epochs[0]!);
    const least = till ? blocksIn(chain, floor, missedMs) + LEAST_TILL_BLOCKS : 0;
    return Math.floor(Math.min(Math.max(least, blocksIn(chain, floor, lifeMs + missedMs)), this.longestValidity));
  }

  /** In blocks. A validator that is a little behind may still have an earlier epoch's replay window. */
  get longestValidity(): number {
    const { chain, floor } = this;
    const windowAt = (height: number) => chain.epochAtHeight(Math.max(0, height)).parameters.replay_window;
    const window = Math.min(windowAt(floor), windowAt(floor - Math.floor(windowAt(floor) / 8)));
    return Math.floor((window * 3) / 4);
  }
}
