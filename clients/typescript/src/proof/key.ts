import { platform } from "#platform";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";

import { bytes, decode, hex32, struct, version } from "../codec.js";
import { digest } from "../crypto.js";

/** What one key of a chain's state holds under a root. Its bytes are in hex, as in the command line's JSON. */
export interface KeyProof {
  chain: string;
  slot: number;
  /** The chain's, after that slot. */
  root: string;
  key: string;
  /** Empty if the key has none. */
  value: string;
  path: string;
}

export const keyQuery = "_proof";

const [hashBytes, pathBytes, bucketLeaves] = [32, 20, 8];
const [leafBytes, siblingBytes] = [pathBytes + hashBytes, 3 * hashBytes];

const keyPath = struct({
  version: version(1),
  rest: hex32,
  link: hex32,
  siblings: bytes(4 * pathBytes * siblingBytes),
  bucket: bytes(bucketLeaves * leafBytes),
});

/** The root that a proof leads to, or nothing if it shows another value. It throws if the proof is malformed. */
function rootOf(proof: KeyProof): string | undefined {
  const { rest, link, siblings, bucket } = decode(keyPath, hexToBytes(proof.path));
  if (siblings.length % siblingBytes !== 0 || bucket.length % leafBytes !== 0) return undefined;
  const path = platform.sha256(hexToBytes(proof.key));
  let shown = platform.sha256(new Uint8Array());
  for (let at = 0; at < bucket.length; at += leafBytes) {
    const leaf = bytesToHex(bucket.subarray(at, at + leafBytes));
    if (path.startsWith(leaf.slice(0, 2 * pathBytes))) shown = leaf.slice(2 * pathBytes);
  }
  if (shown !== platform.sha256(hexToBytes(proof.value))) return undefined;
  let hash = bucket.length > 0 ? hexToBytes(platform.sha256(bucket)) : new Uint8Array(hashBytes);
  for (let depth = siblings.length / siblingBytes - 1; depth >= 0; depth--) {
    const others = siblings.subarray(depth * siblingBytes, (depth + 1) * siblingBytes);
    const digit = (parseInt(path.charAt(depth >> 1), 16) >> (depth % 2 === 0 ? 2 : 0)) % 4;
    const fork = concatBytes(others.subarray(0, digit * hashBytes), hash, others.subarray(digit * hashBytes));
    hash = hexToBytes(platform.sha256(fork));
  }
  const content = digest("harborline/chain-content/1", hash, hexToBytes(rest));
  return digest("harborline/chain-root/2", hexToBytes(content), hexToBytes(link));
}

/** Checks a proof's key and value against a root that the caller trusts, without the network. */
export function verifyKeyProof(proof: KeyProof, root: string): boolean {
  try {
    const found = rootOf(proof);
    return found !== undefined && found === root;
  } catch {
    return false;
  }
}
