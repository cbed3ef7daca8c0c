// Fetches a certified snapshot, as the bytes of its file.

import { head, MOST_BUNDLE_BYTES, openBundle, part } from "./books.js";
import type { Chain } from "./chain.js";
import { Deadline } from "./deadline.js";
import { ensure } from "./errors.js";
import type { Validators } from "./failover.js";
import type { SnapshotCertificate } from "./formats.js";
import type { Api } from "./http.js";
import { bundleCount } from "./merkle.js";
import { inTurns } from "./steps.js";

/** A node gives one address no more. They fill a round trip of 200 ms at 14 MB/s. */
const BUNDLES_AT_ONCE = 4;

export interface SnapshotOptions {
  /** Take the latest snapshot that has reached this height, and do not wait for the next. */
  minHeight?: number;
  /** Is told how many of how many parts have come. */
  onProgress?: (done: number, count: number) => void;
}

export async function* download(
  chain: Chain,
  validators: Validators,
  certificate: SnapshotCertificate,
  { onProgress }: SnapshotOptions,
  signal?: AbortSignal,
): AsyncGenerator<Uint8Array, void> {
  const [{ manifest }, call] = [certificate, new Deadline(Infinity, signal)];
  const fetch = (index: number) => {
    const question = async (api: Api) => {
      const bytes = await api.bytes(`/v1/snapshots/${manifest.header.height}/${index}`, MOST_BUNDLE_BYTES);
      const pages = await inTurns(openBundle(manifest, index, bytes), api.signal);
      ensure(pages, "WrongPage", "these are not the snapshot's pages");
      return part(index, bytes);
    };
    // A node keeps this snapshot beyond later ones only if it has been asked for it, so each is asked first once.
    const nodes = index < validators.count ? validators.fork(validators.urls[index]) : validators;
    const fetched = nodes.ask(question, call.signal);
    // It may fail before its turn, or never get one.
    fetched.catch(() => {});
    return fetched;
  };
  try {
    yield head(chain, certificate);
    const [count, coming] = [bundleCount(manifest), [] as Promise<Uint8Array>[]];
    for (let done = 0; done < count; done++) {
      while (coming.length < Math.min(BUNDLES_AT_ONCE, count - done)) coming.push(fetch(done + coming.length));
      yield await coming.shift()!;
      onProgress?.(done + 1, count);
    }
  } finally {
    call.abort();
  }
}
