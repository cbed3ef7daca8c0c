// The dashboard that is built into the validator, in headless Chromium.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { newPage, startDevnet, TIMEOUT } from "./harness.js";

const see = (page: Page, selector: string, hasText: string | RegExp = "") =>
  page.locator(selector, { hasText }).first().waitFor({ timeout: 120_000 });

async function lookUp(page: Page, query: string, answer: string | RegExp) {
  await page.fill("#query", query);
  await page.press("#query", "Enter");
  await see(page, "#answer", answer);
}

/** Runs `check` on the dashboard at `api`. The page must throw nothing, and ask nobody else for anything. */
async function watch(context: TestContext, api: string, check: (page: Page) => Promise<void>) {
  const [page, faults] = [await newPage(context), [] as string[]];
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("request", (request) => request.url().startsWith(api) || faults.push(request.url()));
  await check(page);
  assert.deepEqual(faults, []);
}

test("the dashboard", TIMEOUT, async (context) => {
  const { network, signal, receipt } = await startDevnet(context);
  const api = network.apis[0]!;
  const get = async (path: string) => (await fetch(new URL(path, api))).json();

  await context.test("looks up blocks, transfers and accounts", (context) =>
    watch(context, api, async (page) => {
      const block = await get(`/v1/blocks/${receipt.block.header.height}`);
      const { id } = await (
        await fetch(new URL("/v1/transfers", api), { method: "POST", body: JSON.stringify(block.transfers[0]) })
      ).json();
      await page.goto(api);
      await lookUp(page, id, /Final transfer.*Amount100From/);
      await page.click(`#answer a:text("${receipt.transfer.payment.receiver}")`);
      await see(page, "#answer", "Balance1,000,000,100");
      const { receiver } = receipt.transfer.payment;
      await lookUp(page, receiver.slice(0, -1) + (receiver.endsWith("q") ? "p" : "q"), "This address has a typo");
      await lookUp(page, "00".repeat(32), "give its address, which begins with tide1");
      await lookUp(page, `${block.proof.header.height}`, block.proof.header.root);
      await lookUp(page, "slot 999999", "not decided yet");
      await lookUp(page, "999999", "no such thing");
      await lookUp(
        page,
        `slot ${block.proof.header.slot}`,
        new Date(block.proof.header.time.unix_ms).toISOString().slice(11, 23),
      );
      await lookUp(page, "<b>", "Give a block's height");
    }),
  );

  await context.test("calls a slot skipped only under a final block, and takes a late certificate", (context) =>
    watch(context, api, async (page) => {
      const certified = (claim: object) => ({ type: "certificate", certificate: { claim } });
      const final = (slot: number, height: number, parent: number, direct = true) => {
        const header = { slot, height, parent: { slot: parent }, transfers: 0 };
        return { type: "final", header, rounds: 2, direct, finality_ms: 70 };
      };
      const events = [
        ...[2, 3, 6].map((slot) => certified({ skip: slot })),
        ...[final(1, 1, 0), final(3, 2, 1, false), final(4, 3, 3), final(5, 4, 4)],
        certified({ fast_final: { slot: 4 } }),
      ];
      await page.route("**/v1/blocks?*", (route) => route.abort());
      await page.route("**/v1/events", (route) =>
        route.fulfill({ body: events.map((event) => `${JSON.stringify(event)}\n`).join("") }),
      );
      await page.goto(api);
      await see(page, '#slots [data-slot="4"][data-state=one]');
      const states = await page.$$eval("#slots a", (cells) => cells.slice(0, 7).map((cell) => cell.dataset.state));
      assert.deepEqual(states, ["two", "skipped", "later", "one", "two", "open", ""]);
      await see(page, "#finality", /^70$/);
    }),
  );

  await context.test("fits 1,200 validators with hostile names on a phone", (context) =>
    watch(context, api, async (page) => {
      const name = (id: number) => `<img src=x id=planted>\u202e${"W".repeat(30)}${id}`;
      const validators = Array.from({ length: 1200 }, (_, id) => ({ id, stake: 1, entry: { name: name(id) } }));
      const silent = validators.slice(0, 481).map(({ id }) => id);
      const behind = { phase: "catching_up", serving: false, slot: 10, finalized_slot: 5000, name: name(0) };
      const status = { ...(await get("/v1/status")), ...behind, silent, heard_stake: 719, total_stake: 1200 };
      await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
      await page.route("**/v1/validators*", (route) => route.fulfill({ json: { validators } }));
      const table = await get("/v1/members");
      const row = (id: number) => ({ ...table.members[0], id, name: name(id), evidence: Number(id === 7) });
      const members = validators.map(({ id }) => row(id));
      await page.route("**/v1/members", (route) => route.fulfill({ json: { ...table, members } }));
      await page.setViewportSize({ width: 340, height: 700 });
      await page.goto(api);
      await see(page, "#verdict", /Catching up.*slot 10 of 5,000/s);
      await see(page, "#heard", /^59\.9$/);
      assert.equal(await page.locator("#silent bdi").first().textContent(), name(0));
      await see(page, "#members .convicted", "signed twice");
      assert.equal(await page.locator("#members .convicted bdi").nth(1).textContent(), name(7));
      assert.equal(await page.locator("#planted").count(), 0);
      assert.equal(await page.locator("#committee .silent").count(), 481);
      const size = await page.$eval("html", ({ scrollWidth, scrollHeight }) => ({ scrollWidth, scrollHeight }));
      assert.ok(size.scrollWidth <= 340 && size.scrollHeight < 2500, JSON.stringify(size));
    }),
  );

  await context.test("tells a validator that votes from one that serves", (context) =>
    watch(context, api, async (page) => {
      const early = { phase: "voting", serving: false, healthy: false, slot: 10, finalized_slot: 10 };
      const status = { ...(await get("/v1/status")), ...early };
      await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
      await page.goto(api);
      await see(page, "#verdict", /Not serving yet/);
    }),
  );

  await context.test("follows a death, a stall and a recovery", (context) =>
    watch(context, api, async (page) => {
      await page.goto(api);
      await see(page, "#headline", /^Healthy$/);
      await see(page, "#slots [data-state=one]");

      await signal(3, "SIGKILL");
      await see(page, "#headline", "in two rounds");
      await see(page, "#silent", /^#3validator-325%$/);
      await see(page, "#members tr", /validator-3.*no link.*ago[1-9]\d* of/);
      await see(page, "#slots [data-state=two]");
      await see(page, "#slots [data-state=skipped]");
      await page.locator("#slots [data-state=skipped]").first().click();
      await see(page, "#answer", "was skipped");

      await signal(2, "SIGSTOP");
      await see(page, "#verdict", /Stalled.*50% of the stake.*has no certificate/s);
      await signal(2, "SIGCONT");
      await see(page, "#headline", "in two rounds");

      await signal(0, "SIGSTOP");
      await see(page, "#headline", "does not answer");
      await signal(0, "SIGCONT");
      await see(page, "#headline", "in two rounds");
      const { slot } = await get("/v1/status");
      // Just after a stall, a block may well become final only through a later one.
      const cell = `#slots [data-slot="${slot + 2}"]`;
      await see(page, `${cell}:is([data-state=two], [data-state=later], [data-state=skipped])`);
      const { status, proof } = await get(`/v1/slots/${slot + 2}`);
      const expected = status === "final" ? (proof.descendants.length ? "later" : "two") : status;
      assert.equal(await page.getAttribute(cell, "data-state"), expected);
      await see(page, `${cell}[data-state=two], ${cell} ~ [data-state=two]`);
    }),
  );
});

test("the dashboard of a follower", TIMEOUT, async (context) => {
  const { network, signal } = await startDevnet(context);
  await watch(context, network.follower, async (page) => {
    await page.goto(network.follower);
    await see(page, "#verdict", /Healthy.*hears 4 of 4 sources/s);
    await see(page, "#slots [data-state=one]");
    assert.equal(await page.isVisible("#gauge"), false);
    await signal(0, "SIGKILL");
    await see(page, "#verdict", /Healthy.*hears 3 of 4 sources/s);
  });
});
