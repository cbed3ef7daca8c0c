// Cuts a stream of transfers into batches. A signed transfer is running out of time, so none waits here for long.

import type { Outcome } from "./batch.js";
import { copyTransfer } from "./chain.js";
import { sleep, unlessAborted } from "./deadline.js";
import { attempt } from "./errors.js";
import type { Transfer } from "./formats.js";

/** A browser sends all of a request before it reads, and the answers to so many wait in the sockets' buffers. */
const BATCH_TRANSFERS = 1_000;
/** Of a browser's six connections to a host, this leaves two, or one while a late transfer has a batch of its own. */
const BATCHES_IN_FLIGHT = 4;
/** A source that signs slowly, and never yields, holds back what it has given for only so long. */
const GATHERING_MS = 500;

/** A malformed one is refused later, in its turn. */
const copyOf = (transfer: Transfer): Transfer =>
  attempt(() => copyTransfer(transfer)) ?? attempt(() => structuredClone(transfer)) ?? ({} as Transfer);

/**
 * Gives `settle` the transfers in batches, a few at once, and reads more only as there is room.
 * It gets copies, for a source may fill one object again. None waits here for over a quarter of `lifeMs`.
 */
export async function* inBatches(
  transfers: Iterable<Transfer> | AsyncIterable<Transfer>,
  mostInFlight: () => number,
  settle: (batch: Transfer[]) => Promise<Outcome[]>,
  signal: AbortSignal,
  lifeMs = Infinity,
): AsyncGenerator<Outcome, void> {
  const gatheringMs = Math.min(GATHERING_MS, lifeMs / 4);
  // A batch waits so long for more, for each that is in flight. So a steady source does not use up the room on tiny ones.
  const lingerMs = gatheringMs / (BATCHES_IN_FLIGHT - 1);
  const source = (async function* () {
    yield* transfers;
  })();
  const running: Promise<Outcome[]>[] = [];
  let [next, isOver, failure] = [undefined as Promise<IteratorResult<Transfer>> | undefined, false, [] as unknown[]];
  let [onRoom, onBatch] = [() => {}, () => {}];
  const pull = () => (next ??= source.next().catch((error) => (failure.push(error), { done: true, value: undefined })));
  /** Sends what the source gives before the batch must leave. */
  const sendReady = async (most: number) => {
    let timer: ReturnType<typeof setTimeout> | undefined;
    const due = new Promise<undefined>(
      (resolve) => (timer = setTimeout(resolve, lingerMs * running.length, undefined)),
    );
    const [batch, pause] = [[] as Transfer[], sleep(0)];
    const end = performance.now() + gatheringMs;
    let item: IteratorResult<Transfer> | undefined;
    do {
      item = await Promise.race([pull(), due]);
      if (!item || item.done) break;
      batch.push(copyOf(item.value));
      next = undefined;
    } while (batch.length < most && performance.now() < end && !signal.aborted);
    clearTimeout(timer);
    const settled = settle(batch);
    // It is awaited in its turn.
    settled.catch(() => {});
    running.push(settled);
    isOver = item?.done === true;
    onBatch();
    await pause;
  };
  // It goes on while the caller is busy with an outcome.
  const read = async () => {
    while (!isOver && !signal.aborted) {
      const hasRoom = () => running.length < BATCHES_IN_FLIGHT;
      // What the source has begun to sign is sent even if the room has gone since.
      if (hasRoom() || next) {
        await pull();
        const most = Math.min(BATCH_TRANSFERS, mostInFlight() / BATCHES_IN_FLIGHT);
        if (!signal.aborted) await sendReady(hasRoom() ? most : 1);
      } else await new Promise<void>((resolve) => (onRoom = resolve));
    }
  };
  void read();
  try {
    while (!isOver || running.length) {
      const outcomes = await unlessAborted<Outcome[] | void>(
        running[0] ?? new Promise<void>((resolve) => (onBatch = resolve)),
        signal,
      );
      if (!outcomes) continue;
      void running.shift();
      onRoom();
      yield* outcomes;
    }
  } finally {
    // The caller has left, and could not catch this.
    source.return().catch(() => {});
  }
  // What the source gave before it failed has had its outcomes.
  if (failure.length) throw failure[0];
}
