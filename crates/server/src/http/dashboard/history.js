// What became of the latest slots.

export const KEPT_SLOTS = 192;
const SLOTS_PER_EPOCH = 1e10;
const RATE_SPAN_MS = 10_000;
const SHORTEST_SPAN_MS = 1000;

/** The states of a slot. `open` has a certificate but no outcome: even a skip certificate can be overruled. */
export const STATES = {
  one: "one round",
  two: "two rounds",
  later: "final through a later block",
  skipped: "skipped",
  open: "undecided",
};

const stateOf = (rounds, direct) => (!direct ? "later" : rounds === 1 ? "one" : "two");

export const stateOfProof = ({ finality, descendants }) =>
  stateOf(finality.one_round ? 1 : 2, descendants.length === 0);

export class History {
  /** The highest slot heard of. */
  newest = 0;
  #slots = new Map();
  #arrivals = [];

  /** Takes a line of `/v1/events`. */
  onEvent(event, nowMs) {
    if (event.type === "certificate") {
      const [kind, about] = Object.entries(event.certificate.claim)[0];
      const slot = this.#entry(about.slot ?? about);
      slot.fast ||= kind === "fast_final";
    } else if (event.type === "final") {
      this.#onFinal(event.header, stateOf(event.rounds, event.direct)).finalityMs = event.finality_ms;
      this.#arrivals = this.#arrivals.filter(({ atMs }) => atMs > nowMs - RATE_SPAN_MS);
      this.#arrivals.push({ atMs: nowMs, transfers: event.header.transfers });
    }
  }

  /** Takes a block that became final while we were not watching. */
  onProof(proof) {
    this.#onFinal(proof.header, stateOfProof(proof));
  }

  /** What is known of `slot`. It has no `state` if nothing is. */
  at(slot) {
    const known = this.#slots.get(slot) ?? {};
    // The one-round certificate may come before the block is final here, or after two rounds have won the race.
    return { ...known, slot, state: known.fast && known.height ? "one" : known.state };
  }

  /** The `length` slots that end with `last`. */
  upTo(last, length) {
    return Array.from({ length }, (_, place) => this.at(last - length + 1 + place));
  }

  /** Transfers a second, or null if we have watched too briefly. The first block only starts the clock. */
  rate(nowMs) {
    const [first, ...others] = this.#arrivals.filter(({ atMs }) => atMs > nowMs - RATE_SPAN_MS);
    if (!first) return this.#arrivals.length ? 0 : null;
    const quietMs = nowMs - this.#arrivals.at(-1).atMs;
    // Between blocks the figure holds still. It sinks only once the next block is overdue.
    const spanMs = nowMs - first.atMs - Math.min(quietMs, SHORTEST_SPAN_MS);
    if (spanMs < SHORTEST_SPAN_MS) return null;
    return (others.reduce((sum, { transfers }) => sum + transfers, 0) * 1000) / spanMs;
  }

  #onFinal({ slot, height, parent, transfers }, state) {
    const firstOfEpoch = slot - ((slot - 1) % SLOTS_PER_EPOCH);
    for (let passed = Math.max(parent.slot + 1, firstOfEpoch, slot - KEPT_SLOTS); passed < slot; passed++) {
      this.#entry(passed).state = "skipped";
    }
    const known = this.#entry(slot);
    return Object.assign(known, { state, height, transfers, fast: known.fast || state === "one" });
  }

  #entry(slot) {
    this.newest = Math.max(this.newest, slot);
    for (const old of this.#slots.keys()) if (old <= this.newest - KEPT_SLOTS) this.#slots.delete(old);
    if (!this.#slots.has(slot)) this.#slots.set(slot, { state: "open" });
    return this.#slots.get(slot);
  }
}
