// Retired keys can certify any block of their own time, so such a block is put to the nodes that did not send it.

import { Deadline, sleep } from "./deadline.js";
import { hasCode, Problem } from "./errors.js";
import { LEAST_RETRY_MS, type Validators } from "./failover.js";
import { mayPass, type Api } from "./http.js";

/** One that abstains lacks the block, or lies. One that is busy is there, and might object. */
type Reply = "aye" | "no" | "abstention" | "busy" | "down";
type Vote = (api: Api) => Promise<boolean>;

/**
 * By URL, the nodes that one stream has waited for in vain, and that would hold up its every block. Each is still asked,
 * and is waited for again once it answers, or has not been asked for a while.
 */
export type Outages = Map<string, { until: number; isProbed: boolean; reply: Reply }>;

/** The pause before a node that has failed is asked again, which leaves it some more tries. */
export function pauseAfter(failure: unknown, { objectionMs }: Validators, signal?: AbortSignal): Promise<unknown> {
  const askedMs = failure instanceof Problem ? failure.retryAfterMs : 0;
  return sleep(Math.min(Math.max(askedMs, LEAST_RETRY_MS), objectionMs / 3), signal);
}

async function keepAsking(validators: Validators, url: string, vote: Vote, signal?: AbortSignal): Promise<Reply> {
  const wait = new Deadline(validators.objectionMs, signal);
  let wasBusy = false;
  try {
    while (!wait.signal.aborted) {
      const [answer] = await Promise.allSettled([vote(validators.api(url, wait.signal))]);
      if (answer.status === "fulfilled") return answer.value ? "aye" : "no";
      if (!wait.signal.aborted && !mayPass(answer.reason)) return "abstention";
      wasBusy ||= hasCode(answer.reason, ["busy"]);
      await pauseAfter(answer.reason, validators, wait.signal);
    }
    return wasBusy ? "busy" : "down";
  } finally {
    wait.abort();
  }
}

/** Which of them lies is not known, so this is no `Invalid`. */
export const contradicted = () => new Error("another block is proven at that height: retired keys have leaked");

/** Whether `source` and those who `vote` with it outnumber the rest, also the busy. If not, a vote against throws. */
export async function hearObjections(
  validators: Validators,
  source: Api,
  vote: Vote,
  outages: Outages,
): Promise<boolean> {
  const [call, others] = [new Deadline(Infinity, source.signal), validators.urls.filter((url) => url !== source.url)];
  const ask = async (url: string, signal?: AbortSignal) => {
    const reply = await keepAsking(validators, url, vote, signal);
    if (reply !== "down" && reply !== "busy") outages.delete(url);
    else if (!signal?.aborted)
      outages.set(url, { until: performance.now() + validators.options.patienceMs, isProbed: false, reply });
    return reply;
  };
  const knownOutage = (url: string) => {
    const outage = outages.get(url);
    if (!outage || outage.until <= performance.now()) return undefined;
    if (!outage.isProbed) {
      outages.set(url, { ...outage, until: Infinity, isProbed: true });
      void ask(url);
    }
    return outage.reply;
  };
  const count = { aye: 1, no: 0, abstention: 0, busy: 0, down: 0 };
  let open = others.length;
  const isWon = () => count.aye > count.no + count.busy + open;
  const hear = async (url: string) => {
    const reply = knownOutage(url) ?? (await ask(url, call.signal));
    count[reply]++;
    open--;
    if (isWon()) call.abort();
  };
  await Promise.all(others.map(hear)).finally(() => call.abort());
  source.signal?.throwIfAborted();
  if (!isWon() && count.no) throw contradicted();
  return isWon();
}
