// Sees many transfers through to proven outcomes.

import type { Chain } from "./chain.js";
import { u64 } from "./codec.js";
import { HEARTBEAT_MS, Heartbeats, offerUntilRefused } from "./dead-ends.js";
import { Deadline, sleep } from "./deadline.js";
import { DECLINES, ensure, Expired, Problem, Unanswered, type Reason } from "./errors.js";
import { audit, ensureAncestor, UNTOLD_PATIENCES } from "./expiry.js";
import { REFUSALS } from "./failover.js";
import { Hash, Receipt, type BlockId, type FinalityProof, type Transfer } from "./formats.js";
import type { Api, Json } from "./http.js";
import { checkInclusion, growLevels, leaf, pathIn, sharedNodes } from "./merkle.js";
import { firstHeightFor } from "./spans.js";
import { inTurns } from "./steps.js";
import { ABRIDGED } from "./stretches.js";
import type { Ties } from "./ties.js";
import { ensureReached, type Tip } from "./tip.js";
import { checkBlock, checkProof, outline } from "./verify.js";

/** The expiry of up to so many transfers is proven one by one, from pages. For more, whole blocks are read once. */
const MOST_AUDITS = 16;

/** A verified receipt, or what `submit` would have thrown. Only an `Expired` always makes it safe to sign the payment again. */
export type Outcome = { transfer: Transfer } & (
  { receipt: Receipt; error?: never } | { receipt?: never; error: Error }
);

/** Transfers that have passed their checks. Validators are asked side by side, and each adds to what is known. */
export class Batch {
  readonly #chain: Chain;
  readonly #open: Map<Hash, Transfer>;
  readonly #settled = new Map<Hash, Receipt | Expired>();
  readonly #parentOf = sharedNodes();
  readonly #reasons = new Map<Hash, Reason>();
  /** For each failure of a whole offer, what that node said of each transfer. */
  readonly #codes = new WeakMap<Error, Map<Hash, string>>();
  /** By URL, the height in its last heartbeat, and when that came. */
  readonly #heartbeats = new Map<string, { height: number; at: number }>();
  /** By URL, the height at which one node has stood still while another there went on. */
  readonly #deadEnds = new Map<string, number>();

