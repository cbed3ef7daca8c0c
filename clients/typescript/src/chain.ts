// A checked genesis, the epochs that are known to follow it, and from those: ids, signatures and the leader schedule.

import { bytesToNumberLE } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes, isBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { keyOf } from "./address.js";
import { join, option, readObject, u16, u32, u64 } from "./codec.js";
import { Committee, MAX_VALIDATORS } from "./committee.js";
import { Account, blsVerify, checkReceiver, edVerify, hash, isAccountOf, POSSESSION_TAG } from "./crypto.js";
import { attempt, ensure, Invalid, type Check } from "./errors.js";
import { Genesis, Hash, Header, Payment, Protocol, Settings, Transfer, UnprovenEntry } from "./formats.js";
import type { BlockId, Currency, Entry, EpochChangeProof, Receipt } from "./formats.js";
import type { VoteKey } from "./keys.js";
import { checkGuardianAllowed, checkMoney, moneyAfter, type Money } from "./money.js";
import { checkParametersExist, isKnown, nameOf, neededFor, PROTOCOL } from "./protocol.js";
import { Amount, readSignature, senderOf, type Order, type RawSignature, type Signer } from "./signing.js";
import { firstHeightFor } from "./spans.js";
import { referenceFor, splitTag } from "./tags.js";

const SLOTS_PER_WINDOW = 4;
const SLOTS_PER_EPOCH = 10_000_000_000;
const ZERO = "00".repeat(32);
const DEFAULT_BLOCK_TRANSFERS = 24_000;

const KINDS = [
  "transfer",
  "block",
  "vote",
  "attestation",
  "snapshot",
  "slice",
  "seal",
  "leader",
  "genesis",
  "proposal",
  "approval",
  "change",
  "suffix",
  "issuer",
] as const;
type Kind = (typeof KINDS)[number];

/** A payment, whose sender may be left to its signer. It needs a `reference`, unless its receiver has a tag. */
export type Unsigned = Order & { expires: number; nonce?: number; sender?: string };

/** Each transfer's id and signature when that passed. One that was signed here is not checked again to be sent. */
const wellSigned = new WeakMap<Transfer, string>();

/** A copy whose signature needs no second check. */
export function copyTransfer(transfer: Transfer): Transfer {
  const [copy, passed] = [Transfer.read(transfer), wellSigned.get(transfer)];
  if (passed) wellSigned.set(copy, passed);
  return copy;
}

const DOMAINS = new Map(KINDS.map((kind) => [kind, utf8ToBytes(`tidewater/${kind}`)]));
const message = (kind: Kind, chainId: Hash, value: Uint8Array) =>
  join([DOMAINS.get(kind)!, hexToBytes(chainId), value]);

export const sameBlock = (a: BlockId, b: BlockId): boolean => a.slot === b.slot && a.hash === b.hash;

export const epochOf = (slot: number): number => Math.floor(Math.max(0, slot - 1) / SLOTS_PER_EPOCH);

/** A reconfiguration block announces an epoch change. A suffix block is no part of the chain. */
export function kindOf({ transfers, root, register }: Header): "ordinary" | "reconfiguration" | "suffix" {
  if (transfers > 0) return "ordinary";
  return root !== ZERO ? "suffix" : register !== ZERO ? "reconfiguration" : "ordinary";
}

export type EpochParameters = Readonly<{
  protocol: number;
  block_transfers: number;
  slot_ms: number;
  replay_window: number;
}>;

/** A run of blocks with one committee and one set of parameters. */
export interface Epoch {
  readonly number: number;
  /** That of the change that began it, or the chain's id. It vouches for all earlier epochs too. */
  readonly hash: Hash;
  readonly firstHeight: number;
  readonly committee: Committee;
  /** The hash of the last epoch up to here that changed a key or a stake. */
  readonly membersSince: Hash;
  readonly parameters: EpochParameters;
  readonly money: Money;
  readonly proof?: EpochChangeProof;
}

/** Another version may have other fields, so it is named before they are refused. */
function checkVersion(json: unknown): void {
  const { protocol: unread, settings } = (json ?? {}) as Record<string, unknown>;
  const protocol = Protocol.read(unread);
  const needed = neededFor(attempt(() => Settings.read(settings)) ?? [], 0, protocol);
  const detail = `the genesis is of protocol version ${protocol}, and this client knows only 1 to ${PROTOCOL}`;
  ensure(protocol > 0 && (isKnown(protocol) || isKnown(needed)), "BadGenesis", detail);
}

