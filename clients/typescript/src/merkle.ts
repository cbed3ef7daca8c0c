import { hexToBytes } from "@noble/hashes/utils.js";
import { join } from "./codec.js";
import { hash } from "./crypto.js";
import { ensure } from "./errors.js";
import { Transfer, type Block, type Hash, type Receipt } from "./formats.js";

const ZERO = "00".repeat(32);

export const leaf = (transfer: Transfer): Hash => hash(join([Uint8Array.of(0), Transfer.bytes(transfer)]));
const node = (left: Hash, right: Hash): Hash => hash(hexToBytes(`01${left}${right}`));

/** The root of `transfers`, and the path of the one at `index`. */
export function tree(transfers: Transfer[], index = 0): { root: Hash; path: Hash[] } {
  const path: Hash[] = [];
  let level = transfers.map(leaf);
  for (; level.length > 1; index >>= 1) {
    const below = level.length % 2 ? [...level, ZERO] : level;
    path.push(below[index ^ 1]!);
    level = Array.from({ length: below.length / 2 }, (_, place) => node(below[2 * place]!, below[2 * place + 1]!));
  }
  return { root: level[0] ?? ZERO, path };
}

export function checkInclusion({ transfer, index, path, block: { header } }: Receipt): void {
  const fits = index < header.transfers && path.length === 32 - Math.clz32(header.transfers - 1);
  ensure(fits, "NotIncluded", "the index or the path does not fit the block");
  const climb = (below: Hash, sibling: Hash, level: number) =>
    (index >>> level) & 1 ? node(sibling, below) : node(below, sibling);
  ensure(path.reduce(climb, leaf(transfer)) === header.root, "NotIncluded", "the path misses the block's root");
}

export function checkContents({ proof: { header }, transfers }: Block): void {
  const match = transfers.length === header.transfers && tree(transfers).root === header.root;
  ensure(match, "WrongBlock", "these are not the header's transfers");
}
