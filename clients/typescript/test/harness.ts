// Starts what the checks need, and stops it when the test ends.

import { execSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { TestContext } from "node:test";
import { fileURLToPath } from "node:url";
import { chromium, type Page } from "playwright-core";
import { Chain } from "../src/index.js";
import { liar } from "./liar.js";
import type { Network, Signal } from "./live.js";

export const PACKAGE = fileURLToPath(new URL("../..", import.meta.url));
const PROJECT = join(PACKAGE, "../..");
export const TIMEOUT = { timeout: 300_000 };
const OFFLINE = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"];

const readJson = async (path: string) => JSON.parse(await readFile(path, "utf8"));
export const readVectors = async () => ({
  ...(await readJson(join(PROJECT, "docs/vectors.json"))),
  snapshots: await readJson(join(PROJECT, "docs/snapshot-vectors.json")),
  history: await readJson(join(PROJECT, "docs/history-vectors.json")),
  requests: await readJson(join(PROJECT, "docs/request-vectors.json")),
  guardian: await readJson(join(PROJECT, "docs/guardian-vectors.json")),
  lease: await readJson(join(PROJECT, "docs/lease-vectors.json")),
});

export async function serve(test: TestContext, listener: RequestListener): Promise<string> {
  const server = createServer(listener).listen(0, "127.0.0.1");
  await once(server, "listening");
  test.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

export async function newPage(test: TestContext): Promise<Page> {
  const find = "command -v chromium || command -v chromium-browser || command -v google-chrome";
  const executablePath = process.env.CHROMIUM ?? execSync(find, { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath, args: OFFLINE });
  test.after(() => browser.close());
  return browser.newPage();
}

const IMPORTS = { "@noble/": "/node_modules/@noble/", "@scure/base": "/node_modules/@scure/base/index.js" };
const PAGE = `<!doctype html><script type="importmap">${JSON.stringify({ imports: IMPORTS })}</script>`;

const files: RequestListener = async (request, response) => {
  const { pathname } = new URL(request.url!, "http://localhost");
  if (pathname === "/") return response.setHeader("content-type", "text/html").end(PAGE);
  const script = await readFile(join(PACKAGE, pathname)).catch(() => undefined);
  response.writeHead(script ? 200 : 404, { "content-type": "text/javascript" }).end(script);
};

/** A page that can import the built modules. */
export async function openPage(context: TestContext): Promise<Page> {
  const page = await newPage(context);
  await page.goto(await serve(context, files));
  return page;
}

export async function startDevnet(
  test: TestContext,
  options: string[] = [],
): Promise<{ network: Network; signal: Signal; receipt: any }> {
  const devnet = spawn(join(PROJECT, "tools/scratch_devnet.py"), options, { stdio: ["pipe", "pipe", "inherit"] });
  const ended = once(devnet, "exit");
  test.after(async () => {
    devnet.stdin.end();
    await ended;
  });
  for await (const line of createInterface(devnet.stdout)) {
    const { dir, apis, pids, receipt, follower } = JSON.parse(line);
    const [genesis, key] = [await readJson(join(dir, "genesis.json")), await readFile(join(dir, "alice.key"), "utf8")];
    const network = {
      genesis,
      key,
      apis,
      follower: follower.api,
      liar: await serve(test, liar(new Chain(genesis), apis[1], receipt)),
    };
    return { network, receipt, signal: async (validator, signal) => process.kill(pids[validator], signal) };
  }
  throw new Error("the devnet did not start");
}
