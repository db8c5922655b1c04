// The kinds of signer, as in the Go package internal/base/sig. An account of any kind has 32 bytes, which say its kind.
// Unless it is an Ed25519 key, it is 20 bytes of its key's hash and then a tag.

import { p256 } from "@noble/curves/nist.js";
import { secp256k1 } from "@noble/curves/secp256k1.js";
import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { keccak_256 } from "@noble/hashes/sha3.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";

import { toUtf8 } from "./codec.js";
import { digest } from "./crypto.js";
import { HarborlineError } from "./errors.js";
import type { Assertion } from "./wire.js";

const ethereumTag = "ee".repeat(12);
const passkeyTag = "cc".repeat(12);

export function kindOf(account: string): "ed25519" | "ethereum" | "passkey" {
  const tag = account.slice(40).toLowerCase();
  return tag === ethereumTag ? "ethereum" : tag === passkeyTag ? "passkey" : "ed25519";
}

/**
 * Returns the account of an Ethereum address. Name it as a leg's signer, give the submission's typedData to the wallet,
 * and pass its answer to addEthereumSignature.
 */
export function ethereumAccount(address: string): string {
  if (!/^0x[0-9a-f]{40}$/i.test(address)) {
    throw new HarborlineError("malformed", "an Ethereum address is 0x and 40 hex digits");
  }
  const [given, digits] = [address.slice(2), address.slice(2).toLowerCase()];
  const hash = bytesToHex(keccak_256(toUtf8(digits)));
  const checksummed = digits.replace(/./g, (digit, i: number) => (hash.charAt(i) >= "8" ? digit.toUpperCase() : digit));
  if (![digits, digits.toUpperCase(), checksummed].includes(given)) {
    throw new HarborlineError("malformed", `the address ${address} is mistyped: its capitals are not its checksum`);
  }
  return digits + ethereumTag;
}

/** Converts a wallet's r, s and v to the form of EIP-2098: r, and the lower s with the parity in its top bit. */
export function ethereumSignature(given: Uint8Array | string): Uint8Array {
  const bytes = typeof given === "string" ? hexToBytes(given.replace(/^0x/, "")) : given;
  const v = bytes[64] ?? -1;
  if (bytes.length !== 65 || ![0, 1, 27, 28].includes(v)) {
    throw new Error("a wallet's signature has 65 bytes: r, s, and a v of 0, 1, 27 or 28");
  }
  const parsed = secp256k1.Signature.fromBytes(bytes.subarray(0, 64));
  const signature = withLowS(secp256k1, parsed);
  if (v % 27 !== Number(parsed.hasHighS())) signature[32] = (signature[32] ?? 0) | 0x80;
  return signature;
}

/** Anyone can turn (r, s) into a second signature (r, -s), so only the lower of the two counts. */
function withLowS(curve: typeof p256, signature: InstanceType<typeof p256.Signature>): Uint8Array {
  const { r, s } = signature;
  return new curve.Signature(r, signature.hasHighS() ? curve.Point.Fn.neg(s) : s).toBytes();
}

export function verifyEthereum(account: string, digest: string, signature: Uint8Array): boolean {
  const [plain, top = 0] = [Uint8Array.from(signature), signature[32]];
  plain[32] = top & 0x7f;
  try {
    const parsed = secp256k1.Signature.fromBytes(plain).addRecoveryBit(top >> 7);
    const key = parsed.recoverPublicKey(hexToBytes(digest)).toBytes(false);
    return !parsed.hasHighS() && account === bytesToHex(keccak_256(key.subarray(1)).subarray(12)) + ethereumTag;
  } catch {
    return false; // no key gives this signature
  }
}

/** Bytes as WebAuthn gives them, or as they were stored. */
export type Binary = ArrayBuffer | Uint8Array;

/** What precedes the point in a SubjectPublicKeyInfo of P-256. */
const p256Prefix = "3059301306072a8648ce3d020106082a8648ce3d030107034200";

