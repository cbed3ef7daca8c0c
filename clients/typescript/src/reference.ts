// References as people write them.

import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { string } from "./codec.js";
import { attempt, ensure } from "./errors.js";
import { Reference } from "./formats.js";

const isPrintable = (text: string) => /^(?![\p{Grapheme_Extend} ])[\p{L}\p{M}\p{N}\p{P}\p{S} ]+(?<! )$/u.test(text);

/** The reference that holds `text`, of up to 16 bytes, padded with zero bytes. A UUID or 32 hex digits stand for themselves. */
export function referenceOf(text: string): string {
  const bytes = utf8ToBytes(string.read(text));
  if (bytes.length <= 16 && isPrintable(text)) return bytesToHex(bytes).padEnd(32, "0");
  const digits = text.replaceAll("-", "");
  const rule = "a reference is printable text of 1 to 16 bytes in UTF-8, a UUID, or 32 hex digits";
  ensure(/^[0-9a-f]{32}$/i.test(digits), "Malformed", rule);
  return digits.toLowerCase();
}

/** Some UUIDs of version 4 or 7 have only printable bytes, by chance. */
const isUuid = (hex: string) => /^.{12}[47].{3}[89ab].{11}(?!00)/.test(hex);

/**
 * For people: the inverse of `referenceOf`. What is not printable, or is a UUID, stays in hex. A stranger may have chosen it,
 * so escape it in a page. A program compares `reference` itself with `referenceOf(invoice)`.
 */
export function referenceText(reference: string): string {
  const hex = Reference.read(reference);
  const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
  const text = attempt(() => decoder.decode(hexToBytes(hex)).replace(/\0+$/, ""));
  return text && isPrintable(text) && !isUuid(hex) ? text : hex;
}
