// Writing to the page. What a validator sends only ever becomes text, never markup.

export const byId = (id) => document.getElementById(id);

export function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/** Leaves unchanged text alone, so that it can be selected, and a screen reader does not say it again. */
export function write(node, text) {
  if (node.textContent !== text) node.textContent = text;
}

/** Shows one child of `parent` for each item. Children are reused, so that clicks and scrolling survive. */
export function fill(parent, items, make, update) {
  while (parent.children.length > items.length) parent.lastChild.remove();
  items.forEach((item, place) => update(parent.children[place] ?? parent.appendChild(make()), item));
}

export const number = (value) => value.toLocaleString("en");

/** A decimal string of units, by the chain's currency if it has one. */
export function amount(units, currency) {
  const scale = 10n ** BigInt(currency?.decimals ?? 0);
  const fraction = String(scale + (BigInt(units) % scale)).slice(1);
  return `${number(BigInt(units) / scale)}${fraction && "."}${fraction}${currency ? ` ${currency.code}` : ""}`;
}

export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

/** Rounds down, so that 59.99% is never shown as having reached 60%. */
export const percent = (part, whole, digits = 1) =>
  Number((BigInt(part) * 100n * 10n ** BigInt(digits)) / BigInt(whole)) / 10 ** digits;

export function duration(ms) {
  const seconds = Math.floor(ms / 1000);
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}
