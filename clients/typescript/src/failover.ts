// Puts one question to several validators, until one gives an answer that passes the question's checks.

import { Problem, Unanswered } from "./errors.js";
import { Api, Deadline } from "./http.js";

export type Question<T> = (api: Api) => Promise<T>;

export interface Options {
  /** How long a validator may be silent before the next is asked too. Three slots by default. */
  patienceMs?: number;
  /** How long a call may take. Two minutes by default, in which a transfer normally is final or expires. */
  timeoutMs?: number;
  /** Hears of each failure that is passed over. An `Invalid` means that the validator lied. */
  onFailure?: (api: string, failure: Error) => void;
}

const LEAST_RETRY_MS = 250;
const MOST_RETRY_MS = 5_000;

/** Answers that asking again at once will not change. Still, any one of them may be a lie. */
const REFUSALS = ["insufficient_funds", "too_early", "not_found", "unknown", "undecided"];

const hasCode = (failure: Error, codes: string[]) => failure instanceof Problem && codes.includes(failure.code);

function sleep(ms: number, signal: AbortSignal): Promise<unknown> {
  const end = new Deadline(ms, signal).signal;
  return end.aborted ? Promise.resolve() : new Promise((resolve) => end.addEventListener("abort", resolve));
}

export class Validators {
  /** The last to give a good answer comes first. */
  #urls: string[];

  constructor(
    urls: string[],
    readonly options: Required<Options>,
  ) {
    if (!urls.length) throw new TypeError("give the URL of at least one validator");
    this.#urls = [...new Set(urls.map((url) => new URL(url).href.replace(/\/$/, "")))];
  }

  /** Asks one validator, and one more at each failure or silence. Those asked before are still heard, and retried. */
  ask<T>(question: Question<T>, signal?: AbortSignal): Promise<T> {
    const call = new Deadline(this.options.timeoutMs, signal);
    const unasked = [...this.#urls];
    const failures = new Map<string, Error>();

    const allRefuse = () => {
      const heard = [...failures.values()];
      if (heard.length < this.#urls.length || heard.some((failure) => hasCode(failure, ["pending"]))) return false;
      return heard.some((failure) => hasCode(failure, REFUSALS));
    };

    return new Promise<T>((resolve, reject) => {
      const askNext = async () => {
        const url = unasked.shift();
        if (url === undefined) return;
        const patience = new Deadline(this.options.patienceMs, call.signal);
        patience.signal.addEventListener("abort", () => call.signal.aborted || void askNext());
        while (!call.signal.aborted) {
          const answer = await question(new Api(url, call.signal)).then(
            (value) => ({ value }),
            (error: Error) => error,
          );
          if (call.signal.aborted) return;
          if (!(answer instanceof Error)) {
            this.#urls = [url, ...this.#urls.filter((other) => other !== url)];
            return resolve(answer.value);
          }
          failures.set(url, answer);
          this.options.onFailure(url, answer);
          if (allRefuse()) return call.abort();
          patience.abort();
          const askedMs = answer instanceof Problem ? answer.retryAfterMs : 0;
          await sleep(Math.min(Math.max(askedMs, LEAST_RETRY_MS), MOST_RETRY_MS), call.signal);
        }
      };
      const giveUp = () => reject(signal?.aborted ? signal.reason : new Unanswered(failures));
      call.signal.addEventListener("abort", giveUp);
      if (call.signal.aborted) giveUp();
      else void askNext();
    }).finally(() => call.abort());
  }

  /** Asks the two validators next in line once, and waits no longer than patience allows. */
  async consult(question: Question<void>, signal?: AbortSignal): Promise<void> {
    const patience = new Deadline(this.options.patienceMs, signal);
    await Promise.allSettled(this.#urls.slice(1, 3).map((url) => question(new Api(url, patience.signal))));
    patience.abort();
  }
}
