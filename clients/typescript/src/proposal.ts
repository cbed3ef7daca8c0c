// What a proposal does to an epoch's committee and parameters, and whether it is approved.

import { bytesToHex } from "@noble/hashes/utils.js";
import { keyOf } from "./address.js";
import type { Chain, Epoch, EpochParameters } from "./chain.js";
import { Committee, indexesIn, MAX_VALIDATORS, type Seat } from "./committee.js";
import { edVerify, hash } from "./crypto.js";
import { ensure } from "./errors.js";
import { Hash, Proposal, type ApprovedProposal, type Entry, type Parameter } from "./formats.js";
import { checkCurrency, checkGuardianAllowed, checkMoney, moneyAfter, type Money } from "./money.js";
import { checkParametersExist, isKnown, nameOf, neededFor } from "./protocol.js";
import { allowsSlot, windowFor } from "./spans.js";

const MAX_PROPOSAL_BYTES = 128 << 10;

function entriesOf({ changes }: Proposal): Entry[] {
  return changes.flatMap((it) => ("admit" in it ? it.admit.entry : "replace_keys" in it ? it.replace_keys.entry : []));
}

/** The place that `member` has or would have among `seats`. */
function placeOf(seats: readonly Seat[], member: number): number {
  let [low, high] = [0, seats.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (seats[middle]!.member < member) low = middle + 1;
    else high = middle;
  }
  return low;
}

function checkConflicts({ changes }: Proposal, present: Committee): void {
  const alreadySet = new Set<string>();
  function setOnce(what: string): void {
    ensure(
      !alreadySet.has(what),
      "Conflict",
      `the proposal sets ${what.replace(/^extension .*/s, "an extension")} twice`,
    );
    alreadySet.add(what);
  }
  for (const change of changes) {
    if ("set" in change) setOnce(nameOf(change.set));
    if ("set" in change || "admit" in change) continue;
    const { member } = "set_stake" in change ? change.set_stake : change.replace_keys;
    ensure(
      present.seats[placeOf(present.seats, member)]?.member === member,
      "UnknownMember",
      `member ${member} is not in the committee`,
    );
    if ("set_stake" in change) setOnce(`the stake of member ${member}`);
    if ("replace_keys" in change || change.set_stake.stake === 0) setOnce(`the keys of member ${member}`);
  }
}

function checkKeys(chain: Chain, epoch: Epoch, entries: Entry[]): void {
  if (!entries.length) return;
  const keys = new Set(entries.flatMap((it) => [it.vote_key, it.slice_key, it.link_key]));
  const hasAny = ({ entry }: Seat) => keys.has(entry.slice_key) || keys.has(entry.link_key);
  const hadVoteKey = ({ proof }: Epoch) =>
    proof
      ? entriesOf(proof.change.approved.proposal).some((it) => keys.has(it.vote_key))
      : chain.genesis.validators.some((it) => keys.has(it.entry.vote_key));
  const isUsed = epoch.committee.seats.some(hasAny) || chain.epochs.slice(0, epoch.number + 1).some(hadVoteKey);
  ensure(keys.size === 3 * entries.length && !isUsed, "UsedKey", "an entry has a key that is or was in use");
}

function committeeAfter({ changes }: Proposal, present: Committee, id: Hash): Committee {
  const changed = [...present.seats];
  const update = (member: number, fields: Partial<Seat>) => {
    const place = placeOf(changed, member);
    // Seats that are all written alike are read several times as quickly.
    const { index, stake, entry } = { ...changed[place]!, ...fields };
    changed[place] = { member, index, stake, entry };
  };
  const unused = { ...present.unused, freed: [...present.unused.freed] };
  function takeIndex(): number {
    const index = unused.index < MAX_VALIDATORS ? unused.index++ : unused.freed.shift();
    ensure(index !== undefined, "Members", "a committee can have at most 2,048 members together with the one before");
    return index;
  }
  for (const change of changes) {
    if ("admit" in change) {
      ensure(change.admit.stake > 0, "Stake", "every new member needs some stake");
      update(unused.member++, { ...change.admit, index: takeIndex() });
    } else if ("replace_keys" in change) {
      const { member, entry } = change.replace_keys;
      update(member, { entry, index: takeIndex() });
    } else if ("set_stake" in change) {
      const { member, stake } = change.set_stake;
      update(member, { stake });
    }
  }
  const seats = changed.filter(({ stake }) => stake > 0);
  ensure(seats.length > 0, "Members", "a committee needs at least one member");
  const isSame =
    seats.length === present.seats.length && seats.every((it) => present.seat(it.index)?.stake === it.stake);
  if (isSame) return present;
  const hasLeft = ({ index }: Seat, place: number) => changed[place]!.index !== index || changed[place]!.stake === 0;
  const gone = present.seats.filter(hasLeft).map(({ index }) => index);
  unused.freed.push(...gone.sort((a, b) => a - b));
  const coming = new Committee(id, seats, unused, present);
  ensure(coming.totalStake < 2n ** 53n, "Stake", "the total stake must be below 2^53");
  return coming;
}

