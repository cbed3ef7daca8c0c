// A checked genesis, and what follows from it alone: ids, signatures and the leader schedule.

import { bytesToNumberLE } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { keyOf } from "./address.js";
import { join, u64 } from "./codec.js";
import { blsVerify, checkReceiver, edVerify, hash, POSSESSION_TAG, readVoteKey } from "./crypto.js";
import type { Account, VoteKey } from "./crypto.js";
import { ensure } from "./errors.js";
import { Genesis, Hash, Header, Payment, Protocol, UnprovenEntry } from "./formats.js";
import type { BlockId, Entry, Transfer } from "./formats.js";

const SLOTS_PER_WINDOW = 4;

type Kind = "transfer" | "block" | "vote" | "attestation" | "snapshot" | "slice" | "seal" | "leader" | "genesis";

const message = (kind: Kind, chainId: Hash, value: Uint8Array) =>
  join([utf8ToBytes(`tidewater/${kind}`), hexToBytes(chainId), value]);

export const sameBlock = (a: BlockId, b: BlockId): boolean => a.slot === b.slot && a.hash === b.hash;

export class Chain {
  readonly id: Hash;
  readonly genesis: Genesis;
  readonly totalStake: bigint;
  readonly #voteKeys: (VoteKey | undefined)[] = [];

  /**
   * Takes the JSON of a genesis that you trust, and checks it, at the cost of a pairing for each validator.
   * With `checkedId`, the id of a genesis that has passed before, the JSON may come from anywhere and no pairing is due.
   */
  constructor(json: unknown, checkedId?: string) {
    // Another version may have other fields, so it is named before they are refused.
    Protocol.read((json as { protocol?: unknown } | null)?.protocol);
    this.genesis = Genesis.read(json);
    this.id = hash(message("genesis", "00".repeat(32), Genesis.bytes(this.genesis)));
    this.totalStake = this.genesis.validators.reduce((sum, { stake }) => sum + BigInt(stake), 0n);
    if (checkedId === undefined) this.#checkGenesis();
    else ensure(this.id === Hash.read(checkedId), "BadGenesis", `this is the genesis of another chain, ${this.id}`);
  }

  #checkGenesis(): void {
    const { validators, parameters, accounts } = this.genesis;
    const rule = (holds: boolean, detail: string) => ensure(holds, "BadGenesis", detail);
    rule(validators.length >= 1 && validators.length <= 2048, "it must list from 1 to 2,048 validators");
    rule(!validators.some(({ stake }) => stake === 0), "every validator needs stake");
    rule(this.totalStake < 2n ** 53n, "the total stake must be below 2^53");
    rule(parameters.slot_ms >= 50 && parameters.slot_ms <= 60_000, "slot_ms must be from 50 to 60,000");
    rule((parameters.relay_cap_percent ?? 100) >= 100, "relay_cap_percent must be at least 100");
    rule(parameters.replay_window >= 4 && parameters.replay_window <= 4096, "replay_window must be from 4 to 4,096");
    rule(parameters.start_ms < Date.UTC(10_000, 0), "start_ms must be before the year 10000");
    const [least, supply] = [BigInt(parameters.least_balance), BigInt(accounts.supply)];
    const bounded = least > 0n && supply / least >= BigInt(accounts.count) && supply / least <= 2n ** 31n;
    rule(bounded, "least_balance must be at least 1, and the supply divided by it from the number of accounts to 2^31");
    const keys = validators.flatMap(({ entry }) => [entry.vote_key, entry.slice_key, entry.link_key]);
    rule(new Set(keys).size === keys.length, "a key appears twice");
    for (const [id, { entry }] of validators.entries()) {
      const proven = blsVerify(entry.proof, UnprovenEntry.bytes(entry), POSSESSION_TAG, this.voteKey(id));
      rule(proven, `validator ${id} has a wrong proof of possession`);
    }
  }

  entry(validator: number): Entry {
    const member = this.genesis.validators[validator];
    ensure(member, "UnknownSigner", `there is no validator ${validator}`);
    return member.entry;
  }

  voteKey(validator: number): VoteKey {
    const key = (this.#voteKeys[validator] ??= readVoteKey(this.entry(validator).vote_key));
    ensure(key, "BadGenesis", `the vote key of validator ${validator} is no point of G2`);
    return key;
  }

  message(kind: Kind, value: Uint8Array): Uint8Array {
    return message(kind, this.id, value);
  }

  #paymentMessage(payment: Payment): Uint8Array {
    return this.message("transfer", Payment.bytes(Payment.read(payment)));
  }

  transferId(payment: Payment): Hash {
    return hash(this.#paymentMessage(payment));
  }

  /** Signs offline. `Client.sign` also chooses `expires`. */
  sign(account: Account, fields: Omit<Payment, "sender">): Transfer {
    const payment = Payment.read({ ...fields, sender: account.address });
    checkReceiver(payment.receiver);
    return { payment, signature: account.sign(this.#paymentMessage(payment)) };
  }

  isSigned({ payment, signature }: Transfer): boolean {
    return edVerify(signature, this.#paymentMessage(payment), bytesToHex(keyOf(payment.sender)));
  }

  blockId(header: Header): BlockId {
    return { slot: header.slot, hash: hash(this.message("block", Header.bytes(header))) };
  }

  leader(slot: number): number {
    const digest = hexToBytes(hash(this.message("leader", u64.bytes(Math.ceil(slot / SLOTS_PER_WINDOW)))));
    let point = bytesToNumberLE(digest.subarray(0, 16)) % this.totalStake;
    return this.genesis.validators.findIndex(({ stake }) => (point -= BigInt(stake)) < 0n);
  }
}
