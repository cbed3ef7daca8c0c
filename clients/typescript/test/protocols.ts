// Protocol 3, and the later ones that keep its proofs.

import { bytesToHex as hex } from "@noble/hashes/utils.js";
import { Input } from "../src/codec.js";
import { EpochChange, type Parameter } from "../src/formats.js";
import { Chain } from "../src/index.js";
import { applyProposal } from "../src/proposal.js";
import { equal, fails, type Suite } from "./expect.js";

export function protocolSuite(vectors: any): Suite {
  const open = (protocol: number, settings?: unknown[]) => new Chain({ ...vectors.genesis, protocol, settings });
  const extension = (name: string) => ({ extension: { name, value: "1" } });
  return {
    async "a genesis of a later protocol opens only if its proofs are known"() {
      equal(open(3).epochs[0]!.parameters.protocol, 3);
      equal(open(4, [{ proofs: 3 }, extension("a"), extension("b")]).epochs[0]!.parameters.protocol, 4);
      for (const settings of [undefined, [{ proofs: 4 }]]) await fails(() => open(4, settings), "BadGenesis");
      await fails(() => open(3, [extension("a")]), "BadGenesis");
    },
    async "a proposal of a later protocol is followed only if its proofs are known"() {
      const chain = new Chain(vectors.genesis, vectors.chain_id);
      const apply = (...settings: Parameter[]) =>
        applyProposal(
          chain,
          chain.epochs[0]!,
          { previous: chain.id, expires: 9, changes: settings.map((set) => ({ set })) },
          "",
        );
      equal(apply({ protocol: 3 }).parameters.protocol, 3);
      const later = apply({ protocol: 4 }, { proofs: 3 }, extension("a"), { fee: "7" });
      equal([later.parameters, later.money.fee], [{ protocol: 4, block_transfers: 24_000 }, "7"]);
      await fails(() => apply({ protocol: 4 }), "NewProtocol");
      await fails(() => apply({ protocol: 3 }, extension("a")), "UnknownParameter");
      await fails(() => apply({ protocol: 4 }, { proofs: 3 }, extension("a"), extension("a")), "Conflict");
    },
    "a change keeps its root of history in its bytes"() {
      const change = { ...vectors.epochs[1].proof.change, history: { blocks: 5, root: "07".repeat(32) } };
      const bytes = EpochChange.bytes(EpochChange.read(change));
      equal(hex(bytes.subarray(0, 4)), "01000080");
      equal(EpochChange.read(EpochChange.decode!(new Input(bytes))), change);
    },
  };
}
