// Reads the body of an answer, which may be of any size, never end, or be made to fill the heap once it is parsed.

import { readObject } from "./codec.js";
import { unlessAborted } from "./deadline.js";
import { ensure, Invalid } from "./errors.js";

export type Json = Record<string, unknown>;

const MIB = 1 << 20;
/** The most bytes in a line of an answer, by the first pattern that its path and query match. */
const LIMITS: [route: RegExp, bytes: number][] = [
  [/^\/v1\/(barrier|watchlists|accounts\/\w+)(\?|$)/, MIB / 16],
  // The largest block, of 100,000 transfers, is about 39 MB. A change's proof may list a long stretch of headers.
  [/^\/v1\/(blocks\/\d+\?(?!transfers=false)|epochs)/, 48 * MIB],
  [/^\/v1\/(accounts|watchlists)\/\w+\/transfers/, 16 * MIB],
  // A status, or one proof. A page of 4,096 headers is 1.8 MB.
  [/^/, 4 * MIB],
];
export const MOST_ERROR_BYTES = MIB / 16;
/** A true answer of any size has more bytes than this for each value. One of `{}` takes twenty times its size in memory. */
const LEAST_BYTES_PER_VALUE = 20;
const [COMMA, BRACKET, BRACE] = [0x2c, 0x5b, 0x7b];

export const mostBytesAt = (path: string): number => LIMITS.find(([route]) => route.test(path))![1];

export const ensureFits = (fits: boolean): void => ensure(fits, "Malformed", "the answer is too long");

/** In Node.js 20 and 22, the read of a compressed body may neither end nor fail, even after an abort. */
export async function* chunks({ body }: Response, signal: AbortSignal): AsyncGenerator<Uint8Array> {
  const reader = body?.getReader();
  while (reader) {
    const { done, value } = await unlessAborted(reader.read(), signal);
    if (done) return;
    yield value;
  }
}

export async function* lines(
  body: AsyncIterable<Uint8Array>,
  most: number,
  onChunk: () => void,
): AsyncGenerator<string> {
  const decoder = new TextDecoder();
  let partial = "";
  for await (const chunk of body) {
    onChunk();
    const parts = decoder.decode(chunk, { stream: true }).split("\n");
    parts[0] = partial + parts[0];
    ensureFits(parts.every((part) => part.length <= most));
    partial = parts.pop()!;
    yield* parts;
  }
  if (partial) yield partial;
}

/** At least as many as the line has. */
function countValues(line: string): number {
  let count = 0;
  for (let at = 0; at < line.length; at++) {
    const code = line.charCodeAt(at);
    if (code === COMMA || code === BRACKET || code === BRACE) count++;
  }
  return count;
}

/** `most` is the limit of the line's route. */
export function parse(line: string, most: number): Json {
  const mostValues = most / LEAST_BYTES_PER_VALUE;
  ensureFits(line.length <= mostValues || countValues(line) <= mostValues);
  try {
    return readObject(JSON.parse(line));
  } catch {
    // The parser's own error quotes the text.
    throw new Invalid("Malformed", "the answer is not a JSON object");
  }
}
