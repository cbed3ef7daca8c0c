// Looks up a block, a slot, a transfer or an account. The query is the page's fragment, so it can be linked to.

import { Problem, get } from "./api.js";
import { STATES, stateOfProof } from "./history.js";
import { byId, element, number } from "./page.js";

const link = (text, href = `#${text}`) => element("a", { href }, text);
const money = (amount) => number(BigInt(amount));
const date = ({ time }) => new Date(time.unix_ms).toISOString().replace("T", " ").replace("Z", " UTC");
const say = (words) => [element("p", {}, words)];

function table(title, rows) {
  const cells = Object.entries(rows).flatMap(([name, value]) => [element("dt", {}, name), element("dd", {}, value)]);
  return [element("h2", {}, title), element("dl", {}, ...cells)];
}

function block(proof) {
  const { height, slot, parent, transfers, root } = proof.header;
  return table(`Block ${number(height)}`, {
    Time: date(proof.header),
    Slot: number(slot),
    Proof: STATES[stateOfProof(proof)],
    Transfers: number(transfers),
    Root: root,
    Parent: height > 1 ? link(parent.hash, `#${height - 1}`) : "the genesis",
    "In full": link("JSON", `v1/blocks/${height}`),
  });
}

async function findSlot(slot) {
  const { status, proof } = await get(`v1/slots/${slot}`);
  if (status === "final") return block(proof);
  if (status !== "skipped") return say(`Slot ${slot} is not decided yet.`);
  const { height } = proof.header;
  return table(`Slot ${slot} was skipped`, { "Passed over by": link(`block ${height}`) });
}

async function findTransfer(hex) {
  const orArchived = (error) => (error.code === "expiry_needed" ? { status: "archived" } : Promise.reject(error));
  const { status, receipt } = await get(`v1/transfers/${hex}`).catch(orArchived);
  if (status === "pending") return table("Pending transfer", { Id: hex });
  if (status === "final") {
    const { sender, receiver, amount, reference } = receipt.transfer.payment;
    return table("Final transfer", {
      Id: hex,
      Amount: money(amount),
      From: link(sender),
      To: link(receiver),
      Reference: reference,
      Time: date(receipt.block.header),
      In: link(`block ${receipt.block.header.height}`),
      Receipt: link("JSON", `v1/transfers/${hex}`),
    });
  }
  const doubt =
    status === "archived"
      ? "This transfer is in no recent block here. To look among older ones, run tidewater receipt with --expires."
      : "This transfer is in no final block here. It may be pending elsewhere, or have expired.";
  return say(`${doubt} If you meant an account, give its address, which begins with tide1.`);
}

/** The validator checks the checksum. */
async function findAccount(text) {
  const orMistyped = (error) => (error.code === "malformed" ? null : Promise.reject(error));
  const account = await get(`v1/accounts/${encodeURIComponent(text)}`).catch(orMistyped);
  if (!account) return say("This address has a typo. Copy it again, and do not guess.");
  const { address, balance, height } = account;
  return table("Account", { Address: address, Balance: money(balance), "At height": number(height) });
}

async function find(query) {
  if (/^[0-9a-f]{64}$/.test(query)) return findTransfer(query);
  if (query.startsWith("tide")) return findAccount(query);
  const [, kind, digits] = query.replaceAll(",", "").match(/^(slot|block|height)? *(\d{1,15})$/) ?? [];
  if (!digits) return say("Give a block's height, “slot” and a number, the 64 hex digits of a transfer's id, or an address (tide1…).");
  return kind === "slot" ? findSlot(digits) : block((await get(`v1/blocks/${digits}?transfers=false`)).proof);
}

async function showAnswer() {
  const fragment = location.hash;
  const query = (byId("query").value = fragment.slice(1).replaceAll("%20", " "));
  const failed = (error) => say(error instanceof Problem ? error.message : "The validator does not answer.");
  const answer = query ? await find(query.toLowerCase()).catch(failed) : [];
  if (fragment !== location.hash) return;
  byId("answer").replaceChildren(...answer);
  byId("found").hidden = !query;
  byId("found").scrollIntoView({ block: "nearest" });
}

export function startLookup() {
  byId("search").addEventListener("submit", (event) => {
    event.preventDefault();
    const before = location.hash;
    location.hash = byId("query").value.trim();
    if (location.hash === before) showAnswer();
  });
  addEventListener("hashchange", showAnswer);
  showAnswer();
}
