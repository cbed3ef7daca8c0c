// Signs as the validators of the vectors' chain, whose secrets are public.

import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { bytesToNumberBE } from "@noble/curves/utils.js";
import { hkdf } from "@noble/hashes/hkdf.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { join, u64 } from "../src/codec.js";
import { VOTE_TAG } from "../src/crypto.js";
import { Vote, type Aggregate, type BlockId, type Finality } from "../src/formats.js";
import type { Chain } from "../src/index.js";

export function blsKeyGen(material: Uint8Array): bigint {
  const salt = sha256(utf8ToBytes("BLS-SIG-KEYGEN-SALT-"));
  const wide = hkdf(sha256, join([material, Uint8Array.of(0)]), salt, Uint8Array.of(0, 48), 48);
  return bytesToNumberBE(wide) % bls.fields.Fr.ORDER;
}

export function signAs(indexes: number[], message: Uint8Array): Aggregate {
  const bitmap = new Uint8Array((Math.max(...indexes) >> 3) + 1);
  const secrets = indexes.map((index) => {
    bitmap[index >> 3]! |= 1 << (index & 7);
    const seed = sha256(join([utf8ToBytes("validator"), u64.bytes(index)]));
    return blsKeyGen(sha256(join([utf8ToBytes("tidewater/key/vote"), seed])));
  });
  const point = bls.shortSignatures.hash(message, VOTE_TAG);
  const signature = point.multiply(secrets.reduce((a, b) => bls.fields.Fr.add(a, b))).toHex(false);
  return { signers: bytesToHex(bitmap), signature };
}

export const everyone = (chain: Chain, slot: number) => chain.epochAt(slot).committee.seats.map(({ index }) => index);

/** A certificate from the whole committee that `chain` takes to be the block's. */
export function fastFinal(chain: Chain, block: BlockId): Finality {
  const votes = signAs(everyone(chain, block.slot), chain.message("vote", Vote.bytes({ notar: block }), block.slot));
  return { one_round: { claim: { fast_final: block }, votes, fallback_votes: null } };
}
