import type { Receipt } from "./formats.js";

/** The checks of docs/reference/formats.md, and a few more for answers to the wrong question. */
export type Check =
  | "Malformed"
  | "BadGenesis"
  | "BadSignature"
  | "BeyondTip"
  | "BrokenChain"
  | "NoConflict"
  | "NotIncluded"
  | "TooLittleStake"
  | "TooManyEqual"
  | "UnknownSigner"
  | "UnsafeAddress"
  | "WrongBlock"
  | "WrongCertificate"
  | "WrongPage"
  | "WrongSlot"
  | "WrongTransfer"
  | "ZeroAmount"
  | EpochCheck;

type EpochCheck =
  // Of any proof. `UnknownEpoch` is no sign of forgery: add the later epochs, and try again.
  | "UnknownEpoch"
  | "WrongEpoch"
  | "NotInHistory"
  // Survivors have taken the chain over by hand, and only a trusted hash can prove that.
  | "Succession"
  // Only retired keys vouch for it, so it may be forged or true. `Client.renew` finds out.
  | "Untied"
  // Of an epochs file, or a snapshot's.
  | "Cut"
  | "Damaged"
  | "NotOne"
  | "OtherChain"
  | "Untrusted"
  // Of an epoch change, and of its proposal.
  | "BadApprovals"
  | "BlockLimit"
  | "FixedSlot"
  | "SlotTime"
  | "Conflict"
  | "Expired"
  | "FarExpiry"
  | "FewComing"
  | "FewPresent"
  | "Gap"
  | "Members"
  | "Money"
  | "NewProtocol"
  | "OldProtocol"
  | "Rival"
  | "Size"
  | "Stake"
  | "UnknownMember"
  | "UnknownParameter"
  | "UsedKey";

/** A value failed a check. It proves nothing. */
export class Invalid extends Error {
  override name = "Invalid";
  constructor(
    readonly check: Check,
    detail: string,
  ) {
    super(`${check}: ${detail}`);
  }
}

export function ensure(holds: unknown, check: Check, detail: string): asserts holds {
  if (!holds) throw new Invalid(check, detail);
}

/** For a library that throws where a plain "no" is called for. */
export function attempt<T>(work: () => T): T | undefined {
  try {
    return work();
  } catch {
    return undefined;
  }
}

/** Why a node may decline a valid transfer, in this library's own words. */
const REASONS = {
  insufficient_funds: "the sender lacks the funds",
  below_least_balance: "it would leave the sender or the receiver with less than the least balance",
  too_many_accounts: "the chain has no room for another account",
  above_max_supply: "it would mint beyond the most supply",
  former_issuer: "a former issuer can neither pay nor be paid",
  issuer_to_itself: "the issuer cannot pay itself",
  sender_frozen: "the guardian has frozen the sender",
  receiver_frozen: "the guardian has frozen the receiver",
  not_guardian: "only the guardian can freeze and thaw",
  frozen_since: "the account has been frozen since this thaw was signed",
  too_many_frozen: "too many accounts are frozen",
  too_early: "its last height is too far ahead",
};
export type Reason = keyof typeof REASONS;
export const DECLINES = Object.keys(REASONS) as Reason[];

/** The API's error codes. */
export const CODES = new Set([
  ...DECLINES,
  ...["malformed", "too_large", "bad_signature", "expired", "zero_amount", "unsafe_receiver", "bad_proposal"],
  ...["busy", "catching_up", "banned", "unavailable", "not_found", "method_not_allowed", "expiry_needed", "other"],
]);

/** Proven from the blocks: the transfer never took effect, and never will. It is safe to sign another. */
export class Expired extends Error {
  override name = "Expired";
  /** `reason` is the last refusal that a node gave, if any did. It is likely, but has no proof. */
  constructor(
    readonly id: string,
    readonly reason?: Reason,
  ) {
    const advice = reason ? `a node declined it, and said with no proof that ${REASONS[reason]}` : "sign a new one";
    super(`transfer ${id} expired without taking effect; ${advice}`);
  }
}

/**
 * Proven by `receipt`: an equal payment with another signature took effect, so this transfer never will. Unless you have
 * signed one payment twice, that is another run's, and yours is unpaid.
 */
export class Duplicate extends Error {
  override name = "Duplicate";
  constructor(readonly receipt: Receipt) {
    super(
      "an equal payment with another signature took effect, so this one never will; if both are due, sign a new one",
    );
  }
}

/** A validator's word, with no proof. `code` is one of the API's error codes, or a status such as `pending`. */
export class Problem extends Error {
  override name = "Problem";
  constructor(
    readonly code: string,
    readonly retryAfterMs = 0,
    /** What the code means here, in this library's own words. */
    readonly meaning?: string,
  ) {
    super(meaning ?? `says "${code}", with no proof`);
  }
}

export const hasCode = (failure: unknown, codes: string[]): boolean =>
  failure instanceof Problem && codes.includes(failure.code);

/** A part of a host's name that looks random: 16 letters and digits in a row, or a UUID. */
const mayBeKey = (label: string): boolean =>
  /^[0-9a-f-]{36}$/.test(label) || label.split(/[-_]/).some((word) => word.length >= 16 && /\d/.test(word));

/** Without its password, and without its path or any part of its host that may hold a token. */
function shown(api: string): string {
  const url = new URL(api);
  const origin = url.origin.replace(/[\w-]+/g, (label) => (mayBeKey(label) ? "..." : label));
  return url.pathname === "/" ? origin : `${origin}/...`;
}

/** Nobody gave a good answer. A submitted transfer **may still take effect**: submit the same one again. */
export class Unanswered extends Error {
  override name = "Unanswered";
  readonly #failures: ReadonlyMap<string, Error>;

  constructor(failures: ReadonlyMap<string, Error>) {
    const lines = [...failures].map(([api, failure]) => `\n  ${shown(api)}: ${failure.message}`);
    super(`no validator gave a good answer; ask again, and sign no replacement yet${lines.join("")}`);
    this.#failures = failures;
  }

  /** The last that was heard from each validator, by URL. A log of the error leaves it out, for a URL may be secret. */
  get failures(): ReadonlyMap<string, Error> {
    return this.#failures;
  }

  /** Whether some validator answered with this code, such as `insufficient_funds`. */
  heard(code: string): boolean {
    return [...this.#failures.values()].some((failure) => hasCode(failure, [code]));
  }
}
