// What a client is made with. A mistake here is the program's, so it is a `TypeError`.

export interface Options {
  /**
   * How long a validator may be silent before the next is asked too. Three slots by default, and for a transfer up to a quarter less.
   * A node has three times as long to tell of a change of committee, so a shorter patience helps retired keys.
   */
  patienceMs?: number;
  /** How long a call may take. By default 300 slots and at least two minutes, in which a transfer normally is final or expires. */
  timeoutMs?: number;
  // Off by default. It brings a proven no in about 5 s, where that takes a minute. It is off because a good payment that is
  // held up so long expires too: none of 713 did beside liars, but 8 of 99 on an overloaded chain. Turn it on where a payer is
  // waiting. See journal/till.md.
  /**
   * For a till, where a payer waits for a yes or a no. `sign` gives a transfer about five seconds, and `submit` does not
   * stop at a refusal: it goes on to a receipt or to `Expired`. A payment that is held up for that long must be made again.
   */
  till?: boolean;
  /** Hears of each failure that is passed over. An `Invalid` means that the validator lied. */
  onFailure?: (api: string, failure: Error) => void;
  /** The hash of an epoch that has begun. Keys that were retired by then can forge no later height. */
  trustedHash?: string;
  /** Called once a later epoch has begun, and no node has shown a rival. Keep both, for `readEpochs` and `trustedHash` at the next start. */
  onEpoch?: (epochsFile: Uint8Array, hash: string) => void;
  /** Called when two changes to one epoch are proven, with the epochs file of each. Keep them in place of the above. */
  onRival?: (epochsFiles: Uint8Array[]) => void;
}

type Rule = [expected: string, holds: (value: unknown) => boolean];

const DURATION: Rule = ["a number of milliseconds above 0", (value) => typeof value === "number" && value > 0];
const FUNCTION: Rule = ["a function", (value) => typeof value === "function"];
const RULES = new Map<string, Rule>([
  ["patienceMs", DURATION],
  ["timeoutMs", DURATION],
  ["till", ["true or false", (value) => typeof value === "boolean"]],
  ["onFailure", FUNCTION],
  ["trustedHash", ["a string", (value) => typeof value === "string"]],
  ["onEpoch", FUNCTION],
  ["onRival", FUNCTION],
]);

function demand(holds: unknown, message: string): asserts holds {
  if (!holds) throw new TypeError(message);
}

export function checkOptions(options: Options): Options {
  demand(typeof options === "object" && options !== null, "the options must be an object");
  for (const name of Object.keys(options)) demand(RULES.has(name), `there is no option ${JSON.stringify(name)}`);
  for (const [name, [expected, holds]] of RULES) {
    const value = options[name as keyof Options];
    demand(value === undefined || holds(value), `${name} must be ${expected}`);
  }
  return options;
}

/** No error quotes a URL, which may hold a password. */
export function readUrls(apis: string[]): string[] {
  demand(Array.isArray(apis) && apis.length, "give an array with the URL of at least one node");
  return Array.from(apis, (api, index) => {
    const url = URL.canParse(api) ? new URL(api) : undefined;
    demand(url && /^https?:$/.test(url.protocol), `the node at index ${index} needs an http:// or https:// URL`);
    demand(!/[?#]/.test(url.href), `the URL at index ${index} must have no query or fragment`);
    return url.href.replace(/\/$/, "");
  });
}

export function checkSignal(signal?: AbortSignal): void {
  const fits = signal === undefined || signal === null || typeof signal.throwIfAborted === "function";
  demand(fits, "expected an AbortSignal, such as controller.signal");
}
