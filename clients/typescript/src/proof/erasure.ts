// A section's root commits to its Reed-Solomon shards, so checking a section means coding it again. Byte for byte,
// shard x is the value at x of the polynomial over GF(2^8) whose values at 0, 1, ... are the data shards.

import { concatBytes } from "@noble/hashes/utils.js";

import { digest, merkleHolds, merkleRoot } from "../crypto.js";

const modulus = 0x11d;

function multiply(a: number, b: number): number {
  let product = 0;
  for (; b > 0; b >>= 1, a = a & 0x80 ? (a << 1) ^ modulus : a << 1) if (b & 1) product ^= a;
  return product;
}

const tables: Uint8Array[] = [];
const multiples = (factor: number) =>
  (tables[factor] ??= Uint8Array.from({ length: 256 }, (_, byte) => multiply(factor, byte)));

/** The multiples of the Lagrange weight that shard i, among those known, has in shard x. Subtraction here is xor. */
function weight(known: number[], i: number, x: number): Uint8Array {
  let [numerator, denominator] = [1, 1];
  for (const j of known) {
    if (j !== i) [numerator, denominator] = [multiply(numerator, x ^ j), multiply(denominator, i ^ j)];
  }
  return multiples(multiples(denominator).indexOf(numerator));
}

interface Coding {
  needed: number;
  shards: number;
}
interface Shard {
  index: number;
  data: Uint8Array;
}

/** Shard x, from as many others as are needed. One that is short is padded with zeros, which add nothing. */
function interpolate(known: Shard[], x: number, size: number): Uint8Array {
  const [shard, indices] = [new Uint8Array(size), known.map(({ index }) => index)];
  for (const { index, data } of known) {
    if (index === x) shard.set(data);
    if (indices.includes(x)) continue;
    const table = weight(indices, index, x);
    for (let at = 0; at < data.length; at++) shard[at] = (shard[at] ?? 0) ^ (table[data[at] ?? 0] ?? 0);
  }
  return shard;
}

function leaf(sectionLength: number, shard: Uint8Array): string {
  const length = new Uint8Array(4);
  new DataView(length.buffer).setUint32(0, sectionLength);
  return digest("harborline/shard/1", length, shard);
}

/** The root of a section that is not empty. */
export function sectionRoot({ needed, shards }: Coding, section: Uint8Array): string {
  const size = Math.ceil(section.length / needed);
  const known = Array.from({ length: needed }, (_, i) => ({
    index: i,
    data: section.subarray(i * size, (i + 1) * size),
  }));
  return merkleRoot(Array.from({ length: shards }, (_, x) => leaf(section.length, interpolate(known, x, size))));
}

/** Reports whether these are enough shards under a section's root, and the bytes that they give have another root. */
export function provesInvalid(
  coding: Coding,
  { length, root }: { length: number; root: string },
  shards: (Shard & { proof: string[] })[],
): boolean {
  const size = Math.ceil(length / coding.needed);
  const sound = shards.every(
    ({ index, data, proof }) =>
      data.length === size && merkleHolds(root, leaf(length, data), index, coding.shards, proof),
  );
  const distinct = new Set(shards.map(({ index }) => index)).size;
  if (!sound || distinct !== shards.length || distinct !== coding.needed) return false;
  const padded = concatBytes(...shards.map((_, x) => interpolate(shards, x, size)));
  return sectionRoot(coding, padded.subarray(0, length)) !== root;
}
