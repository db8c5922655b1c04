// A section's root commits to its Reed-Solomon shards, so checking a section means coding it again. Byte for byte,
// shard x is the value at x of the polynomial over GF(2^8) whose values at 0, 1, ... are the data shards.

import { digest, merkleRoot } from "./crypto.js";

const modulus = 0x11d;

function multiply(a: number, b: number): number {
  let product = 0;
  for (; b > 0; b >>= 1, a = a & 0x80 ? (a << 1) ^ modulus : a << 1) if (b & 1) product ^= a;
  return product;
}

const multiples = (factor: number) => Uint8Array.from({ length: 256 }, (_, byte) => multiply(factor, byte));

const weights = new Map<number, Uint8Array>();

/** The multiples of the Lagrange weight that data shard i has in shard x. Subtraction in this field is xor. */
function weight(needed: number, i: number, x: number): Uint8Array {
  const key = (needed << 16) | (i << 8) | x;
  let table = weights.get(key);
  if (!table) {
    let [numerator, denominator] = [1, 1];
    for (let j = 0; j < needed; j++) {
      if (j !== i) [numerator, denominator] = [multiply(numerator, x ^ j), multiply(denominator, i ^ j)];
    }
    weights.set(key, (table = multiples(multiples(denominator).indexOf(numerator))));
  }
  return table;
}

/** The root of a section that is not empty. */
export function sectionRoot({ needed, shards }: { needed: number; shards: number }, section: Uint8Array): string {
  const size = Math.ceil(section.length / needed);
  const length = new Uint8Array(4);
  new DataView(length.buffer).setUint32(0, section.length);
  const leaves = Array.from({ length: shards }, (_, x) => {
    const shard = new Uint8Array(size);
    for (let i = 0; i < needed; i++) {
      const data = section.subarray(i * size, (i + 1) * size); // the padding is zero, and adds nothing
      if (x === i) shard.set(data);
      if (x < needed) continue;
      const table = weight(needed, i, x);
      for (let at = 0; at < data.length; at++) shard[at] = (shard[at] ?? 0) ^ (table[data[at] ?? 0] ?? 0);
    }
    return digest("harborline/shard/1", length, shard);
  });
  return merkleRoot(leaves);
}
