import { platform } from "#platform";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, hexToBytes, randomBytes } from "@noble/hashes/utils.js";

import { encode, hex32, scratch, toUtf8 } from "./codec.js";
import type { Signer } from "./platform/platform.js";

/** SHA-256 of a tag, a zero byte and the data, in hex. */
export function digest(tag: string, ...parts: Uint8Array[]): string {
  const out = scratch();
  for (const part of [toUtf8(`${tag}\0`), ...parts]) out.put(part);
  return platform.sha256(out.view());
}

/** An Ed25519 private key. Printing or serializing it shows only the public half. */
export class Key {
  readonly #seed: Uint8Array;
  readonly #signer: Signer;
  /** The public key in hex, as applications take it. */
  readonly account: string;

  private constructor(seed: Uint8Array) {
    this.#seed = seed;
    this.#signer = platform.signer(seed);
    this.account = bytesToHex(this.#signer.publicKey);
  }

  static generate(): Key {
    return new Key(randomBytes(32));
  }

  /** Takes 32 bytes, or their hex as in an unencrypted key file. */
  static fromSeed(seed: Uint8Array | string): Key {
    if (typeof seed === "string" ? !/^[0-9a-f]{64}$/i.test(seed.trim()) : seed.length !== 32) {
      throw new Error("a key's seed is 32 bytes, or 64 hex digits; an encrypted key file must be exported first");
    }
    return new Key(typeof seed === "string" ? hexToBytes(seed.trim()) : Uint8Array.from(seed));
  }

  /** Returns the secret, in hex. */
  exportSeed(): string {
    return bytesToHex(this.#seed);
  }

  /** Signs a digest, such as a submission's id. */
  sign(digest: string): Uint8Array {
    return this.#signer.sign(hexToBytes(digest));
  }

  /** @internal Is sign on another thread. */
  signAsync(digest: string): Promise<Uint8Array> {
    return this.#signer.signAsync(encode(hex32, digest));
  }
}

/** Checks a signature under ZIP-215 rules, as every node does. */
export function verify(account: string, digest: string, signature: Uint8Array): boolean {
  return (
    signature.length === 64 && ed25519.verify(signature, hexToBytes(digest), hexToBytes(account), { zip215: true })
  );
}

/** The same few nodes sign nearly all that is checked, and importing a key costs more than a check does. */
const platformKeys = new Map<string, ReturnType<typeof crypto.subtle.importKey>>();
const maxPlatformKeys = 1024;

function platformKey(account: string) {
  let key = platformKeys.get(account);
  if (!key) {
    if (platformKeys.size >= maxPlatformKeys) platformKeys.clear();
    key = crypto.subtle.importKey("raw", hexToBytes(account), "Ed25519", false, ["verify"]);
    platformKeys.set(account, key);
  }
  return key;
}

/**
 * Gives the same answer as verify, sooner. The platform's Ed25519 accepts only a subset of what ZIP-215 does, so its
 * yes stands, while its no, or its absence, leaves the question to verify.
 */
export async function verifyFast(account: string, digest: string, signature: Uint8Array): Promise<boolean> {
  try {
    const key = await platformKey(account);
    if (await crypto.subtle.verify("Ed25519", key, Uint8Array.from(signature), hexToBytes(digest))) return true;
  } catch {
    // An old browser, or a page that is not a secure context.
  }
  return verify(account, digest, signature);
}

function join(left: string, right: string): string {
  const out = scratch();
  out.byte(1);
  hex32.write(out, left);
  hex32.write(out, right);
  return platform.sha256(out.view());
}

/** The root over a list that is not empty. Neighbours are hashed in pairs, and an odd last node moves up unchanged. */
export function merkleRoot(leaves: string[]): string {
  let level = leaves;
  while (level.length > 1) {
    level = level.flatMap((left, i, all) => {
      const right = all[i + 1];
      return i % 2 === 1 ? [] : [right === undefined ? left : join(left, right)];
    });
  }
  return level.join();
}

/** Reports whether leaf stands at index among the count leaves under root. */
export function merkleHolds(root: string, leaf: string, index: number, count: number, proof: string[]): boolean {
  return merkleClimb(leaf, index, count, proof) === root;
}

/** Returns the root to which a proof leads from a leaf, or undefined if the proof has the wrong shape. */
export function merkleClimb(leaf: string, index: number, count: number, proof: string[]): string | undefined {
  return merkleClimbAll([{ index, hash: leaf }], count, proof);
}

/** Is merkleClimb for leaves in strictly ascending order. Their one proof has the siblings that they do not give. */
export function merkleClimbAll(
  leaves: { index: number; hash: string }[],
  count: number,
  proof: string[],
): string | undefined {
  if (leaves.some(({ index }, i) => index >= count || index <= (leaves[i - 1]?.index ?? -1))) return undefined;
  let [level, used] = [leaves, 0];
  for (; count > 1; count = Math.ceil(count / 2)) {
    const above = [];
    for (let i = 0, node; (node = level[i]); i++) {
      const isLeft = node.index % 2 === 0;
      let { hash } = node;
      if (!isLeft || node.index + 1 < count) {
        const sibling = isLeft && level[i + 1]?.index === node.index + 1 ? level[++i]?.hash : proof[used++];
        if (sibling === undefined) return undefined;
        hash = isLeft ? join(hash, sibling) : join(sibling, hash);
      }
      above.push({ index: Math.floor(node.index / 2), hash });
    }
    level = above;
  }
  return used === proof.length ? level[0]?.hash : undefined;
}
