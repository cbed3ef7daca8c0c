// How soon the latest change can come into force, by the least notice that any node has ever given of it.

export class Announcements {
  /** The latest epoch, if nodes have supplied it. A file may be of any age. */
  fetched?: number;
  /** One clock can be set back, and the other stops while the machine sleeps. */
  #due = { epoch: 0, wall: 0, steady: 0 };

  /** No later word puts an epoch off, for it may come from a node whose keys have retired since. */
  note(epoch: number, noticeMs: number): void {
    if (epoch > this.#due.epoch || (epoch === this.#due.epoch && noticeMs < this.#leftMs))
      this.#due = { epoch, wall: Date.now() + noticeMs, steady: performance.now() + noticeMs };
  }

  isPending(epoch: number): boolean {
    return this.fetched === epoch && this.#due.epoch === epoch && this.#leftMs > 0;
  }

  get #leftMs(): number {
    return Math.min(this.#due.wall - Date.now(), this.#due.steady - performance.now());
  }
}
