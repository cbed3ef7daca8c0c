import { equalBytes } from "@noble/curves/utils.js";
import { checkChain, type Chain } from "./chain.js";
import { blsVerify, edVerify, VOTE_TAG } from "./crypto.js";
import { ensure } from "./errors.js";
import { BlockId, Evidence, SliceHeader, Vote } from "./formats.js";

function slotOf(vote: Vote): number {
  const content = Object.values(vote)[0] as BlockId | number;
  return typeof content === "number" ? content : content.slot;
}

function voteForbids(a: Vote, b: Vote): boolean {
  if (slotOf(a) !== slotOf(b)) return false;
  if ("notar" in a) return "skip" in b || ("notar" in b && a.notar.hash !== b.notar.hash);
  return "final" in a && ("skip" in b || "skip_fallback" in b || "notar_fallback" in b);
}

function sliceForbids(a: SliceHeader, b: SliceHeader): boolean {
  if (a.slot !== b.slot) return false;
  return a.index === b.index ? !equalBytes(SliceHeader.bytes(a), SliceHeader.bytes(b)) : a.last && b.index > a.index;
}

/** Proves misconduct, and returns the culprit's id. */
export function verifyEvidence(chain: Chain, json: unknown): number {
  checkChain(chain);
  const evidence = Evidence.read(json);
  if ("votes" in evidence) {
    const { voter, votes } = evidence.votes;
    const [a, b] = [votes[0].vote, votes[1].vote];
    ensure(voteForbids(a, b) || voteForbids(b, a), "NoConflict", "an honest validator may cast both votes");
    ensure(voter < chain.genesis.validators.length, "BadSignature", `there is no validator ${voter}`);
    for (const { vote, signature } of votes) {
      const signed = blsVerify(signature, chain.message("vote", Vote.bytes(vote)), VOTE_TAG, chain.voteKey(voter));
      ensure(signed, "BadSignature", `validator ${voter} did not cast both votes`);
    }
    return voter;
  }
  if ("seals" in evidence) {
    const [a, b] = [evidence.seals[0].block, evidence.seals[1].block];
    ensure(a.slot === b.slot && a.hash !== b.hash, "NoConflict", "an honest leader may seal both blocks");
    const leader = chain.leader(a.slot);
    for (const { block, signature } of evidence.seals) {
      const signed = edVerify(signature, chain.message("seal", BlockId.bytes(block)), chain.entry(leader).slice_key);
      ensure(signed, "BadSignature", "the slot's leader did not seal both blocks");
    }
    return leader;
  }
  const [a, b] = [evidence.slices[0].header, evidence.slices[1].header];
  ensure(sliceForbids(a, b) || sliceForbids(b, a), "NoConflict", "an honest leader may sign both slices");
  const leader = chain.leader(a.slot);
  for (const { header, signature } of evidence.slices) {
    const signed = edVerify(
      signature,
      chain.message("slice", SliceHeader.bytes(header)),
      chain.entry(leader).slice_key,
    );
    ensure(signed, "BadSignature", "the slot's leader did not sign both slices");
  }
  return leader;
}
