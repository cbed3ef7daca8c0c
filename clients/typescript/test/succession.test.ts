// A chain that survivors have taken over by hand.

import assert from "node:assert/strict";
import { test } from "node:test";
import { hexToBytes } from "@noble/hashes/utils.js";
import { Chain, Client, epochsFile, extendChain, readEpochs } from "../src/index.js";
import { readVectors } from "./harness.js";
import { balancer, type Node } from "./nodes.js";
import { fastFinal } from "./secrets.js";

const { genesis, proof, hash, file } = (await readVectors()).succession;

test("a succession passes only with its hash, and then has the bytes that Rust gives it", () => {
  const chain = new Chain(genesis);
  assert.throws(() => extendChain(chain, proof), /Succession/);
  assert.throws(() => readEpochs(chain, hexToBytes(file)), /Succession/);
  readEpochs(chain, hexToBytes(file), hash);
  assert.deepEqual([chain.epochs[1]!.hash, chain.epochs[1]!.firstHeight], [hash, 3]);
  assert.deepEqual(epochsFile(chain), hexToBytes(file));
  const digest = readEpochs(chain, hexToBytes(file));
  assert.throws(() => readEpochs(new Chain(genesis), hexToBytes(file), undefined, digest), /Succession/);
});

test("a client takes a node's succession only on the way to its trusted hash", async (context) => {
  const chain = new Chain(genesis);
  readEpochs(chain, hexToBytes(file), hash);
  const header = { ...proof.block.succession, slot: 1e10 + 1, height: 9 };
  const last = { header, descendants: [], finality: fastFinal(chain, chain.blockId(header)) };
  const status = { chain_id: chain.id, healthy: true, height: 9, epoch: 1, epoch_hash: hash, proof: last };
  const node: Node = ({ pathname }) => [200, pathname === "/v1/epochs" ? { proofs: [proof], more: false } : status];
  const url = await balancer(context, [node]);
  const end = new AbortController();
  const doubter = new Client(new Chain(genesis), [url], { onFailure: (_, failure) => end.abort(failure) });
  await assert.rejects(doubter.height(end.signal), /succession.*trusted hash/);
  assert.equal(doubter.chain.epochs.length, 1);
  assert.equal(
    await new Client(new Chain(genesis), [url], { trustedHash: hash }).height(AbortSignal.timeout(30_000)),
    9,
  );
});
