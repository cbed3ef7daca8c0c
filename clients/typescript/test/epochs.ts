// The epoch cases of docs/vectors.json, and what retired keys might try beyond them.

import { bytesToHex as hex, hexToBytes } from "@noble/hashes/utils.js";
import { Input } from "../src/codec.js";
import { hash } from "../src/crypto.js";
import { EpochChangeProof, Manifest, Proposal, Vote } from "../src/formats.js";
import { Account, Chain, epochsFile, extendChain, Invalid, readEpochs, verifyBalance } from "../src/index.js";
import { verifyBlock, verifyEvidence, verifyProof, verifyReceipt } from "../src/index.js";
import { leaf } from "../src/merkle.js";
import { applyProposal } from "../src/proposal.js";
import { isOverturnedBy, isRetiredBy } from "../src/retirement.js";
import { certifiedBy } from "../src/verify.js";
import { cases, equal, fails, type Suite } from "./expect.js";
import { everyone, fastFinal, signAs } from "./secrets.js";

/** The first slot of epoch 1. */
const LATER = 10_000_000_001;

/** Epoch 1 retires the founders, so offline a proof that is valid by their signatures alone is untied. */
function offline(vector: any, known: number, proof: any): unknown {
  const isUntied = vector.valid && known > 1 && certifiedBy(proof).slot < LATER;
  return isUntied ? { ...vector, valid: false, error: "Untied" } : vector;
}

