import { hexToBytes } from "@noble/hashes/utils.js";
import type { Chain } from "./chain.js";
import { join } from "./codec.js";
import { hash } from "./crypto.js";
import { ensure } from "./errors.js";
import { AccountPage, Transfer, type BalanceProof, type Excerpt, type Hash } from "./formats.js";
import type { HistoryPath, Manifest, Receipt } from "./formats.js";
import type { Steps } from "./steps.js";

const ZERO = "00".repeat(32);
/** A page of a register begins every so many fingerprints. */
const PAGE_STEP = 16;

/** A half's leaf has a tag of its own, which is the top bit of its last byte. */
export function leaf(transfer: Transfer): Hash {
  const bytes = Transfer.bytes(transfer);
  return hash(join([Uint8Array.of(bytes.at(-1)! & 0x80), bytes]));
}
const node = (left: Hash, right: Hash): Hash => hash(hexToBytes(`01${left}${right}`));

/** The tree of `items`, from its leaves up to its root. */
export function* growLevels<T>(items: T[], leafOf: (item: T) => Hash): Steps<Hash[][]> {
  const levels: Hash[][] = [[]];
  for (const item of items) yield void levels[0]!.push(leafOf(item));
  for (let below = levels[0]!; below.length > 1; below = levels.at(-1)!) {
    const level: Hash[] = [];
    for (let at = 0; at < below.length; at += 2) yield void level.push(node(below[at]!, below[at + 1] ?? ZERO));
    levels.push(level);
  }
  return levels;
}

export const pathIn = (levels: Hash[][], index: number): Hash[] =>
  levels.slice(0, -1).map((level, height) => level[(index >> height) ^ 1] ?? ZERO);

/** The root of `transfers`, and the path of the one at `index`. */
export function* growTree(transfers: Transfer[], index = 0): Steps<{ root: Hash; path: Hash[] }> {
  const levels = yield* growLevels(transfers, leaf);
  return { root: levels.at(-1)![0] ?? ZERO, path: pathIn(levels, index) };
}

/** The root that `path` leads to from leaf `index` of `width`, if the index and the path fit such a tree. */
function climb(start: Hash, index: number, width: number, path: Hash[], parent = node): Hash | undefined {
  // A history can be too wide for the operators on bits.
  if (index < 0 || index >= width || path.length !== (width > 1 ? (width - 1).toString(2).length : 0)) return undefined;
  const step = (below: Hash, sibling: Hash, level: number) =>
    Math.floor(index / 2 ** level) % 2 ? parent(sibling, below) : parent(below, sibling);
  return path.reduce(step, start);
}

/** Hashes each pair once, for the paths of one block share most of their nodes. */
export function sharedNodes(): typeof node {
  const known = new Map<string, Hash>();
  return (left, right) => {
    const pair = left + right;
    return known.get(pair) ?? known.set(pair, node(left, right)).get(pair)!;
  };
}

export function checkInclusion(
  chain: Chain,
  { transfer, index, path, block: { header } }: Receipt,
  parent = node,
): void {
  const root = climb(leaf(transfer), index, header.transfers, path, parent);
  ensure(root === header.root, "NotIncluded", "the path does not lead to the block's root");
  chain.checkCouldHold(header, transfer.payment);
}

export const historyLeaf = (blockHash: Hash): Hash => hash(hexToBytes(`00${blockHash}`));

/** Checks that a block is the one at `height`, by the root of history in a later change. */
export function checkHistory(chain: Chain, { block, epoch: number, path }: HistoryPath, height: number): void {
  chain.checkNoRival();
  const epoch = chain.epochs[number];
  ensure(
    epoch,
    "UnknownEpoch",
    "the path is to a later epoch than is known here; add the chain's epochs, and try again",
  );
  const history = epoch.proof?.change.history;
  const root =
    history && history.blocks <= epoch.firstHeight && climb(historyLeaf(block.hash), height - 1, history.blocks, path);
  ensure(root && root === history.root, "NotInHistory", "the path does not lead to the root of history");
}

export function checkPage({ page, index, path, snapshot: { manifest } }: BalanceProof): void {
  // One zero marks a leaf, and the other a page of accounts.
  const start = hash(join([Uint8Array.of(0, 0), AccountPage.bytes(page)]));
  const root = climb(start, index, manifest.pages, path);
  ensure(root === manifest.root, "WrongPage", "the path does not lead to the snapshot's root");
}

/** The tree has so many levels from a page up to its bundle's node. */
const BUNDLE_LEVELS = 9;
export const BUNDLE_PAGES = 2 ** BUNDLE_LEVELS;
export const bundleCount = ({ pages }: Manifest): number => Math.ceil(pages / BUNDLE_PAGES);

/** Whether these are the pages of the bundle at `index`. There must be as many as are due there. */
export function* isBundle(manifest: Manifest, index: number, pages: Uint8Array[], path: Hash[]): Steps<boolean> {
  const levels = yield* growLevels(pages, (page) => hash(join([Uint8Array.of(0), page])));
  let top = levels.at(-1)![0]!;
  if (bundleCount(manifest) > 1) for (let level = levels.length; level <= BUNDLE_LEVELS; level++) top = node(top, ZERO);
  return climb(top, index, bundleCount(manifest), path) === manifest.root;
}

export const fingerprint = (id: Hash): string => id.slice(0, 32);

/** Checks that this is the page of its header's register that would list `sought`. */
export function checkExcerpt({ header, page, index, path }: Excerpt, sought: string): void {
  const pages = Math.ceil(header.transfers / PAGE_STEP);
  const root = climb(hash(hexToBytes(`00${page.join("")}`)), index, pages, path);
  ensure(root === header.register, "WrongPage", "the path does not lead to the block's register");
  const covers = (index === 0 || page[0]! <= sought) && (index === pages - 1 || sought <= page.at(-1)!);
  ensure(covers, "WrongPage", "this page would not list the transfer");
}
