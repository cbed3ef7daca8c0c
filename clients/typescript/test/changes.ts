// Histories of the vectors' committee in which one member's stake changes again and again, and nodes that serve them.

import { hash } from "../src/crypto.js";
import { hashOf } from "../src/epochs.js";
import { Hash, Proposal, type Header } from "../src/formats.js";
import { Chain, extendChain } from "../src/index.js";
import { boundaryAfter } from "../src/spans.js";
import { readVectors } from "./harness.js";
import type { Answer } from "./nodes.js";
import { everyone, fastFinal, signAs } from "./secrets.js";

const vectors = await readVectors();
const ZERO = "00".repeat(32);
const first = new Chain({ ...vectors.genesis, protocol: 2 });

export const fresh = (): Chain => first.atGenesis();

/** The proof of an empty block, early in the latest epoch. */
function earlyBlock(chain: Chain, register = ZERO, later = 0) {
  const { number, firstHeight } = chain.epochs.at(-1)!;
  const place = { slot: number * 1e10 + 1 + later, height: (firstHeight || 1) + later };
  const header: Header = { ...vectors.blocks[0].header, ...place, transfers: 0, root: ZERO, register };
  return { header, descendants: [], finality: fastFinal(chain, chain.blockId(header)) };
}

/** Two with another `stake` are rivals. Each sets the `settings` too, and is announced so many blocks `later`. */
export function afterChanges(count: number, stake = 50, settings: Proposal["changes"] = [], later = 0): Chain {
  const chain = fresh();
  for (let epoch = 1; epoch <= count; epoch++) {
    const before = chain.epochs.at(-1)!;
    const changes = [{ set_stake: { member: 0, stake: stake + epoch } }, ...settings];
    const proposal = { previous: before.hash, expires: before.firstHeight + 9 + later, changes };
    const approval = chain.message("approval", Hash.bytes(hash(chain.message("proposal", Proposal.bytes(proposal)))));
    const signed = signAs(everyone(chain, 0), approval);
    const boundary_height = boundaryAfter(chain, before, (before.firstHeight || 1) + later);
    const change = { epoch, boundary_height, approved: { proposal, present: signed, coming: signed } };
    extendChain(chain, { change, block: { reconfiguration: earlyBlock(chain, hashOf(chain, change), later) } });
  }
  return chain;
}

const tips = new WeakMap<Chain, ReturnType<typeof earlyBlock>>();

/** A healthy node at the first block of the latest epoch. It gives one change to a page. */
export function serving(chain: Chain): (url: URL) => Answer {
  const [{ number, hash }, proof] = [chain.epochs.at(-1)!, tips.get(chain) ?? earlyBlock(chain)];
  tips.set(chain, proof);
  const status = { chain_id: chain.id, healthy: true, height: proof.header.height, epoch: number, epoch_hash: hash };
  return ({ pathname, searchParams }) => {
    const from = Number(searchParams.get("from"));
    if (pathname !== "/v1/epochs") return [200, { ...status, balance: "0", proof }];
    return [200, { proofs: chain.epochs.slice(from, from + 1).map((it) => it.proof), more: from < number }];
  };
}
