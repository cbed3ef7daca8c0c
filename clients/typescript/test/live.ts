// Against a devnet of four validators, which these checks leave with three.

import {
  Account,
  addressOf,
  Chain,
  Client,
  Expired,
  Invalid,
  isPaidBy,
  readRequest,
  referenceOf,
  tagOf,
  withTag,
  Unanswered,
  verifyReceipt,
  verifySnapshot,
  verifyStatement,
  type Options,
  type Receipt,
  type Statement,
  type Transfer,
} from "../src/index.js";
import { addressOfWallet, makeKeys, signerOf } from "../examples/cold-wallet.js";
import { standsFor } from "../src/distinct.js";
import { equal, fails, nameOf, type Suite } from "./expect.js";

export interface Network {
  genesis: unknown;
  /** The text of a funded account's key file. */
  key: string;
  apis: string[];
  follower: string;
  /** `${liar}/${lie}` is the API of a validator that tells that lie. */
  liar: string;
}

export type Signal = (validator: number, signal: "SIGSTOP" | "SIGCONT" | "SIGKILL") => Promise<unknown>;

/** Each lie about a receipt, and the check that catches it. */
const FORGERIES = {
  "another-transfer": "WrongTransfer",
  "another-place": "NotIncluded",
  "invented-block": "BrokenChain",
  "invented-claim": "BadSignature",
  "one-signer": "TooLittleStake",
  "notarized-only": "WrongCertificate",
  "endless-answer": "Malformed",
};

/** So long that a busy machine cannot bring in the next validator before the first has answered. */
const PATIENT = { patienceMs: 60_000 };

