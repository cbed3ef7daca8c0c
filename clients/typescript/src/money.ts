// The rules of money that a genesis or a proposal sets, and amounts as people type and read them.

import { money } from "./codec.js";
import { hasSmallOrder } from "./crypto.js";
import { ensure, type Check } from "./errors.js";
import type { Address, Currency, Parameter } from "./formats.js";
import { Amount } from "./signing.js";

/** The rules of one epoch. Amounts are decimal strings. */
export type Money = Readonly<{
  fee: string;
  fee_account?: Address;
  max_fee?: string;
  issuer?: Address;
  former_issuers: readonly Address[];
  max_supply?: string;
  least_balance: string;
  max_accounts?: number;
  currency?: Currency;
  guardian?: Address;
}>;

/** The rules after `settings`, which are not judged. */
export function moneyAfter(present: Money, settings: Parameter[]): Money {
  let next = present;
  for (const setting of settings) {
    if ("slot_ms" in setting) continue;
    if ("protocol" in setting || "block_transfers" in setting || "proofs" in setting || "extension" in setting)
      continue;
    if ("issuer" in setting) {
      const former_issuers = next.former_issuers.concat(next.issuer ?? []);
      next = { ...next, issuer: setting.issuer.address, former_issuers };
    } else next = { ...next, ...setting };
  }
  return next;
}

/** It holds under any protocol, for amounts are shown by it. */
export function checkCurrency(present: Money, settings: Parameter[], check: Check): void {
  ensure(!present.currency || !settings.some((it) => "currency" in it), check, "currency is set for good");
}

/** `protocol` is that of the genesis, or of the epoch that the proposal ends. */
export function checkGuardianAllowed(protocol: number, settings: Parameter[], check: Check): void {
  ensure(protocol >= 3 || !settings.some((it) => "guardian" in it), check, "a guardian needs protocol 3");
}

/** Judges the other `settings`, all but their consents. */
export function checkMoney(present: Money, settings: Parameter[], check: Check): void {
  const rule = (holds: unknown, detail: string) => ensure(holds, check, detail);
  rule(!present.max_fee || !settings.some((it) => "max_fee" in it), "max_fee is set for good");
  const next = moneyAfter(present, settings);
  const { fee, fee_account, max_fee = "0", issuer, max_supply, max_accounts } = next;
  const least = BigInt(next.least_balance);
  rule(least >= 1n && least <= BigInt(present.least_balance), "least_balance must be at least 1, and cannot rise");
  const needsCap = issuer || settings.some((it) => "least_balance" in it);
  rule(
    max_accounts === undefined ? !needsCap : max_accounts >= 1 && max_accounts <= 2 ** 30,
    "max_accounts must be from 1 to 2^30",
  );
  rule(
    BigInt(fee) <= BigInt(max_fee) && (fee === "0" || fee_account),
    "a fee needs a fee_account, and a max_fee that covers it",
  );
  rule(!issuer || (max_supply && issuer !== fee_account), "an issuer needs a max_supply, and is not the fee_account");
  if (next.guardian) {
    rule(!hasSmallOrder(next.guardian), "anyone could sign for the address of the guardian");
    rule(
      ![issuer, ...next.former_issuers].includes(next.guardian),
      "the guardian cannot be the issuer, or a former one",
    );
  }
  for (const address of [issuer ?? [], fee_account ?? []].flat()) {
    rule(!hasSmallOrder(address), "anyone could sign for the address of the issuer or the fee_account");
    rule(!next.former_issuers.includes(address), "a former issuer cannot be the issuer or the fee_account");
  }
}

/** Such as `12.50 USD` for 1,250 units, or `1250` with no currency. */
export function formatAmount(units: bigint | string, currency?: Currency): string {
  const digits = Amount.read(units);
  if (!currency) return digits;
  const padded = digits.padStart(currency.decimals + 1, "0");
  const point = padded.length - currency.decimals;
  return `${padded.slice(0, point)}${currency.decimals ? "." : ""}${padded.slice(point)} ${currency.code}`;
}

/** Reads `1250` as so many units, and `12.50 USD` by the `currency`. A bare `12.50` could mean either, so it is refused. */
export function parseAmount(text: string, currency?: Currency): bigint {
  const typed = typeof text === "string" ? text : Amount.read(text);
  const [, whole, fraction, code] = /^([0-9]+)(?:(?:\.([0-9]+))?\s*([a-z][a-z0-9]*))?$/i.exec(typed) ?? [];
  const zeros = "0".repeat(code ? (currency?.decimals ?? 0) : 0);
  const fits = whole && (!code || code.toUpperCase() === currency?.code) && (fraction ?? zeros).length === zeros.length;
  ensure(
    fits,
    "Malformed",
    `expected a whole number of the smallest unit, or a sum such as ${formatAmount(1250n, currency)}`,
  );
  return BigInt(money.read(String(BigInt(whole + (fraction ?? zeros)))));
}
