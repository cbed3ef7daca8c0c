// Offline checks. Each takes untrusted JSON, and returns a checked copy or throws `Invalid`. Use the copy.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { sameBlock, type Chain } from "./chain.js";
import { blsVerify, hash, VOTE_TAG } from "./crypto.js";
import { ensure } from "./errors.js";
import { Address, BalanceProof, Block, Certificate, FinalityProof, Hash, Manifest, Receipt, Vote } from "./formats.js";
import type { Aggregate, BlockId, Claim, Finality } from "./formats.js";
import { checkContents, checkInclusion, checkPage } from "./merkle.js";

function requirements(claim: Claim): { percent: bigint; vote: Vote; fallback?: Vote } {
  if ("fast_final" in claim) return { percent: 80n, vote: { notar: claim.fast_final } };
  if ("notar_fallback" in claim) return { percent: 60n, vote: { notar: claim.notar_fallback }, fallback: claim };
  if ("skip" in claim) return { percent: 60n, vote: claim, fallback: { skip_fallback: claim.skip } };
  return { percent: 60n, vote: claim };
}

function signersOf(chain: Chain, { signers }: Aggregate): number[] {
  const bitmap = hexToBytes(signers);
  const ids = [...Array(8 * bitmap.length).keys()].filter((id) => (bitmap[id >> 3]! >> (id & 7)) & 1);
  const known = bitmap.at(-1) && ids.at(-1)! < chain.genesis.validators.length;
  ensure(known, "UnknownSigner", "the signers are none, padded, or not all validators");
  return ids;
}

function checkStake(chain: Chain, signers: number[], percent: bigint): void {
  const stake = [...new Set(signers)].reduce((sum, id) => sum + BigInt(chain.genesis.validators[id]!.stake), 0n);
  ensure(stake * 100n >= chain.totalStake * percent, "TooLittleStake", `under ${percent}% of the stake signed`);
}

function checkSum(chain: Chain, signers: number[], signature: string, message: Uint8Array): void {
  const key = signers.map((id) => chain.voteKey(id)).reduce((sum, key) => sum.add(key));
  ensure(blsVerify(signature, message, VOTE_TAG, key), "BadSignature", "the signers did not sign this on this chain");
}

export function verifyCertificate(chain: Chain, json: unknown): Certificate {
  const certificate = Certificate.read(json);
  const { percent, vote, fallback } = requirements(certificate.claim);
  ensure(fallback || !certificate.fallback_votes, "WrongCertificate", "this claim takes no fallback votes");
  const part = (aggregate: Aggregate | null, vote?: Vote) =>
    aggregate && vote ? [{ vote, signature: aggregate.signature, signers: signersOf(chain, aggregate) }] : [];
  const parts = [...part(certificate.votes, vote), ...part(certificate.fallback_votes, fallback)];

  const voters = parts.flatMap(({ signers }) => signers);
  checkStake(chain, voters, percent);
  for (const { vote, signature, signers } of parts)
    checkSum(chain, signers, signature, chain.message("vote", Vote.bytes(vote)));
  return certificate;
}

function claimedFinal(finality: Finality): { block: BlockId; certificates: Certificate[] } {
  if ("one_round" in finality) {
    const { claim } = finality.one_round;
    ensure("fast_final" in claim, "WrongCertificate", "one round takes a fast_final certificate");
    return { block: claim.fast_final, certificates: [finality.one_round] };
  }
  const { notarization, finalization } = finality.two_rounds;
  const [first, second] = [notarization.claim, finalization.claim];
  const fit = "notar" in first && "final" in second && second.final === first.notar.slot;
  ensure(fit, "WrongCertificate", "two rounds take a notar and a final certificate of one slot");
  return { block: first.notar, certificates: [notarization, finalization] };
}

/** Proves that the block `header` is final. */
export function verifyProof(chain: Chain, json: unknown): FinalityProof {
  const proof = FinalityProof.read(json);
  const { block, certificates } = claimedFinal(proof.finality);
  let reached = chain.blockId(proof.header);
  for (const header of proof.descendants) {
    ensure(sameBlock(header.parent, reached), "BrokenChain", "a descendant has another parent");
    reached = chain.blockId(header);
  }
  ensure(sameBlock(reached, block), "BrokenChain", "the certificates are for another block");
  for (const certificate of certificates) verifyCertificate(chain, certificate);
  return proof;
}

/** Proves that a transfer is final. Without `awaitedId`, it is up to you to see that it is the right one. */
export function verifyReceipt(chain: Chain, json: unknown, awaitedId?: string): Receipt {
  const receipt = Receipt.read(json);
  const id = chain.transferId(receipt.transfer.payment);
  ensure(id === Hash.read(awaitedId ?? id), "WrongTransfer", `this receipt is for transfer ${id}`);
  checkInclusion(receipt);
  verifyProof(chain, receipt.block);
  return receipt;
}

/** Proves that these are all the transfers of the final block at `height`. */
export function verifyBlock(chain: Chain, height: number, json: unknown): Block {
  const block = Block.read(json);
  ensure(block.proof.header.height === height, "WrongBlock", `this block is not at height ${height}`);
  checkContents(block);
  verifyProof(chain, block.proof);
  return block;
}

export type SlotOutcome = { status: "final" | "skipped"; proof: FinalityProof };

/** Works out a slot's irrevocable outcome from a proof. */
export function verifySlot(chain: Chain, slot: number, json: unknown): SlotOutcome {
  const proof = verifyProof(chain, json);
  const { header } = proof;
  if (slot === header.slot) return { status: "final", proof };
  ensure(header.parent.slot < slot && slot < header.slot, "WrongSlot", `this proof does not decide slot ${slot}`);
  return { status: "skipped", proof };
}

export type ProvenBalance = { balance: bigint; height: number; proof: BalanceProof };

/** Proves what `address` held at the `height` of a snapshot. It is up to you to see that this is recent enough. */
export function verifyBalance(chain: Chain, address: string, json: unknown): ProvenBalance {
  const [wanted, proof] = [Address.read(address), BalanceProof.read(json)];
  const { accounts, next } = proof.page;
  checkPage(proof);
  // Hex sorts as its bytes do. Addresses do not.
  const rank = (address: Address) => bytesToHex(Address.bytes(address));
  const fromFirst = proof.index === 0 || (accounts.length > 0 && rank(accounts[0]!.address) <= rank(wanted));
  ensure(
    fromFirst && (next === null || rank(wanted) < rank(next)),
    "WrongPage",
    "this page does not speak for the address",
  );

  const { manifest, attested } = proof.snapshot;
  const signers = signersOf(chain, attested);
  checkStake(chain, signers, 60n);
  const digest = hash(chain.message("snapshot", Manifest.bytes(manifest)));
  checkSum(chain, signers, attested.signature, chain.message("attestation", Hash.bytes(digest)));
  const balance = BigInt(accounts.find((account) => account.address === wanted)?.balance ?? 0);
  return { balance, height: manifest.header.height, proof };
}
