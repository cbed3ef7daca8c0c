import { equalBytes } from "@noble/curves/utils.js";
import { checkChain, type Chain } from "./chain.js";
import { blsVerify, edVerify, VOTE_TAG } from "./crypto.js";
import { attempt, ensure } from "./errors.js";
import { BlockId, Evidence, SliceHeader, Vote } from "./formats.js";
import { slotOf } from "./verify.js";

function voteForbids(a: Vote, b: Vote): boolean {
  if (slotOf(a) !== slotOf(b)) return false;
  if ("notar" in a) return "skip" in b || ("notar" in b && a.notar.hash !== b.notar.hash);
  return "final" in a && ("skip" in b || "skip_fallback" in b || "notar_fallback" in b);
}

function sliceForbids(a: SliceHeader, b: SliceHeader): boolean {
  if (a.slot !== b.slot) return false;
  return a.index === b.index ? !equalBytes(SliceHeader.bytes(a), SliceHeader.bytes(b)) : a.last && b.index > a.index;
}

/** Proves misconduct, and returns the culprit's index in the committee of that slot. */
export function verifyEvidence(chain: Chain, json: unknown): number {
  checkChain(chain);
  const evidence = Evidence.read(json);
  if ("votes" in evidence) {
    const { voter, votes } = evidence.votes;
    const [a, b] = [votes[0].vote, votes[1].vote];
    ensure(voteForbids(a, b) || voteForbids(b, a), "NoConflict", "an honest validator may cast both votes");
    const slot = slotOf(a);
    for (const { vote, signature } of votes) {
      const message = chain.message("vote", Vote.bytes(vote), slot);
      const signed = attempt(() => blsVerify(signature, message, VOTE_TAG, chain.voteKey(voter, slot)));
      chain.ensureSigned(slot, signed, "BadSignature", `validator ${voter} did not cast both votes`);
    }
    return voter;
  }
  if ("seals" in evidence) {
    const [a, b] = [evidence.seals[0].block, evidence.seals[1].block];
    ensure(a.slot === b.slot && a.hash !== b.hash, "NoConflict", "an honest leader may seal both blocks");
    const leader = chain.leader(a.slot);
    const { slice_key } = chain.entry(leader, a.slot);
    for (const { block, signature } of evidence.seals) {
      const signed = edVerify(signature, chain.message("seal", BlockId.bytes(block)), slice_key);
      chain.ensureSigned(a.slot, signed, "BadSignature", "the slot's leader did not seal both blocks");
    }
    return leader;
  }
  const [a, b] = [evidence.slices[0].header, evidence.slices[1].header];
  ensure(sliceForbids(a, b) || sliceForbids(b, a), "NoConflict", "an honest leader may sign both slices");
  const leader = chain.leader(a.slot);
  const { slice_key } = chain.entry(leader, a.slot);
  for (const { header, signature } of evidence.slices) {
    const signed = edVerify(signature, chain.message("slice", SliceHeader.bytes(header)), slice_key);
    chain.ensureSigned(a.slot, signed, "BadSignature", "the slot's leader did not sign both slices");
  }
  return leader;
}
