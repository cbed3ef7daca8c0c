// The cases of docs/lease-vectors.json, which the Rust client runs too.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Validators } from "../src/failover.js";
import { Unanswered, type Chain } from "../src/index.js";
import { Epochs } from "../src/learning.js";
import { Tip } from "../src/tip.js";
import { afterChanges, fresh, serving } from "./changes.js";
import { readVectors } from "./harness.js";
import type { Answer } from "./nodes.js";
import { VirtualTime } from "./virtual-time.js";

const SLOT_MS = 400;
const { term, cases } = (await readVectors()).lease;
const histories: Chain[] = [0, 1, 2, 3].map((count) => afterChanges(count));
const rival = afterChanges(1, 77);
const never = new Promise<never>(() => {});

test("the cases are of a chain with this term", () => {
  assert.equal(new Epochs(fresh()).present.delayMs / 2, term * SLOT_MS);
});

for (const { name, urls, paused = [0, 0], timeout = Infinity, outcome, at, epoch } of cases) {
  test(`lease: ${name}`, async (context) => {
    const turns: number[] = urls.map(() => 0);
    const historyOf = (node: any, isLate = true) => (node.rival ? rival : histories[(isLate && node.epoch) || 0]!);
    const time: VirtualTime = new VirtualTime(context, async (url): Promise<Answer> => {
      const [index, now] = [Number(url.port), time.nowMs / SLOT_MS];
      const nodes: any[] = urls[index];
      if (url.pathname !== "/v1/status") {
        const node = nodes.find((it) => it.epoch);
        if (url.pathname === "/v1/epochs")
          await (node.page_after === null ? never : time.sleep(node.page_after * SLOT_MS));
        return serving(historyOf(node))(url);
      }
      const node = nodes[turns[index]!++ % nodes.length];
      if (node.says === "dead" || now < node.dead_until) throw new TypeError("fetch failed");
      if (node.says === "busy") return [429, { code: "busy" }];
      await (node.says === "silent" ? never : time.sleep((node.after ?? 0) * SLOT_MS));
      const [, status] = serving(historyOf(node, now >= (node.epoch_from ?? 0)))(url);
      const other = node.says === "other_chain" && { chain_id: "00".repeat(32) };
      return [200, { ...(status as object), healthy: node.says !== "unhealthy", ...other }];
    });
    time.pausedMs = paused.map((slots: number) => slots * SLOT_MS);
    const options = { patienceMs: 3 * SLOT_MS, timeoutMs: timeout * SLOT_MS, till: false, onFailure() {} };
    const [chain, validators] = [
      fresh(),
      new Validators(
        turns.map((_, index) => `http://node:${index}`),
        options,
      ),
    ];
    const { leases } = new Tip(chain, validators, new Epochs(chain));
    const nameOf = (error: any) =>
      error instanceof Unanswered ? (error.heard("no_lease") ? "undecided" : "unanswered") : error.check?.toLowerCase();
    const found = await time.run(validators.inTime((signal) => leases.take(signal)).then(() => "lease", nameOf));
    assert.deepEqual([found, chain.epochs.length - 1], [outcome, epoch]);
    const slots = time.nowMs / SLOT_MS;
    assert.ok(slots >= at[0] && slots <= at[1], `it ended after ${slots} slots, and not within ${at}`);
  });
}
