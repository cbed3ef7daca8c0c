// Remembers what a costly function has lately given.

/** `compute`, with at least its last `count` results kept, and at most twice as many. What it throws is not kept. */
export function remembering<T>(count: number, compute: (key: string) => T): (key: string) => T {
  let [newer, older] = [new Map<string, T>(), new Map<string, T>()];
  return (key) => {
    if (newer.has(key)) return newer.get(key)!;
    const value = older.has(key) ? older.get(key)! : compute(key);
    if (newer.size === count) [newer, older] = [new Map(), newer];
    newer.set(key, value);
    return value;
  };
}

/** Addresses are kept for as many transfers as `submitMany` has in flight. */
export const RECENT_ADDRESSES = 8_192;
