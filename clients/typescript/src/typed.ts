// A submission as the typed data of EIP-712, which an Ethereum wallet shows and signs. The header of such a submission
// lists each leg by its EIP-712 hash, so a chain needs no leg but its own to check the signature.

import { equalBytes, numberToBytesBE } from "@noble/curves/utils.js";
import { keccak_256 } from "@noble/hashes/sha3.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";

import { fromUtf8, toUtf8 } from "./codec.js";
import type { Chain, Network } from "./network.js";
import type * as wire from "./wire.js";

type Hex = `0x${string}`;

/** The argument of eth_signTypedData_v4, or of viem's signTypedData. It is plain JSON, with numbers as strings. */
export interface TypedData {
  types: Record<string, { name: string; type: string }[]>;
  primaryType: string;
  domain: { name: string; version: string; salt: Hex };
  message: Record<string, unknown>;
}

/** Each type's members, and then all the types that it uses, by name. */
const definitions: Record<string, [string, ...string[]]> = {
  EIP712Domain: ["string name,string version,bytes32 salt"],
  Call: ["string method,string args,bytes data"],
  Message: ["uint32 from,uint32 to,string text,bytes data"],
  Amount: ["string name,uint32 setter,uint64 min,uint64 max"],
  Leg: ["string chain,uint32 chainNumber,bytes32 signer,bytes account,Call[] calls,bytes memo", "Call"],
  Submission: [
    "Leg[] legs,Message[] messages,Amount[] amounts,uint32 decider,uint64 notBefore,uint64 expiry," +
      "uint64 lane,uint32 number,bytes32 id",
    ...["Amount", "Call", "Leg", "Message"],
  ],
};

function membersOf(struct: string): { name: string; type: string }[] {
  const members = definitions[struct]?.[0].split(",") ?? [];
  return members.map((member) => member.split(" ")).map(([type = "", name = ""]) => ({ name, type }));
}

/** Bytes stand for a value that has been hashed already. */
type Value = string | Uint8Array | Value[] | { [member: string]: Value };

const keccak = (parts: Uint8Array[]) => keccak_256(concatBytes(...parts));

/** The 32 bytes by which a value is hashed. */
function word(type: string, value: Value = ""): Uint8Array {
  if (value instanceof Uint8Array) return value;
  if (Array.isArray(value)) return keccak(value.map((item) => word(type.slice(0, -"[]".length), item)));
  if (typeof value === "object") {
    const names = [type, ...(definitions[type]?.slice(1) ?? [])];
    const typeHash = keccak(names.map((name) => toUtf8(`${name}(${definitions[name]?.[0]})`)));
    return keccak([typeHash, ...membersOf(type).map((member) => word(member.type, value[member.name]))]);
  }
  if (type === "string") return keccak_256(toUtf8(value));
  if (type === "bytes") return keccak_256(hexToBytes(value.slice(2)));
  return numberToBytesBE(BigInt(value), 32);
}

const hex = (bytes: Uint8Array): Hex => `0x${bytesToHex(bytes)}`;
const isUtf8 = (bytes: Uint8Array) => equalBytes(toUtf8(fromUtf8(bytes)), bytes);
const isControl = (byte: number) => byte < 0x20 && byte !== 0x09 && byte !== 0x0a && byte !== 0x0d;

/** Gives bytes as text if a wallet can show them so, and otherwise as data. */
function textOrData(bytes: Uint8Array) {
  return isUtf8(bytes) && !bytes.some(isControl)
    ? { text: fromUtf8(bytes), data: "0x" }
    : { text: "", data: hex(bytes) };
}

function typedLeg(chain: Chain, leg: wire.Leg, nameOf: (method: Uint8Array) => Value): Value {
  const calls = [leg, ...(leg.moreCalls ?? [])].map(({ method, args }) => {
    const { text, data } = textOrData(args);
    return { method: nameOf(method), args: text, data };
  });
  const [signer, account] = [`0x${leg.signer}`, `0x${leg.account ?? ""}`];
  return { chain: chain.name, chainNumber: `${chain.id}`, signer, account, calls, memo: hex(leg.memo) };
}

/** The domain has no chainId, which a wallet would compare with its active chain. */
function domainAndMessage(header: wire.Header, id: string, { lane = 0n, number = 0 }: wire.Leg, legs: Value[]) {
  const salt: Hex = `0x${header.network}`;
  const message = {
    legs,
    messages: header.messages.map(({ from, to, data }) => ({ from: `${from}`, to: `${to}`, ...textOrData(data) })),
    amounts: header.amounts.map((a) => ({ name: a.name, setter: `${a.setter}`, min: `${a.min}`, max: `${a.max}` })),
    decider: `${header.decider}`,
    notBefore: `${header.notBefore}`,
    expiry: `${header.expiry}`,
    lane: `${lane}`,
    number: `${number}`,
    id: `0x${id}`,
  };
  return { domain: { name: "Harborline", version: "1", salt }, message };
}

export const typedLegDigest = (chain: Chain, leg: wire.Leg): string =>
  bytesToHex(word("Leg", typedLeg(chain, leg, keccak_256)));

/** What the wallet of one of a header's legs signs. */
export function typedDigest(header: wire.Header, id: string, leg: wire.Leg): string {
  const digests = header.legs.map(({ digest }) => hexToBytes(digest));
  const { domain, message } = domainAndMessage(header, id, leg, digests);
  return bytesToHex(keccak([Uint8Array.of(0x19, 0x01), word("EIP712Domain", domain), word("Submission", message)]));
}

/** The data from which the wallet of one of the legs comes to typedDigest. */
export function typedData(network: Network, { header, legs }: wire.Body, id: string, leg: wire.Leg): TypedData {
  const nameOf = (method: Uint8Array) => {
    if (!isUtf8(method)) throw new Error("a method is not text, so no wallet can show it");
    return fromUtf8(method);
  };
  const shown = legs.map((one, i) => typedLeg(network.chain(header.legs[i]?.chain ?? 0), one, nameOf));
  const types = Object.fromEntries(Object.keys(definitions).map((name) => [name, membersOf(name)]));
  const data = { types, primaryType: "Submission", ...domainAndMessage(header, id, leg, shown) };
  // Embeddings, overrides and isolates. A mark, such as U+200F, does no more than a letter does.
  if (/[\u202a-\u202e\u2066-\u2069]/u.test(JSON.stringify(data))) {
    throw new Error("it has a character that changes the direction of text, so a wallet would show it wrongly");
  }
  return data;
}