function firstMoney({ protocol, parameters: { least_balance }, settings = [] }: Genesis): Money {
  const names = ["protocol", "block_transfers", "least_balance", "slot_ms", ...settings.map(nameOf)];
  ensure(new Set(names).size === names.length, "BadGenesis", "it sets a parameter twice");
  ensure(protocol > 1 || !settings.length, "BadGenesis", "settings need protocol 2");
  checkParametersExist(settings, protocol, "BadGenesis");
  checkGuardianAllowed(protocol, settings, "BadGenesis");
  const plain = { fee: "0", least_balance, former_issuers: [] };
  if (isKnown(protocol)) {
    ensure(!settings.some((it) => "issuer" in it && it.issuer.consent), "BadGenesis", "its issuer takes no consent");
    checkMoney(plain, settings, "BadGenesis");
  }
  return moneyAfter(plain, settings);
}

export class Chain {
  readonly id: Hash;
  readonly genesis: Genesis;
  /** That of the genesis. */
  readonly totalStake: bigint;
  #epochs: Epoch[];
  #rival?: Invalid;
  /** The first epoch that a node has shown since a client last held a lease. */
  #unconfirmedFrom?: number;

  /**
   * Takes the JSON of a genesis that you trust, and checks it, at the cost of a pairing for each validator.
   * With `checkedId`, the id of a genesis that has passed before, the JSON may come from anywhere and no pairing is due.
   */
  constructor(json: unknown, checkedId?: string) {
    checkVersion(json);
    this.genesis = Genesis.read(json);
    const limit = this.genesis.parameters.block_transfers ?? DEFAULT_BLOCK_TRANSFERS;
    const chosen = option(u32).bytes(limit === DEFAULT_BLOCK_TRANSFERS ? null : limit);
    const version = (bytesToHex(u16.bytes(this.genesis.protocol - 1)) + bytesToHex(chosen)).padEnd(64, "0");
    this.id = hash(message("genesis", version, Genesis.bytes(this.genesis)));
    const seats = this.genesis.validators.map(({ stake, entry }, index) => ({ member: index, index, stake, entry }));
    const committee = new Committee(this.id, seats, { member: seats.length, index: seats.length, freed: [] });
    const { slot_ms, replay_window } = this.genesis.parameters;
    const parameters = { protocol: this.genesis.protocol, block_transfers: limit, slot_ms, replay_window };
    this.#epochs = [
      {
        number: 0,
        hash: this.id,
        firstHeight: 0,
        committee,
        membersSince: this.id,
        parameters,
        money: firstMoney(this.genesis),
      },
    ];
    this.totalStake = committee.totalStake;
    if (checkedId === undefined) this.#checkGenesis();
    else ensure(this.id === Hash.read(checkedId), "BadGenesis", `this is the genesis of another chain, ${this.id}`);
  }

  #checkGenesis(): void {
    const { validators, parameters, accounts } = this.genesis;
    const rule = (holds: boolean, detail: string) => ensure(holds, "BadGenesis", detail);
    rule(validators.length >= 1 && validators.length <= MAX_VALIDATORS, "it must list from 1 to 2,048 validators");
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
    const most = Math.min(Number(supply / least), this.moneyAt(0).max_accounts ?? Infinity);
    rule(
      most >= accounts.count && most <= 2 ** 31,
      "least_balance must be at least 1, and the supply divided by it from the number of accounts to 2^31",
    );
    const keys = validators.flatMap(({ entry }) => [entry.vote_key, entry.slice_key, entry.link_key]);
    rule(new Set(keys).size === keys.length, "a key appears twice");
    for (const [id, { entry }] of validators.entries()) {
      rule(this.voteKey(id).isTorsionFree(), `the vote key of validator ${id} is no point of G2`);
      const proven = blsVerify(entry.proof, UnprovenEntry.bytes(entry), POSSESSION_TAG, this.voteKey(id));
      rule(proven, `validator ${id} has a wrong proof of possession`);
    }
  }

  /** All that are known, by number. `extendChain` and `readEpochs` add to them. */
  get epochs(): readonly Epoch[] {
    return this.#epochs;
  }

  /** The epoch of `slot`, or the latest if that is not known. */
  epochAt(slot: number): Epoch {
    return this.#epochs[epochOf(u64.read(slot))] ?? this.#epochs.at(-1)!;
  }

  /** The rules of money that the block at `height` obeys, as far as is known. */
  moneyAt(height: number): Money {
    return this.epochAtHeight(height).money;
  }

  /** The epoch of the block at `height`, as far as is known. Its `parameters` have the slot's time and the replay window. */
  epochAtHeight(height: number): Epoch {
    return this.#epochs.filter(({ firstHeight }) => firstHeight <= u64.read(height)).at(-1)!;
  }

  /** What a unit is, if any known epoch says, for `parseAmount` and `formatAmount`. One node's epochs do not count yet. */
  get currency(): Currency | undefined {
    this.checkNoRival();
    return this.#epochs[(this.#unconfirmedFrom ?? this.#epochs.length) - 1]!.money.currency;
  }

  /** What the sender of a checked receipt paid besides the amount, unless its epoch is not known. */
  feeOf({ transfer, block }: Receipt): bigint | undefined {
    const money = this.#epochs[epochOf(block.header.slot)]?.money;
    return money && BigInt(money.issuer === transfer.payment.sender || transfer.payment.amount === "0" ? 0 : money.fee);
  }

  /** @internal The same chain, with no epoch change known. */
  atGenesis(): Chain {
    return this.before(1);
  }

  /** @internal The same chain, with only the epochs before that one. */
  before(epoch: number): Chain {
    const chain = new Chain(this.genesis, this.id);
    chain.#epochs = this.#epochs.slice(0, epoch);
    return chain;
  }

  /** @internal Takes an epoch that has been checked against the one before. Says whether it is new. */
  addEpoch(epoch: Epoch): boolean {
    const known = this.#epochs[epoch.number];
    const cause = "keys have leaked. Keep both proofs, and ask whoever gave you the genesis for a trusted hash";
    if (known && known.hash !== epoch.hash) {
      const rival = new Invalid("Rival", `two changes to epoch ${epoch.number} are proven: ${cause}`);
      throw (this.#rival = Object.assign(rival, { cause: epoch.proof }));
    }
    if (!known) this.#epochs.push(epoch);
    return !known;
  }

  /** @internal A node has shown this epoch, and retired keys may have forged it. */
  doubtEpoch(number: number): void {
    this.#unconfirmedFrom ??= number;
  }

  /** @internal */
  get hasUnconfirmedEpochs(): boolean {
    return this.#unconfirmedFrom !== undefined;
  }

  /** @internal A client holds a lease. Says whether the epochs stand, as they do unless there is a rival. */
  confirmEpochs(): boolean {
    if (!this.#rival) this.#unconfirmedFrom = undefined;
    return !this.#rival;
  }

  /** @internal Once a rival change is proven, nothing is believed. */
  checkNoRival(): void {
    if (this.#rival) throw this.#rival;
  }

  /** @internal A rule on the signatures for `slot`. Beyond the known epochs, they may be a later committee's. */
  ensureSigned(slot: number, holds: unknown, check: Check, detail: string): asserts holds {
    this.checkNoRival();
    const advice = "the proof is of a later epoch than is known here; add the chain's epochs, and try again";
    ensure(holds || epochOf(slot) < this.#epochs.length, "UnknownEpoch", advice);
    ensure(holds, check, detail);
  }

  /** @internal Checks that `header` is no suffix block, and that its height is of its slot's epoch. */
  checkPlace(header: Header): void {
    ensure(kindOf(header) !== "suffix", "WrongEpoch", "a suffix block is no part of the chain");
    ensure(this.isInside(header), "WrongEpoch", "a block's height is not of its slot's epoch");
  }

  /** @internal It stops being so for a header of retired keys, once the change that retired them is known. */
  isInside({ height, slot }: Header): boolean {
    return height >= this.epochAt(slot).firstHeight && height < this.#endOf(slot);
  }

  /** @internal Or the keys of a retired committee could put a payment of today into a block of their own time. */
  checkCouldHold(header: Header, { expires }: Payment): void {
    const lowest = firstHeightFor(this, expires);
    ensure(lowest < this.#endOf(header.slot), "WrongEpoch", "only a later epoch could hold this transfer");
  }

  /** The first height after the epoch of `slot`, as far as is known. */
  #endOf(slot: number): number {
    return this.#epochs[epochOf(slot) + 1]?.firstHeight ?? Infinity;
  }

  /** Here and below, `slot` chooses the committee, which by default is that of the genesis. */
  entry(validator: number, slot = 0): Entry {
    const seat = this.epochAt(slot).committee.seat(u64.read(validator));
    ensure(seat, "UnknownSigner", `there is no validator ${validator}`);
    return seat.entry;
  }

  voteKey(validator: number, slot = 0): VoteKey {
    this.entry(validator, slot);
    return this.epochAt(slot).committee.voteKeys.at(validator);
  }

  /** The key that checks the summed signatures of `validators`. */
  summedKey(validators: number[], slot = 0): VoteKey {
    for (const validator of validators) this.entry(validator, slot);
    return this.epochAt(slot).committee.voteKeys.sum(validators);
  }

  /** A vote or an attestation is signed for its committee's id, and all else for the chain's. */
  message(kind: Kind, value: Uint8Array, slot = 0): Uint8Array {
    ensure(KINDS.includes(kind) && isBytes(value), "Malformed", "expected a kind of message, and a Uint8Array");
    return message(kind, kind === "vote" || kind === "attestation" ? this.epochAt(slot).committee.id : this.id, value);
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
    return this.#signed(signer, payment, signer.sign(this.#paymentMessage(payment)));
  }

  /** Likewise, with a signer that may answer later. */
  async signAsync(signer: Signer, fields: Unsigned): Promise<Transfer> {
    const payment = this.#paymentBy(signer, fields);
    return this.#signed(signer, payment, await signer.sign(this.#paymentMessage(payment)));
  }

  /** @internal Likewise, but an `Account`'s signature is unlike that of an equal transfer of another run. */
  async signOwn(signer: Signer, fields: Unsigned): Promise<Transfer> {
    const payment = this.#paymentBy(signer, fields);
    if (!isAccountOf(signer, payment.sender)) return this.signAsync(signer, payment);
    return this.#signed(signer, payment, Account.prototype.signHedged.call(signer, this.#paymentMessage(payment)));
  }

  #paymentBy(signer: Signer, fields: Unsigned): Payment {
    const [sender, given] = [senderOf(signer), readObject(fields)];
    const payee = attempt(() => splitTag(fields.receiver));
    const tagged = payee?.tag && { receiver: payee.address, reference: referenceFor(payee.tag, fields.reference) };
    const payment = Payment.read({
      ...given,
      ...(tagged || {}),
      sender: given.sender ?? sender,
      amount: Amount.read(given.amount),
    });
    ensure(payment.sender === sender, "BadSignature", "the payment's sender is not this signer");
    checkReceiver(payment.receiver);
    return payment;
  }

  #signed(signer: Signer, payment: Payment, signature: RawSignature): Transfer {
    const transfer = { payment, signature: readSignature(signature) };
    if (isAccountOf(signer, payment.sender)) wellSigned.set(transfer, this.transferId(payment) + transfer.signature);
    else
      ensure(this.isSigned(transfer), "BadSignature", "the signer gave no Ed25519 signature by the key of its address");
    return transfer;
  }

  isSigned(transfer: Transfer): boolean {
    const { payment, signature } = Transfer.read(transfer);
    const message = this.message("transfer", Payment.bytes(payment));
    const contents = hash(message) + signature;
    if (wellSigned.get(transfer) === contents) return true;
    const isValid = edVerify(signature, message, bytesToHex(keyOf(payment.sender)));
    if (isValid) wellSigned.set(transfer, contents);
    return isValid;
  }

  blockId(header: Header): BlockId {
    const read = Header.read(header);
    const kind = kindOf(read) === "suffix" ? "suffix" : "block";
    return { slot: read.slot, hash: hash(this.message(kind, Header.bytes(read))) };
  }

  leader(slot: number): number {
    const digest = hexToBytes(hash(this.message("leader", u64.bytes(Math.ceil(u64.read(slot) / SLOTS_PER_WINDOW)))));
    const [draw, { committee }] = [bytesToNumberLE(digest.subarray(0, 16)), this.epochAt(slot)];
    const total = committee.totalStake;
    return committee.indexAt(committee.id === this.id ? draw % total : (draw * total) >> 128n);
  }
}

/** Given the genesis's JSON in its place, a check would fail with an error that names no cause, or pass unchecked. */
export function checkChain(chain: Chain): Chain {
  if (!(chain instanceof Chain)) throw new TypeError("expected a Chain; make one with new Chain(genesis)");
  return chain;
}
