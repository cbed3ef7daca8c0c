// A cold wallet that any two of three officers can spend from, by FROST (RFC 9591). The chain sees a plain Ed25519 account.
//
// Each officer belongs on a machine of its own. Here they share a process: the channels between them, which must be
// authenticated, and secret for the shares, are yours to add. Import from "tidewater-client" in your copy.

import type { Key, NonceCommitments } from "@noble/curves/abstract/frost.js";
import { ed25519_FROST as frost } from "@noble/curves/ed25519.js";
import { addressOf, type Signer } from "../src/index.js";

/** Gives each officer a share. The whole secret never exists. */
export function makeKeys(names: string[], needed: number): Key[] {
  const ids = names.map((name) => frost.Identifier.derive(name));
  const first = ids.map((id) => frost.DKG.round1(id, { min: needed, max: ids.length }));
  const othersOf = <T>(all: T[], own: number) => all.filter((_, place) => place !== own);
  const announced = first.map((it) => it.public);
  const dealt = first.map(({ secret }, own) => frost.DKG.round2(secret, othersOf(announced, own), ids));
  const sharesFor = (own: number) => othersOf(dealt, own).map((shares) => shares[ids[own]!]!);
  return first.map(({ secret }, own) => frost.DKG.round3(secret, othersOf(announced, own), sharesFor(own)));
}

export const addressOfWallet = (key: Key): string => addressOf(key.public.commitments[0]!);

/** One officer's part in one signature. Show the officer the payment that `message` spells, and not the caller's word for it. */
function approve(key: Key, message: Uint8Array) {
  // These nonces serve once. To use them twice gives the share away.
  const { nonces, commitments } = frost.commit(key.secret);
  return {
    commitments,
    sign: (all: NonceCommitments[]) => frost.signShare(key.secret, key.public, nonces, all, message),
  };
}

/**
 * The wallet, as the officers who are `present` sign for it. Each signature differs, so after any doubt submit the saved
 * transfer again, or pay a saved request. If approval takes over a minute, choose a later `expires` for `chain.sign`.
 */
export function signerOf(present: Key[]): Signer<Uint8Array> {
  return {
    address: addressOfWallet(present[0]!),
    sign(message) {
      const officers = present.map((key) => approve(key, message));
      const commitments = officers.map((it) => it.commitments);
      const shares = officers.map((it) => [it.commitments.identifier, it.sign(commitments)] as const);
      return frost.aggregate(present[0]!.public, commitments, message, Object.fromEntries(shares));
    },
  };
}
