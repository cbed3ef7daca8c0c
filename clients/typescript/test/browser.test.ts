// The same checks in headless Chromium, on the built modules as they are, from another origin than the validators'.

import { test, type TestContext } from "node:test";
import type { JSHandle } from "playwright-core";
import type { Suite } from "./expect.js";
import { openPage, readVectors, startDevnet, TIMEOUT } from "./harness.js";

async function run(context: TestContext, suite: JSHandle<Suite>): Promise<void> {
  for (const name of await suite.evaluate((checks) => Object.keys(checks))) {
    await context.test(name, () => suite.evaluate(async (checks, name) => void (await checks[name]!()), name));
  }
}

test("the vectors, in Chromium", TIMEOUT, async (context) => {
  const page = await openPage(context);
  const vectors = JSON.stringify(await readVectors());
  await run(
    context,
    await page.evaluateHandle(`import("/dist/test/vectors.js").then((m) => m.vectorSuite(${vectors}))`),
  );
});

test("a devnet, from Chromium", TIMEOUT, async (context) => {
  const page = await openPage(context);
  const { network, signal } = await startDevnet(context);
  await page.exposeFunction("signal", signal);
  const suite = `import("/dist/test/live.js").then((m) => m.liveSuite(${JSON.stringify(network)}, signal))`;
  await run(context, await page.evaluateHandle(suite));
});
