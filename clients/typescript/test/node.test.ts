import { test, type TestContext } from "node:test";
import type { Suite } from "./expect.js";
import { readVectors, startDevnet, TIMEOUT } from "./harness.js";
import { liveSuite } from "./live.js";
import { vectorSuite } from "./vectors.js";

async function run(context: TestContext, suite: Suite): Promise<void> {
  for (const [name, check] of Object.entries(suite)) await context.test(name, async () => void (await check()));
}

test("the vectors, in Node", TIMEOUT, async (context) => run(context, vectorSuite(await readVectors())));

test("a devnet, from Node", TIMEOUT, async (context) => {
  const { network, signal } = await startDevnet(context);
  await run(context, liveSuite(network, signal));
});