export function liveSuite({ genesis, key, apis, follower, liar }: Network, signal: Signal): Suite {
  const chain = new Chain(genesis);
  const alice = new Account(key);
  const stranger = () => new Account(crypto.getRandomValues(new Uint8Array(32)));
  const honest = new Client(chain, apis);
  const sign = (receiver = stranger().address) => honest.sign(alice, { receiver, amount: 700n });

  /** A client that asks `first` first, and the failures that it has passed over. */
  function watched(first: string, options: Options = PATIENT) {
    const failures: string[] = [];
    const onFailure = (api: string, failure: Error) => api === first && failures.push(nameOf(failure));
    return { client: new Client(chain, [first, ...apis], { ...options, onFailure }), failures };
  }

  const forgeries = Object.entries(FORGERIES).map(([lie, check]) => [
    `a forged receipt is refused: ${lie}`,
    async () => {
      const { client, failures } = watched(`${liar}/${lie}`);
      const transfer = await sign();
      equal((await client.submit(transfer)).transfer, transfer);
      equal(failures[0], check);
    },
  ]);

  return {
    async "a transfer is paid once, however often it is sent, and can be looked up"() {
      const client = new Client(chain, apis, PATIENT);
      const transfer = await sign();
      const id = chain.transferId(transfer.payment);
      equal(await client.receipt(id), undefined);
      const receipt = await client.submit(transfer);
      const { header } = receipt.block;
      equal((await client.submit(transfer)).block.header, header);
      equal((await client.balance(transfer.payment.receiver)).balance, 700n);
      equal(verifyReceipt(chain, JSON.parse(JSON.stringify(receipt)), id).transfer, transfer);
      equal((await client.receipt(id))?.block.header, header);
      equal((await client.block(header.height))?.transfers[receipt.index], transfer);
      equal((await client.slot(header.slot))?.status, "final");
      equal([await client.slot(2 ** 40), await client.block(2 ** 40)], [undefined, undefined]);
    },
    async "a follower passes payments on, and lists them in pages and in a stream that resumes"() {
      const [client, shop] = [new Client(chain, [apis[0]!, follower]), stranger().address];
      const pay = async () => (await new Client(chain, [follower]).submit(await sign(shop))).transfer;
      const paid = [await pay(), await pay()];
      const page = await client.statement(shop);
      const transfersOf = ({ transfers }: Statement) => transfers.map(({ transfer }) => transfer);
      equal(transfersOf(page), paid);

      const [first, second] = page.transfers as [Receipt, Receipt];
      const check = (change: object, address = shop, from = "1") =>
        verifyStatement(chain, address, from, { ...page, ...change });
      await fails(() => check({ transfers: [second, first] }), "WrongTransfer");
      await fails(() => check({ transfers: [first, first] }), "WrongTransfer");
      await fails(() => check({ transfers: [{ ...first, transfer: second.transfer }] }), "NotIncluded");
      await fails(() => check({}, stranger().address), "WrongTransfer");
      await fails(() => check({}, shop, page.next), "WrongTransfer");
      await fails(() => check({ next: "1.0" }), "Malformed");

      const listed: Transfer[] = [];
      for await (const later of client.statements(shop, `${second.block.header.height}`)) {
        listed.push(...transfersOf(later));
        if (paid.length === 2) paid.push(await pay());
        if (listed.length === 2) break;
      }
      equal(listed, paid.slice(1));

      const others = Array.from({ length: 200 }, () => stranger().address);
      const start = `${first.block.header.height}`;
      const collect = async (pages: AsyncIterable<Statement>, count: number) => {
        const found: Transfer[] = [];
        for await (const page of pages) if (found.push(...transfersOf(page)) >= count) break;
        return found;
      };
      equal(await collect(client.watch([...others, shop], start), 3), paid);
      const crowd = [
        collect(client.statements(shop, start), 3),
        collect(client.statements(shop, `${second.block.header.height}.${second.index}`), 2),
        ...others.map((address) => collect(client.statements(address, start), 0)),
      ];
      equal(await Promise.all(crowd), [paid, paid.slice(1), ...others.map(() => [])]);
      await fails(() => client.watch([], start).next(), "Malformed");
    },
    async "bad payments are refused"() {
      const transfer = await sign();
      await fails(() => sign(addressOf(new Uint8Array(32))), "UnsafeAddress");
      await fails(() => sign(alice.address.replace(/.$/, (last) => (last === "q" ? "p" : "q"))), "Malformed");
      await fails(() => honest.submit({ ...transfer, payment: { ...transfer.payment, amount: "8" } }), "BadSignature");
      const unfunded = await honest.sign(stranger(), { receiver: alice.address, amount: 1n });
      const error = await fails(() => honest.submit(unfunded), "Unanswered");
      equal((error as Unanswered).heard("insufficient_funds"), true);
    },
    async "a saved snapshot has an earlier payment, also through a follower"() {
      const shop = stranger().address;
      await honest.submit(await sign(shop));
      const told: number[][] = [];
      const file = new Client(chain, [follower]).snapshot({ onProgress: (...parts) => told.push(parts) });
      const { height, balances, supply } = await verifySnapshot(chain, file, [shop]);
      equal([balances.get(shop), supply, told], [700n, BigInt(chain.genesis.accounts.supply), [[1, 1]]]);
      equal((await verifySnapshot(chain, honest.snapshot({ minHeight: height }))).height >= height, true);
    },
    async "an expiry is proven"() {
      const { payment } = await sign();
      await fails(
        async () => honest.submit(chain.sign(alice, { ...payment, expires: await honest.height() })),
        "Expired",
      );
    },
    async "many transfers each get a proven outcome, also past a liar and when they are sent again too late"() {
      const [{ payment }, shop] = [await sign(), stranger().address];
      const some = (count: number, expires: number, from = alice) =>
        Array.from({ length: count }, (_, n) =>
          chain.sign(from, { receiver: shop, amount: 700, reference: referenceOf(`No. ${n}`), expires }),
        );
      const outcomes = async (client: Client, transfers: Transfer[]) => {
        const names = [];
        for await (const { transfer, receipt, error } of client.submitMany(transfers)) {
          if (receipt) verifyReceipt(chain, receipt, chain.transferId(transfer.payment));
          names.push(error ? nameOf(error) : "paid");
        }
        return names;
      };
      const good = some(20, payment.expires);
      const mixed = [good[0]!, { ...good[0]!, signature: good[1]!.signature }, ...some(1, payment.expires, stranger())];
      equal(await outcomes(watched(`${liar}/no-funds`).client, good), Array(20).fill("paid"));
      equal(await outcomes(honest, mixed), ["paid", "BadSignature", "Unanswered"]);
      equal((await honest.balance(shop)).balance, 14_000n);

      const brief = await briefTransfer();
      const late = [...some(20, brief.payment.expires), brief];
      equal(await outcomes(new Client(chain, [`${liar}/expired`], { patienceMs: 100 }), late), [
        ...Array(20).fill("Expired"),
        "paid",
      ]);
    },
    async "a till gets a proven yes or no, whatever the first validator says"() {
      const till = new Client(chain, [`${liar}/no-funds`, ...apis], { till: true });
      const unfunded = await till.sign(stranger(), { receiver: alice.address, amount: 700n });
      const lifetimeMs = (unfunded.payment.expires - (await honest.height())) * chain.genesis.parameters.slot_ms;
      equal(lifetimeMs <= 4_800, true, `it lasts ${lifetimeMs} ms`);
      equal(((await fails(() => till.submit(unfunded), "Expired")) as Expired).reason, "insufficient_funds");
      // This one has the usual lifetime, which a busy machine cannot use up.
      const funded = await sign();
      equal((await till.submit(funded)).transfer, funded);
    },
    ...Object.fromEntries(forgeries),
    async "a request is paid once, whoever scans and signs it, and one that is far ahead not at all"() {
      const shop = stranger().address;
      const uri = await honest.request({ receiver: withTag(shop, 7), amount: 700n });
      const hedging = { address: alice.address, sign: (message: Uint8Array) => alice.signHedged(message) };
      const scan = (signer: typeof hedging) => new Client(new Chain(genesis, chain.id), apis).payRequest(signer, uri);
      const receipts = [...(await Promise.all([alice, hedging, hedging].map(scan))), await scan(alice)];
      for (const it of receipts) equal([isPaidBy(chain, uri, it), tagOf(it.transfer.payment.reference)], [true, 7n]);
      const expiring = (height: number) => uri.replace(/expires=\d+/, `expires=${height}`);
      await fails(() => honest.payRequest(alice, expiring(readRequest(uri).expires + 100_000)), "FarExpiry");
      await fails(() => honest.payRequest(alice, expiring(1)), "Expired");
      equal((await honest.balance(shop)).balance, 700n);
    },
    async "any two officers of a cold wallet pay a request, once, and one alone signs nothing"() {
      const [keys, hot] = [makeKeys(["ana", "bo", "cy"], 2), stranger().address];
      await honest.submit(await honest.sign(alice, { receiver: addressOfWallet(keys[0]!), amount: 5000n }));
      const uri = await honest.request({ receiver: hot, amount: 700n, reference: referenceOf("customer 7") });
      await fails(() => honest.payRequest(signerOf(keys.slice(2)), uri), "Error");
      for (const present of [keys.slice(0, 2), keys.slice(1)]) await honest.payRequest(signerOf(present), uri);
      equal((await honest.balance(hot)).balance, 700n);
    },
    async "equal withdrawals to one tag are each paid"() {
      const [shop, clients] = [stranger().address, [0, 1].map(() => new Client(new Chain(genesis, chain.id), apis))];
      const order = { receiver: withTag(shop, 7), amount: 700n };
      const signer = { address: alice.address, sign: (message: Uint8Array) => alice.sign(message) };
      await Promise.all(clients.map(async (client) => client.submit(await client.sign(signer, order))));
      equal((await honest.balance(shop)).balance, 1400n);
    },
    async "a liar alone yields no receipt"() {
      const client = new Client(chain, [`${liar}/invented-claim`], { timeoutMs: 500 });
      await fails(async () => client.submit(await sign()), "Unanswered");
    },
    async "a false refusal, expiry or height is not believed"() {
      const transfer = await sign();
      equal((await watched(`${liar}/no-funds`).client.submit(transfer)).transfer, transfer);

      const brief = await briefTransfer();
      equal((await new Client(chain, [`${liar}/expired`]).submit(brief)).transfer, brief);
      for (const [lie, check] of [
        ["expired-and-hidden", "WrongPage"],
        ["expired-and-emptied", "WrongBlock"],
        ["expired-and-rewritten", "BrokenChain"],
      ] as const) {
        equal((await watched(`${liar}/${lie}`).client.submit(brief)).transfer, brief, lie);
        // With nobody else to ask, the call goes on until the lie is caught.
        const caught = new AbortController();
        const onFailure = (_: string, failure: Error) => failure instanceof Invalid && caught.abort(failure);
        await fails(
          () => new Client(chain, [`${liar}/${lie}`], { onFailure }).submit(brief, caught.signal),
          check,
          lie,
        );
      }

      for (const lie of ["old-height", "future-height"]) {
        const height = await watched(`${liar}/${lie}`).client.height();
        equal(height >= brief.payment.expires && height < 2 ** 20, true, `${lie} gave ${height}`);
      }
    },
    async "a slot's outcome is taken from its proof"() {
      const { slot } = (await honest.block(2))!.proof.header;
      equal((await watched(`${liar}/skipped`).client.slot(slot))?.status, "final");
      const { client, failures } = watched(`${liar}/another-slot`);
      equal([(await client.slot(slot))?.proof.header.slot, failures[0]], [slot, "WrongSlot"]);
    },
    async "it fails over from a paused validator, and from one killed in mid-request, whose slots are skipped"() {
      const [first, second] = [await sign(), await sign()];
      // The victim is soon to lead, so that a skipped slot is not long in coming.
      const victim = chain.leader(await slotAhead(honest));
      await signal(victim, "SIGSTOP");
      const survivors = new Client(
        chain,
        apis.filter((_, id) => id !== victim),
      );
      let doomed = await slotAhead(survivors);
      while (chain.leader(doomed) !== victim) doomed += 4;

      const waiting = watched(apis[victim]!);
      const pending = waiting.client.submit(second);
      equal(standsFor((await watched(apis[victim]!, {}).client.submit(first)).transfer, first), true);
      equal(waiting.failures, [], "the request is still open when its validator is killed");
      await signal(victim, "SIGKILL");
      equal([standsFor((await pending).transfer, second), waiting.failures.length > 0], [true, true]);
      equal("two_rounds" in (await honest.submit(await sign())).block.finality, true, "75% takes two rounds");
      equal((await until(() => honest.slot(doomed))).status, "skipped");
    },
  };

  /** A final transfer whose last height has passed, so that a liar can show every block that could hold it. */
  async function briefTransfer(): Promise<Transfer> {
    const { payment } = await sign();
    const transfer = chain.sign(alice, { ...payment, expires: (await honest.height()) + 6 });
    try {
      await honest.submit(transfer);
    } catch (error) {
      if (error instanceof Expired) return briefTransfer();
      throw error;
    }
    for (const api of apis) await until(() => new Client(chain, [api]).block(transfer.payment.expires));
    return transfer;
  }
}

/** A slot that is eight to eleven ahead, and ends its window. */
async function slotAhead(client: Client): Promise<number> {
  const { slot } = (await client.block(await client.height()))!.proof.header;
  return 4 * (Math.ceil(slot / 4) + 2);
}

async function until<T>(look: () => Promise<T | undefined>): Promise<T> {
  for (;;) {
    const found = await look();
    if (found) return found;
    await new Promise((resolve) => setTimeout(resolve, 200));
  }
}