/** Returns the compressed point of what a browser's getPublicKey gave. */
export function passkeyKey(publicKey: Binary): Uint8Array {
  const hex = bytesToHex(new Uint8Array(publicKey));
  try {
    if (hex.startsWith(`${p256Prefix}04`)) return p256.Point.fromHex(hex.slice(p256Prefix.length)).toBytes(true);
  } catch {
    // It is no point of the curve.
  }
  const message = "a passkey's public key must be a SubjectPublicKeyInfo of P-256 (algorithm -7)";
  throw new HarborlineError("malformed", message);
}

const accountOfPasskeyKey = (key: Uint8Array) => digest("harborline/passkey/1", key).slice(0, 40) + passkeyTag;

/**
 * Returns the account of a passkey, from what getPublicKey gave when it was made. Name it as a leg's signer, ask for an
 * assertion of the submission's challenge, and pass that to addPasskeySignature.
 */
export const passkeyAccount = (publicKey: Binary): string => accountOfPasskeyKey(passkeyKey(publicKey));

/** Reports whether the user has touched the device, and has given a PIN or a fingerprint. */
function hasVerifiedUser(authenticatorData: Uint8Array): boolean {
  const presentAndVerified = 0x01 | 0x04;
  return authenticatorData.length >= 37 && ((authenticatorData[32] ?? 0) & presentAndVerified) === presentAndVerified;
}

/** The parts of a browser's AuthenticatorAssertionResponse that a signature needs. */
export type PasskeyAssertion = Record<"authenticatorData" | "clientDataJSON" | "signature", Binary>;

const clientDataStart = toUtf8('{"type":"webauthn.get","challenge":"');

/** Before version 5 of the rules, the client's data must begin as WebAuthn says. Some managers of passkeys sort its fields. */
export const isInOrder = ({ clientData }: Assertion): boolean =>
  equalBytes(clientData.subarray(0, clientDataStart.length), clientDataStart);

/** Looks at the bytes of the first field of a name, since parsers of JSON differ. No string can pass for one: its quotes are escaped. */
function hasField(clientData: Uint8Array, name: string, value: string): boolean {
  const text = String.fromCharCode(...clientData);
  const at = text.indexOf(`"${name}":`);
  return (text[at - 1] === "{" || text[at - 1] === ",") && text.startsWith(`"${name}":"${value}"`, at);
}

/** Converts an assertion to the parts of a leg. */
export function passkeySignature(publicKey: Binary, response: PasskeyAssertion) {
  const [key, authenticatorData] = [passkeyKey(publicKey), new Uint8Array(response.authenticatorData)];
  if (!hasVerifiedUser(authenticatorData)) {
    throw new HarborlineError(
      "bad_signature",
      'the passkey has not verified its user: set userVerification: "required"',
    );
  }
  const clientData = new Uint8Array(response.clientDataJSON);
  return {
    signer: accountOfPasskeyKey(key),
    assertion: { key, authenticatorData, clientData },
    signature: withLowS(p256, p256.Signature.fromBytes(new Uint8Array(response.signature), "der")),
  };
}

export function verifyPasskey(
  account: string,
  challenge: string,
  assertion: Assertion,
  signature: Uint8Array,
): boolean {
  const { key, authenticatorData, clientData } = assertion;
  const base64 = btoa(String.fromCharCode(...hexToBytes(challenge)));
  const forUrls = base64.replaceAll("+", "-").replaceAll("/", "_").replace("=", "");
  return (
    account === accountOfPasskeyKey(key) &&
    hasVerifiedUser(authenticatorData) &&
    hasField(clientData, "type", "webauthn.get") &&
    hasField(clientData, "challenge", forUrls) &&
    p256.verify(signature, concatBytes(authenticatorData, sha256(clientData)), key, { prehash: true, lowS: true })
  );
}
