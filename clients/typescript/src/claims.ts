// How far the nodes say that the chain has come. It has no proof, and only tells when a proof is worth asking for.

import { Deadline, sleep } from "./deadline.js";
import type { Validators } from "./failover.js";

export class Claims {
  #height = 0;
  /** The latest question, which all who wait share. It lasts until it is answered as hoped, or for nine slots. */
  #round?: Promise<void>;

  constructor(readonly validators: Validators) {}

  /** It ends early, and does not throw, if `signal` aborts. In a stall, a request for that block would hold a connection in vain. */
  async untilReached(height: number, signal: AbortSignal): Promise<void> {
    while (this.#height < height && !signal.aborted) {
      await (this.#round ??= this.#ask(height, signal).finally(() => (this.#round = undefined)));
    }
  }

  async #ask(enough: number, signal: AbortSignal): Promise<void> {
    const round = new Deadline(this.validators.objectionMs, signal);
    for (const url of this.validators.urls) {
      const onStatus = ({ height }: Record<string, unknown>) => {
        this.#height = Math.max(this.#height, Number(height) || 0);
        if (this.#height >= enough) round.abort();
      };
      this.validators
        .api(url, round.signal)
        .request("/v1/status")
        .then(onStatus, () => {});
    }
    await sleep(Infinity, round.signal);
  }
}
