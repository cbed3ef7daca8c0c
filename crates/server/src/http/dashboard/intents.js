// Draws the intents of `/v1/status`: what operators want changed, and who is still missing.

import { byId, element, fill, number, percent, write } from "./page.js";

const NAMES_SHOWN = 40;

/** `validators` is sorted by stake, largest first. */
export function showIntents({ intents = [] }, validators) {
  byId("intents-card").hidden = intents.length === 0;
  fill(byId("intents"), intents, () => element("p"), (row, it) => write(row, describe(it, validators)));
}

function describe({ id, gist, own, stage, detail, stake, total_stake, missing }, validators) {
  const words = `${own ? "This validator's" : "Other members'"} intent ${id} (${gist}) ${detail}.`;
  if (stage === "lapsed") return words;
  const ids = new Set(missing);
  const names = validators.filter((it) => ids.has(it.id)).slice(0, NAMES_SHOWN).map((it) => `#${it.id} ${it.entry.name}`);
  const more = missing.length > names.length ? [`${number(missing.length - names.length)} more`] : [];
  return `${words} It has ${percent(stake, total_stake)}% of the stake. Missing: ${[...names, ...more].join(", ") || "nobody"}.`;
}
