// Honest nodes of the vectors' chain, each at a height of its own, and a balancer in front of several.

import type { IncomingMessage } from "node:http";
import type { TestContext } from "node:test";
import { Account, Chain, type FinalityProof, type Receipt } from "../src/index.js";
import { leaf } from "../src/merkle.js";
import { readVectors, serve } from "./harness.js";
import { fastFinal } from "./secrets.js";

const vectors = await readVectors();
export const chain = new Chain(vectors.genesis, vectors.chain_id);
/** What a status must say for its node to be heard. */
export const UP = { chain_id: chain.id, healthy: true };
export const payer = new Account(vectors.keys.account_seed);
export const shop: string = vectors.transfers[0].transfer.payment.receiver;
export const transfer = chain.sign(payer, { ...vectors.transfers[0].transfer.payment, amount: "250" });
/** The height at which `transfer` is paid. */
export const PAID_AT = 50;
/** Every block's date. */
export const DATE_MS = 1_700_000_000_000;

const proofs = new Map<number, FinalityProof>();
export function proofAt(height: number): FinalityProof {
  const time = { unix_ms: DATE_MS, leader_ms: DATE_MS, leap_ms: 0, leap_support: 0 };
  const header = { ...vectors.blocks[0].header, slot: height, height, time, transfers: 1, root: leaf(transfer) };
  const proof = proofs.get(height) ?? { header, descendants: [], finality: fastFinal(chain, chain.blockId(header)) };
  proofs.set(height, proof);
  return proof;
}
export const receipt: Receipt = { transfer, index: 0, path: [], block: proofAt(PAID_AT) };

export type Answer = [status: number, body: unknown];
export type Node = (url: URL, request: IncomingMessage) => Answer | Promise<Answer>;

const CATCHING_UP: Answer = [503, { code: "catching_up" }];
export const NOT_FOUND: Answer = [404, { code: "not_found" }];

export const frozen: Node = () => new Promise(() => {});
/** As a cloud's gateway reports a node that is down. */
export const dead: Node = () => [502, { message: "Bad gateway" }];

/** One that is not `healthy` is cut off, and passes no barrier. */
export function nodeAt(height: number, healthy = true): Node {
  const isPaid = height >= PAID_AT;
  return ({ pathname, searchParams }) => {
    const [, , route, name, part] = pathname.split("/");
    const from = parseInt(searchParams.get("from") ?? "0");
    if (Number(searchParams.get("min_height")) > height || from > height + 1) return CATCHING_UP;
    if (route === "status") return [200, { chain_id: chain.id, height, healthy, serving: true }];
    if (route === "barrier") return healthy ? [200, { height }] : CATCHING_UP;
    if (route === "transfers") return [200, isPaid ? { status: "final", receipt } : { status: "unknown" }];
    if (route === "accounts" && !part) return [200, { balance: isPaid ? "250" : "0", height }];
    if (route === "accounts")
      return [200, { transfers: isPaid && from <= PAID_AT ? [receipt] : [], next: `${height + 1}.0`, more: false }];
    if (Number(name) > height) return route === "slots" ? [200, { status: "undecided" }] : NOT_FOUND;
    return [200, { status: "final", proof: proofAt(Number(name)), transfers: [transfer] }];
  };
}

/** One URL, which gives its requests to `nodes` in turn. The list may change meanwhile. */
export function balancer(context: TestContext, nodes: Node[]): Promise<string> {
  let turn = 0;
  return serve(context, async (request, response) => {
    const [status, body] = await nodes[turn++ % nodes.length]!(new URL(request.url!, "http://node"), request);
    response.writeHead(status, { "content-type": "application/json" }).end(JSON.stringify(body));
  });
}
