// The cases of docs/vectors.json about protocol 3, and the later ones that keep its proofs.

import { bytesToHex as hex, hexToBytes } from "@noble/hashes/utils.js";
import { Input } from "../src/codec.js";
import { EpochChangeProof } from "../src/formats.js";
import { Chain, extendChain } from "../src/index.js";
import { isRetiredBy } from "../src/retirement.js";
import { blocksIn, boundaryAfter, firstHeightFor, lastExpiry } from "../src/spans.js";
import { cases, equal, type Suite } from "./expect.js";

export function protocolSuite(vectors: any): Suite {
  // All that is wrong with a genesis has one name here.
  const named = (it: any) => (it.valid || it.input.proofs.length ? it : { ...it, error: "BadGenesis" });
  return {
    "changes of the slot's time": () =>
      cases(vectors.slot_changes, ({ genesis, proofs }) => {
        const chain = new Chain(genesis);
        for (const proof of proofs) extendChain(chain, proof);
        return chain.epochs.map(({ committee, firstHeight, parameters: { replay_window: window } }, number) => ({
          committee_id: committee.id,
          retires: isRetiredBy(chain.epochs[0]!, chain.epochs[number]!),
          replay_window: window,
          spans: [0, 1, window >> 1, window - 1, window, 2 * window]
            .map((after) => firstHeight + after)
            .map((height) => [
              height,
              lastExpiry(chain, height),
              firstHeightFor(chain, height),
              boundaryAfter(chain, chain.epochAtHeight(height), height),
              Math.floor(blocksIn(chain, Math.max(0, height - 3), 10_000)),
            ]),
        }));
      }),
    "later protocols": () =>
      cases(vectors.later_protocols.map(named), ({ genesis, proofs, proof_bytes }) => {
        const chain = new Chain(genesis);
        for (const [place, proof] of proofs.entries()) {
          equal(hex(EpochChangeProof.bytes(EpochChangeProof.read(proof))), proof_bytes[place]);
          equal(EpochChangeProof.decode!(new Input(hexToBytes(proof_bytes[place]))), proof);
          extendChain(chain, proof);
        }
        const { hash, parameters, money } = chain.epochs.at(-1)!;
        return { hash, protocol: parameters.protocol, fee: money.fee };
      }),
  };
}
