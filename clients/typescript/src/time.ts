import { BlockTime } from "./formats.js";

export interface TimeBounds {
  earliest_ms: number;
  latest_ms: number;
}

/**
 * Both ends of a block's date, from its header's `time`. They differ while the chain's time and its leaders' clocks
 * disagree, as after a stall: then show both.
 */
export function timeBounds(time: BlockTime): TimeBounds {
  const { unix_ms, leader_ms, leap_ms, leap_support } = BlockTime.read(time);
  const readings = [unix_ms, leader_ms, ...(leap_support > 0 ? [leap_ms] : [])];
  return { earliest_ms: Math.min(...readings), latest_ms: Math.max(...readings) };
}
