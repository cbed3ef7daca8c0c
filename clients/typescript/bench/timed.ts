// The TypeScript client's rows of the table of calls. These run in Node.js and in a browser.

import { Account, Chain, Client, verifyReceipt } from "../src/index.js";

export type Timing = [call: string, ms: number];

async function time(call: string, work: () => unknown): Promise<Timing> {
  const began = performance.now();
  await work();
  return [call, performance.now() - began];
}

export async function offline(genesis: unknown, id: string, receipts: [unknown, unknown][]): Promise<Timing[]> {
  const timings: Timing[] = [];
  let chain: Chain | undefined;
  for (const [one, another] of receipts) {
    const call = chain ? "a later block's receipt" : "the first receipt";
    timings.push(await time(call, () => verifyReceipt((chain ??= new Chain(genesis, id)), one)));
    timings.push(await time("another of the same block", () => verifyReceipt(chain!, another)));
  }
  return timings;
}

/** Lists the transfers of `addresses` from height `from`, until `count` have come. */
export async function watch(
  genesis: unknown,
  id: string,
  api: string,
  addresses: string[],
  from: number,
  count: number,
): Promise<Timing[]> {
  const client = new Client(new Chain(genesis, id), [api]);
  const read = async () => {
    let seen = 0;
    for await (const { transfers } of client.watch(addresses, `${from}`))
      if ((seen += transfers.length) >= count) break;
  };
  return [await time(`watch ${addresses.length.toLocaleString("en")}, each paid once`, read)];
}

export async function live(genesis: unknown, id: string, api: string, key: string, to: string): Promise<Timing[]> {
  const [chain, payer, timings] = [new Chain(genesis, id), new Account(key), [] as Timing[]];
  const [client, order] = [new Client(chain, [api]), { receiver: to, amount: 1_000 }];
  for (let run = 0; run < 9; run++) {
    timings.push(await time("pay one", async () => client.submit(await client.sign(payer, order))));
    timings.push(await time("a balance", () => client.balance(to)));
  }
  async function* transfers(count: number) {
    for (let expires = 0, made = 0; made < count; made++) {
      if (made % 1_000 === 0) expires = await client.expiry();
      yield chain.sign(payer, { ...order, expires, reference: crypto.randomUUID().replaceAll("-", "") });
    }
  }
  for (const count of [100, 1_000]) {
    const pay = async () => {
      for await (const { error } of client.submitMany(transfers(count))) if (error) throw error;
    };
    timings.push(await time(`pay ${count.toLocaleString("en")}`, pay));
  }
  return timings;
}
