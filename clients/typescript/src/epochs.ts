// How a chain learns of epochs: from the proof of one change, or from an epochs file. What fails changes nothing.

import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, isBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { checkChain, epochOf, kindOf, sameBlock, type Chain, type Epoch } from "./chain.js";
import { Input, join } from "./codec.js";
import { hash } from "./crypto.js";
import { attempt, ensure, Invalid } from "./errors.js";
import { EpochChange, EpochChangeProof, Hash, type Header } from "./formats.js";
import { Present } from "./present.js";
import { applyProposal, checkApprovals } from "./proposal.js";
import { commitsToHistory } from "./protocol.js";
import { bySignatures } from "./retirement.js";
import { boundaryAfter } from "./spans.js";
import { atOnce } from "./steps.js";
import { certifiedBy, checkProof, claimedFinal, checkSignedCertificate, type Claimed } from "./verify.js";

const MAGIC = utf8ToBytes("tidewater/epochs");

/** The epochs that only a trusted hash has let through. */
const takenOnTrust = new WeakSet<Epoch>();

export const hashOf = (chain: Chain, change: EpochChange): Hash =>
  hash(chain.message("change", EpochChange.bytes(change)));

/** A change passes by its signatures, also those of retired keys: the later changes and the trusted hash tie it. */
function certificatesOf({ certificates }: Claimed): Claimed["certificates"] {
  ensure(certificates.length, "WrongCertificate", "a path proves no change");
  return certificates;
}

function checkAnnouncement(chain: Chain, { change, block }: EpochChangeProof, id: Hash, isTrusted: boolean): void {
  const rule = (holds: unknown) => ensure(holds, "WrongBlock", "the block does not announce that epoch change");
  const isBefore = ({ slot }: Header) => epochOf(slot) + 1 === change.epoch;
  if ("succession" in block) {
    const header = block.succession;
    rule(kindOf(header) === "ordinary" && change.succeeds === chain.blockId(header).hash && !change.history);
    rule(header.height === change.boundary_height && isBefore(header));
    const cause = "which anyone could forge; ask whoever gave you the genesis for a trusted hash";
    return ensure(isTrusted, "Succession", `it is a succession, which survivors make by hand, and ${cause}`);
  }
  const isRooted = commitsToHistory(chain.epochs[change.epoch - 1]!.parameters.protocol);
  ensure(isRooted === Boolean(change.history), "WrongBlock", "a change has a root of history from protocol 3 on");
  rule(!change.succeeds);
  const { header, finality } = "suffix" in block ? block.suffix : block.reconfiguration;
  if ("suffix" in block) {
    rule(kindOf(header) === "suffix" && header.register === id && isBefore(header));
    const claimed = attempt(() => claimedFinal(finality));
    rule(header.height === change.boundary_height && claimed && sameBlock(claimed.block, chain.blockId(header)));
    if (!isTrusted) for (const certificate of certificatesOf(claimed!)) checkSignedCertificate(chain, certificate);
  } else {
    const [{ expires }, certified] = [change.approved.proposal, certifiedBy(block.reconfiguration)];
    ensure(header.height <= BigInt(expires), "Expired", `the proposal expired at height ${expires}`);
    rule(kindOf(header) === "reconfiguration" && header.register === id && isBefore(header));
    rule(change.boundary_height === boundaryAfter(chain, chain.epochAt(header.slot), header.height));
    rule(isBefore(certified) && certified.height <= change.boundary_height);
    if (isTrusted) return;
    certificatesOf(claimedFinal(finality));
    atOnce(checkProof(bySignatures(chain), block.reconfiguration));
  }
}

/** The epoch that `proof` begins. If it `isTrusted`, all is checked but the signatures. */
function epochFrom(chain: Chain, proof: EpochChangeProof, isTrusted: boolean): Epoch {
  const { epoch: number, boundary_height, approved } = proof.change;
  const [before, id] = [chain.epochs[number - 1], hashOf(chain, proof.change)];
  ensure(before, "Gap", `the change to epoch ${number} follows no known epoch; add the earlier changes first`);
  // Ours may be the forged one, and so must have no say in whether this one is proven.
  if ((chain.epochs[number]?.hash ?? id) !== id) return epochFrom(chain.before(number), proof, isTrusted);
  checkAnnouncement(chain, proof, id, isTrusted);
  const coming = applyProposal(chain, before, approved.proposal, id);
  if (!isTrusted) checkApprovals(chain, approved, before.committee, coming.committee);
  ensure(boundary_height >= before.firstHeight, "WrongBlock", "the epoch would end before it began");
  return { number, hash: id, firstHeight: boundary_height + 1, ...coming, proof };
}

