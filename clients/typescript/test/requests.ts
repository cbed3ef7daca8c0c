// Every case of docs/request-vectors.json.

import { Account, Chain, Client, isPaidBy, readRequest, splitTag, tagOf, withTag, keyOf } from "../src/index.js";
import { equal, fails, type Suite } from "./expect.js";

async function judged(list: any[], read: (text: string, result: any) => unknown): Promise<void> {
  for (const { name, text, valid, result, words } of list) {
    if (valid) equal(read(text, result), result, name);
    else equal(((await fails(() => read(text, {}), "Malformed", name)) as Error).message, `Malformed: ${words}`, name);
  }
}

export function requestSuite(chain: Chain, payer: Account, vectors: any): Suite {
  const terms = { amount: 5n, expires: 9 };
  return {
    "tagged addresses": () =>
      judged(vectors.tagged_addresses, (text, { reference }) => {
        const { address, tag } = splitTag(text);
        equal([tag ? withTag(address, tag) : address, tag && tagOf(reference)], [text.toLowerCase(), tag]);
        const { payment } = chain.sign(payer, { ...terms, receiver: text, reference });
        return { address: payment.receiver, tag: tag?.toString() ?? null, reference: payment.reference };
      }),
    async "a tag is never dropped or rounded, and equal payments to it differ"() {
      const receiver = withTag(payer.address, 7);
      const [one, other] = [0, 1].map(() => chain.sign(payer, { ...terms, receiver }).payment.reference);
      equal([tagOf(one!), tagOf(other!), one === other], [7n, 7n, false]);
      await fails(() => chain.sign(payer, { ...terms, receiver, reference: "ee".repeat(16) }), "Malformed");
      await fails(() => keyOf(receiver), "Malformed");
      for (const tag of [0, -1, 1.5, 2 ** 53, 2n ** 64n, "07", undefined, [7]] as any[])
        await fails(() => withTag(payer.address, tag), "Malformed", String(tag));
    },
    requests: () => judged(vectors.requests, readRequest),
    async "a receipt pays only its own request, and a forged one pays none"() {
      const { receipt, paid } = vectors;
      for (const { name, uri, paid: expected } of paid) equal(isPaidBy(chain, uri, receipt), expected, name);
      await fails(() => isPaidBy(chain, paid[0].uri, { ...receipt, index: 1 }), "NotIncluded");
    },
    async "another chain's request is not signed"() {
      const signer = { address: payer.address, sign: () => Promise.reject(new Error("it was asked")) };
      await fails(
        () => new Client(chain, ["http://127.0.0.1:1"]).payRequest(signer, vectors.paid[1].uri),
        "OtherChain",
      );
    },
  };
}
