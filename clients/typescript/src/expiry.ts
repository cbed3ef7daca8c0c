import { sameBlock, type Chain } from "./chain.js";
import { ensure, Invalid } from "./errors.js";
import { Block, type BlockId, type Payment, type Receipt } from "./formats.js";
import type { Api } from "./http.js";
import { checkContents, tree } from "./merkle.js";
import { verifyProof, verifyReceipt } from "./verify.js";

/**
 * Reads every block that could hold the payment. Returns its receipt, or `null` if it has provably expired.
 * Only the last block's proof is checked: the others are its ancestors.
 */
export async function searchBlocks(chain: Chain, api: Api, payment: Payment): Promise<Receipt | null> {
  const id = chain.transferId(payment);
  if (payment.expires === 0) return null;
  const answer = await api.request(`/v1/blocks/${payment.expires}?transfers=false`);
  const last = verifyProof(chain, answer.proof).header;
  ensure(last.height === payment.expires, "WrongBlock", `this block is not at height ${payment.expires}`);

  let height = Math.max(1, last.height - chain.genesis.parameters.replay_window + 1);
  let previous: BlockId | undefined;
  for await (const line of api.stream(`/v1/blocks?from=${height}`)) {
    const { proof, transfers } = Block.read(line);
    const follows = proof.header.height === height && (!previous || sameBlock(proof.header.parent, previous));
    ensure(follows, "BrokenChain", `the stream breaks at height ${height}`);
    checkContents({ proof, transfers });
    const index = transfers.findIndex(
      (each) => each.payment.sender === payment.sender && chain.transferId(each.payment) === id,
    );
    if (index >= 0) {
      return verifyReceipt(chain, {
        transfer: transfers[index],
        index,
        path: tree(transfers, index).path,
        block: proof,
      });
    }
    previous = chain.blockId(proof.header);
    if (height++ < last.height) continue;
    ensure(sameBlock(previous, chain.blockId(last)), "BrokenChain", "the stream is not the final chain");
    return null;
  }
  throw new Invalid("BrokenChain", `the stream ends before height ${height}`);
}
