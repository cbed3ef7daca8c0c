#!/usr/bin/env node
// How long a till waits for a proven yes or no, beside a run of the lab: from before it signs, until its proof is checked.
// After `cargo build --release --workspace`, and `npm ci` in clients/typescript:
//
//     tools/bench_till.mjs target/release --scenario scenarios/bench-till.toml --seed 1
//
// The first argument is the folder of the programs, and the rest go to `tidewater-lab run`. The tills are the `tidewater`
// program, which is the Rust client, and the TypeScript client. Each answer is held against the receiver's balance.
// The exit status is the tills' alone. The lab's own verdict always has `record_is_whole`, for it did not send their payments.

import { execFile, spawn } from "node:child_process";
import { createHash, randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { connect, createServer as createTcpServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { pipeline } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";
import { Account, Chain, Client, Expired } from "../clients/typescript/dist/src/index.js";

const AMOUNT = 1_000_000_000n;
const SLOW_LINE_BYTES_PER_MS = 500;
/** The last payments begin so long before the load ends, so that none sees an idle chain. */
const MARGIN_MS = 8_000;

const [programs, ...flags] = process.argv.slice(2);
const out = mkdtempSync(join(tmpdir(), "bench-till-"));
const lab = spawn(join(programs, "tidewater-lab"), ["run", ...flags, "--out", out], { stdio: ["ignore", "inherit", "pipe"] });
const labEnded = once(lab, "exit");
process.on("exit", () => (lab.kill(), rmSync(out, { recursive: true, force: true })));
await new Promise((resolve) => {
  createInterface(lab.stderr).on("line", (line) => (console.error(line), line.includes("offering load") && resolve()));
  labEnded.then(() => setImmediate(resolve));
});

const readJson = (name) => JSON.parse(readFileSync(join(out, name), "utf8"));
const { seed, settings, apis: addresses } = readJson("run.json");
const chain = new Chain(readJson("genesis.json"));
const lastStart = Date.now() + 1000 * settings.seconds - MARGIN_MS;
// The last three are in no group of the scenario, so they are honest and stay up.
const apis = addresses.slice(-3).map((address) => `http://${address}`);

async function listen(server) {
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

/** Says that every payment lacks funds, or has expired. Its proofs are true and quick, but for an expiry's, which drips. */
const liar = createServer(async (request, response) => {
  response.setHeader("content-type", "application/json");
  const code = Math.random() < 0.5 ? "insufficient_funds" : "expired";
  const problem = { type: "", title: "", status: 422, detail: "", code };
  if (request.method === "POST") return response.writeHead(422).end(JSON.stringify(problem));
  const gone = new AbortController();
  response.on("close", () => gone.abort());
  try {
    const answer = await fetch(apis[0] + request.url, { headers: { accept: request.headers.accept }, signal: gone.signal });
    response.writeHead(answer.status);
    if (!request.url.includes("/excerpts")) for await (const chunk of answer.body) response.write(chunk);
    else for (const line of (await answer.text()).split(/(?<=\n)/)) await sleep(1000, response.write(line), gone);
  } catch {}
  response.end();
});

/** The three validators, behind one line of 4 Mbit/s. */
function slowLine() {
  let freeAt = 0;
  async function* paced(chunks) {
    for await (const chunk of chunks)
      for (let at = 0; at < chunk.length; at += 4096) {
        const piece = chunk.subarray(at, at + 4096);
        freeAt = Math.max(freeAt, performance.now()) + piece.length / SLOW_LINE_BYTES_PER_MS;
        yield await sleep(freeAt - performance.now(), piece);
      }
  }
  const relay = ({ port, hostname }) => (till) => {
    const validator = connect(port, hostname);
    till.on("close", () => validator.destroy()).pipe(validator);
    pipeline(validator, paced, till, () => {});
  };
  return Promise.all(apis.map((api) => listen(createTcpServer(relay(new URL(api))))));
}

const [lying, silent] = [await listen(liar), await listen(createServer(() => {}))];
const LISTS = {
  "all are honest": async () => apis,
  "the first is dead": async () => ["http://127.0.0.1:1", ...apis],
  "the first is silent": async () => [silent, ...apis],
  "the first lies": async () => [lying, ...apis],
  "a line of 4 Mbit/s": slowLine,
};

/** Each says whether the money has moved. */
const TILLS = {
  async TypeScript(list, secret, receiver) {
    const till = new Client(chain, list, { till: true });
    const refused = (error) => (error instanceof Expired ? false : Promise.reject(error));
    return till.submit(await till.sign(new Account(secret), { receiver, amount: AMOUNT })).then(Boolean, refused);
  },
  Rust(list, secret, receiver) {
    const key = join(out, `${receiver}.key`);
    writeFileSync(key, secret.toString("hex"), { mode: 0o600 });
    const order = ["--key", key, "--to", receiver, "--amount", `${AMOUNT}`, "--receipt", `${key}.json`];
    const words = ["transfer", "--till", ...order, "--genesis", join(out, "genesis.json"), "--api", list.join()];
    return new Promise((resolve, reject) =>
      execFile(join(programs, "tidewater"), words, (error) =>
        !error || error.message.includes("will never take effect") ? resolve(!error) : reject(error),
      ),
    );
  },
};

/** The key of a new one of the lab's accounts at each call, from the least busy up. */
let account = settings.accounts;
function fundedSecret() {
  const numbers = new BigUint64Array([BigInt(seed), BigInt(--account)]);
  return createHash("sha256").update("tidewater/lab/account").update(new Uint8Array(numbers.buffer)).digest();
}

const payments = [];
async function serveQueue(name, till, isFunded) {
  const list = await LISTS[name]();
  // Out of step with the blocks, and with the other tills.
  while ((await sleep(Math.random() * 2000), Date.now() < lastStart)) {
    const [receiver, secret] = [new Account(randomBytes(32)).address, isFunded ? fundedSecret() : randomBytes(32)];
    const began = performance.now();
    const paid = await TILLS[till](list, secret, receiver);
    payments.push({ row: `${name}, ${till}`, isFunded, receiver, paid, ms: performance.now() - began });
  }
}

const observer = new Client(chain, apis);
const window = chain.genesis.parameters.replay_window;
while ((await observer.height()) < window + 10) await sleep(500);
const firstHeight = await observer.height();
const queues = Object.keys(LISTS).flatMap((name) => Object.keys(TILLS).map((till) => [name, till]));
await Promise.all(queues.flatMap((queue) => [serveQueue(...queue, true), serveQueue(...queue, false)]));

let wrong = 0;
const lastHeight = await observer.height();
for (const { receiver, paid } of payments) {
  const answer = await observer.balanceSince(receiver, lastHeight);
  if (answer.balance !== (paid ? AMOUNT : 0n)) wrong++;
}
const proof = await (await fetch(`${apis[0]}/v1/transfers/${"80".repeat(32)}/excerpts?expires=${lastHeight}`)).text();
const headers = proof.trim().split("\n").map((line) => JSON.parse(line).header);
const mean = Math.round(headers.reduce((sum, { transfers }) => sum + transfers, 0) / headers.length);
const { header: first } = (await (await fetch(`${apis[0]}/v1/blocks/${firstHeight}?transfers=false`)).json()).proof;
const [blocks, slots] = [lastHeight - firstHeight, headers[0].slot - first.slot];

function describe(some) {
  const ms = some.map(({ ms }) => Math.round(ms)).sort((a, b) => a - b);
  return ms.length ? `${ms[ms.length >> 1]} / ${ms.at(-1)} ms of ${ms.length}` : "none";
}
console.log("till: yes, median / most; no, median / most; funded payments that expired");
for (const row of queues.map((queue) => queue.join(", "))) {
  const [yes, no] = [true, false].map((paid) => payments.filter((it) => it.row === row && it.paid === paid));
  console.log(`${row}: ${describe(yes)}; ${describe(no)}; ${no.filter(({ isFunded }) => isFunded).length}`);
}
console.log(`The last proof took ${proof.length} bytes, for ${headers.length} blocks of ${mean} transfers on average.`);
console.log(`The tills saw ${blocks} blocks and ${slots - blocks} skipped slots. ${wrong} of ${payments.length} answers were wrong.`);
await labEnded;
process.exit(+(wrong > 0 || !payments.length || payments.some(({ ms }) => ms > 10_000)));