  constructor(
    readonly ties: Ties,
    readonly tip: Tip,
    transfers: Map<Hash, Transfer>,
  ) {
    [this.#chain, this.#open] = [tip.chain, new Map(transfers)];
  }

  /** Gives the function that tells each one's outcome by its id. */
  async settle(signal?: AbortSignal): Promise<(id: Hash) => Receipt | Error> {
    const { options } = this.tip.validators;
    const call = new Deadline(Infinity, signal);
    this.tip.leases.prepare();
    // A validator that holds a transfer may never say that it has expired.
    const untold = new Deadline(UNTOLD_PATIENCES * options.patienceMs, call.signal);
    const offer = (api: Api, least = 0) => this.#offer(api, least, () => untold.abort());
    let failure: Error;
    await Promise.race([
      offerUntilRefused(this.tip, offer, call.signal),
      sleep(Infinity, untold.signal).then(() => this.#auditOpen(call.signal)),
    ]).catch((error) => (failure = error));
    call.abort();
    signal?.throwIfAborted();
    return (id) => this.#settled.get(id) ?? this.#failureOf(id, failure);
  }

  #failureOf(id: Hash, shared: Error): Error {
    if (!(shared instanceof Unanswered)) return shared;
    const own = (failure: Error) => {
      const codes = this.#codes.get(failure);
      return codes ? new Problem(codes.get(id) ?? "pending") : failure;
    };
    return new Unanswered(new Map(Array.from(shared.failures, ([url, failure]) => [url, own(failure)])));
  }

  /** `null` is a proven expiry. */
  #note(id: Hash, receipt: Receipt | null): void {
    if (this.#open.delete(id)) this.#settled.set(id, receipt ?? new Expired(id, this.#reasons.get(id)));
  }

  /** Sends what is open, and succeeds once nothing is. The node must have come to the `least` height. */
  async #offer(api: Api, least: number, onExpired: () => void): Promise<void> {
    const [ids, proofs, refused] = [[...this.#open.keys()], new Map<unknown, FinalityProof>(), new Map<Hash, string>()];
    if (!ids.length) return;
    const heartbeats = new Heartbeats(api, this.tip.validators.options.patienceMs);
    for await (const line of api.sparing().stream(`/v1/transfers/stream?${ABRIDGED}`, [...this.#open.values()])) {
      if (line.type === "block") {
        const proof = await inTurns(checkProof(this.ties, await this.ties.complete(api, line.proof)), api.signal);
        this.tip.note(proof.header);
        proofs.set(proof.header.height, proof);
      } else if (line.type === "heartbeat") {
        const height = u64.read(line.height);
        this.#heartbeats.set(api.url, { height, at: performance.now() });
        ensureReached(height, least);
        // It is left with no second look, after which a balancer might deal the same node again.
        if (this.#deadEnds.get(api.url) === height) throw new Problem("catching_up");
        await heartbeats.check(height).catch((behind) => {
          this.#deadEnds.set(api.url, height);
          throw behind;
        });
      } else if (line.type === "final") this.#onFinal(line, proofs.get(line.height));
      else if (line.type === "expired" || line.type === "rejected" || line.type === "undecided") {
        const id = line.type === "expired" ? Hash.read(line.id) : ids[u64.read(line.line) - 1];
        const reason = DECLINES.find((it) => it === line.code);
        const isExpired = line.type === "expired" || line.code === "expired";
        if (isExpired) onExpired();
        if (id && reason && this.#open.has(id)) this.#reasons.set(id, reason);
        if (id && this.#open.has(id)) refused.set(id, isExpired ? "expired" : (reason ?? "busy"));
      }
      if (!this.#open.size) return;
    }
    const codes = Array.from(this.#open.keys(), (id) => refused.get(id) ?? "pending");
    if (!codes.length) return;
    // What may yet be settled comes before a refusal.
    const failure = new Problem(codes.find((code) => !REFUSALS.includes(code)) ?? codes[0]!);
    this.#codes.set(failure, refused);
    throw failure;
  }

  #onFinal(line: Json, block?: FinalityProof): void {
    const id = Hash.read(line.id);
    const sent = this.#open.get(id);
    if (!sent) return;
    ensure(block, "WrongBlock", "a receipt came without its block");
    const transfer = { payment: sent.payment, signature: line.signature ?? sent.signature };
    const receipt = { ...Receipt.read({ transfer, index: line.index, path: line.path, block: outline(block) }), block };
    checkInclusion(this.#chain, receipt, this.#parentOf);
    this.#note(id, receipt);
  }

  /** Settles every open transfer from the blocks, once the chain has passed its last height. */
  async #auditOpen(signal: AbortSignal): Promise<void> {
    while (this.#open.size) {
      const [id, { payment }] = [...this.#open].reduce((a, b) => (b[1].payment.expires < a[1].payment.expires ? b : a));
      // This also waits for that height, by when most are usually settled.
      this.#note(id, await audit(this.ties, this.tip, payment, signal, (api) => this.#untilNear(api, payment.expires)));
      const due = [...this.#open.values()].map((it) => it.payment.expires).filter((it) => it <= this.tip.floor);
      if (due.length > MOST_AUDITS) await this.#scan([...new Set(due)], signal);
    }
  }

  /**
   * Waits while the node says that it is far below `height`, as in a stall, where each batch's wait for that block would
   * hold connections in vain. Its word does not count against a proof, or once another node has gone on at its URL.
   */
  async #untilNear({ url, signal }: Api, height: number): Promise<void> {
    const spanMs = 2 * this.tip.validators.options.patienceMs;
    const near = height - spanMs / this.tip.slotMs;
    const isFar = (said = this.#heartbeats.get(url)) =>
      said && performance.now() - said.at < spanMs && said.height < near;
    while (isFar() && this.tip.floor < near && !this.#deadEnds.has(url) && !signal?.aborted)
      await sleep(HEARTBEAT_MS, signal);
  }

  /** Reads every block that could hold a transfer with one of these `expiries`, and settles all such transfers. */
  async #scan(expiries: number[], signal: AbortSignal): Promise<void> {
    const validators = this.tip.validators.fork();
    // The highest block that has not been read, and its id if its child has been.
    let next: { height: number; block?: BlockId } = { height: Infinity };
    for (const expires of expiries.sort((a, b) => b - a)) {
      if (expires < next.height) next = { height: expires };
      while (next.height >= firstHeightFor(this.#chain, expires)) {
        const { height, block } = next;
        const parent = await validators.ask((api) => this.#searchBlock(api, height, block), signal, REFUSALS);
        next = { height: height - 1, block: parent };
      }
      for (const [id, { payment }] of this.#open) if (payment.expires === expires) this.#note(id, null);
    }
  }

  /** Gives the block's parent. */
  async #searchBlock(api: Api, height: number, named?: BlockId): Promise<BlockId> {
    const answer = await this.ties.block(api, height);
    const { proof, transfers } = await inTurns(checkBlock(this.ties, height, answer), api.signal);
    if (named) ensureAncestor(this.#chain.blockId(proof.header), named);
    const senders = new Set(Array.from(this.#open.values(), (it) => it.payment.sender));
    let levels: Hash[][] | undefined;
    for (const [index, transfer] of transfers.entries()) {
      const id = senders.has(transfer.payment.sender) && this.#chain.transferId(transfer.payment);
      if (!id || !this.#open.has(id)) continue;
      levels ??= await inTurns(growLevels(transfers, leaf), api.signal);
      this.#note(id, { transfer, index, path: pathIn(levels, index), block: proof });
    }
    return proof.header.parent;
  }
}
