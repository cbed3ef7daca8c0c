// Every case of docs/history-vectors.json.

import { bytesToHex as hex, hexToBytes } from "@noble/hashes/utils.js";
import { EpochChangeProof, Finality } from "../src/formats.js";
import { Chain, epochsFile, extendChain, readEpochs, verifyProof } from "../src/index.js";
import { growLevels, historyLeaf } from "../src/merkle.js";
import { atOnce } from "../src/steps.js";
import { cases, equal, type Suite } from "./expect.js";

export function historySuite(vectors: any): Suite {
  const opened = new Chain(vectors.genesis);
  const fresh = () => new Chain(vectors.genesis, opened.id);
  const byCount = new Map<number, Chain>();
  function knowing(count: number): Chain {
    const chain = fresh();
    for (const { proof } of vectors.epochs.slice(0, count - 1)) extendChain(chain, proof);
    return chain;
  }
  return {
    "the root of history after each block"() {
      const hashes: string[] = [];
      for (const { header, hash, root } of vectors.blocks) {
        hashes.push(opened.blockId(header).hash);
        equal([hashes.at(-1), atOnce(growLevels(hashes, historyLeaf)).at(-1)![0]], [hash, root]);
      }
    },
    "the bytes of roots and paths"() {
      const chain = fresh();
      readEpochs(chain, hexToBytes(vectors.epochs_file));
      const found = chain.epochs
        .slice(1)
        .map(({ proof, hash }) => ({ proof, hash, proof_bytes: hex(EpochChangeProof.bytes(proof!)) }));
      equal([found, hex(epochsFile(chain))], [vectors.epochs, vectors.epochs_file]);
      equal(hex(Finality.bytes(Finality.read(vectors.finality.finality))), vectors.finality.bytes);
    },
    "changes with a root of history, and without": () =>
      cases(vectors.changes, ({ known, proof }) => void extendChain(knowing(known), proof)),
    "paths to a root of history": () =>
      cases(vectors.proofs, ({ known, proof }) => {
        if (!byCount.has(known)) byCount.set(known, knowing(known));
        verifyProof(byCount.get(known)!, proof);
      }),
  };
}
