import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha256, sha512 } from "@noble/hashes/sha2.js";
import { abytes, bytesToHex, concatBytes, hexToBytes, isBytes, randomBytes } from "@noble/hashes/utils.js";
import { addressOf, keyOf } from "./address.js";
import { attempt, ensure } from "./errors.js";
import type { VoteKey } from "./keys.js";
import { nativeSha256, nativeSigner, passesNatively } from "./native.js";
import { isOfSmallOrder, isPoint } from "./points.js";
import { RECENT_ADDRESSES, remembering } from "./recent.js";

export const VOTE_TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
export const POSSESSION_TAG = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

export const hash = (bytes: Uint8Array): string => nativeSha256(bytes) ?? bytesToHex(sha256(bytes));

const { Fp12 } = bls.fields;
let generatorLines: ReturnType<typeof bls.utils.calcPairingPrecomputes> | undefined;

/** `key` must be known to be in G2. */
export function blsVerify(signature: string, message: Uint8Array, tag: string, key: VoteKey): boolean {
  const bytes = hexToBytes(signature);
  if (bytes[0]! & 0xe0 || key.is0()) return false;
  const point = attempt(() => bls.G1.Point.fromBytes(bytes));
  if (!point || point.is0()) return false;
  const [signed, hashed] = [point.toAffine(), bls.shortSignatures.hash(message, tag).toAffine()];
  generatorLines ??= bls.utils.calcPairingPrecomputes(bls.G2.Point.BASE.negate());
  const keyLines = bls.utils.calcPairingPrecomputes(key);
  const product = bls.millerLoopBatch([
    [generatorLines, signed.x, signed.y],
    [keyLines, hashed.x, hashed.y],
  ]);
  return Fp12.eql(Fp12.finalExponentiate(product), Fp12.ONE);
}

export function edVerify(signature: string, message: Uint8Array, key: string): boolean {
  const check = (...given: [Uint8Array, Uint8Array, Uint8Array]) =>
    passesNatively(...given) || ed25519.verify(...given, { zip215: true });
  return attempt(() => check(hexToBytes(signature), message, hexToBytes(key))) ?? false;
}

/** Whether anyone can sign for this address, with no key. The chain pays no such address. */
export const hasSmallOrder = (address: string): boolean => isOfSmallOrder(keyOf(address));

const isSafe = remembering(RECENT_ADDRESSES, (address) => isPoint(keyOf(address)) && !hasSmallOrder(address));

/** Exactly one secret must be able to spend from a receiver's address: it is a point, and not one of small order. */
export function checkReceiver(address: string): void {
  ensure(isSafe(address), "UnsafeAddress", "money sent there would be lost or free to take");
}

const trueAddresses = new WeakMap<object, string>();

/** Whether `signer` is an unaltered `Account` with the key of `address`. Its signatures need no check. */
export const isAccountOf = (signer: { sign: unknown }, address: string): signer is Account =>
  trueAddresses.get(signer) === address && signer.sign === Account.prototype.sign;

/** An account's secret. It never shows in a log or in JSON. */
export class Account {
  readonly address: string;
  readonly #seed: Uint8Array;
  #expanded?: ReturnType<typeof ed25519.utils.getExtendedPublicKey>;
  #native?: ReturnType<typeof nativeSigner>;

  /** Takes a 32-byte seed, or the text of a key file. */
  constructor(seed: Uint8Array | string) {
    const fits = typeof seed === "string" ? /^[0-9a-f]{64}$/i.test(seed.trim()) : isBytes(seed) && seed.length === 32;
    ensure(fits, "Malformed", "a key is a Uint8Array of 32 bytes, or a key file's text of 64 hex digits");
    this.#seed = typeof seed === "string" ? hexToBytes(seed.trim()) : Uint8Array.from(seed);
    this.address = addressOf(ed25519.getPublicKey(this.#seed));
    trueAddresses.set(this, this.address);
  }

  sign(message: Uint8Array): string {
    this.#native ??= nativeSigner(this.#seed, keyOf(trueAddresses.get(this)!));
    return this.#native ? bytesToHex(this.#native(abytes(message))) : this.#signWith((prefix) => prefix, message);
  }

  /** @internal A signature that no other call gives: that of RFC 8032, with random bytes mixed into its secret nonce. */
  signHedged(message: Uint8Array): string {
    return this.#signWith((prefix) => sha256(concatBytes(prefix, randomBytes(32))), message);
  }

  /** The library's `sign` would derive the public key again each time, which is half of its work. */
  #signWith(secretOf: (prefix: Uint8Array) => Uint8Array, message: Uint8Array): string {
    const { prefix, scalar, pointBytes } = (this.#expanded ??= ed25519.utils.getExtendedPublicKey(this.#seed));
    const { BASE, Fn } = ed25519.Point;
    const scalarOf = (...parts: Uint8Array[]) => Fn.create(bytesToNumberLE(sha512(concatBytes(...parts))));
    const nonce = scalarOf(secretOf(prefix), message);
    const commitment = BASE.multiply(nonce).toBytes();
    const response = Fn.add(nonce, Fn.mul(scalarOf(commitment, pointBytes, message), scalar));
    return bytesToHex(concatBytes(commitment, Fn.toBytes(response)));
  }
}
