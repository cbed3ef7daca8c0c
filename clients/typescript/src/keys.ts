// A committee's vote keys, which are read only when needed, and summed with as few additions as can be.

import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { attempt, ensure } from "./errors.js";

export type VoteKey = typeof bls.G2.Point.BASE;

const { Fp, Fp2 } = bls.fields;
type Fp2 = typeof Fp2.ONE;
const HALF = (Fp.ORDER + 1n) / 2n;

/** With two exponentiations, where the library's takes three. Any root that fails its check is left to the library. */
function squareRoot(square: Fp2): Fp2 {
  const norm = Fp.pow(Fp.add(Fp.sqr(square.c0), Fp.sqr(square.c1)), (Fp.ORDER + 1n) / 4n);
  const mean = Fp.mul(Fp.add(square.c0, norm), HALF);
  const inverse = Fp.pow(mean, (Fp.ORDER - 3n) / 4n);
  const [one, other] = [Fp.mul(inverse, mean), Fp.mul(Fp.mul(inverse, square.c1), HALF)];
  const root = Fp2.fromBigTuple(Fp.sqr(one) === mean ? [one, other] : [Fp.neg(other), one]);
  return Fp2.eql(Fp2.sqr(root), square) ? root : Fp2.sqrt(square);
}

/**
 * The point of the curve that a compressed key names. That it is in G2 is not checked, for that takes five times as long, and
 * is part of the proof of possession.
 */
export function decompress(key: string): VoteKey | undefined {
  const [first, c0] = [BigInt(`0x${key.slice(0, 96)}`), BigInt(`0x${key.slice(96)}`)];
  const [flags, c1] = [first >> 381n, BigInt.asUintN(381, first)];
  // Compressed, finite, and with either sign.
  if (flags >> 1n !== 2n || c0 >= Fp.ORDER || c1 >= Fp.ORDER) return undefined;
  return attempt(() => {
    const x = Fp2.fromBigTuple([c0, c1]);
    const y = squareRoot(Fp2.add(Fp2.mul(Fp2.sqr(x), x), bls.G2.Point.CURVE().b));
    const isLarger = (y.c1 || y.c0) >= HALF;
    return bls.G2.Point.fromAffine({ x, y: isLarger === (flags === 5n) ? y : Fp2.neg(y) });
  });
}

interface Sum {
  signers: ReadonlySet<number>;
  key: VoteKey;
}

export class VoteKeys {
  readonly #compressed: (string | undefined)[];
  readonly #points: Map<string, VoteKey | undefined>;
  #all?: Sum;
  #last?: Sum;

  /** `compressed` has gaps where members have left. A key is read once for this committee and the one `before`. */
  constructor(compressed: (string | undefined)[], before?: VoteKeys) {
    this.#compressed = compressed;
    this.#points = before ? before.#points : new Map();
  }

  #load(index: number): VoteKey | undefined {
    const key = this.#compressed[index];
    if (key === undefined) return undefined;
    if (!this.#points.has(key)) this.#points.set(key, decompress(key));
    return this.#points.get(key);
  }

  at(index: number): VoteKey {
    const key = this.#load(index);
    ensure(key, "BadGenesis", `the vote key of validator ${index} is no point of G2`);
    return key;
  }

  #sumOfAll(): Sum {
    const signers = [...this.#compressed.keys()].filter((index) => this.#load(index));
    return { signers: new Set(signers), key: signers.map((it) => this.at(it)).reduce((a, b) => a.add(b)) };
  }

  /** Most validators sign most certificates, so this starts from the sum of all, or from the last sum if that is nearer. */
  sum(indexes: number[]): VoteKey {
    const [signers, everyone] = [new Set(indexes), [...this.#compressed.keys()]];
    const changes = (from: Sum) => everyone.filter((index) => from.signers.has(index) !== signers.has(index));
    this.#all ??= this.#sumOfAll();
    const from = this.#last && changes(this.#last).length < changes(this.#all).length ? this.#last : this.#all;
    const change = (sum: VoteKey, it: number) => (signers.has(it) ? sum.add(this.at(it)) : sum.subtract(this.at(it)));
    this.#last = { signers, key: changes(from).reduce(change, from.key) };
    return this.#last.key;
  }
}
