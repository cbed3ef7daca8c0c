// A chain on which keys leave, by default with 55% of the stake, and nodes that serve it or a forgery of those keys.

import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { boundaryAfter } from "../src/spans.js";
import { hash } from "../src/crypto.js";
import { hashOf } from "../src/epochs.js";
import { Hash, Manifest, Proposal } from "../src/formats.js";
import type { BalanceProof, EpochChange, FinalityProof, Header } from "../src/formats.js";
import { Account, Chain, extendChain, type Receipt } from "../src/index.js";
import { growLevels, historyLeaf, leaf, pathIn } from "../src/merkle.js";
import { atOnce } from "../src/steps.js";
import { readVectors, serve } from "./harness.js";
import { everyone, fastFinal, signAs } from "./secrets.js";

const vectors = await readVectors();
const ZERO = "00".repeat(32);
export const ANNOUNCED_AT = 40;

export interface Conduct {
  /** By default a few blocks after the boundary. */
  height?: number;
  /** It has this receipt's block in place of the true one, and hides the change unless it `tells`. */
  forged?: Receipt;
  tells?: boolean;
  /** Answers in its place, if it gives a status and a code. */
  refuse?: (url: URL) => [number, string] | undefined;
  delayMs?: number;
  /** The only path that is delayed. */
  delays?: string;
  asked?: string[];
  balance?: BalanceProof;
}

