// Draws the history: the slots going by, the time to finality, and the transfers.

import { KEPT_SLOTS, STATES } from "./history.js";
import { byId, count, element, fill, number, write } from "./page.js";

const WINDOW_SLOTS = 4;
const COLUMN_PIXELS = 22;
const CHART_SLOTS = 75;

export function showHistory(history, nowMs) {
  const columns = Math.min(Math.floor(byId("slots").clientWidth / COLUMN_PIXELS), KEPT_SLOTS / WINDOW_SLOTS);
  const length = columns * WINDOW_SLOTS;
  showSlots(history.upTo(Math.max(length, Math.ceil(history.newest / WINDOW_SLOTS) * WINDOW_SLOTS), length));

  const recent = history.upTo(history.newest, CHART_SLOTS);
  const times = recent.flatMap(({ finalityMs }) => finalityMs ?? []).sort((a, b) => a - b);
  write(byId("finality"), times.length ? number(times[times.length >> 1]) : "–");
  write(byId("finality-worst"), times.length ? `slowest of ${times.length}: ${number(times.at(-1))} ms` : "");
  showChart(byId("finality-chart"), recent, (slot) => slot.finalityMs, "ms");

  const rate = history.rate(nowMs);
  write(byId("rate"), rate === null ? "–" : number(rate < 10 ? Math.round(rate * 10) / 10 : Math.round(rate)));
  showChart(byId("transfers-chart"), recent, (slot) => slot.transfers, "transfers");
}

function showSlots(slots) {
  const makeCell = () => element("a", { className: "slot", tabIndex: -1 });
  fill(byId("slots"), slots, makeCell, (cell, { slot, state, height, transfers }) => {
    const block = height ? `, height ${number(height)}, ${count(transfers, "transfer")}` : "";
    Object.assign(cell, { href: `#slot ${slot}`, title: `Slot ${slot}: ${STATES[state] ?? "not seen"}${block}` });
    Object.assign(cell.dataset, { slot, state: state ?? "" });
  });
  const makeKey = () => element("li", {}, element("i", { className: "slot" }), element("b"), element("span"));
  fill(byId("legend"), Object.entries(STATES), makeKey, ({ children: [sample, total, name] }, [state, words]) => {
    sample.dataset.state = state;
    write(total, number(slots.filter((slot) => slot.state === state).length));
    write(name, words);
  });
}

function showChart(chart, slots, valueOf, unit) {
  const top = roundUp(Math.max(10, ...slots.map((slot) => valueOf(slot) ?? 0)));
  chart.dataset.top = `${number(top)} ${unit}`;
  fill(chart, slots, () => element("i"), (bar, slot) => {
    const value = valueOf(slot) ?? 0;
    bar.style.height = `${(100 * value) / top}%`;
    bar.dataset.state = slot.state ?? "";
    bar.title = `Slot ${slot.slot}: ${number(value)} ${unit}`;
  });
}

/** A round figure for the top of a chart, so that its scale seldom changes. */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 3, 5, 10].find((step) => step * power >= value);
}
