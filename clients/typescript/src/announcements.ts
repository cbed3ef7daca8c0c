// What each node has said of the latest change, and so whether a reader has any sign that it has come into force.

/** The latest epoch that one node has told of. */
interface Report {
  epoch: number;
  /** It could not begin sooner. There is none if it had begun. */
  noticeMs: number | undefined;
  /** One clock can be set back, and the other stops while the machine sleeps. */
  heard: [wall: number, steady: number];
}

const ageMs = ({ heard: [wall, steady] }: Report): number => Math.max(Date.now() - wall, performance.now() - steady);

export class Announcements {
  /** The latest epoch, if nodes have supplied it. A file may be of any age. */
  #fetched?: number;
  readonly #reports = new Map<string, Report>();

  /** A stale node behind the same URL cannot take an earlier report back. */
  note(url: string, epoch: number, noticeMs?: number): void {
    const last = this.#reports.get(url);
    if (!last || epoch > last.epoch || (epoch === last.epoch && last.noticeMs !== undefined))
      this.#reports.set(url, { epoch, noticeMs, heard: [Date.now(), performance.now()] });
  }

  onFetched(url: string, epoch: number): void {
    this.#fetched = epoch;
    if ((this.#reports.get(url)?.epoch ?? 0) < epoch) this.note(url, epoch, 0);
  }

  /**
   * Whether no node has said that `epoch` has begun, and none has given a notice that has run out. That of `source`
   * does not count, for a forger could as well have hidden the change.
   */
  isPending(epoch: number, source: string): boolean {
    const agrees = ([url, it]: [string, Report]) =>
      it.epoch < epoch ||
      (it.epoch === epoch && it.noticeMs !== undefined && (url === source || ageMs(it) < it.noticeMs));
    return this.#fetched === epoch && [...this.#reports].every(agrees);
  }
}
