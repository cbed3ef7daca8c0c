// Prints the table of calls in BENCHMARKS.md for a genesis of so many validators, in milliseconds, as median (worst).
//
//     node dist/bench/calls.js VALIDATORS [offline]
//
// tools/bench-calls builds what it needs, and runs it. The live calls go to one validator that holds 99% of the stake.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Account, Chain } from "../src/index.js";
import { openPage, PACKAGE, readVectors } from "../test/harness.js";
import * as timed from "./timed.js";

const [validators = "16", only] = process.argv.slice(2);
const [RELEASE, API] = [join(PACKAGE, "../../target/release"), "http://127.0.0.1:8700"];
const FOLLOWER = "http://127.0.0.1:8701";
const INTERFACES = ["`tidewater`", "Rust", "Python", "Node.js", "Chromium"] as const;
const folder = mkdtempSync(join(tmpdir(), "tidewater-calls-"));
const env = { XDG_CACHE_HOME: folder, XDG_STATE_HOME: folder };
const cleanUps: (() => unknown)[] = [() => rmSync(folder, { recursive: true })];
const context = { after: (step: () => unknown) => cleanUps.unshift(step) } as unknown as TestContext;
const table = new Map<string, number[][]>();

function note(by: (typeof INTERFACES)[number], timings: timed.Timing[]): void {
  for (const [call, ms] of timings) {
    if (!table.has(call))
      table.set(
        call,
        Array.from(INTERFACES, () => []),
      );
    table.get(call)![INTERFACES.indexOf(by)]!.push(ms);
  }
}

const run = (program: string, line: string, cwd = "."): string =>
  execFileSync(join(RELEASE, program), line.split(" "), {
    cwd: join(folder, cwd),
    env,
    encoding: "utf8",
  }).trim();
const read = (name: string): string => readFileSync(join(folder, name), "utf8");
const write = (name: string, text: string): void => writeFileSync(join(folder, name), text);
const withId = (pay: string): string =>
  `${pay} --id ${JSON.parse(run("tidewater", `${pay} --dry-run --json`, "live")).id}`;

function timeProgram(call: string, runs: number, line: (run: number) => string, cwd?: string): void {
  for (let each = 0; each < runs; each++) {
    const words = line(each);
    const began = performance.now();
    run("tidewater", words, cwd);
    note("`tidewater`", [[call, performance.now() - began]]);
  }
}

function timeRustAndPython(line: string, name?: string): void {
  const timings = (printed: string) =>
    Array.from(printed.matchAll(/(.+)\t(.+)/g), ([, call, ms]): timed.Timing => [name ?? call!, Number(ms)]);
  note("Rust", timings(run("examples/calls", line)));
  const script = [join(PACKAGE, "../python/bench.py"), ...line.split(" ")];
  note("Python", timings(execFileSync("python3", ["-P", ...script], { cwd: folder, encoding: "utf8" })));
}

async function timeTypeScript(name: keyof typeof timed, ...given: unknown[]): Promise<void> {
  note("Node.js", await (timed[name] as (...given: unknown[]) => Promise<timed.Timing[]>)(...given));
  const page = await openPage(context);
  note(
    "Chromium",
    await page.evaluate(`import("/dist/bench/timed.js").then((m) => m.${name}(...${JSON.stringify(given)}))`),
  );
}

async function offline(): Promise<void> {
  timeRustAndPython(`offline ${validators}`);
  const [genesis, receipts] = [JSON.parse(read("genesis.json")), JSON.parse(read("receipts.json"))];
  write("receipt.json", JSON.stringify(receipts[0][0]));
  timeProgram("check the genesis", 1, () => "verify receipt.json");
  timeProgram("the first receipt", 21, () => "verify receipt.json");
  await timeTypeScript("offline", genesis, read("id"), receipts);
  const began = performance.now();
  if (only) return;
  new Chain(genesis);
  note("Node.js", [["check the genesis", performance.now() - began]]);
}

function start(line: string) {
  const options = { cwd: join(folder, "live"), env };
  const child = spawn(join(RELEASE, "tidewater"), line.split(" "), { ...options, stdio: ["ignore", "pipe", "ignore"] });
  const ended = once(child, "exit");
  cleanUps.unshift(() => (child.kill("SIGKILL"), ended));
  return child;
}

