// Proves that a transfer is in none of the blocks that could hold it.

import { checkChain, sameBlock, type Chain } from "./chain.js";
import { ensure, Problem } from "./errors.js";
import { REFUSALS } from "./failover.js";
import { BlockId, Excerpt, Hash, type Header, type Payment, type Receipt } from "./formats.js";
import type { Api } from "./http.js";
import { checkExcerpt, fingerprint, growTree } from "./merkle.js";
import { firstHeightFor } from "./spans.js";
import { inTurns } from "./steps.js";
import { ABRIDGED } from "./stretches.js";
import type { Ties } from "./ties.js";
import type { Tip } from "./tip.js";
import { checkBlock, checkProof } from "./verify.js";

/** After so many times its patience, a client that has been told nothing of a transfer looks in the blocks. */
export const UNTOLD_PATIENCES = 8;

/** Whether `block`, which you know to be final, lists the fingerprint of `id`. If not, it does not hold that transfer. */
export function verifyExcerpt(
  chain: Chain,
  block: BlockId,
  id: Hash,
  json: unknown,
): { listed: boolean; header: Header } {
  checkChain(chain);
  const [excerpt, sought] = [Excerpt.read(json), fingerprint(Hash.read(id))];
  const { header, page } = excerpt;
  const isOfBlock = sameBlock(chain.blockId(header), BlockId.read(block));
  ensure(isOfBlock, "BrokenChain", "the excerpt is of another block");
  if (header.transfers === 0) return { listed: false, header };
  checkExcerpt(excerpt, sought);
  return { listed: page.includes(sought), header };
}

/**
 * Waits for the payment's last height, and then walks down the chain, reading one page of each block's register.
 * Gives its receipt, or `null` if it has provably expired. Each node is asked for that height once it `mayBeNear`.
 */
export async function audit(
  ties: Ties,
  tip: Tip,
  payment: Payment,
  signal: AbortSignal,
  mayBeNear?: (api: Api) => Promise<void>,
): Promise<Receipt | null> {
  const { chain, validators } = tip;
  const [id, { expires }] = [chain.transferId(payment), payment];
  if (expires === 0) return null;
  // The order of the validators is the audit's own, lest one get the next payment by a quick block.
  const question = async (api: Api) => {
    await mayBeNear?.(api);
    return { last: await awaitHeader(ties, api, expires), url: api.url };
  };
  const { last, url } = await validators.fork().ask(question, signal, REFUSALS);
  tip.note(last);
  // Only now is every change of the replay window up to that block sure to be known.
  const lowest = firstHeightFor(chain, expires);

  // The highest block that has not been ruled out. What one validator has proven stays proven, whoever goes on.
  let next = { height: expires, block: chain.blockId(last) };
  const search = async (api: Api) => {
    let { height, block } = next;
    if (height < lowest) return null;
    for await (const line of api.sparing().stream(`/v1/transfers/${id}/excerpts?expires=${expires}&from=${height}`)) {
      const { listed, header } = verifyExcerpt(chain, block, id, line);
      // A fingerprint is half an id, and a sender can make two that share one. The block has the last word.
      const receipt = listed && (await receiptIn(ties, api, height, block, payment));
      if (receipt) return receipt;
      [height, block] = [height - 1, header.parent];
      if (height < next.height) next = { height, block };
      if (height < lowest) return null;
    }
    // That is no lie: a node that is cut off cannot rebuild the blocks that it has dropped.
    throw new Problem("unavailable", 0, `the excerpts end before height ${height}`);
  };
  // That one has just answered, and the next in turn may be silent.
  return validators.fork(url).ask(search, signal, REFUSALS);
}

/** Certificates do not show that a block is the one that a later block names, for retired keys can sign another. */
export function ensureAncestor(block: BlockId, named: BlockId): void {
  ensure(sameBlock(block, named), "BrokenChain", "a block is not the parent of the next");
}

async function awaitHeader(ties: Ties, api: Api, height: number): Promise<Header> {
  // The stream is closed first, for a tie may need its turn at that route.
  const line = await api.sparing().firstLine(`/v1/blocks?from=${height}&transfers=false&${ABRIDGED}`);
  if (!line) throw new Error(`the stream ends before height ${height}`);
  const { header } = await inTurns(checkProof(ties, await ties.complete(api, line.proof)), api.signal);
  ensure(header.height === height, "WrongBlock", `this block is not at height ${height}`);
  return header;
}

async function receiptIn(
  ties: Ties,
  api: Api,
  height: number,
  block: BlockId,
  payment: Payment,
): Promise<Receipt | undefined> {
  const [{ chain }, answer] = [ties, await ties.block(api, height)];
  const { proof, transfers } = await inTurns(checkBlock(ties, height, answer), api.signal);
  ensureAncestor(chain.blockId(proof.header), block);
  const id = chain.transferId(payment);
  const index = transfers.findIndex(
    (it) => it.payment.sender === payment.sender && chain.transferId(it.payment) === id,
  );
  if (index < 0) return undefined;
  const { path } = await inTurns(growTree(transfers, index), api.signal);
  return { transfer: transfers[index]!, index, path, block: proof };
}
