// The types of docs/reference/formats.md. Each name is both a codec and the type of its values.

import { Address } from "./address.js";
import { bool, bytes, choice, closed, fixed, list, money, option, optional, pair, string, struct } from "./codec.js";
import { join, readObject, u8, u16, u32, u64, wideU64, type Codec, type Value } from "./codec.js";
import { ensure } from "./errors.js";

export const Hash = fixed(32);
export type Hash = Value<typeof Hash>;

export { Address };

/** No Merkle path and no page has more items. A longer one is refused unread. */
const SHORT = 64;
const Path = list(Hash, SHORT);

const entryFields = { name: string, address: string, vote_key: fixed(96), slice_key: fixed(32), link_key: fixed(32) };

/** What a proof of possession signs. */
export const UnprovenEntry = struct(entryFields);

export const Entry = closed({ ...entryFields, proof: fixed(96) });
export type Entry = Value<typeof Entry>;

const Member = closed({ stake: u64, entry: Entry });

/** The version of the chain's rules and formats. It adds no bytes to the genesis, but comes before them in the chain's id. */
export const Protocol: Codec<number> = {
  read: (json) => u16.read(json === undefined ? 1 : json),
  bytes: () => new Uint8Array(),
};

const CODE_BYTES = 8;
const CurrencyCode: Codec<string> = {
  read(json) {
    ensure(/^[A-Z][A-Z0-9]{2,7}$/.test(string.read(json)), "Malformed", "expected 3 to 8 capital letters and digits");
    return json as string;
  },
  bytes: (code) => new TextEncoder().encode(code.padEnd(CODE_BYTES, "\0")),
  decode: (input) => String.fromCharCode(...input.take(CODE_BYTES)).replace(/\0+$/, ""),
};
const Decimals: Codec<number> = {
  ...u8,
  read(json) {
    ensure(u8.read(json) <= 18, "Malformed", "expected at most 18");
    return json as number;
  },
};
const Currency = closed({ code: CurrencyCode, decimals: Decimals });
export type Currency = Value<typeof Currency>;

const Parameter = choice({
  protocol: u16,
  block_transfers: u32,
  fee: money,
  fee_account: Address,
  max_fee: money,
  issuer: closed({ address: Address, consent: option(fixed(64)) }),
  max_supply: money,
  least_balance: money,
  max_accounts: u32,
  currency: Currency,
  proofs: u16,
  extension: closed({ name: string, value: string }),
  slot_ms: u32,
  guardian: Address,
});
export type Parameter = Value<typeof Parameter>;

/** With none, a genesis has no bytes for them. */
export const Settings: Codec<Parameter[] | undefined> = {
  ...optional(list(Parameter)),
  bytes: (settings) => (settings?.length ? list(Parameter).bytes(settings) : new Uint8Array()),
};

export const Genesis = closed({
  protocol: Protocol,
  name: string,
  parameters: closed({
    slot_ms: u32,
    relay_cap_percent: option(u32),
    least_balance: money,
    replay_window: u64,
    start_ms: u64,
    block_transfers: optional(u32),
  }),
  validators: list(Member),
  accounts: closed({ count: u64, supply: money, hash: Hash }),
  settings: Settings,
});
export type Genesis = Value<typeof Genesis>;

export const Reference = fixed(16);
export const Signature = fixed(64);

/** Every nonce is below this. */
export const NONCES = 2 ** 27;
const paid = { sender: Address, receiver: Address, amount: money, reference: Reference };
const SpeltPayment = closed({ ...paid, expires: u64, nonce: option(u32) });
const SignedPayment = struct({ ...paid, expires: wideU64 });

/** A `nonce` tells equal payments apart. In bytes it is the upper bits of `expires`. */
export type Payment = Omit<Value<typeof SpeltPayment>, "nonce"> & { nonce?: number };
export const Payment: Codec<Payment> = {
  read(json) {
    const { nonce, ...plain } = SpeltPayment.read(json);
    if (nonce === null) return plain;
    ensure(
      nonce < NONCES && plain.expires < 2 ** 36,
      "Malformed",
      "expected a nonce below 2^27, and expires below 2^36",
    );
    return { ...plain, nonce };
  },
  bytes({ nonce, ...plain }) {
    if (nonce === undefined) return SignedPayment.bytes(plain);
    return SignedPayment.bytes({ ...plain, expires: String((BigInt(NONCES + nonce) << 36n) | BigInt(plain.expires)) });
  },
};

export const Transfer = struct({ payment: Payment, signature: Signature });
export type Transfer = Value<typeof Transfer>;

export const BlockId = struct({ slot: u64, hash: Hash });
export type BlockId = Value<typeof BlockId>;

/** `unix_ms` is the block's time, as `new Date` takes it. The rest is what validators work it out from. */
export const BlockTime = struct({ unix_ms: u64, leader_ms: u64, leap_ms: u64, leap_support: u8 });
export type BlockTime = Value<typeof BlockTime>;

export const Header = struct({
  slot: u64,
  height: u64,
  parent: BlockId,
  slices: u16,
  transfers: u32,
  root: Hash,
  register: Hash,
  time: BlockTime,
});
export type Header = Value<typeof Header>;

export const Vote = choice({ notar: BlockId, notar_fallback: BlockId, skip: u64, skip_fallback: u64, final: u64 });
export type Vote = Value<typeof Vote>;

export const Claim = choice({ fast_final: BlockId, notar: BlockId, notar_fallback: BlockId, skip: u64, final: u64 });
export type Claim = Value<typeof Claim>;