function parametersAfter({ genesis }: Chain, settings: Parameter[], present: EpochParameters): EpochParameters {
  const {
    protocol,
    block_transfers: limit,
    slot_ms,
  } = settings.reduce<EpochParameters>((sum, it) => ({ ...sum, ...it }), present);
  if (settings.some((it) => "slot_ms" in it)) {
    ensure(present.protocol >= 3, "FixedSlot", "the slot's time can be set from protocol 3 on");
    ensure(allowsSlot(genesis, slot_ms), "SlotTime", `this chain cannot have slots of ${slot_ms} ms`);
  }
  checkGuardianAllowed(present.protocol, settings, "Money");
  checkParametersExist(settings, protocol, "UnknownParameter");
  const needed = neededFor(settings, present.protocol, protocol);
  ensure(isKnown(needed), "NewProtocol", `the proposal needs protocol version ${needed}; upgrade this client`);
  ensure(protocol >= Math.max(2, present.protocol), "OldProtocol", "the protocol must be at least 2, and cannot fall");
  const fits = limit >= 250 && limit <= 100_000;
  ensure(fits, "BlockLimit", "block_transfers must be from 250 to 100,000");
  return { protocol, block_transfers: limit, slot_ms, replay_window: windowFor(genesis, slot_ms) };
}

function checkMoneySettings(chain: Chain, previous: Hash, settings: Parameter[], present: Money): void {
  for (const { address, consent } of settings.flatMap((it) => ("issuer" in it ? it.issuer : []))) {
    const message = chain.message("issuer", Hash.bytes(previous));
    ensure(consent && edVerify(consent, message, bytesToHex(keyOf(address))), "Money", "the issuer has not consented");
  }
  checkMoney(present, settings, "Money");
}

/** What follows `epoch` if `proposal` ends it. The committee gets the new `id` only if a key, a stake or the replay window changes. */
export function applyProposal(
  chain: Chain,
  epoch: Epoch,
  proposal: Proposal,
  id: Hash,
): Pick<Epoch, "committee" | "membersSince" | "parameters" | "money"> {
  ensure(proposal.previous === epoch.hash, "WrongEpoch", `the proposal does not follow epoch ${epoch.number}`);
  const fits = proposal.changes.length > 0 && Proposal.bytes(proposal).length <= MAX_PROPOSAL_BYTES;
  ensure(fits, "Size", "a proposal must hold at least one change, and at most 131,072 bytes");
  ensure(typeof proposal.expires === "number", "FarExpiry", "a proposal must expire below height 2^53");
  checkConflicts(proposal, epoch.committee);
  checkKeys(chain, epoch, entriesOf(proposal));
  const settings = proposal.changes.flatMap((change) => ("set" in change ? change.set : []));
  const seated = committeeAfter(proposal, epoch.committee, id);
  const parameters = parametersAfter(chain, settings, epoch.parameters);
  const keepsMembers = seated === epoch.committee;
  const needsId = keepsMembers && parameters.replay_window !== epoch.parameters.replay_window;
  const committee = needsId ? new Committee(id, seated.seats, seated.unused, seated) : seated;
  const membersSince = keepsMembers ? epoch.membersSince : id;
  checkCurrency(epoch.money, settings, "Money");
  if (isKnown(parameters.protocol)) checkMoneySettings(chain, proposal.previous, settings, epoch.money);
  return { committee, membersSince, parameters, money: moneyAfter(epoch.money, settings) };
}

export function checkApprovals(chain: Chain, approved: ApprovedProposal, present: Committee, coming: Committee): void {
  const message = chain.message(
    "approval",
    Hash.bytes(hash(chain.message("proposal", Proposal.bytes(approved.proposal)))),
  );
  for (const [committee, sum, tooFew, which] of [
    [present, approved.present, "FewPresent", "present"],
    [coming, approved.coming, "FewComing", "coming"],
  ] as const) {
    ensure(committee.reaches(indexesIn(sum), 60n), tooFew, `under 60% of the ${which} stake has approved the proposal`);
    const signers = committee.signersOf(sum);
    const signed = signers && committee.hasSigned(signers, sum.signature, message);
    ensure(signed, "BadApprovals", "the approvals are forged or damaged, or are of another proposal");
  }
}
