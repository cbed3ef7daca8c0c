// A request for a payment, and its URI. It has all of a payment but the sender, so one account makes only one transfer of it.

import { Address } from "./address.js";
import { checkChain, type Chain } from "./chain.js";
import { string } from "./codec.js";
import { ensure } from "./errors.js";
import { NONCES, type Payment } from "./formats.js";
import { verifyReceipt } from "./verify.js";

export interface PaymentRequest extends Omit<Payment, "sender"> {
  /** The id of the chain on which it is to be paid. */
  chain: string;
}

const SCHEME = "tidewater:";
const isBelow = (text: string, bits: bigint) => /^[1-9][0-9]{0,19}$/.test(text) && BigInt(text) < 2n ** bits;

/** In the order in which they are written. The last has a fixed length, so that no part of a request is one too. */
const FIELDS = {
  amount: (text: string) => isBelow(text, 64n),
  expires: (text: string) => isBelow(text, 53n),
  nonce: (text: string) => text === "0" || (isBelow(text, 53n) && Number(text) < NONCES),
  reference: (text: string) => /^[0-9a-f]{32}$/.test(text),
  chain: (text: string) => /^[0-9a-f]{64}$/.test(text),
};
type Field = keyof typeof FIELDS;

const needs = (name: string) =>
  `the request needs one good \`${name}\`; scan it again, or copy it whole, in quotation marks`;

/** What a request asks for, to show to the payer. If it is damaged, this throws `Invalid`. */
export function readRequest(uri: string): PaymentRequest {
  const [, receiver, query] = /^tidewater:([^?]*)\??(.*)$/is.exec(string.read(uri)) ?? [];
  ensure(receiver !== undefined, "Malformed", `this is not a payment request, which begins with ${SCHEME}`);
  const [address, values] = [Address.read(receiver), new Map<string, string>()];
  for (const pair of query ? query.split("&") : []) {
    const [name = "", ...value] = pair.split("=");
    const unknown = "the request has a field that is unknown here; scan it again, or upgrade";
    ensure(Object.hasOwn(FIELDS, name), "Malformed", unknown);
    ensure(!values.has(name), "Malformed", needs(name));
    values.set(name, value.join("="));
  }
  function field(name: Field): string {
    ensure(FIELDS[name](values.get(name) ?? ""), "Malformed", needs(name));
    return values.get(name)!;
  }
  const [amount, expires] = [field("amount"), Number(field("expires"))];
  const nonce = values.has("nonce") && { nonce: Number(field("nonce")) };
  ensure(!nonce || expires < 2 ** 36, "Malformed", needs("nonce"));
  return { receiver: address, amount, expires, ...nonce, reference: field("reference"), chain: field("chain") };
}

export function writeRequest(request: PaymentRequest): string {
  const pairs = (Object.keys(FIELDS) as Field[]).flatMap((name) =>
    request[name] === undefined ? [] : `${name}=${request[name]}`,
  );
  return `${SCHEME}${request.receiver}?${pairs.join("&")}`;
}

/** What is signed to pay a request on `chain`. */
export function termsOf(chain: Chain, uri: string): Omit<Payment, "sender"> {
  const { chain: id, ...terms } = readRequest(uri);
  ensure(id === chain.id, "OtherChain", `the request is for another chain, ${id}, whose money is not this one's`);
  return terms;
}

/**
 * Whether the JSON of a `receipt` is of this very request. Anyone may have paid, but not for an earlier request with these
 * terms. It checks the receipt first, and throws as `verifyReceipt` does.
 */
export function isPaidBy(chain: Chain, uri: string, receipt: unknown): boolean {
  const [{ chain: id, ...terms }, { payment }] = [readRequest(uri), verifyReceipt(checkChain(chain), receipt).transfer];
  return id === chain.id && chain.transferId({ ...terms, sender: payment.sender }) === chain.transferId(payment);
}
