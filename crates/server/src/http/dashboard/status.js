// Draws `/v1/status`: a verdict in words, the stake that is heard, and who is silent.

import { showIntents } from "./intents.js";
import { amount, byId, count, duration, element, fill, number, percent, write } from "./page.js";

/** The area that the committee's marks may cover, in square pixels. */
const MARKS_AREA = 40_000;

export function showVerdict(tone, headline, ...reasons) {
  byId("verdict").dataset.tone = tone;
  write(byId("headline"), headline);
  fill(byId("reasons"), reasons.filter(Boolean), () => element("p"), write);
  document.title = `${headline} · Tidewater`;
}

/** `validators` is sorted by stake, largest first. */
export function showStatus(status, validators) {
  const heard = percent(status.heard_stake, status.total_stake);
  showVerdict(...(status.sources ? judgeFollower(status) : judge(status, heard)));
  document.body.classList.toggle("follower", Boolean(status.sources));
  write(byId("name"), status.name);
  write(byId("chain"), `· chain ${status.chain_id.slice(0, 8)} · v${status.version}`);
  write(byId("tip"), `Final to slot ${number(status.slot)}, height ${number(status.height)}.`);
  write(byId("pending"), `${number(status.pending)} pending here`);
  write(byId("heard"), `${heard}`);
  byId("level").style.width = `${heard}%`;
  byId("level").dataset.tone = heard >= 80 ? "good" : heard >= 60 ? "slow" : "bad";
  showCommittee(status, validators);
  showIntents(status, validators);
  if (status.money) showMoney(status);
}

function showMoney({ money: { supply, accounts, max_accounts, fee, currency }, busiest_senders }) {
  const cap = max_accounts ? ` of at most ${number(max_accounts)}` : "";
  const cost = fee === "0" ? "Transfers are free." : `A transfer costs ${amount(fee, currency)}.`;
  write(byId("money"), `Of the last 64 blocks. ${cost} The supply is ${amount(supply, currency)}, in ${count(accounts, "account")}${cap}.`);
  fill(byId("senders"), busiest_senders, () => element("li"), (row, it) => write(row, `${it.percent}% ${it.address}`));
}

function judge(status, heard) {
  const hears = `It hears from ${heard}% of the stake`;
  const quiet = `Nothing has become final here for ${duration(status.since_final_ms)}.`;
  if (status.membership === "released") return ["good", "Retired", "Its key has left the committee, and it may be switched off."];
  if (status.membership === "retired") {
    return ["slow", "Handing over", "Its key has left the committee. Keep it running until the others have its shares of old blocks."];
  }
  if (status.membership === "joining") return ["slow", "Joining", "It votes once it has followed the chain to its first epoch."];
  if (status.banned) {
    const who = `Validators with ${percent(status.banned_by_stake, status.total_stake)}% of the stake have caught it sending something forged.`;
    return ["bad", "Banned", who, "It takes no transfer until ten minutes after the last time. Check its machine and who holds its key."];
  }
  if (status.hung_disk) return ["bad", "Its disk does not answer", "It casts no vote meanwhile. Check the device that holds its data folder."];
  if (status.full_disk) return ["bad", "Its disk is nearly full, or far behind", "It takes no transfers meanwhile. Give its data folder more room."];
  if (status.trailing && status.serving) return ["bad", "It is too slow for the chain", "It leads nothing and takes no transfers meanwhile. Check its processors and its line."];
  if (status.unheard) return ["bad", "Its peers do not hear it", "Check that firewalls and routes let out what it sends over UDP."];
  if (status.unanswered && !status.unanswered.confirmed) {
    const why = "It has no anchor for its log, as after a reboot, so it cannot tell whether its data folder is an old copy.";
    return ["bad", "Waiting for its operator", why, "“tidewater status” says what you must know before you confirm it."];
  }
  if (status.lacks_log && status.stall) {
    const why = "Its log is missing, damaged or an old copy, so it votes again only on a chain that moves without it.";
    return ["bad", "Without its log", why, "“tidewater status” says what can be done."];
  }
  if (status.finalized_slot > status.slot && (status.phase === "catching_up" || (status.phase === "voting" && !status.healthy))) {
    const reached = `It has slot ${number(status.slot)} of ${number(status.finalized_slot)}`;
    return ["slow", "Catching up", `${reached}, and is fetching the rest from its peers.`];
  }
  if (status.phase === "catching_up") {
    const waits = "It waits for validators with 60% of the stake to say how far the chain has come.";
    return ["slow", "Catching up", waits, "If this lasts, check that they are running and that its UDP port is open."];
  }
  if (status.stall && heard < 60) {
    const cause = `${hears}, and a block needs 60%: either it is cut off, or the silent validators are down.`;
    return ["bad", "Stalled, or cut off", `${quiet} ${cause}`, ...explainStall(status)];
  }
  if (status.stall) return ["bad", "Stalled", `${quiet} ${hears}, but too few agree.`, ...explainStall(status)];
  if (heard < 60) return ["bad", "Too little stake is heard", `${hears}, and a block needs 60%.`];
  if (!status.serving) {
    const why = "After a start it gives no balance and takes no transfer until the blocks in play are decided: it may have given receipts for them.";
    return ["slow", "Not serving yet", why];
  }
  if (status.phase === "observing") {
    const why = "After a start it sits out the slots that it may have voted in before. It serves clients meanwhile.";
    return ["slow", "Not voting yet", why];
  }
  if (!status.healthy) return ["bad", "Not keeping up", `${quiet} Check its log, its disk and its network.`];
  if (status.lacking) return ["slow", "Voting, but not whole", ...explainLack(status.lacking), `${hears}.`];
  if (heard < 80) return ["slow", "Healthy, in two rounds", `${hears}. One round needs 80%; two rounds need 60%.`];
  return ["good", "Healthy", `${hears}, enough for blocks to be final in one round.`];
}

