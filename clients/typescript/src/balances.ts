// What an account holds. With no height to go by, an answer must reflect a read barrier.

import { bool, money, optional, struct, u64 } from "./codec.js";
import { Problem } from "./errors.js";
import type { Question } from "./failover.js";
import { BalanceProof, SnapshotCertificate, type Header } from "./formats.js";
import type { Api } from "./http.js";
import { ensureReached, type Tip } from "./tip.js";
import { believesSnapshot, type Verifier } from "./retirement.js";
import { checkAttested, checkBalance, type ProvenBalance } from "./verify.js";

/** A validator that has no snapshot, or only an earlier one, will have the next. */
const NO_SNAPSHOT_YET = ["not_found", "catching_up"];

const Balance = struct({ balance: money, height: u64, frozen: optional(bool) });

/** What an account held after the block at `height`. */
export interface Balance {
  balance: bigint;
  height: number;
  /** It is there only if the guardian has frozen the account. */
  frozen?: true;
}

/** An answer that is as of the snapshot after `header`. It can be checked once that one's epoch is known. */
type Unchecked<T> = { header: Header; check: () => T };

export class Balances {
  /** The latest snapshot that a balance has been given from. */
  #snapshotHeight = 0;

  constructor(
    readonly verifier: Verifier,
    readonly tip: Tip,
  ) {}

  /** On one node's word. */
  claimed(address: string, since: number | undefined, signal?: AbortSignal): Promise<Balance> {
    const { floor, validators } = this.tip;
    return validators.ask(async (api) => {
      await this.tip.checkChain(api);
      return read(api, address, Math.max(floor, since ?? (await this.tip.barrier(api))));
    }, signal);
  }

  /** From the latest snapshot of a majority, or else from the first one that is late enough. */
  proven(address: string, since: number | undefined, signal?: AbortSignal): Promise<ProvenBalance> {
    const ask = async (api: Api) => {
      const proof = BalanceProof.read(await api.request(`/v1/accounts/${address}/proof`));
      return { header: proof.snapshot.manifest.header, check: () => checkBalance(this.verifier, address, proof) };
    };
    return this.tip.validators.inTime((signal) => this.#latest(ask, since, signal), signal);
  }

  /** The certificate of that same snapshot. */
  certificate(since: number | undefined, signal?: AbortSignal): Promise<SnapshotCertificate> {
    const ask = async (api: Api) => {
      // This route takes no `min_height`.
      const certificate = SnapshotCertificate.read(await api.since(undefined).request("/v1/snapshots/latest"));
      const check = () => (checkAttested(this.tip.chain, certificate), certificate);
      return { header: certificate.manifest.header, check };
    };
    return this.tip.validators.inTime((signal) => this.#latest(ask, since, signal), signal);
  }

  async #latest<T>(ask: Question<Unchecked<T>>, since: number | undefined, signal: AbortSignal): Promise<T> {
    const { chain, epochs, validators } = this.tip;
    this.tip.leases.prepare();
    const least = Math.max(this.#snapshotHeight, since ?? 0);
    const answers = new Map<string, { header: Header; height: number; value: T }>();
    const fetch = async (api: Api) => {
      const { header, check } = await ask(api);
      await epochs.coverSlot(api, header.slot);
      await this.tip.leases.take(api.signal);
      // No hash ties a snapshot to the present, so one of retired keys is only waited out.
      if (!believesSnapshot(this.verifier, header)) throw new Problem("catching_up");
      const value = check();
      epochs.note(header);
      return { header, height: header.height, value };
    };
    const question = async (api: Api, endIn = (_: number) => {}) => {
      answers.set(api.url, await fetch(api));
      // One of two may be paused.
      if (2 * answers.size >= validators.count) endIn(validators.options.patienceMs);
    };
    const passBarrier = async (api: Api) => {
      await this.tip.status(api);
      const barrier = await this.tip.barrier(api);
      // A liar could otherwise name a height that no snapshot will reach.
      if (barrier > this.tip.floor) await this.tip.proveAt(api, barrier);
    };
    // A barrier has no proof, so a liar can name an old height.
    if (since === undefined) await validators.majority(passBarrier, signal);
    await validators.survey(question, signal);
    if (!answers.size) {
      await validators.ask(question, signal, since === undefined ? NO_SNAPSHOT_YET : []);
      await validators.survey(question, signal);
    }
    // A slow node may have shown a rival, or that a quick one's signers had retired.
    chain.checkNoRival();
    const stands = (header: Header) => chain.isInside(header) && believesSnapshot(this.verifier, header);
    const kept = [...answers.values()].filter(({ header }) => stands(header));
    // The keys of an epoch that has ended may have leaked.
    const wanted = since === undefined ? Math.max(this.tip.floor, epochs.leastHeight) : least;
    let latest = kept.sort((one, other) => other.height - one.height)[0];
    while (!latest || latest.height < wanted) {
      const next = latest ? latest.height + 1 : epochs.leastHeight;
      const later = async (api: Api) => {
        const answer = await fetch(api.sparing().since(next));
        ensureReached(answer.height, next);
        return answer;
      };
      latest = await validators.fork().ask(later, signal, NO_SNAPSHOT_YET);
    }
    this.#snapshotHeight = Math.max(this.#snapshotHeight, latest.height);
    this.tip.note(latest.header);
    return latest.value;
  }
}

async function read(api: Api, address: string, least: number): Promise<Balance> {
  const path = `/v1/accounts/${address}`;
  const { balance, height, frozen } = Balance.read(await api.since(least).request(path));
  ensureReached(height, least);
  return { balance: BigInt(balance), height, ...(frozen && { frozen }) };
}
