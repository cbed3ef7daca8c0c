// A proxy in front of an honest validator. The first part of the path says which lie to tell.

import type { RequestListener } from "node:http";
import { text } from "node:stream/consumers";
import { Api } from "../src/http.js";
import type { Chain, Receipt } from "../src/index.js";
import { leaf } from "../src/merkle.js";
import { claimedFinal } from "../src/verify.js";

const ZERO = "00".repeat(32);

/** A receipt for `transfer`, which never reaches the chain through this proxy. `old` is a true one of another. */
function forge(lie: string, chain: Chain, old: Receipt, transfer: any): unknown {
  if (lie === "another-transfer") return old;
  if (lie === "another-place") return { ...old, transfer };
  const header = { ...old.block.header, transfers: 1, root: leaf(transfer) };
  const receipt = (finality: unknown) => ({
    transfer,
    index: 0,
    path: [],
    block: { header, descendants: [], finality },
  });
  if (lie === "invented-block") return receipt(old.block.finality);
  const { finality } = old.block;
  const { signature } = claimedFinal(finality).certificates[0]!.votes!;
  const claim = { [lie === "notarized-only" ? "notar" : "fast_final"]: chain.blockId(header) };
  return receipt({ one_round: { claim, votes: { signers: lie === "one-signer" ? "01" : "0f", signature } } });
}

/** Changes one line of an honest answer to a GET. */
function distort(lie: string, json: any): unknown {
  if (lie === "old-height" && json.phase) json.height = 1;
  if (lie === "future-height" && json.phase) json.height = 2 ** 20;
  if (lie === "skipped") json.status = "skipped";
  if (lie === "expired-and-hidden" && json.page) json.page = [];
  if (lie === "expired-and-emptied" && json.transfers) json.transfers = [];
  if (lie === "expired-and-rewritten" && json.page) Object.assign(json.header, { transfers: 0, register: ZERO });
  return json;
}

export function liar(chain: Chain, upstream: string, old: Receipt): RequestListener {
  return async (request, response) => {
    const [, lie = "", path = ""] = request.url!.match(/^\/([^/]*)(.*)/) ?? [];
    response.setHeader("access-control-allow-origin", "*").setHeader("access-control-allow-headers", "*");
    response.setHeader("content-type", "application/json");
    const refuse = (status: number, code: string) => response.writeHead(status).end(JSON.stringify({ code }));
    if (request.method === "OPTIONS") return response.end();
    if (request.method === "POST") {
      const transfer = JSON.parse((await text(request)).split("\n")[0]!);
      if (lie === "no-funds") return refuse(422, "insufficient_funds");
      if (lie.startsWith("expired")) return refuse(422, "expired");
      if (lie === "endless-answer") return response.write(" ".repeat(49_000_000));
      return response.end(JSON.stringify({ status: "final", receipt: forge(lie, chain, old, transfer) }));
    }
    const gone = new AbortController();
    response.on("close", () => gone.abort());
    const swapped = lie === "another-slot" || path.startsWith(`/v1/blocks/${2 ** 20}`);
    try {
      for await (const json of new Api(upstream, gone.signal).stream(swapped ? "/v1/blocks/1" : path)) {
        response.write(`${JSON.stringify(distort(lie, json))}\n`);
      }
      response.end();
    } catch {
      response.destroy();
    }
  };
}