export function epochSuite(vectors: any): Suite {
  const { epochs } = vectors;
  const fresh = () => new Chain(vectors.genesis, vectors.chain_id);
  const start = hex(epochsFile(fresh()));
  const fileOf = (proofs: any[]) => hexToBytes(start + proofs.map((it) => hex(EpochChangeProof.bytes(it))).join(""));
  const proofs = epochs.slice(1).map((it: any) => it.proof);
  function knowing(count: number): Chain {
    const chain = fresh();
    readEpochs(chain, fileOf(proofs.slice(0, count - 1)), epochs[count - 1].hash);
    return chain;
  }
  function allOrNothing(chain: Chain, work: (chain: Chain) => unknown): void {
    const before = hex(epochsFile(chain));
    try {
      work(chain);
    } catch (error) {
      equal(hex(epochsFile(chain)), before, "the epochs after a failure");
      throw error;
    }
  }
  const proofOf = (signer: Chain, fields: object) => {
    const header = { ...vectors.blocks[0].header, ...fields };
    return { header, descendants: [], finality: fastFinal(signer, signer.blockId(header)) };
  };

  return {
    epochs() {
      const chain = fresh();
      for (const proof of proofs) equal([extendChain(chain, proof), extendChain(chain, proof)], [true, false]);
      for (const { proof, proof_bytes, leaders, approval, ...expected } of epochs) {
        const { number, hash, firstHeight, committee, parameters } = chain.epochs[expected.number]!;
        const seats = committee.seats.map(({ index, member, stake }) => ({ index, member, stake }));
        const found = { number, hash, first_height: firstHeight, committee: seats, committee_id: committee.id };
        equal({ ...found, protocol: parameters.protocol, block_transfers: parameters.block_transfers }, expected);
        for (const { slot, leader } of leaders) equal(chain.leader(slot), leader, `slot ${slot}`);
        if (!proof) continue;
        equal(hex(EpochChangeProof.bytes(proof)), proof_bytes);
        equal(EpochChangeProof.decode!(new Input(hexToBytes(proof_bytes))), proof);
        equal(signAs([0], chain.message("approval", hexToBytes(approval.proposal))).signature, approval.signature);
      }
    },
    "the stakes at which a committee retires"() {
      equal(vectors.retirements.length > 0, true, "there are cases");
      for (const { before, after, retired, overturned } of vectors.retirements) {
        const validators = before.map((stake: number, at: number) => ({ ...vectors.genesis.validators[at], stake }));
        const chain = new Chain({ ...vectors.genesis, protocol: 2, validators });
        const changes = after.map((stake: number, member: number) => ({ set_stake: { member, stake } }));
        const first = chain.epochs[0]!;
        const next = applyProposal(chain, first, { previous: chain.id, expires: 0, changes }, "");
        const verdicts = [isRetiredBy, isOverturnedBy].map((it) => it(first, { ...first, ...next, number: 1 }));
        equal(verdicts, [retired, overturned], `${before} to ${after}`);
      }
    },
    "invalid proposals"() {
      const chain = knowing(2);
      return cases(vectors.invalid_proposals, (it) => applyProposal(chain, chain.epochs[1]!, Proposal.read(it), ""));
    },
    "epoch changes": () =>
      cases(vectors.epoch_changes, ({ known, proof }) =>
        allOrNothing(knowing(known), (chain) => equal(extendChain(chain, proof), true)),
      ),
    "proofs across epochs": () =>
      cases(
        vectors.epoch_proofs.map((it: any) => offline(it, it.input.known, it.input.proof)),
        ({ known, proof }) => void verifyProof(knowing(known), proof),
      ),
    async "receipts and blocks of retired keys"() {
      const chain = knowing(2);
      const receipts = vectors.epoch_receipts.map((it: any) => offline(it, 2, it.input.block));
      await cases(receipts, (input) => void verifyReceipt(chain, input));
      await cases(
        receipts,
        ({ block, transfer }) => void verifyBlock(chain, block.header.height, { proof: block, transfers: [transfer] }),
      );
    },
    async "a chain that was shown a rival change verifies nothing"() {
      const [chain, { address, proof }] = [knowing(2), vectors.balances.find((it: any) => it.valid).input];
      const checks = [
        () => verifyReceipt(chain, vectors.receipts[0].input),
        () => verifyBalance(chain, address, proof),
        () => verifyEvidence(chain, vectors.evidence.find((it: any) => it.valid).input),
        () => verifyProof(chain, proofOf(chain, { slot: LATER, height: epochs[1].first_height })),
      ];
      for (const check of checks.slice(0, 2)) await fails(check, "Untied");
      for (const check of checks.slice(2)) check();
      await fails(() => readEpochs(chain, hexToBytes(vectors.rival_epochs_file)), "Rival");
      for (const check of checks) await fails(check, "Rival");
    },
    "epochs files": () =>
      cases(vectors.epoch_files, ({ file, trusted }) =>
        allOrNothing(fresh(), (chain) => {
          readEpochs(chain, hexToBytes(file), trusted ?? undefined);
          equal(hex(epochsFile(chain)), file);
        }),
      ),
    async "a digest spares only the very bytes that have passed, under the same trusted hash"() {
      const [file, checked] = [fileOf(proofs), readEpochs(fresh(), fileOf(proofs.slice(0, 1)))];
      const withSwappedSums = (at: number) => {
        const changed = structuredClone(proofs);
        const votesOf = (it: any) => (it.block.reconfiguration ?? it.block.suffix).finality.one_round.votes;
        votesOf(changed[at]).signature = changed[at].change.approved.present.signature;
        return fileOf(changed);
      };
      const chain = fresh();
      equal(
        [readEpochs(chain, file, undefined, checked), hex(epochsFile(chain))],
        [readEpochs(fresh(), file), hex(file)],
      );
      for (const at of [0, 1])
        await fails(() => readEpochs(fresh(), withSwappedSums(at), undefined, checked), "BadSignature");
      const onTrust = readEpochs(fresh(), withSwappedSums(0), epochs[1].hash);
      await fails(() => readEpochs(fresh(), withSwappedSums(0), undefined, onTrust), "BadSignature");

      // A chain does not check again what it knows, but that may have been on trust.
      const trusting = fresh();
      readEpochs(trusting, withSwappedSums(0), epochs[1].hash);
      const known = readEpochs(trusting, withSwappedSums(0));
      await fails(() => readEpochs(fresh(), withSwappedSums(0), undefined, known), "BadSignature");
      equal(readEpochs(chain, file), readEpochs(fresh(), file));
    },
    async "a rival file changes nothing, and nor does a shorter one"() {
      const rival = vectors.epoch_changes.find((it: any) => it.error === "Rival").input.proof;
      const other = fresh();
      extendChain(other, rival);
      await fails(() => allOrNothing(other, (chain) => readEpochs(chain, fileOf(proofs))), "Rival");
      const chain = knowing(3);
      await fails(() => readEpochs(chain, epochsFile(other), other.epochs[1]!.hash), "Rival");
      readEpochs(chain, fileOf(proofs.slice(0, 1)));
      equal(hex(epochsFile(chain)), hex(fileOf(proofs)));
    },
    async "a file that is cut or altered anywhere is refused, or gives the same epochs"() {
      const [file, trusted] = [fileOf(proofs), epochs[2].hash];
      for (let at = 0; at < file.length; at += 7) {
        for (const damaged of [file.subarray(0, at), file.map((byte, place) => (place === at ? ~byte : byte))]) {
          const chain = fresh();
          try {
            readEpochs(chain, damaged, trusted);
            equal(chain.epochs.at(-1)!.hash, trusted);
          } catch (error) {
            equal([error instanceof Invalid, chain.epochs.length], [true, 1], `byte ${at}: ${error}`);
          }
        }
      }
    },
    "a proposal that never expires keeps its bytes"() {
      const bytes = Proposal.bytes({ ...proofs[0].change.approved.proposal, expires: String(2n ** 64n - 1n) });
      equal(hex(Proposal.bytes(Proposal.read(Proposal.decode!(new Input(bytes))))), hex(bytes));
    },
    "new keys take the index that has been free longest, once all have been used"() {
      const chain = knowing(2);
      const { committee } = chain.epochs[1]!;
      Object.assign(committee, { unused: { ...committee.unused, index: 2047 } });
      const admit = (digit: string) => {
        const keys = {
          vote_key: digit.repeat(192),
          slice_key: `${digit}a`.repeat(32),
          link_key: `${digit}b`.repeat(32),
        };
        return { admit: { stake: 1, entry: { ...chain.entry(0), ...keys } } };
      };
      const changes = [{ set_stake: { member: 0, stake: 0 } }, ...["1", "2", "3"].map(admit)];
      const after = applyProposal(chain, chain.epochs[1]!, { previous: epochs[1].hash, expires: 0, changes }, "");
      equal([after.committee.seats.slice(-3).map((it) => it.index), after.committee.unused.freed], [[2047, 1, 2], [0]]);
    },
    async "a pass by the latest committee is forgotten once the slot is known to be another's"() {
      const chain = fresh();
      const proof = proofOf(chain, { slot: LATER, height: epochs[1].first_height });
      verifyProof(chain, proof);
      extendChain(chain, proofs[0]);
      await fails(() => verifyProof(chain, proof), "UnknownSigner");
    },
    async "retired keys cannot prove a transfer that only a later epoch could hold"() {
      const [chain, account] = [knowing(2), new Account(vectors.keys.account_seed)];
      const last = epochs[1].first_height - 1;
      const checks = (expires: number) => {
        const transfer = chain.sign(account, { ...vectors.transfers[0].transfer.payment, expires });
        const block = proofOf(chain, { slot: 2000, height: last, transfers: 1, root: leaf(transfer) });
        return [
          () => verifyReceipt(chain, { transfer, index: 0, path: [], block }),
          () => verifyBlock(chain, last, { proof: block, transfers: [transfer] }),
        ];
      };
      const latest = last + chain.genesis.parameters.replay_window - 1;
      for (const check of checks(latest)) await fails(check, "Untied");
      for (const check of checks(latest + 1)) await fails(check, "WrongEpoch");
    },
    async "a snapshot is attested by its slot's committee, at a height of that epoch"() {
      const chain = knowing(2);
      const { input, result } = vectors.balances.find((it: any) => it.valid);
      const balance = (verifier: Chain, slot: number, height: number) => {
        const old = input.proof.snapshot.manifest;
        const manifest = { ...old, header: { ...old.header, slot, height } };
        const digest = hexToBytes(hash(chain.message("snapshot", Manifest.bytes(manifest))));
        const attested = signAs(everyone(chain, slot), chain.message("attestation", digest, slot));
        return verifyBalance(verifier, input.address, { ...input.proof, snapshot: { manifest, attested } }).balance;
      };
      equal(String(balance(chain, LATER, 1280)), result);
      await fails(() => balance(fresh(), LATER, 1280), "UnknownEpoch");
      await fails(() => balance(chain, 2000, 1280), "WrongEpoch");
    },
    async "evidence is judged by its slot's committee"() {
      const chain = knowing(2);
      const evidence = (voter: number) => {
        const sign = (vote: Vote) => signAs([voter], chain.message("vote", Vote.bytes(vote), LATER)).signature;
        const votes = [{ skip: LATER }, { final: LATER }].map((vote) => ({ vote, signature: sign(vote) }));
        return { votes: { voter, votes } };
      };
      equal(verifyEvidence(chain, evidence(11)), 11);
      await fails(() => verifyEvidence(chain, evidence(2)), "BadSignature");
      await fails(() => verifyEvidence(fresh(), evidence(0)), "UnknownEpoch");
    },
  };
}