export const Aggregate = struct({ signers: bytes(256), signature: fixed(96) });
export type Aggregate = Value<typeof Aggregate>;

export const Certificate = struct({ claim: Claim, votes: option(Aggregate), fallback_votes: option(Aggregate) });
export type Certificate = Value<typeof Certificate>;

/** Proves a block by its place under the root of history in the change to `epoch`. */
export const HistoryPath = struct({ block: BlockId, epoch: u32, path: Path });
export type HistoryPath = Value<typeof HistoryPath>;

export const Finality = choice({
  one_round: Certificate,
  two_rounds: struct({ notarization: Certificate, finalization: Certificate }),
  history: HistoryPath,
});
export type Finality = Value<typeof Finality>;

export const FinalityProof = struct({ header: Header, descendants: list(Header), finality: Finality });
export type FinalityProof = Value<typeof FinalityProof>;

const Change = choice({
  admit: Member,
  replace_keys: closed({ member: u32, entry: Entry }),
  set_stake: closed({ member: u32, stake: u64 }),
  set: Parameter,
});

export const Proposal = closed({ previous: Hash, expires: wideU64, changes: list(Change) });
export type Proposal = Value<typeof Proposal>;

export const ApprovedProposal = closed({ proposal: Proposal, present: Aggregate, coming: Aggregate });
export type ApprovedProposal = Value<typeof ApprovedProposal>;

/** The root of the tree over the hashes of the blocks from height 1 to `blocks`. */
export const HistoryRoot = struct({ blocks: u64, root: Hash });
export type HistoryRoot = Value<typeof HistoryRoot>;

const PlainChange = struct({ epoch: u32, boundary_height: u64, approved: ApprovedProposal });
/** Set in the bytes of a change's `epoch` if it has a root of history, or is a succession. Another has no byte to say so. */
const [HAS_HISTORY, SUCCEEDS] = [2 ** 31, 2 ** 30];

/** A succession, which survivors make by hand, has the hash of the block that it `succeeds`. */
export type EpochChange = Value<typeof PlainChange> & { history?: HistoryRoot; succeeds?: Hash };
export const EpochChange: Codec<EpochChange> = {
  read(json) {
    const [{ history = null, succeeds = null }, { approved, ...head }] = [readObject(json), PlainChange.read(json)];
    ensure(head.epoch < SUCCEEDS, "Malformed", "expected a whole number below 2^30, in epoch");
    return {
      ...head,
      ...(history === null ? {} : struct({ history: HistoryRoot }).read(json)),
      ...(succeeds === null ? {} : struct({ succeeds: Hash }).read(json)),
      approved,
    };
  },
  bytes: ({ epoch, boundary_height, history, succeeds, approved }) =>
    join([
      u32.bytes(epoch + (history ? HAS_HISTORY : 0) + (succeeds ? SUCCEEDS : 0)),
      u64.bytes(boundary_height),
      ...(history ? [HistoryRoot.bytes(history)] : []),
      ...(succeeds ? [Hash.bytes(succeeds)] : []),
      ApprovedProposal.bytes(approved),
    ]),
  decode(input) {
    const [epoch, boundary_height] = [input.number(4), input.number(8)];
    return {
      epoch: epoch % SUCCEEDS,
      boundary_height,
      ...(epoch >= HAS_HISTORY ? { history: HistoryRoot.decode!(input) } : {}),
      ...(epoch % HAS_HISTORY >= SUCCEEDS ? { succeeds: Hash.decode!(input) } : {}),
      approved: ApprovedProposal.decode!(input),
    };
  },
};

export const EpochChangeProof = struct({
  change: EpochChange,
  block: choice({
    reconfiguration: FinalityProof,
    suffix: struct({ header: Header, finality: Finality }),
    succession: Header,
  }),
});
export type EpochChangeProof = Value<typeof EpochChangeProof>;

export const Receipt = struct({ transfer: Transfer, index: u32, path: Path, block: FinalityProof });
/** A receipt without its block. */
export const Included = struct({ transfer: Transfer, index: u32, path: Path });
export type Receipt = Value<typeof Receipt>;

export const Block = struct({ proof: FinalityProof, transfers: list(Transfer) });
export type Block = Value<typeof Block>;

export const Excerpt = struct({ header: Header, page: list(fixed(16), SHORT), index: u32, path: Path });
export type Excerpt = Value<typeof Excerpt>;

export const Manifest = struct({ header: Header, pages: u32, root: Hash });
export type Manifest = Value<typeof Manifest>;

export const SnapshotCertificate = struct({ manifest: Manifest, attested: Aggregate });
export type SnapshotCertificate = Value<typeof SnapshotCertificate>;

export const AccountPage = struct({
  accounts: list(struct({ address: Address, number: u32, balance: money }), SHORT),
  next: option(Address),
});
export type AccountPage = Value<typeof AccountPage>;

export const BalanceProof = struct({ page: AccountPage, index: u32, path: Path, snapshot: SnapshotCertificate });
export type BalanceProof = Value<typeof BalanceProof>;

export const SliceHeader = struct({
  slot: u64,
  index: u8,
  last: bool,
  needed: u8,
  spare: u8,
  piece_bytes: u16,
  root: Hash,
});
export type SliceHeader = Value<typeof SliceHeader>;

export const Evidence = choice({
  votes: struct({ voter: u16, votes: pair(struct({ vote: Vote, signature: fixed(96) })) }),
  slices: pair(struct({ header: SliceHeader, signature: fixed(64) })),
  seals: pair(struct({ block: BlockId, signature: fixed(64) })),
});
export type Evidence = Value<typeof Evidence>;
