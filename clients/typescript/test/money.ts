// The cases of docs/vectors.json about fees, the issuer and amounts.

import { bytesToHex as hex, hexToBytes } from "@noble/hashes/utils.js";
import { Input } from "../src/codec.js";
import { attempt } from "../src/errors.js";
import { Proposal } from "../src/formats.js";
import { Chain, formatAmount, parseAmount } from "../src/index.js";
import { applyProposal } from "../src/proposal.js";
import { equal, fails, type Suite } from "./expect.js";

export function moneySuite(vectors: any): Suite {
  const open = ({ settings, chain_id }: any) => new Chain({ ...vectors.genesis, protocol: 2, settings }, chain_id);
  const chain = open(vectors.genesis_settings[0]);
  return {
    async "settings in a genesis"() {
      for (const each of vectors.genesis_settings) {
        if (each.valid) open(each);
        else await fails(() => open({ settings: each.settings }), "BadGenesis", each.name);
      }
    },
    async "settings in a proposal"() {
      for (const { proposal, bytes, valid } of vectors.proposal_settings) {
        equal(hex(Proposal.bytes(Proposal.read(proposal))), bytes);
        equal(Proposal.read(Proposal.decode!(new Input(hexToBytes(bytes)))), proposal);
        const apply = () => applyProposal(chain, chain.epochs[0]!, proposal, "");
        if (valid) equal(apply().money.former_issuers, [chain.moneyAt(1).issuer]);
        else await fails(apply, "Money");
      }
    },
    amounts() {
      for (const { text, units } of vectors.amounts) {
        equal(attempt(() => String(parseAmount(text, chain.currency))) ?? null, units, text);
        if (units) equal(String(parseAmount(formatAmount(units, chain.currency), chain.currency)), units);
      }
    },
  };
}
