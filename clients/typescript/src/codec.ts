// The notation of docs/reference/formats.md. A value stays in its JSON form, so that `JSON.stringify` saves it.

import { bytesToNumberLE } from "@noble/curves/utils.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { ensure } from "./errors.js";

export interface Codec<T> {
  /** Checks untrusted JSON, and copies what it knows of it, with hex in its one spelling. */
  read(json: unknown): T;
  /** The byte form of a value that `read` gave. */
  bytes(value: T): Uint8Array;
  /** Turns the next bytes into JSON, which `read` must still check. Only the types of binary files have it. */
  decode?(input: Input): unknown;
}

/** Untrusted bytes, which are read from the front. */
export class Input {
  #place = 0;
  constructor(readonly bytes: Uint8Array) {}

  get left(): number {
    return this.bytes.length - this.#place;
  }

  take(length: number): Uint8Array {
    ensure(length <= this.left, "Malformed", "the bytes end too soon");
    return this.bytes.subarray(this.#place, (this.#place += length));
  }

  /** From 2^53 on it is rounded, but never to a number that `read` accepts. */
  number(width: number): number {
    return Number(bytesToNumberLE(this.take(width)));
  }
}

export type Value<C> = C extends Codec<infer T> ? T : never;
type Fields = Record<string, Codec<unknown>>;

export function join(parts: Uint8Array[]): Uint8Array {
  const joined = new Uint8Array(parts.reduce((length, part) => length + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    joined.set(part, offset);
    offset += part.length;
  }
  return joined;
}

const word = new Uint8Array(8);
const wordView = new DataView(word.buffer);

function littleEndian(value: bigint, width: number): Uint8Array {
  wordView.setBigUint64(0, value, true);
  return word.slice(0, width);
}

function unsigned(width: number): Codec<number> {
  const bits = Math.min(8 * width, 53);
  return {
    read(json) {
      const fits = typeof json === "number" && Number.isInteger(json) && json >= 0 && json < 2 ** bits;
      ensure(fits, "Malformed", `expected a whole number below 2^${bits}`);
      return json;
    },
    bytes: (value) => littleEndian(BigInt(value), width),
    decode: (input) => input.number(width),
  };
}

export const u8 = unsigned(1);
export const u16 = unsigned(2);
export const u32 = unsigned(4);
export const u64 = unsigned(8);

export const money: Codec<string> = {
  read(json) {
    const fits = typeof json === "string" && /^(0|[1-9][0-9]{0,19})$/.test(json) && BigInt(json) < 2n ** 64n;
    ensure(fits, "Malformed", 'expected an amount below 2^64, such as "100"');
    return json;
  },
  bytes: (value) => littleEndian(BigInt(value), 8),
  decode: (input) => String(bytesToNumberLE(input.take(8))),
};

/** A `u64` that people choose, and may set to the highest. From 2^53 on it is kept as a decimal string. */
export const wideU64: Codec<number | string> = {
  read: (json) => (typeof json === "string" && Number(json) >= 2 ** 53 ? money.read(json) : u64.read(json)),
  bytes: (value) => littleEndian(BigInt(value), 8),
  decode(input) {
    const value = bytesToNumberLE(input.take(8));
    return value < 2n ** 53n ? Number(value) : String(value);
  },
};

export const bool: Codec<boolean> = {
  read(json) {
    ensure(typeof json === "boolean", "Malformed", "expected true or false");
    return json;
  },
  bytes: (value) => Uint8Array.of(Number(value)),
};

const counted = (bytes: Uint8Array) => join([u32.bytes(bytes.length), bytes]);

export const string: Codec<string> = {
  read(json) {
    ensure(typeof json === "string", "Malformed", "expected a string");
    return json;
  },
  bytes: (value) => counted(utf8ToBytes(value)),
  decode: (input) => new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(input.take(input.number(4))),
};

function readHex(json: unknown, leastBytes: number, mostBytes: number): string {
  const [text, notHex] = [string.read(json), /[^0-9a-f]/];
  const isPlain = !notHex.test(text);
  const digits = isPlain ? text : text.replace(/^0x/, "").toLowerCase();
  const length = digits.length / 2;
  const fits =
    Number.isInteger(length) && length >= leastBytes && length <= mostBytes && (isPlain || !notHex.test(digits));
  ensure(fits, "Malformed", `expected ${leastBytes < mostBytes ? "at most " : ""}${mostBytes} bytes in hex`);
  return digits;
}

export function fixed(length: number): Codec<string> {
  return {
    read: (json) => readHex(json, length, length),
    bytes: hexToBytes,
    decode: (input) => bytesToHex(input.take(length)),
  };
}

export function bytes(mostBytes: number): Codec<string> {
  return {
    read: (json) => readHex(json, 0, mostBytes),
    bytes: (value) => counted(hexToBytes(value)),
    decode: (input) => bytesToHex(input.take(input.number(4))),
  };
}

/** A list whose items are left for later, for a stranger's may be too many to read in one go. */
export function items(json: unknown): unknown[] {
  ensure(Array.isArray(json), "Malformed", "expected an array");
  return json;
}

export function list<T>(item: Codec<T>, most = Infinity): Codec<T[]> {
  return {
    read(json) {
      ensure(items(json).length <= most, "Malformed", `expected at most ${most} items`);
      return Array.from(items(json), (each) => item.read(each));
    },
    bytes: (items) => join([u32.bytes(items.length), ...items.map((each) => item.bytes(each))]),
    decode(input) {
      // One at a time, for the count may be far more than the bytes hold.
      const decoded: unknown[] = [];
      for (let count = input.number(4); count > 0; count--) decoded.push(item.decode!(input));
      return decoded;
    },
  };
}

export function pair<T>(item: Codec<T>): Codec<[T, T]> {
  return {
    read(json) {
      ensure(Array.isArray(json) && json.length === 2, "Malformed", "expected an array of two");
      return [item.read(json[0]), item.read(json[1])];
    },
    bytes: (items) => join(items.map((each) => item.bytes(each))),
  };
}

export function option<T>(item: Codec<T>): Codec<T | null> {
  return {
    read: (json) => (json === null || json === undefined ? null : item.read(json)),
    bytes: (value) => (value === null ? Uint8Array.of(0) : join([Uint8Array.of(1), item.bytes(value)])),
    decode(input) {
      const tag = input.number(1);
      ensure(tag <= 1, "Malformed", "expected 0 or 1");
      return tag ? item.decode!(input) : null;
    },
  };
}

/** For a caller's argument that may be left out. It is no part of any format, so it has no bytes. */
export function optional<T>(item: Pick<Codec<T>, "read">): Codec<T | undefined> {
  return { read: (given) => (given === undefined ? undefined : item.read(given)), bytes: () => new Uint8Array() };
}

export function readObject(json: unknown): Record<string, unknown> {
  ensure(typeof json === "object" && json !== null && !Array.isArray(json), "Malformed", "expected an object");
  return json as Record<string, unknown>;
}

function readField(object: Record<string, unknown>, name: string, codec: Codec<unknown>): unknown {
  try {
    return codec.read(object[name]);
  } catch (error) {
    (error as Error).message += `, in ${name}`;
    throw error;
  }
}

type Struct<F> = { [Name in keyof F]: Value<F[Name]> };

export function struct<F extends Fields>(fields: F): Codec<Struct<F>> {
  const entries = Object.entries(fields);
  return {
    read(json) {
      const [object, copy] = [readObject(json), {} as Record<string, unknown>];
      for (const [name, codec] of entries) copy[name] = readField(object, name, codec);
      return copy as Struct<F>;
    },
    bytes: (value) => join(entries.map(([name, codec]) => codec.bytes(value[name]))),
    decode: (input) => Object.fromEntries(entries.map(([name, codec]) => [name, codec.decode!(input)])),
  };
}

/** A struct that refuses unknown fields, lest a reader take an unsigned one for a signed one. */
export function closed<F extends Fields>(fields: F): Codec<Struct<F>> {
  const open = struct(fields);
  // The unknown name is not quoted, for a node may have chosen it.
  const refusal = `unknown field; expected only ${Object.keys(fields).join(", ")}`;
  return {
    read(json) {
      const isKnown = Object.keys(readObject(json)).every((name) => Object.hasOwn(fields, name));
      ensure(isKnown, "Malformed", refusal);
      return open.read(json);
    },
    bytes: open.bytes,
    decode: open.decode,
  };
}

type Choice<F> = { [Name in keyof F]: Record<Name, Value<F[Name]>> }[keyof F];

/** The tags follow the order of `cases`. */
export function choice<F extends Fields>(cases: F): Codec<Choice<F>> {
  const names = Object.keys(cases);
  function chosen(json: unknown) {
    const object = readObject(json);
    const [name = "", ...more] = Object.keys(object);
    ensure(names.includes(name) && !more.length, "Malformed", `expected exactly one of ${names.join(", ")}`);
    return { object, name, codec: cases[name]! };
  }
  return {
    read(json) {
      const { object, name, codec } = chosen(json);
      return { [name]: readField(object, name, codec) } as Choice<F>;
    },
    bytes(value) {
      const { object, name, codec } = chosen(value);
      return join([Uint8Array.of(names.indexOf(name)), codec.bytes(object[name])]);
    },
    decode(input) {
      const name = names[input.number(1)];
      ensure(name, "Malformed", `expected the tag of one of ${names.join(", ")}`);
      return { [name]: cases[name]!.decode!(input) };
    },
  };
}
