// What is counted in blocks, and keeps its length in time when the slot's time changes.

import type { Chain, Epoch } from "./chain.js";
import type { Genesis } from "./formats.js";

const ACTIVATION_DELAY_WINDOWS = 4;
const roundUp = (blocks: number, step: number) => Math.ceil(blocks / step) * step;

/** The blocks of `slotMs` that last as long as the genesis's replay window. */
export const windowFor = ({ parameters }: Genesis, slotMs: number): number =>
  Math.floor((parameters.replay_window * parameters.slot_ms) / slotMs);

/** Whether a proposal may set this slot's time. */
export function allowsSlot({ parameters: { slot_ms, replay_window } }: Genesis, slotMs: number): boolean {
  const windowMs = replay_window * slot_ms;
  return slotMs >= Math.max(50, slot_ms / 4, windowMs / 4096) && slotMs <= Math.min(60_000, slot_ms * 4, windowMs / 4);
}

/** What stands for a slot in a wait that a shorter slot must not shorten: usually 400 ms, and never less than the slot. */
export function beatMs({ genesis: { protocol, parameters } }: Chain, epoch: Epoch): number {
  const byWindow = protocol >= 3 ? Math.floor((parameters.replay_window * parameters.slot_ms) / 256) : 0;
  return Math.max(Math.min(byWindow, 400), parameters.slot_ms, epoch.parameters.slot_ms);
}

/** The height of the boundary block that a reconfiguration block of `epoch` at `height` fixes. */
export function boundaryAfter(chain: Chain, epoch: Epoch, height: number): number {
  const { slot_ms, replay_window } = epoch.parameters;
  const volume = Math.min(Math.max(Math.floor(chain.genesis.parameters.replay_window / 4), 1), 64);
  const wanted = Math.min(2 * Math.floor(replay_window / 4), (128 * beatMs(chain, epoch)) / slot_ms);
  const interval = Math.max(Math.floor(wanted / volume) * volume, roundUp(4, volume));
  return roundUp(height, interval) + roundUp(ACTIVATION_DELAY_WINDOWS * replay_window, interval);
}

/** The heights from `low` to `high` of each epoch that has any, with its parameters. */
function stretches({ epochs }: Chain, low: number, high: number) {
  return epochs
    .map(({ firstHeight, parameters }, number) => ({
      first: Math.max(low, firstHeight),
      last: Math.min(high, (epochs[number + 1]?.firstHeight ?? Infinity) - 1),
      ...parameters,
    }))
    .filter(({ first, last }) => first <= last);
}

/** The highest `expires` that the block at `height` may hold. When the replay window shrinks, it stands still for a while. */
export const lastExpiry = (chain: Chain, height: number): number =>
  stretches(chain, 0, height).reduce((most, it) => Math.max(most, it.last + it.replay_window - 1), 0);

/** The height of the lowest block that could hold a transfer whose last height is `expires`. */
export function firstHeightFor(chain: Chain, expires: number): number {
  const { first, replay_window } = stretches(chain, 0, expires).find((it) => expires - it.last < it.replay_window)!;
  return Math.max(1, first, expires - replay_window + 1);
}

/** The most blocks that can follow the one at `height` within `ms`, with a fraction. */
export function blocksIn(chain: Chain, height: number, ms: number): number {
  let blocks = 0;
  for (const { first, last, slot_ms } of stretches(chain, height + 1, Infinity)) {
    if (ms / slot_ms <= last - first + 1) return blocks + ms / slot_ms;
    [blocks, ms] = [blocks + last - first + 1, ms - (last - first + 1) * slot_ms];
  }
  return blocks;
}

/** The least time that the blocks above `from` take, up to the one at `to`. */
export const msBetween = (chain: Chain, from: number, to: number): number =>
  stretches(chain, from + 1, to).reduce((ms, it) => ms + (it.last - it.first + 1) * it.slot_ms, 0);
