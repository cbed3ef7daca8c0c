// Draws `/v1/members`: the same table as `tidewater validators`.

import { byId, duration, element, fill, number, percent, write } from "./page.js";

const COLUMNS = 9;

export function showMembers({ epoch, boundary_height, members }) {
  const end = boundary_height === null ? "" : `, which ends at height ${number(boundary_height)}`;
  write(byId("epoch"), `Epoch ${number(epoch)}${end}.`);
  const total = members.reduce((sum, { stake }) => sum + stake, 0);
  const makeRow = () => element("tr", {}, ...Array.from({ length: COLUMNS }, () => element("td", {}, element("bdi"))));
  fill(byId("members"), members.toSorted((a, b) => b.stake - a.stake), makeRow, (row, member) => {
    cells(member, total).forEach((text, place) => write(row.children[place].firstChild, text));
    row.classList.toggle("convicted", member.evidence > 0);
  });
}

function cells({ id, name, stake, next_stake, published_address, evidence, seen }, total) {
  return [
    `${id}`,
    name,
    (next_stake ?? stake) === stake ? number(stake) : `${number(stake)}, then ${number(next_stake)}`,
    `${percent(stake, total, 2).toFixed(2)}%`,
    seen.address ?? published_address,
    seen.link_version === null ? "no link" : `link ${seen.link_version}`,
    seen.last_vote_ms === null ? "none seen" : `${duration(seen.last_vote_ms)} ago`,
    `${number(seen.slots_missed)} of ${number(seen.slots_led)}`,
    evidence ? "signed twice" : "none",
  ];
}
