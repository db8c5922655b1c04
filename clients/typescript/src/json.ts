// JSON in which no integer is rounded. Applications use 64-bit integers, which JSON.parse would silently change.

import { base64Encode } from "@bufbuild/protobuf/wire";
import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";

import { fromUtf8, toUtf8 } from "./codec.js";

// A large integer passes through the built-in functions as a string that starts with this. Nobody can guess it.
const marker = bytesToHex(randomBytes(16));
const marked = new RegExp(`"${marker}(-?\\d+)"`, "g");
const stringOrNumber = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** Like JSON.parse, but an integer past 2^53 becomes a bigint. */
export function parseJson(json: string): unknown {
  if (!/\d{16}/.test(json)) return JSON.parse(json);
  const guarded = json.replace(stringOrNumber, (token) =>
    /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token)) ? `"${marker}${token}"` : token,
  );
  return JSON.parse(guarded, (_, value: unknown) =>
    typeof value === "string" && value.startsWith(marker) ? BigInt(value.slice(marker.length)) : value,
  );
}

/** Like JSON.stringify, but a bigint is written as a number, and a Uint8Array in base64. */
export function stringifyJson(value: unknown): string {
  const json = JSON.stringify(value, function (this: Record<string, unknown>, name, item: unknown) {
    const original = this[name]; // a Buffer has been through its toJSON already
    if (original instanceof Uint8Array) return base64Encode(original);
    return typeof item === "bigint" ? `${marker}${item}` : item;
  });
  return json.replace(marked, "$1");
}

/** Encodes arguments or a message. A Uint8Array is taken to be encoded already. */
export function toJsonBytes(value: unknown): Uint8Array {
  return value instanceof Uint8Array ? value : toUtf8(stringifyJson(value ?? {}));
}

/** Decodes what an application or another user wrote. Nothing gives undefined; what is not JSON stays bytes. */
export function fromJsonBytes(data: Uint8Array): unknown {
  try {
    return data.length === 0 ? undefined : parseJson(fromUtf8(data));
  } catch {
    return data;
  }
}
