// Reads a balance through a new TypeScript client for each line of input. It answers null if no node gave one.
// With `paid`, the client first proves that transfer's receipt, and then asks for a balance of any age.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

const [folder, genesis, id] = process.argv.slice(2);
const { Chain, Client, Unanswered } = await import(`${folder}/dist/src/index.js`);
const chain = new Chain(JSON.parse(readFileSync(genesis, "utf8")), id);

async function read({ apis, address, paid }) {
  const client = new Client(chain, apis.map((api) => `http://${api}`), { timeoutMs: 5000 });
  const proven = paid ? ((await client.receipt(paid))?.block.header.height ?? 0) : undefined;
  if (proven === 0) return null;
  const { balance, height } = await (paid ? client.balanceSince(address, 0) : client.balance(address));
  return { balance: String(balance), height, proven };
}

for await (const line of createInterface({ input: process.stdin })) {
  const answer = await read(JSON.parse(line)).catch((error) => {
    if (error instanceof Unanswered) return null;
    throw error;
  });
  console.log(JSON.stringify(answer));
}