/** Its block at `paidAt` holds `transfer`. */
export function replaced(protocol: number, paidAt: number, dateMs = Date.now() - 60_000, leavers = [0, 1]) {
  const genesis = { ...vectors.genesis, protocol, parameters: { ...vectors.genesis.parameters, replay_window: 128 } };
  const [chain, payer] = [new Chain(genesis), new Account(vectors.keys.account_seed)];
  const pay = (amount: number) =>
    chain.sign(payer, { ...vectors.transfers[0].transfer.payment, amount, expires: paidAt + 5 });
  const [transfer, unpaid, boundary] = [pay(250), pay(5_000_000), boundaryAfter(chain, chain.epochs[0]!, ANNOUNCED_AT)];
  const signed = (header: Header) => ({ header, descendants: [], finality: fastFinal(chain, chain.blockId(header)) });

  const headers: Header[] = [];
  function append(fields: Partial<Header> = {}): Header {
    const height = headers.length + 1;
    const parent = height > 1 ? chain.blockId(headers.at(-1)!) : { slot: 0, hash: ZERO };
    const slot = height > boundary ? 1e10 + height - boundary : height;
    const time = { unix_ms: dateMs, leader_ms: dateMs, leap_ms: 0, leap_support: 0 };
    const empty = { slot, height, parent, slices: 1, transfers: 0, root: ZERO, register: ZERO, time };
    headers.push({ ...empty, ...(height === paidAt && { transfers: 1, root: leaf(transfer) }), ...fields });
    return headers.at(-1)!;
  }
  while (headers.length < ANNOUNCED_AT - 1) append();
  const tree = atOnce(growLevels(headers, (it) => historyLeaf(chain.blockId(it).hash)));
  const proposal = {
    previous: chain.id,
    expires: 99,
    changes: leavers.map((member) => ({ set_stake: { member, stake: 0 } })),
  };
  const approval = chain.message("approval", Hash.bytes(hash(chain.message("proposal", Proposal.bytes(proposal)))));
  const all = everyone(chain, 0);
  const approved = {
    proposal,
    present: signAs(all, approval),
    coming: signAs(
      all.filter((it) => !leavers.includes(it)),
      approval,
    ),
  };
  const history = protocol >= 3 && { history: { blocks: headers.length, root: tree.at(-1)![0]! } };
  const change: EpochChange = { epoch: 1, boundary_height: boundary, approved, ...history };
  const announcement = { change, block: { reconfiguration: signed(append({ register: hashOf(chain, change) })) } };
  extendChain(chain, announcement);
  while (headers.length < boundary + 5) append();

  const certified = new Map<number, FinalityProof>();
  const proofAt = (height: number) =>
    certified.get(height) ?? certified.set(height, signed(headers[height - 1]!)).get(height)!;
  const pathAt = (height: number): FinalityProof => {
    const header = headers[height - 1]!;
    return {
      header,
      descendants: [],
      finality: { history: { block: chain.blockId(header), epoch: 1, path: pathIn(tree, height - 1) } },
    };
  };
  const receipt: Receipt = { transfer, index: 0, path: [], block: proofAt(paidAt) };
  const forged: Receipt = {
    ...receipt,
    transfer: unpaid,
    block: signed({ ...receipt.block.header, root: leaf(unpaid) }),
  };

  function balanceAt(height: number): BalanceProof {
    const { proof } = vectors.balances.find((it: any) => it.valid).input;
    const manifest = { ...proof.snapshot.manifest, header: headers[height - 1]! };
    const [{ slot }, digest] = [manifest.header, hash(chain.message("snapshot", Manifest.bytes(manifest)))];
    const attested = signAs(everyone(chain, slot), chain.message("attestation", Hash.bytes(digest), slot));
    return { ...proof, snapshot: { manifest, attested } };
  }

  function answer(
    url: URL,
    { height = headers.length, forged, tells = !forged, balance }: Conduct,
  ): [number, ...unknown[]] {
    const [, , route, name, part] = url.pathname.split("/");
    const [held, from] = [forged ?? receipt, parseInt(url.searchParams.get("from") ?? "0")];
    const hasBegun = height > boundary && !forged;
    const top = forged ? Math.min(height, boundary) : height;
    const proof = (at: number) => (at === paidAt ? held.block : proofAt(at));
    const end = { next: `${paidAt + 1}.0`, more: true };
    if (route === "epochs") return [200, { proofs: tells && from === 1 ? [announcement] : [], more: false }];
    if (route === "barrier") return [200, { height: top }];
    if (route === "status") {
      const epoch = hasBegun
        ? { epoch: 1, epoch_hash: chain.epochs[1]!.hash }
        : { epoch: 0, boundary_height: tells ? boundary : null };
      return [200, { chain_id: chain.id, height: top, healthy: true, ...epoch }];
    }
    if (route === "transfers" && name === "stream") {
      const id = chain.transferId(held.transfer.payment);
      return [200, { type: "block", proof: held.block }, { type: "final", id, height: paidAt, index: 0, path: [] }];
    }
    if (route === "transfers") {
      const isHeld = !name || name === chain.transferId(held.transfer.payment);
      return [200, isHeld ? { status: "final", receipt: held } : { status: "unknown" }];
    }
    if (route === "accounts" && part === "transfers") return [200, { transfers: [held], ...end }];
    if (route === "accounts") return [200, balance];
    if (route === "watchlists")
      return [200, name ? { block: held.block, transfers: [held], ...end } : { id: chain.id }];
    if (route === "history" && history && Number(name) < ANNOUNCED_AT) return [200, pathAt(Number(name))];
    if (route === "blocks" && !name) {
      const bare = (header: Header, at: number) => ({ proof: at ? { header } : proof(from) });
      return [
        200,
        ...headers.slice(from - 1, top).map((it, at) => bare(it.height === paidAt ? held.block.header : it, at)),
      ];
    }
    if ((route === "blocks" || route === "slots") && Number(name) <= top)
      return [200, { status: "final", proof: proof(Number(name)), transfers: [held.transfer] }];
    return [404, { code: "not_found" }];
  }

  /** Its `conduct` may change meanwhile. */
  const node = (context: TestContext, conduct: Conduct = {}) =>
    serve(context, async (request, response) => {
      await sleep(request.url!.startsWith(conduct.delays ?? "/") ? (conduct.delayMs ?? 0) : 0);
      const url = new URL(request.url!, "http://node");
      conduct.asked?.push(url.pathname);
      const refusal = conduct.refuse?.(url);
      const [status, ...lines] = refusal ? [refusal[0], { code: refusal[1] }] : answer(url, conduct);
      response
        .writeHead(status, { "content-type": "application/json" })
        .end(lines.map((it) => JSON.stringify(it)).join("\n"));
    });

  const fresh = () => new Chain(genesis, chain.id);
  /** As from a file, which does not say whether the change has taken effect. */
  function knowing(): Chain {
    const reader = fresh();
    extendChain(reader, announcement);
    return reader;
  }
  return {
    fresh,
    knowing,
    node,
    receipt,
    forged,
    boundary,
    announcement,
    pathAt,
    balanceAt,
    epochHash: chain.epochs[1]!.hash,
  };
}
