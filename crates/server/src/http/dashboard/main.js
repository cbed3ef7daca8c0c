// Keeps the page up to date: it polls the status, and follows the events.

import { Problem, get, lines, proofs } from "./api.js";
import { History, KEPT_SLOTS } from "./history.js";
import { startLookup } from "./lookup.js";
import { showMembers } from "./members.js";
import { showHistory } from "./slots.js";
import { showStatus, showVerdict } from "./status.js";

const POLL_MS = 500;
const MEMBERS_MS = 3000;
const RETRY_MS = 1000;
const DRAW_MS = 200;

const history = new History();
let stream = new AbortController();
let chainId;
let committee;

/** Runs `work` again and again, while the page can be seen. */
async function repeat(pauseMs, work, onFailure) {
  for (;;) {
    if (!document.hidden) await work().catch(onFailure);
    await new Promise((resume) => setTimeout(resume, pauseMs));
  }
}

async function pollStatus() {
  const status = await get("v1/status");
  if ((chainId ??= status.chain_id) !== status.chain_id) return location.reload();
  if (!committee || committee.epoch < status.epoch) {
    // One that has left, or is far behind, has a status but names no committee.
    committee = await get("v1/validators?min_height=0").catch(() => ({ epoch: -1, validators: [] }));
    committee.validators.sort((a, b) => b.stake - a.stake);
  }
  document.body.classList.remove("stale");
  showStatus(status, committee.validators);
}

function showSilence(error) {
  // A stream from a machine that has lost power never ends by itself.
  stream.abort();
  document.body.classList.add("stale");
  const why = error instanceof Problem ? error.message : "It may be stopped, paused or out of reach.";
  showVerdict("bad", "This validator does not answer", `${why} Below is the last that it said.`);
}

async function followEvents() {
  stream = new AbortController();
  let filled = false;
  for await (const event of lines("v1/events", stream.signal)) {
    history.onEvent(event, performance.now());
    // Events have no memory, so the blocks before the first one are fetched.
    if (event.type === "final" && !filled) {
      filled = true;
      fillIn(event.header.height);
    }
  }
}

async function fillIn(height) {
  try {
    for await (const proof of proofs(Math.max(1, height - KEPT_SLOTS), height)) history.onProof(proof);
  } catch {
    // Those slots stay blank.
  }
}

// A browser allows a host only six connections, so a hidden tab gives up its stream.
document.addEventListener("visibilitychange", () => document.hidden && stream.abort());
startLookup();
repeat(POLL_MS, pollStatus, showSilence);
// The status explains why these fail.
repeat(MEMBERS_MS, async () => showMembers(await get("v1/members")), () => {});
repeat(RETRY_MS, followEvents, () => {});
repeat(DRAW_MS, async () => showHistory(history, performance.now()), reportError);
// In a stall no event comes, and the slots that led up to it matter most.
get("v1/status").then(({ height }) => height && fillIn(height), () => {});
