// Assertions that work in a browser too.

import { Invalid } from "../src/index.js";

/** Named checks, to be run in order. */
export type Suite = Record<string, () => unknown>;

const sorted = (_: string, value: unknown) => {
  if (typeof value === "bigint") return `${value}n`;
  return value?.constructor === Object
    ? Object.fromEntries(Object.entries(value).sort(([a], [b]) => a.localeCompare(b)))
    : value;
};

export function equal(found: unknown, expected: unknown, what = ""): void {
  const [left, right] = [JSON.stringify(found, sorted), JSON.stringify(expected, sorted)];
  if (left !== right) throw new Error(`${what}: found ${left}, expected ${right}`);
}

/** The failed check of an `Invalid`, or else the error's name. */
export const nameOf = (error: unknown) => (error instanceof Invalid ? error.check : (error as Error).name);

export async function fails(work: () => unknown, name: string, what = ""): Promise<unknown> {
  try {
    await work();
  } catch (error) {
    equal(nameOf(error), name, `${what} (${error})`);
    return error;
  }
  throw new Error(`${what}: succeeded, expected ${name}`);
}

/** Holds `verify` to a list of test vectors. */
export async function cases(list: any[], verify: (input: any) => unknown): Promise<void> {
  equal(list.length > 0, true, "there are cases");
  for (const { name, input, valid, result, error } of list) {
    if (valid) equal(verify(input) ?? null, result ?? null, name);
    else await fails(() => verify(input), error, name);
  }
}
