// The change tree of the specification's section 6.
import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { encodeEntry, encodeEntryKey, type Entry, readEntry } from "./entries.js";
import { checkRule } from "./errors.js";
import { hashTagged } from "./hashes.js";
import { encodeText, type Reader } from "./wire.js";

const MAX_DEPTH = 256;
const NODE_KINDS = ["empty", "entry", "pruned", "inner", "other_leaf"] as const;

/** A leaf has `path`, an inner node has `children`, and a pruned subtree has neither. */
interface TreeNode {
  hash: Uint8Array;
  path?: Uint8Array;
  children?: [Tree, Tree];
}
type Leaf = TreeNode & { path: Uint8Array };

/** An immutable binary Merkle trie of entries. The empty one is undefined. */
export type Tree = TreeNode | undefined;

/** Every proof looks up all of the manifest's entries, so their paths are computed once. */
const pathCache = new WeakMap<Entry, Uint8Array>();

function getPath(entry: Entry): Uint8Array {
  let path = pathCache.get(entry);
  if (!path) {
    const key = encodeEntryKey(entry);
    path = concatBytes(key.subarray(0, 1), sha256(encodeText(entry.name)).subarray(0, 1), sha256(key).subarray(2));
    pathCache.set(entry, path);
  }
  return path;
}

const getBit = (path: Uint8Array, depth: number): 0 | 1 => ((path[depth >> 3] ?? 0) & (0x80 >> (depth & 7)) ? 1 : 0);
const buildLeaf = (path: Uint8Array, entryHash: Uint8Array): Leaf => ({ path, hash: hashTagged(0x10, path, entryHash) });
const buildInner = (children: [Tree, Tree]): TreeNode => ({ children, hash: hashTagged(0x01, ...children.map(getRoot)) });

export function getRoot(tree: Tree): Uint8Array {
  return tree?.hash ?? new Uint8Array(32);
}

function insertLeaf(tree: Tree, leaf: Leaf, depth: number): TreeNode {
  if (!tree || (tree.path && equalBytes(tree.path, leaf.path))) return leaf;
  const children: [Tree, Tree] = [tree.children?.[0], tree.children?.[1]];
  if (tree.path) children[getBit(tree.path, depth)] = tree;
  const side = getBit(leaf.path, depth);
  children[side] = insertLeaf(children[side], leaf, depth + 1);
  return buildInner(children);
}

/** Returns `tree` with `entry` added, or in place of the entry with its key. */
export function insertEntry(tree: Tree, entry: Entry): Tree {
  return insertLeaf(tree, buildLeaf(getPath(entry), sha256(encodeEntry(entry))), 0);
}

/** Reports whether a possibly pruned tree shows that it has no entry with the key of `entry`. */
export function isProvedAbsent(tree: Tree, entry: Entry): boolean {
  const path = getPath(entry);
  for (let depth = 0; tree?.children; depth++) tree = tree.children[getBit(path, depth)];
  return !tree || (tree.path !== undefined && !equalBytes(tree.path, path));
}

/** Reads a pruned tree, and appends the entries in it to `revealed`. */
export function readTree(reader: Reader, revealed: Entry[], depth = 0): Tree {
  checkRule(depth <= MAX_DEPTH, "malformed", `change tree is deeper than ${MAX_DEPTH}`);
  switch (NODE_KINDS[reader.readBounded(NODE_KINDS.length - 1)]) {
    case "entry": {
      const [entry, encoded] = reader.readWithEncoding(readEntry);
      revealed.push(entry);
      return buildLeaf(getPath(entry), sha256(encoded));
    }
    case "pruned":
      return { hash: reader.readRaw(32) };
    case "inner":
      return buildInner([readTree(reader, revealed, depth + 1), readTree(reader, revealed, depth + 1)]);
    case "other_leaf":
      return buildLeaf(reader.readRaw(32), reader.readRaw(32));
    default:
      return undefined;
  }
}
