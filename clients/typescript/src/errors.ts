/** The checks of docs/formats.md, and a few more for answers to the wrong question. */
export type Check =
  | "Malformed"
  | "BadGenesis"
  | "BadSignature"
  | "BrokenChain"
  | "NoConflict"
  | "NotIncluded"
  | "TooLittleStake"
  | "UnknownSigner"
  | "UnsafeAddress"
  | "WrongBlock"
  | "WrongCertificate"
  | "WrongPage"
  | "WrongSlot"
  | "WrongTransfer"
  | "ZeroAmount";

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

/** Proven from the blocks: the transfer never took effect, and never will. It is safe to sign another. */
export class Expired extends Error {
  override name = "Expired";
  constructor(readonly id: string) {
    super(`transfer ${id} expired without taking effect; sign a new one`);
  }
}

/** A validator's word, with no proof. `code` is one of the API's error codes, or a status such as `pending`. */
export class Problem extends Error {
  override name = "Problem";
  constructor(
    readonly code: string,
    readonly retryAfterMs = 0,
  ) {
    super(`says "${code}", with no proof`);
  }
}

/** Nobody gave a good answer. A submitted transfer **may still take effect**: submit the same one again. */
export class Unanswered extends Error {
  override name = "Unanswered";
  /** `failures` has the last that was heard from each validator, by URL. */
  constructor(readonly failures: ReadonlyMap<string, Error>) {
    const lines = [...failures].map(([api, failure]) => `\n  ${api}: ${failure.message}`);
    super(`no validator gave a good answer; ask again, and sign no replacement yet${lines.join("")}`);
  }

  /** Whether some validator answered with this code, such as `insufficient_funds`. */
  heard(code: string): boolean {
    return [...this.failures.values()].some((failure) => failure instanceof Problem && failure.code === code);
  }
}
