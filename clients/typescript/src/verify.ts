// Offline checks. Each takes untrusted JSON, and returns a checked copy or throws `Invalid`. Use the copy.

import { bytesToHex } from "@noble/hashes/utils.js";
import { checkChain, sameBlock, type Chain } from "./chain.js";
import { items, readObject, u64 } from "./codec.js";
import { hash } from "./crypto.js";
import { ensure } from "./errors.js";
import { Address, BalanceProof, Certificate, FinalityProof, Hash, Header, Manifest, Receipt } from "./formats.js";
import { Transfer, Vote, type Aggregate, type Block, type BlockId, type Claim, type Finality } from "./formats.js";
import type { SnapshotCertificate } from "./formats.js";
import { checkHistory, checkInclusion, checkPage, growTree } from "./merkle.js";
import { asOfLatest, believes, believesSnapshot, bySignatures, type Verifier } from "./retirement.js";
import { atOnce, type Steps } from "./steps.js";

function requirements(claim: Claim): { percent: bigint; vote: Vote; fallback?: Vote } {
  if ("fast_final" in claim) return { percent: 80n, vote: { notar: claim.fast_final } };
  if ("notar_fallback" in claim) return { percent: 60n, vote: { notar: claim.notar_fallback }, fallback: claim };
  if ("skip" in claim) return { percent: 60n, vote: claim, fallback: { skip_fallback: claim.skip } };
  return { percent: 60n, vote: claim };
}

/** The slot of a vote or a claim. */
export function slotOf(subject: Vote | Claim): number {
  const content = Object.values(subject)[0] as BlockId | number;
  return typeof content === "number" ? content : content.slot;
}

/** Checks that the committee of `slot` has signed each part's message, and that `percent` of it has signed some. */
function checkSigned(chain: Chain, slot: number, percent: bigint, parts: [Aggregate, Uint8Array][]): void {
  const { committee } = chain.epochAt(slot);
  const signers = parts.map(([aggregate]) => {
    const indexes = committee.signersOf(aggregate);
    chain.ensureSigned(slot, indexes, "UnknownSigner", "the signers are none, padded, or not all validators");
    return indexes;
  });
  const isEnough = committee.reaches(signers.flat(), percent);
  chain.ensureSigned(slot, isEnough, "TooLittleStake", `under ${percent}% of the stake signed`);
  const signed = parts.every(([{ signature }, message], at) => committee.hasSigned(signers[at]!, signature, message));
  chain.ensureSigned(slot, signed, "BadSignature", "the signers did not sign this on this chain");
}

/** So many certificates are remembered for each chain: those of several minutes. */
const MOST_PASSED = 1024;
/** Whole certificates, not blocks, so that a forged proof of a final block still fails. The oldest come first. */
const passedOn = new WeakMap<Chain, Set<string>>();

/** Proves a certificate's claim. If its signers have retired, the check is `Untied`, for they could sign any. */
export function verifyCertificate(chain: Chain, json: unknown): Certificate {
  const certificate = checkSignedCertificate(chain, json);
  ensureBelieved(believes(asOfLatest(chain), { slot: slotOf(certificate.claim) }));
  return certificate;
}

/** Retired keys pass too. */
export function checkSignedCertificate(chain: Chain, json: unknown): Certificate {
  checkChain(chain).checkNoRival();
  const [certificate, passed] = [Certificate.read(json), passedOn.get(chain) ?? new Set<string>()];
  const whole = JSON.stringify(certificate);
  // A pass by the latest committee says nothing once the slot is known to be another's.
  const key = chain.epochAt(slotOf(certificate.claim)).committee.id + whole;
  if (passed.has(key)) return certificate;
  checkCertificate(chain, certificate);
  if (passed.size >= MOST_PASSED) passed.delete(passed.values().next().value!);
  passedOn.set(chain, passed.add(key));
  return certificate;
}

