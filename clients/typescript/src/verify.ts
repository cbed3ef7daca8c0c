// Offline checks. Each takes untrusted JSON, and returns a checked copy or throws `Invalid`. Use the copy.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { checkChain, sameBlock, type Chain } from "./chain.js";
import { items, readObject, u64 } from "./codec.js";
import { blsVerify, hash, VOTE_TAG } from "./crypto.js";
import { ensure } from "./errors.js";
import { Address, BalanceProof, Certificate, FinalityProof, Hash, Header, Manifest, Receipt } from "./formats.js";
import { Transfer, Vote, type Aggregate, type Block, type BlockId, type Claim, type Finality } from "./formats.js";
import { checkInclusion, checkPage, growTree } from "./merkle.js";
import { atOnce, type Steps } from "./steps.js";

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
  const key = chain.summedKey(signers);
  ensure(blsVerify(signature, message, VOTE_TAG, key), "BadSignature", "the signers did not sign this on this chain");
}

/** So many certificates are remembered for each chain: those of several minutes. */
const MOST_PASSED = 1024;
/** Whole certificates, not blocks, so that a forged proof of a final block still fails. The oldest come first. */
const passedOn = new WeakMap<Chain, Set<string>>();

export function verifyCertificate(chain: Chain, json: unknown): Certificate {
  checkChain(chain);
  const [certificate, passed] = [Certificate.read(json), passedOn.get(chain) ?? new Set<string>()];
  const whole = JSON.stringify(certificate);
  if (passed.has(whole)) return certificate;
  checkCertificate(chain, certificate);
  if (passed.size >= MOST_PASSED) passed.delete(passed.values().next().value!);
  passedOn.set(chain, passed.add(whole));
  return certificate;
}

function checkCertificate(chain: Chain, certificate: Certificate): void {
  const { percent, vote, fallback } = requirements(certificate.claim);
  ensure(fallback || !certificate.fallback_votes, "WrongCertificate", "this claim takes no fallback votes");
  const part = (aggregate: Aggregate | null, vote?: Vote) =>
    aggregate && vote ? [{ vote, signature: aggregate.signature, signers: signersOf(chain, aggregate) }] : [];
  const parts = [...part(certificate.votes, vote), ...part(certificate.fallback_votes, fallback)];

  const voters = parts.flatMap(({ signers }) => signers);
  checkStake(chain, voters, percent);
  for (const { vote, signature, signers } of parts)
    checkSum(chain, signers, signature, chain.message("vote", Vote.bytes(vote)));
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

/** Reads all of a proof but its descendants. */
export const outline = (json: unknown): FinalityProof => FinalityProof.read({ ...readObject(json), descendants: [] });

function linked(chain: Chain, header: Header, id: BlockId): Header {
  ensure(sameBlock(chain.blockId(header), id), "BrokenChain", "the headers do not lead to the certified block");
  return header;
}

/** By the hash alone, the keys of an early epoch could certify a child of any later block. */
function parentOf(chain: Chain, child: Header, header: Header): Header {
  const follows = child.slot > header.slot && child.height === header.height + 1;
  ensure(follows, "BrokenChain", "a descendant must have a later slot than its parent, and the next height");
  return linked(chain, header, child.parent);
}

/** From the certificates backwards, so that nothing is read or hashed beyond the first thing that is false. */
export function* checkProof(chain: Chain, json: unknown): Steps<FinalityProof> {
  const [proof, unread] = [outline(json), items(readObject(json).descendants)];
  const { block, certificates } = claimedFinal(proof.finality);
  const headerAt = (place: number) => (place < 0 ? proof.header : Header.read(unread[place]));
  let header = linked(chain, headerAt(unread.length - 1), block);
  for (const certificate of certificates) verifyCertificate(chain, certificate);
  for (let place = unread.length - 1; place >= 0; place--) {
    proof.descendants.push(header);
    header = parentOf(chain, header, headerAt(place - 1));
    yield;
  }
  proof.descendants.reverse();
  return proof;
}

/** Checks that `unread` are the headers just before `child`, oldest first, and gives them newest first. */
export function* checkAncestors(chain: Chain, child: Header, unread: unknown[]): Steps<Header[]> {
  const ancestors: Header[] = [];
  for (let place = unread.length - 1; place >= 0; place--) {
    yield void ancestors.push(parentOf(chain, ancestors.at(-1) ?? child, Header.read(unread[place])));
  }
  return ancestors;
}

/** Proves that the block `header` is final. */
export const verifyProof = (chain: Chain, json: unknown): FinalityProof => atOnce(checkProof(checkChain(chain), json));

export function* checkReceipt(chain: Chain, json: unknown, awaitedId?: string): Steps<Receipt> {
  const fields = readObject(json);
  const receipt = Receipt.read({ ...fields, block: outline(fields.block) });
  const id = chain.transferId(receipt.transfer.payment);
  ensure(awaitedId === undefined || id === Hash.read(awaitedId), "WrongTransfer", `this receipt is for transfer ${id}`);
  checkInclusion(receipt);
  return { ...receipt, block: yield* checkProof(chain, fields.block) };
}

/** Proves that a transfer is final. Without `awaitedId`, it is up to you to see that it is the right one. */
export const verifyReceipt = (chain: Chain, json: unknown, awaitedId?: string): Receipt =>
  atOnce(checkReceipt(checkChain(chain), json, awaitedId));

export function* checkBlock(chain: Chain, height: number, json: unknown): Steps<Block> {
  const fields = readObject(json);
  ensure(outline(fields.proof).header.height === height, "WrongBlock", `this block is not at height ${height}`);
  const [proof, unread] = [yield* checkProof(chain, fields.proof), items(fields.transfers)];
  const rule = (holds: boolean) => ensure(holds, "WrongBlock", "these are not the header's transfers");
  rule(unread.length === proof.header.transfers);
  const transfers: Transfer[] = [];
  for (const transfer of unread) yield void transfers.push(Transfer.read(transfer));
  rule((yield* growTree(transfers)).root === proof.header.root);
  return { proof, transfers };
}

/** Proves that these are all the transfers of the final block at `height`. */
export const verifyBlock = (chain: Chain, height: number, json: unknown): Block =>
  atOnce(checkBlock(checkChain(chain), u64.read(height), json));

export type SlotOutcome = { status: "final" | "skipped"; proof: FinalityProof };

export function* checkSlot(chain: Chain, slot: number, json: unknown): Steps<SlotOutcome> {
  const proof = yield* checkProof(chain, json);
  const { header } = proof;
  if (slot === header.slot) return { status: "final", proof };
  ensure(header.parent.slot < slot && slot < header.slot, "WrongSlot", `this proof does not decide slot ${slot}`);
  return { status: "skipped", proof };
}

/** Works out a slot's irrevocable outcome from a proof. */
export const verifySlot = (chain: Chain, slot: number, json: unknown): SlotOutcome =>
  atOnce(checkSlot(checkChain(chain), u64.read(slot), json));

export type ProvenBalance = { balance: bigint; height: number; proof: BalanceProof };

/** Proves what `address` held at the `height` of a snapshot. It is up to you to see that this is recent enough. */
export function verifyBalance(chain: Chain, address: string, json: unknown): ProvenBalance {
  checkChain(chain);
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