/** Checks the JSON of an epoch change proof, and adds the epoch that it begins. Says whether that is new. */
export const extendChain = (chain: Chain, json: unknown): boolean =>
  checkChain(chain).addEpoch(epochFrom(chain, EpochChangeProof.read(json), false));

/** The same for a change that is known to lead to a trusted hash, which is the only proof of a succession. */
export function extendVouched(chain: Chain, proof: EpochChangeProof): boolean {
  const epoch = epochFrom(chain, proof, "succession" in proof.block);
  if ("succession" in proof.block) takenOnTrust.add(epoch);
  return chain.addEpoch(epoch);
}

function parse(chain: Chain, file: Uint8Array): EpochChangeProof[] {
  ensure(isBytes(file), "Malformed", "an epochs file is a Uint8Array");
  const input = new Input(file);
  const chainId = attempt(() => equalBytes(input.take(MAGIC.length), MAGIC) && bytesToHex(input.take(32)));
  ensure(chainId, "NotOne", "this is not an epochs file");
  ensure(chainId === chain.id, "OtherChain", `this is the epochs file of another chain, ${chainId}`);
  const proofs: EpochChangeProof[] = [];
  while (input.left > 0) {
    const proof = attempt(() => EpochChangeProof.read(EpochChangeProof.decode!(input)));
    const cause = "the epochs file is damaged or cut short, or needs a newer client";
    ensure(proof, "Damaged", `the change to epoch ${proofs.length + 1} cannot be read: ${cause}`);
    proofs.push(proof);
  }
  return proofs;
}

/**
 * Adds all the epochs of a file, or none. The file must reach the `trusted` hash, which is some epoch's. That vouches for
 * every change up to there, so their signatures are not checked, and keys that had retired by then can forge no other.
 *
 * It gives a digest of what has passed. With that as `checked` and the same `trusted`, a later call checks only the
 * signatures that have since been added to the file. Guard it like the genesis.
 */
export function readEpochs(chain: Chain, file: Uint8Array, trusted?: string, checked?: string): string {
  const proofs = parse(checkChain(chain), file);
  const hashes = [chain.id, ...proofs.map(({ change }) => hashOf(chain, change))];
  const vouched = trusted === undefined ? 0 : hashes.indexOf(Hash.read(trusted));
  ensure(vouched >= 0, "Untrusted", `the epochs file does not reach the trusted hash: it is behind, or forged`);
  const digests = [hash(join([MAGIC, Hash.bytes(hashes[vouched]!)]))];
  for (const proof of proofs) digests.push(hash(join([Hash.bytes(digests.at(-1)!), EpochChangeProof.bytes(proof)])));
  const spared = Math.max(vouched, checked === undefined ? 0 : digests.indexOf(Hash.read(checked)));
  const trial = chain.atGenesis();
  let passed = proofs.length;
  for (const [place, proof] of proofs.entries()) {
    const [number, known] = [place + 1, chain.epochs[place + 1]];
    const isKnown = number > spared && JSON.stringify(known?.proof) === JSON.stringify(proof);
    // The digest names only this call's trusted hash, so it ends before what another has let through.
    if (isKnown && takenOnTrust.has(known!)) passed = Math.min(passed, place);
    try {
      ensure(proof.change.epoch === number, "Gap", `found the change to epoch ${proof.change.epoch}`);
      trial.addEpoch(epochFrom(trial, proof, number <= spared || isKnown));
      if (number <= vouched) takenOnTrust.add(trial.epochs[number]!);
    } catch (error) {
      if (error instanceof Invalid) error.message += `, in change ${number} of the epochs file`;
      throw error;
    }
  }
  // A rival comes before anything that is new.
  for (const epoch of trial.epochs) chain.addEpoch(epoch);
  Present.of(chain).onBegun(chain.epochs[vouched]!);
  return digests[passed]!;
}

/** The epochs file of all that `chain` knows. Keep it, and only ever extend it. */
export const epochsFile = (chain: Chain): Uint8Array => fileOf(chain, checkChain(chain).epochs);

/** That of the history which ends with a `rival` of a known change. */
export const epochsFileTo = (chain: Chain, rival: EpochChangeProof): Uint8Array =>
  fileOf(chain, [...chain.epochs.slice(0, rival.change.epoch), { proof: rival }]);

function fileOf(chain: Chain, epochs: readonly Pick<Epoch, "proof">[]): Uint8Array {
  const proofs = epochs.flatMap(({ proof }) => (proof ? [EpochChangeProof.bytes(proof)] : []));
  return join([MAGIC, Hash.bytes(chain.id), ...proofs]);
}
