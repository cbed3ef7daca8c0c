// Which versions of the protocol this client can follow. It checks only proofs, so it follows a later protocol too, if
// whoever sets that says that its proofs are still those of one that is known here.

import { ensure, type Check } from "./errors.js";
import type { Parameter } from "./formats.js";

/** The latest protocol whose rules are known here. */
export const PROTOCOL = 3;

/** Whether the settings of an epoch of this `protocol` can be judged here. Those of a later one are left to its voters. */
export const isKnown = (protocol: number): boolean => protocol <= PROTOCOL;

/** Whether a change that is announced under this `protocol` has a root of history. */
export const commitsToHistory = (protocol: number): boolean => protocol >= 3;

/** A proposal may set each name once. */
export const nameOf = (setting: Parameter): string =>
  "extension" in setting ? `extension ${JSON.stringify(setting.extension.name)}` : Object.keys(setting)[0]!;

/** The oldest protocol that a reader must know, to follow `settings` from protocol `present` to `coming`. */
export function neededFor(settings: Parameter[], present: number, coming: number): number {
  return settings.flatMap((it) => ("proofs" in it ? it.proofs : []))[0] ?? (coming > present ? coming : 0);
}

export function checkParametersExist(settings: Parameter[], protocol: number, check: Check): void {
  const isLater = settings.some((it) => "proofs" in it || "extension" in it);
  ensure(!isLater || !isKnown(protocol), check, `protocol ${protocol} has neither proofs nor extensions to set`);
}
