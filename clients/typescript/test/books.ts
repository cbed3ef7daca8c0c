// Every case of docs/snapshot-vectors.json.

import { hexToBytes } from "@noble/hashes/utils.js";
import { join } from "../src/codec.js";
import { Chain, readEpochs, verifySnapshot } from "../src/index.js";
import { equal, fails, type Suite } from "./expect.js";

export function booksSuite(vectors: any): Suite {
  const [opened, whole] = [new Chain(vectors.genesis), hexToBytes(vectors.file)];
  function check({ splice: [from, to, put], epochs_file }: any, chunk: number) {
    const [chain, file] = [
      new Chain(vectors.genesis, opened.id),
      join([whole.slice(0, from), hexToBytes(put), whole.slice(to)]),
    ];
    if (epochs_file) readEpochs(chain, hexToBytes(epochs_file));
    const chunks = Array.from({ length: Math.ceil(file.length / chunk) }, (_, at) =>
      file.slice(at * chunk, (at + 1) * chunk),
    );
    return verifySnapshot(chain, chunks.length === 1 ? chunks[0]! : chunks, vectors.addresses);
  }
  return {
    async "saved snapshots, whole and in chunks"() {
      equal(vectors.cases.length > 0, true, "there are cases");
      for (const { name, input, valid, result, error } of vectors.cases) {
        for (const chunk of [7, 1 << 20]) {
          if (!valid) await fails(() => check(input, chunk), error, name);
          else {
            const { height, header, root, accounts, supply, balances } = await check(input, chunk);
            const listed = vectors.addresses.map((address: string) => String(balances.get(address)));
            const found = {
              height,
              unix_ms: header.time.unix_ms,
              root,
              accounts,
              supply: String(supply),
              balances: listed,
            };
            equal(found, result, name);
          }
        }
      }
    },
  };
}
