// A certified snapshot as a file for an auditor: a head, and then every bundle once, in any order.

import { bytesToHex, hexToBytes, isBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { checkChain, type Chain } from "./chain.js";
import { Input, join, list, u32 } from "./codec.js";
import { attempt, ensure } from "./errors.js";
import { Address, Hash, SnapshotCertificate, type Header, type Manifest } from "./formats.js";
import { BUNDLE_PAGES, bundleCount, isBundle } from "./merkle.js";
import { checkSignal } from "./options.js";
import { asOfLatest } from "./retirement.js";
import { inTurns, type Steps } from "./steps.js";
import { checkAttested, checkNotOverturned } from "./verify.js";

const MARK = utf8ToBytes("tidewater books\x01");
const MOST_CERTIFICATE_BYTES = 4096;
export const MOST_BUNDLE_BYTES = 1 << 21;
/** A page of accounts has its tag and their count, and then for each an address, a number and a balance. */
const [FIRST_LISTING, LISTING_BYTES, ADDRESS_BYTES, BALANCE_AT] = [5, 44, 32, 36];

/** The ledger after the block `header`. */
export interface Books {
  height: number;
  header: Header;
  root: Hash;
  /** How many hold money. */
  accounts: number;
  supply: bigint;
  /** Of the addresses that were asked for, as they were given. */
  balances: Map<string, bigint>;
}

const counted = (bytes: Uint8Array) => join([u32.bytes(bytes.length), bytes]);
export const head = (chain: Chain, certificate: SnapshotCertificate): Uint8Array =>
  join([MARK, hexToBytes(chain.id), counted(SnapshotCertificate.bytes(certificate))]);
export const part = (index: number, bundle: Uint8Array): Uint8Array => join([u32.bytes(index), counted(bundle)]);

/** The pages, if `bytes` spell the bundle at `index` of that snapshot. */
export function* openBundle(manifest: Manifest, index: number, bytes: Uint8Array): Steps<Uint8Array[] | undefined> {
  const [input, due] = [new Input(bytes), Math.min(BUNDLE_PAGES, manifest.pages - index * BUNDLE_PAGES)];
  if (due < 1 || attempt(() => input.number(4)) !== due) return undefined;
  const pages = attempt(() => Array.from({ length: due }, () => input.take(input.number(4))));
  const path = attempt(() => list(Hash).decode!(input) as Hash[]);
  return pages && path && !input.left && (yield* isBundle(manifest, index, pages, path)) ? pages : undefined;
}

type Chunks = Iterable<Uint8Array> | AsyncIterable<Uint8Array>;

/** Gives a file's bytes in other portions than they come in. */
class Reader {
  /** How many it has given. */
  at = 0;
  #rest: Uint8Array = new Uint8Array();
  readonly chunks: AsyncGenerator<Uint8Array, void>;

  constructor(file: Uint8Array | Chunks) {
    const isList = Symbol.iterator in Object(file) || Symbol.asyncIterator in Object(file);
    ensure(isList, "Malformed", "expected bytes, or their chunks");
    this.chunks = (async function* () {
      yield* isBytes(file) ? [file] : file;
    })();
  }

  async upTo(length: number): Promise<Uint8Array> {
    const bytes = new Uint8Array(length);
    let filled = 0;
    while (filled < length) {
      if (!this.#rest.length) {
        const next = await this.chunks.next();
        if (next.done) break;
        ensure(isBytes(next.value), "Malformed", "expected bytes, or their chunks");
        this.#rest = next.value;
      }
      const portion = this.#rest.subarray(0, length - filled);
      bytes.set(portion, filled);
      [filled, this.#rest] = [filled + portion.length, this.#rest.subarray(portion.length)];
    }
    this.at += filled;
    return bytes.subarray(0, filled);
  }

  async take(length: number): Promise<Uint8Array> {
    const bytes = await this.upTo(length);
    ensure(bytes.length === length, "Cut", `the file is cut short after ${this.at} bytes; copy it again`);
    return bytes;
  }

  async number(): Promise<number> {
    return new Input(await this.take(4)).number(4);
  }

  /** The bytes after a length, unless that is above `most`. */
  async counted(most: number): Promise<Uint8Array | undefined> {
    const length = await this.number();
    return length <= most ? this.take(length) : undefined;
  }
}

function ensureWhole(holds: unknown, at: number): asserts holds {
  ensure(holds, "Damaged", `the file is damaged or forged in the part that begins at byte ${at}; copy it again`);
}

async function readHead(chain: Chain, file: Reader): Promise<SnapshotCertificate> {
  const isMarked = (await file.upTo(MARK.length)).every((byte, place) => byte === MARK[place]);
  ensure(isMarked, "NotOne", "this is not a snapshot's file; save one with `Client.snapshot`");
  const named = bytesToHex(await file.take(32));
  ensure(named === chain.id, "OtherChain", `this is a snapshot of another chain (${named}); use that chain's genesis`);
  const [at, input] = [file.at, new Input((await file.counted(MOST_CERTIFICATE_BYTES)) ?? new Uint8Array())];
  const certificate = attempt(() => SnapshotCertificate.read(SnapshotCertificate.decode!(input)));
  ensureWhole(certificate && !input.left, at);
  return certificate;
}

/** Sums pages of accounts, and notes the balances of some keys. */
class Count {
  accounts = 0;
  supply = 0n;
  /** By key, in hex. */
  readonly balances = new Map<string, bigint>();
  /** The first four bytes of each, which spare most accounts the hex. */
  readonly #prefixes = new Set<number>();

  want(key: string): void {
    this.balances.set(key, 0n);
    this.#prefixes.add(parseInt(key.slice(0, 8), 16));
  }

  add(page: Uint8Array): void {
    const view = new DataView(page.buffer, page.byteOffset, page.length);
    for (let left = view.getUint32(1, true), at = FIRST_LISTING; left > 0; left--, at += LISTING_BYTES) {
      const balance = view.getBigUint64(at + BALANCE_AT, true);
      this.supply += balance;
      if (balance > 0n) this.accounts++;
      const key = this.#prefixes.has(view.getUint32(at)) && bytesToHex(page.subarray(at, at + ADDRESS_BYTES));
      if (key && this.balances.has(key)) this.balances.set(key, balance);
    }
  }
}

/**
 * Checks every byte of a saved snapshot, offline, and gives the supply and the balances of `addresses` at its one height.
 * `file` may come in chunks, as from `createReadStream`. It is up to you to see that the date is the right one.
 */
export const verifySnapshot = (
  chain: Chain,
  file: Uint8Array | Chunks,
  addresses: Iterable<string> = [],
  signal?: AbortSignal,
): Promise<Books> => readBooks(checkChain(chain), file, addresses, signal);

async function readBooks(
  chain: Chain,
  file: Uint8Array | Chunks,
  addresses: Iterable<string>,
  signal?: AbortSignal,
): Promise<Books> {
  checkSignal(signal);
  const [verifier, reader, count] = [asOfLatest(chain), new Reader(file), new Count()];
  const keys = await inTurns(readKeys(addresses), signal);
  for (const key of keys.values()) count.want(key);
  try {
    const certificate = await readHead(chain, reader);
    checkAttested(chain, certificate);
    const [{ manifest }, here] = [certificate, new Set<number>()];
    while (here.size < bundleCount(manifest)) {
      const [at, index] = [reader.at, await reader.number()];
      ensureWhole(index < bundleCount(manifest) && !here.has(index), at);
      here.add(index);
      const bytes = await reader.counted(MOST_BUNDLE_BYTES);
      const pages = bytes && (await inTurns(openBundle(manifest, index, bytes), signal));
      ensureWhole(pages, at);
      // Other kinds of page hold no money, and a later protocol may have more of them.
      const isSound = attempt(() => pages.every((page) => page[0] !== 0 || (count.add(page), true)));
      ensureWhole(isSound && count.supply < 2n ** 64n, at);
    }
    const end = reader.at;
    ensureWhole(!(await reader.upTo(1)).length, end);
    // This is said only of a file with nothing else wrong.
    const { header, root } = manifest;
    checkNotOverturned(verifier, header);
    const balances = new Map(Array.from(keys, ([address, key]) => [address, count.balances.get(key)!]));
    return { height: header.height, header, root, accounts: count.accounts, supply: count.supply, balances };
  } finally {
    await reader.chunks.return();
  }
}

/** Each address with its key, in hex. */
function* readKeys(addresses: Iterable<string>): Steps<Map<string, string>> {
  const isList = typeof addresses === "object" && Symbol.iterator in Object(addresses);
  ensure(isList, "Malformed", "expected a list of addresses");
  const keys = new Map<string, string>();
  for (const address of addresses) yield void keys.set(address, bytesToHex(Address.bytes(Address.read(address))));
  return keys;
}