function explainLack({ shares, stuck, bytes, seconds }) {
  const left = bytes === null ? "" : `By those remade so far, about ${number(Math.ceil(bytes / 1e6))} MB and ${duration(seconds * 1000)} are left.`;
  const lacks = `It lacks, or has yet to check, ${number(shares)} of its shares of old blocks.`;
  const lost = `Its peers have sent too little to make ${number(stuck)} of them. If they are up, its operator should run "tidewater restore".`;
  return [lacks, stuck ? lost : left, "Until it has them, no other validator should give up its own."];
}

function judgeFollower({ sources, serving, healthy, slot, finalized_slot, since_final_ms }) {
  const hears = `It is a follower, and hears ${number(sources.filter(({ height }) => height !== null).length)} of ${count(sources.length, "source")}.`;
  const lies = sources.filter(({ lies }) => lies).map(({ url }) => `${url} has sent false answers. None was believed.`);
  if (healthy) return [lies.length ? "slow" : "good", "Healthy", hears, ...lies];
  if (finalized_slot > slot) return ["slow", "Catching up", `It has slot ${number(slot)} of ${number(finalized_slot)}.`, hears, ...lies];
  if (!serving) return ["slow", "Catching up", "It waits for a majority of its sources to say how far the chain has come.", hears, ...lies];
  return ["bad", "Stalled, or cut off", `Its last block came ${duration(since_final_ms)} ago. If that is recent, it lacks a majority of its sources, or its statements are behind.`, hears, ...lies];
}

function explainStall({ stall, total_stake }) {
  const largest = stall.first_round.toSorted((a, b) => b.stake - a.stake).slice(0, 4);
  const votes = largest.map(({ vote, stake }) => {
    const choice = vote.notar ? `for block ${vote.notar.hash.slice(0, 8)}` : "to skip";
    return `${percent(stake, total_stake)}% ${choice}`;
  });
  return [
    `Slot ${number(stall.slot)} has no certificate. Its votes: ${votes.join(", ") || "none"}.`,
    "Final blocks are safe, and the chain resumes by itself when enough stake votes.",
  ];
}

function showCommittee(status, validators) {
  const ids = new Set(status.silent);
  const silent = validators.filter(({ id }) => ids.has(id));
  const share = (stake) => `${percent(stake, status.total_stake, 2) || "<0.01"}%`;
  write(byId("heard-count"), `${number(validators.length - silent.length)} of ${count(validators.length, "validator")}`);

  const markPixels = Math.min(20, Math.floor(Math.sqrt(MARKS_AREA / validators.length)));
  byId("committee").style.setProperty("--mark", `${markPixels}px`);
  fill(byId("committee"), validators, () => element("i"), (mark, { id, stake, entry }) => {
    const title = `${share(stake)} of the stake: #${id} ${entry.name}`;
    if (mark.title !== title) mark.title = title;
    mark.classList.toggle("silent", ids.has(id));
  });

  const stake = share(status.total_stake - status.heard_stake);
  const summary = `${count(silent.length, "validator")} with ${stake} of the stake: down, cut off, or not voting yet.`;
  write(byId("silence"), silent.length ? summary : "Nobody.");
  const makeRow = () => element("li", {}, element("span", { className: "note" }), element("bdi"), element("span"));
  fill(byId("silent"), silent, makeRow, (row, { id, stake, entry }) => {
    [`#${id}`, entry.name, share(stake)].forEach((text, place) => write(row.children[place], text));
  });
}