async function startNode(line: string, api: string): Promise<void> {
  const node = start(line);
  node.stdout.resume();
  while (!(await fetch(`${api}/health`).catch(() => undefined))?.ok) {
    if (node.exitCode !== null) throw new Error(`tidewater ${line} did not start`);
    await sleep(200);
  }
}

/** What a follower lists. Each of `receivers` is paid once more first. */
async function listed(chainId: string, payer: string, receivers: string[]): Promise<void> {
  await startNode(`follow --data-dir follower --api ${new URL(FOLLOWER).host} --sources ${API}`, FOLLOWER);
  const statement = `statement ${payer} --api ${FOLLOWER}`;
  const from = JSON.parse(run("tidewater", `balance ${payer} --json`, "live")).height + 1;
  run("tidewater", withId("pay lines.csv --key payer.key --journal watched"), "live");
  timeProgram("a statement's newest 10", 3, () => `${statement} --newest 10`, "live");
  timeProgram("find one among 10,000", 3, () => `${statement} --from ${from} --reference none`, "live");
  for (const count of [100, 10_000]) {
    const [call, watched] = [`watch ${count.toLocaleString("en")}, each paid once`, receivers.slice(0, count)];
    write("live/watched.txt", watched.join("\n"));
    for (let each = 0; each < 3; each++) {
      const [began, watcher] = [performance.now(), start(`watch watched.txt --from ${from} --api ${FOLLOWER}`)];
      let seen = 0;
      for await (const _ of createInterface(watcher.stdout)) if (++seen === count) break;
      if (seen < count) throw new Error("tidewater watch has ended");
      note("`tidewater`", [[call, performance.now() - began]]);
      watcher.kill();
      timeRustAndPython(`watch ${FOLLOWER} ${from}`, call);
    }
    await timeTypeScript("watch", JSON.parse(read("live/genesis.json")), chainId, FOLLOWER, watched, from, count);
  }
}

async function live(): Promise<void> {
  const key: string = (await readVectors()).keys.account_seed;
  const receivers = Array.from(
    { length: 10_000 },
    () => new Account(crypto.getRandomValues(new Uint8Array(32))).address,
  );
  const tidewater = (line: string) => run("tidewater", line, "live");
  mkdirSync(join(folder, "live"));
  writeFileSync(join(folder, "live/payer.key"), key, { mode: 0o600 });
  write("live/balances.csv", `${new Account(key).address},1000000000`);
  tidewater("keygen validator validator.key");
  write("live/ours.json", tidewater("entry --name ours --address 127.0.0.1:8600"));
  const others = Array.from({ length: Number(validators) - 1 }, (_, id) => `../v${id}.json=1`).join(" ");
  const stakes = `ours.json=${99 * Number(validators)} ${others}`;
  const { chain_id } = JSON.parse(
    tidewater(`genesis --json --name calls --start-ms ${Date.now()} --balances balances.csv ${stakes}`),
  );
  write("live/validator.toml", tidewater("config"));
  tidewater("init");
  await startNode("run", API);

  tidewater(`balance ${receivers[0]}`);
  timeProgram("a balance", 9, () => `balance ${receivers[0]}`, "live");
  timeProgram("pay one", 9, () => `transfer --key payer.key --to ${receivers[0]} --amount 1000`, "live");
  for (const count of [100, 1_000, 10_000]) {
    write(
      "live/lines.csv",
      receivers
        .slice(0, count)
        .map((address) => `${address},1000\n`)
        .join(""),
    );
    timeProgram(
      `pay ${count.toLocaleString("en")}`,
      3,
      (run) => withId(`pay lines.csv --key payer.key --journal ${count}-${run}`),
      "live",
    );
  }
  await listed(chain_id, new Account(key).address, receivers);
  timeRustAndPython(`live ${API}`);
  await timeTypeScript("live", JSON.parse(read("live/genesis.json")), chain_id, API, key, receivers[0]);
}

function cell(times: number[]): string {
  const shown = (ms: number) => Number(ms.toPrecision(2)).toLocaleString("en");
  times.sort((a, b) => a - b);
  return times.length > 1 ? `${shown(times[times.length >> 1]!)} (${shown(times.at(-1)!)})` : times.map(shown).join();
}

try {
  await offline();
  if (!only) await live();
} finally {
  console.log(`| among ${validators} | ${INTERFACES.join(" | ")} |\n${"|---".repeat(INTERFACES.length + 1)}|`);
  for (const [call, times] of table) console.log(`| ${call} | ${times.map(cell).join(" | ")} |`);
  for (const step of cleanUps) await step();
}