function checkCertificate(chain: Chain, certificate: Certificate): void {
  const { percent, vote, fallback } = requirements(certificate.claim);
  ensure(fallback || !certificate.fallback_votes, "WrongCertificate", "this claim takes no fallback votes");
  const slot = slotOf(certificate.claim);
  const part = (aggregate: Aggregate | null, vote?: Vote): [Aggregate, Uint8Array][] =>
    aggregate && vote ? [[aggregate, chain.message("vote", Vote.bytes(vote), slot)]] : [];
  checkSigned(chain, slot, percent, [...part(certificate.votes, vote), ...part(certificate.fallback_votes, fallback)]);
}

/** A path has no certificates. */
export type Claimed = { block: BlockId; certificates: Certificate[] };

export function claimedFinal(finality: Finality): Claimed {
  if ("history" in finality) return { block: finality.history.block, certificates: [] };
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

/** The header that a proof's finality is about. */
export const certifiedBy = ({ header, descendants }: FinalityProof): Header => descendants.at(-1) ?? header;

/** The same for a proof that has not been read. */
export function lastHeaderOf(json: unknown): Header {
  const { header, descendants } = readObject(json);
  return Header.read(items(descendants).at(-1) ?? header);
}

/** It comes after every other check, so that it is said only of what may be true. */
function ensureBelieved(isBelieved: boolean): void {
  const detail =
    "it is signed by a committee that has since retired, and nothing ties it to a later one, so it may be forged";
  ensure(isBelieved, "Untied", `${detail}; ask a node for a new proof, as client.renew does`);
}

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

export function* checkProof(verifier: Verifier, json: unknown): Steps<FinalityProof> {
  const proof = yield* checkSignedProof(verifier.chain, json);
  passDoor(verifier, proof, json);
  return proof;
}

/** `proof` is what has been read of `json`. */
function passDoor(verifier: Verifier, proof: FinalityProof, json: unknown): void {
  const { finality } = readObject(json);
  verifier.chain.checkNoRival();
  if (verifier.hasLeased?.(finality) === false) throw new Error("a node's proof was checked without a lease");
  if (!("history" in proof.finality)) ensureBelieved(believes(verifier, certifiedBy(proof), finality));
}

/** From the certificates backwards, so that nothing is read or hashed beyond the first thing that is false. */
function* checkSignedProof(chain: Chain, json: unknown): Steps<FinalityProof> {
  const [proof, unread] = [outline(json), items(readObject(json).descendants)];
  const { block, certificates } = claimedFinal(proof.finality);
  const headerAt = (place: number) => (place < 0 ? proof.header : Header.read(unread[place]));
  let header = headerAt(unread.length - 1);
  if ("history" in proof.finality) checkHistory(chain, proof.finality.history, header.height);
  linked(chain, header, block);
  for (const certificate of certificates) checkSignedCertificate(chain, certificate);
  for (let place = unread.length - 1; place >= 0; place--) {
    proof.descendants.push(header);
    header = parentOf(chain, header, headerAt(place - 1));
    yield;
  }
  proof.descendants.reverse();
  for (const each of [proof.header, ...proof.descendants]) chain.checkPlace(each);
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
export const verifyProof = (chain: Chain, json: unknown): FinalityProof =>
  atOnce(checkProof(asOfLatest(checkChain(chain)), json));

export function* checkReceipt(verifier: Verifier, json: unknown, awaitedId?: string): Steps<Receipt> {
  const [{ chain }, fields] = [verifier, readObject(json)];
  const receipt = Receipt.read({ ...fields, block: outline(fields.block) });
  const id = chain.transferId(receipt.transfer.payment);
  ensure(awaitedId === undefined || id === Hash.read(awaitedId), "WrongTransfer", `this receipt is for transfer ${id}`);
  checkInclusion(chain, receipt);
  return { ...receipt, block: yield* checkProof(verifier, fields.block) };
}

/** In place of an id, for a payee who has none, and compares the payment with its invoice. */
export const ANY_TRANSFER = Symbol("any transfer");

/**
 * Proves that a transfer is final. Without `awaitedId`, it is up to you to see that it is the right one.
 * Its height must be at least `notBefore`. If only retired keys vouch for it, the check is `Untied`: see `Client.renew`.
 * An argument that is given as `undefined` is refused, for a misspelt name must not turn its check off.
 */
export function verifyReceipt(
  chain: Chain,
  json: unknown,
  ...wanted: [awaitedId?: string | typeof ANY_TRANSFER, notBefore?: number]
): Receipt {
  checkChain(chain);
  const awaitedId = wanted.length > 0 && wanted[0] !== ANY_TRANSFER ? Hash.read(wanted[0]) : undefined;
  const notBefore = wanted.length > 1 ? u64.read(wanted[1]) : 0;
  const receipt = atOnce(checkReceipt(bySignatures(chain), json, awaitedId));
  ensure(receipt.block.header.height >= notBefore, "WrongBlock", `this receipt is before height ${notBefore}`);
  passDoor(asOfLatest(chain), receipt.block, receipt.block);
  return receipt;
}

export function* checkBlock(verifier: Verifier, height: number, json: unknown): Steps<Block> {
  const [{ chain }, fields] = [verifier, readObject(json)];
  ensure(outline(fields.proof).header.height === height, "WrongBlock", `this block is not at height ${height}`);
  const [proof, unread] = [yield* checkSignedProof(chain, fields.proof), items(fields.transfers)];
  const rule = (holds: boolean) => ensure(holds, "WrongBlock", "these are not the header's transfers");
  rule(unread.length === proof.header.transfers);
  const transfers: Transfer[] = [];
  for (const transfer of unread) yield void transfers.push(Transfer.read(transfer));
  rule((yield* growTree(transfers)).root === proof.header.root);
  for (const { payment } of transfers) chain.checkCouldHold(proof.header, payment);
  passDoor(verifier, proof, fields.proof);
  return { proof, transfers };
}

/** Proves that these are all the transfers of the final block at `height`. */
export const verifyBlock = (chain: Chain, height: number, json: unknown): Block =>
  atOnce(checkBlock(asOfLatest(checkChain(chain)), u64.read(height), json));

export type SlotOutcome = { status: "final" | "skipped"; proof: FinalityProof };

export function* checkSlot(verifier: Verifier, slot: number, json: unknown): Steps<SlotOutcome> {
  const proof = yield* checkProof(verifier, json);
  const { header } = proof;
  if (slot === header.slot) return { status: "final", proof };
  ensure(header.parent.slot < slot && slot < header.slot, "WrongSlot", `this proof does not decide slot ${slot}`);
  return { status: "skipped", proof };
}

/** Works out a slot's irrevocable outcome from a proof. */
export const verifySlot = (chain: Chain, slot: number, json: unknown): SlotOutcome =>
  atOnce(checkSlot(asOfLatest(checkChain(chain)), u64.read(slot), json));

export type ProvenBalance = { balance: bigint; height: number; proof: BalanceProof };

/** Proves what `address` held at the `height` of a snapshot. It is up to you to see that this is recent enough. */
export const verifyBalance = (chain: Chain, address: string, json: unknown): ProvenBalance =>
  checkBalance(asOfLatest(checkChain(chain)), address, json);

export function checkBalance(verifier: Verifier, address: string, json: unknown): ProvenBalance {
  const [{ chain }, wanted, proof] = [verifier, Address.read(address), BalanceProof.read(json)];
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

  const { header } = proof.snapshot.manifest;
  checkAttested(chain, proof.snapshot);
  checkNotOverturned(verifier, header);
  const balance = BigInt(accounts.find((account) => account.address === wanted)?.balance ?? 0);
  return { balance, height: header.height, proof };
}

/** Retired keys pass too. */
export function checkAttested(chain: Chain, { manifest, attested }: SnapshotCertificate): void {
  const [{ slot }, digest] = [manifest.header, hash(chain.message("snapshot", Manifest.bytes(manifest)))];
  chain.checkPlace(manifest.header);
  checkSigned(chain, slot, 60n, [[attested, chain.message("attestation", Hash.bytes(digest), slot)]]);
}

export const checkNotOverturned = (verifier: Verifier, snapshot: Header): void =>
  ensureBelieved(believesSnapshot(verifier, snapshot));
