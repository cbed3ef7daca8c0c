// Every case of docs/vectors.json.

import { bls12_381 as bls } from "@noble/curves/bls12-381.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex as hex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { join } from "../src/codec.js";
import { blsVerify, edVerify, hash, VOTE_TAG } from "../src/crypto.js";
import { standsFor } from "../src/distinct.js";
import { attempt } from "../src/errors.js";
import { Finality, Genesis, Header, Payment, SliceHeader, Transfer, UnprovenEntry, Vote } from "../src/formats.js";
import { Account, Chain, verifyCertificate, verifyEvidence, verifyReceipt, verifySlot } from "../src/index.js";
import { addressOf, Client, keyOf, referenceOf, timeBounds, verifyBalance, verifyExcerpt } from "../src/index.js";
import { growTree, leaf } from "../src/merkle.js";
import { atOnce } from "../src/steps.js";
import { epochSuite } from "./epochs.js";
import { cases, equal, fails, nameOf, type Suite } from "./expect.js";
import { booksSuite } from "./books.js";
import { historySuite } from "./history.js";
import { moneySuite } from "./money.js";
import { protocolSuite } from "./protocols.js";
import { requestSuite } from "./requests.js";
import { blsKeyGen } from "./secrets.js";

export function vectorSuite(vectors: any): Suite {
  const { genesis, keys } = vectors;
  const chain = new Chain(genesis);
  return {
    ...epochSuite(vectors),
    ...moneySuite(vectors),
    ...protocolSuite(vectors),
    ...historySuite(vectors.history),
    ...requestSuite(chain, new Account(keys.account_seed), vectors.requests),
    ...booksSuite(vectors.snapshots),
    keys() {
      const secret = (role: string) =>
        sha256(join([utf8ToBytes(`tidewater/key/${role}`), hexToBytes(keys.validator_seed)]));
      equal(new Account(keys.account_seed).address, keys.address);
      equal(bls.G2.Point.BASE.multiply(blsKeyGen(secret("vote"))).toHex(), keys.vote_key);
      equal(hex(keyOf(new Account(secret("slice")).address)), keys.slice_key);
      equal(hex(secret("link")), keys.link_secret);
    },
    async addresses() {
      const { payment } = vectors.transfers[0].transfer;
      for (const { name, valid, text, key, words } of vectors.addresses) {
        if (valid) equal([hex(keyOf(text)), addressOf(hexToBytes(key))], [key, text.toLowerCase()], name);
        else {
          const sign = () => chain.sign(new Account(keys.account_seed), { ...payment, receiver: text });
          equal(((await fails(sign, "Malformed", name)) as Error).message, `Malformed: ${words}, in receiver`, name);
        }
      }
    },
    async "addresses of small order"() {
      const { payment, signature } = vectors.transfers[0].transfer;
      const [account, client] = [new Account(keys.account_seed), new Client(chain, ["http://127.0.0.1:1"])];
      equal(vectors.small_order.length, 14);
      for (const key of vectors.small_order) {
        const receiver = addressOf(hexToBytes(key));
        await fails(() => chain.sign(account, { ...payment, receiver }), "UnsafeAddress", key);
        await fails(() => client.sign(account, { receiver, amount: 1n }), "UnsafeAddress", key);
        await fails(() => client.submit({ payment: { ...payment, receiver }, signature }), "UnsafeAddress", key);
      }
    },
    async "nothing is signed or sent to an address that has no key, or needs none"() {
      const account = new Account(keys.account_seed);
      const client = new Client(chain, ["http://127.0.0.1:1"], { timeoutMs: 1 });
      for (const transfer of vectors.unsafe_transfers) {
        await fails(() => chain.sign(account, transfer.payment), "UnsafeAddress");
        await fails(() => chain.signAsync(account, transfer.payment), "UnsafeAddress");
        await fails(() => client.sign(account, { receiver: transfer.payment.receiver, amount: 1n }), "UnsafeAddress");
        await fails(() => client.submit(transfer), "UnsafeAddress");
        const outcomes = [];
        for await (const { error } of client.submitMany([transfer])) outcomes.push(nameOf(error));
        equal(outcomes, ["UnsafeAddress"]);
      }
    },
    references() {
      for (const { text, reference } of vectors.references)
        equal(attempt(() => referenceOf(text)) ?? null, reference, text);
    },
    async genesis() {
      equal(hex(Genesis.bytes(chain.genesis)), vectors.genesis_bytes);
      equal(chain.id, vectors.chain_id);
      equal(hex(UnprovenEntry.bytes(chain.entry(0))), vectors.first_entry_message);
      equal(hash(hexToBytes(vectors.accounts_file)), chain.genesis.accounts.hash);
      equal({ slot: 0, hash: hash(chain.message("block", new Uint8Array(151))) }, vectors.genesis_block);
      const capped = { ...genesis, parameters: { ...genesis.parameters, relay_cap_percent: 300 } };
      equal(new Chain(capped, vectors.chain_id_with_relay_cap_300).id, vectors.chain_id_with_relay_cap_300);
      equal(new Chain({ ...genesis, protocol: 2 }).id, vectors.chain_id_with_protocol_2);
      const large = { ...genesis, protocol: 2, parameters: { ...genesis.parameters, block_transfers: 100_000 } };
      equal(new Chain(large).id, vectors.chain_id_with_protocol_2_and_block_transfers_100000);
      await fails(() => new Chain(capped, chain.id), "BadGenesis", "another chain's id");
      for (const { name, genesis } of vectors.invalid_genesis)
        await fails(() => new Chain(genesis), "BadGenesis", name);
    },
    "both ends of a date"() {
      equal(vectors.time_bounds.length > 0, true, "there are cases");
      for (const { time, ...bounds } of vectors.time_bounds) equal(timeBounds(time), bounds);
    },
    leaders() {
      for (const { slot, leader } of vectors.leaders) equal(chain.leader(slot), leader, `slot ${slot}`);
    },
    transfers() {
      for (const { name, transfer: json, ...expected } of vectors.transfers) {
        const transfer = Transfer.read(json);
        const message = hex(chain.message("transfer", Payment.bytes(transfer.payment)));
        const found = { bytes: hex(Transfer.bytes(transfer)), id: chain.transferId(transfer.payment), message };
        equal({ ...found, leaf: leaf(transfer), valid: chain.isSigned(transfer) }, expected, name);
      }
      const { transfer } = vectors.transfers[0];
      equal(chain.sign(new Account(keys.account_seed), transfer.payment), transfer);
    },
    halves() {
      for (const { name, sent, held, same } of vectors.halves) {
        equal(standsFor(Transfer.read(held), Transfer.read(sent)), same, name);
      }
    },
    blocks() {
      for (const { header, bytes, id, transfers, paths } of vectors.blocks) {
        equal(
          [hex(Header.bytes(header)), chain.blockId(header), atOnce(growTree(transfers)).root],
          [bytes, id, header.root],
        );
        equal(
          transfers.map((_: unknown, index: number) => atOnce(growTree(transfers, index)).path),
          paths,
        );
      }
    },
    "votes, a slice and finality"() {
      for (const { message, signed, voter } of vectors.votes) {
        equal(hex(chain.message("vote", Vote.bytes(signed.vote))), message);
        equal(blsVerify(signed.signature, hexToBytes(message), VOTE_TAG, chain.voteKey(voter)), true);
      }
      const { message, signed } = vectors.slice;
      equal(hex(chain.message("slice", SliceHeader.bytes(signed.header))), message);
      equal(
        edVerify(signed.signature, hexToBytes(message), chain.entry(chain.leader(signed.header.slot)).slice_key),
        true,
      );
      for (const { bytes, finality } of vectors.finality) equal(hex(Finality.bytes(finality)), bytes);
    },
    certificates: () => cases(vectors.certificates, (input) => void verifyCertificate(chain, input)),
    receipts: () => cases(vectors.receipts, (input) => void verifyReceipt(chain, input)),
    slots: () => cases(vectors.slots, ({ slot, proof }) => verifySlot(chain, slot, proof).status),
    balances: () =>
      cases(vectors.balances, ({ address, proof }) => String(verifyBalance(chain, address, proof).balance)),
    excerpts: () =>
      cases(vectors.excerpts, ({ block, id, excerpt }) => verifyExcerpt(chain, block, id, excerpt).listed),
    evidence: () => cases(vectors.evidence, (input) => verifyEvidence(chain, input)),

    async "JSON that would read as one value and verify as another is refused"() {
      const receipt = vectors.receipts[0].input;
      const { payment } = receipt.transfer;
      const paying = (change: object) => ({
        ...receipt,
        transfer: { ...receipt.transfer, payment: { ...payment, ...change } },
      });
      const wrapped = String(BigInt(payment.amount) + 2n ** 64n);
      const changes = [
        { amount: wrapped },
        { amount: `0${payment.amount}` },
        { amount: Number(payment.amount) },
        { expires: payment.expires + 0.5 },
        { receiver: `${payment.receiver}00` },
        { memo: "unsigned" },
      ];
      for (const json of [...changes.map(paying), { ...receipt, index: receipt.index + 2 ** 32 }, null]) {
        await fails(() => verifyReceipt(chain, json), "Malformed", JSON.stringify(json).slice(0, 80));
      }
      const shouted = paying({
        receiver: payment.receiver.toUpperCase(),
        reference: `0x${payment.reference.toUpperCase()}`,
      });
      equal(verifyReceipt(chain, { ...shouted, unsigned: true }), receipt);
    },
  };
}
