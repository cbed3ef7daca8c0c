// The same checks in headless Chromium, on the built modules as they are, from another origin than the validators'.

import { readFile } from "node:fs/promises";
import type { RequestListener } from "node:http";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import type { JSHandle } from "playwright-core";
import type { Suite } from "./expect.js";
import { newPage, PACKAGE, readVectors, serve, startDevnet, TIMEOUT } from "./harness.js";

const IMPORTS = { "@noble/": "/node_modules/@noble/", "@scure/base": "/node_modules/@scure/base/index.js" };
const PAGE = `<!doctype html><script type="importmap">${JSON.stringify({ imports: IMPORTS })}</script>`;

const files: RequestListener = async (request, response) => {
  const { pathname } = new URL(request.url!, "http://localhost");
  if (pathname === "/") return response.setHeader("content-type", "text/html").end(PAGE);
  const script = await readFile(join(PACKAGE, pathname)).catch(() => undefined);
  response.writeHead(script ? 200 : 404, { "content-type": "text/javascript" }).end(script);
};

async function openPage(context: TestContext) {
  const page = await newPage(context);
  await page.goto(await serve(context, files));
  return page;
}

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
