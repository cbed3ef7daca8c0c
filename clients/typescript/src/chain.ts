// A checked genesis, and what follows from it alone: ids, signatures and the leader schedule.

import { bytesToNumberLE } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes, isBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { keyOf } from "./address.js";
import { join, option, readObject, u16, u32, u64 } from "./codec.js";
import { blsVerify, checkReceiver, edVerify, hash, POSSESSION_TAG } from "./crypto.js";
import { ensure } from "./errors.js";
import { Genesis, Hash, Header, Payment, Protocol, Transfer, UnprovenEntry } from "./formats.js";
import type { BlockId, Entry } from "./formats.js";
import { VoteKeys, type VoteKey } from "./keys.js";
import { Amount, readSignature, senderOf, type Order, type RawSignature, type Signer } from "./signing.js";

const SLOTS_PER_WINDOW = 4;
const DEFAULT_BLOCK_TRANSFERS = 24_000;

const KINDS = ["transfer", "block", "vote", "attestation", "snapshot", "slice", "seal", "leader", "genesis"] as const;
type Kind = (typeof KINDS)[number];

/** A payment, whose sender may be left to its signer. */
export type Unsigned = Required<Order> & { expires: number; sender?: string };

const message = (kind: Kind, chainId: Hash, value: Uint8Array) =>
  join([utf8ToBytes(`tidewater/${kind}`), hexToBytes(chainId), value]);

export const sameBlock = (a: BlockId, b: BlockId): boolean => a.slot === b.slot && a.hash === b.hash;

export class Chain {
  readonly id: Hash;
  readonly genesis: Genesis;
  readonly totalStake: bigint;
  readonly #voteKeys: VoteKeys;

  /**
   * Takes the JSON of a genesis that you trust, and checks it, at the cost of a pairing for each validator.
   * With `checkedId`, the id of a genesis that has passed before, the JSON may come from anywhere and no pairing is due.
   */
  constructor(json: unknown, checkedId?: string) {
    // Another version may have other fields, so it is named before they are refused.
    Protocol.read((json as { protocol?: unknown } | null)?.protocol);
    this.genesis = Genesis.read(json);
    const limit = this.genesis.parameters.block_transfers ?? DEFAULT_BLOCK_TRANSFERS;
    const chosen = option(u32).bytes(limit === DEFAULT_BLOCK_TRANSFERS ? null : limit);
    const version = (bytesToHex(u16.bytes(this.genesis.protocol - 1)) + bytesToHex(chosen)).padEnd(64, "0");
    this.id = hash(message("genesis", version, Genesis.bytes(this.genesis)));
    this.totalStake = this.genesis.validators.reduce((sum, { stake }) => sum + BigInt(stake), 0n);
    this.#voteKeys = new VoteKeys(this.genesis.validators.map(({ entry }) => entry.vote_key));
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
    const limit = parameters.block_transfers ?? DEFAULT_BLOCK_TRANSFERS;
    const allowed = this.genesis.protocol === 1 ? limit === DEFAULT_BLOCK_TRANSFERS : limit >= 250 && limit <= 100_000;
    rule(allowed, "block_transfers must be from 250 to 100,000, or 24,000 in protocol 1");
    rule(parameters.start_ms < Date.UTC(10_000, 0), "start_ms must be before the year 10000");
    const [least, supply] = [BigInt(parameters.least_balance), BigInt(accounts.supply)];
    const bounded = least > 0n && supply / least >= BigInt(accounts.count) && supply / least <= 2n ** 31n;
    rule(bounded, "least_balance must be at least 1, and the supply divided by it from the number of accounts to 2^31");
    const keys = validators.flatMap(({ entry }) => [entry.vote_key, entry.slice_key, entry.link_key]);
    rule(new Set(keys).size === keys.length, "a key appears twice");
    for (const [id, { entry }] of validators.entries()) {
      rule(this.voteKey(id).isTorsionFree(), `the vote key of validator ${id} is no point of G2`);
      const proven = blsVerify(entry.proof, UnprovenEntry.bytes(entry), POSSESSION_TAG, this.voteKey(id));
      rule(proven, `validator ${id} has a wrong proof of possession`);
    }
  }

  entry(validator: number): Entry {
    const member = this.genesis.validators[u64.read(validator)];
    ensure(member, "UnknownSigner", `there is no validator ${validator}`);
    return member.entry;
  }

  voteKey(validator: number): VoteKey {
    this.entry(validator);
    return this.#voteKeys.at(validator);
  }

  /** The key that checks the summed signatures of `validators`. */
  summedKey(validators: number[]): VoteKey {
    for (const validator of validators) this.entry(validator);
    return this.#voteKeys.sum(validators);
  }

  message(kind: Kind, value: Uint8Array): Uint8Array {
    ensure(KINDS.includes(kind) && isBytes(value), "Malformed", "expected a kind of message, and a Uint8Array");
    return message(kind, this.id, value);
  }

  #paymentMessage(payment: Payment): Uint8Array {
    return this.message("transfer", Payment.bytes(Payment.read(payment)));
  }

  transferId(payment: Payment): Hash {
    return hash(this.#paymentMessage(payment));
  }

  /** Signs offline. `Client.sign` also chooses `expires`. */
  sign(signer: Signer<RawSignature>, fields: Unsigned): Transfer {
    const payment = this.#paymentBy(signer, fields);
    return this.#signed(payment, signer.sign(this.#paymentMessage(payment)));
  }

  /** Likewise, with a signer that may answer later. */
  async signAsync(signer: Signer, fields: Unsigned): Promise<Transfer> {
    const payment = this.#paymentBy(signer, fields);
    return this.#signed(payment, await signer.sign(this.#paymentMessage(payment)));
  }

  #paymentBy(signer: Signer, fields: Unsigned): Payment {
    const [sender, given] = [senderOf(signer), readObject(fields)];
    const payment = Payment.read({ ...given, sender: given.sender ?? sender, amount: Amount.read(given.amount) });
    ensure(payment.sender === sender, "BadSignature", "the payment's sender is not this signer");
    checkReceiver(payment.receiver);
    return payment;
  }

  #signed(payment: Payment, signature: RawSignature): Transfer {
    const transfer = { payment, signature: readSignature(signature) };
    ensure(this.isSigned(transfer), "BadSignature", "the signer gave no Ed25519 signature by the key of its address");
    return transfer;
  }

  isSigned(transfer: Transfer): boolean {
    const { payment, signature } = Transfer.read(transfer);
    return edVerify(signature, this.#paymentMessage(payment), bytesToHex(keyOf(payment.sender)));
  }

  blockId(header: Header): BlockId {
    return { slot: header.slot, hash: hash(this.message("block", Header.bytes(Header.read(header)))) };
  }

  leader(slot: number): number {
    const digest = hexToBytes(hash(this.message("leader", u64.bytes(Math.ceil(u64.read(slot) / SLOTS_PER_WINDOW)))));
    let point = bytesToNumberLE(digest.subarray(0, 16)) % this.totalStake;
    return this.genesis.validators.findIndex(({ stake }) => (point -= BigInt(stake)) < 0n);
  }
}

/** Given the genesis's JSON in its place, a check would fail with an error that names no cause, or pass unchecked. */
export function checkChain(chain: Chain): Chain {
  if (!(chain instanceof Chain)) throw new TypeError("expected a Chain; make one with new Chain(genesis)");
  return chain;
}
