// JSON in which no integer is rounded. Applications use 64-bit integers, which JSON.parse would silently change.

import { base64Encode } from "@bufbuild/protobuf/wire";
import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";

import { fromUtf8, isBytes, toUtf8 } from "./codec.js";

// A large integer passes through the built-in functions as a string that starts with this. Nobody can guess it.
const marker = bytesToHex(randomBytes(16));
const marked = new RegExp(`"${marker}([\\d.eE+-]+)"`, "g");
const stringOrNumber = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
const stringOrBrace = /("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|[{}]/g;
const strictUtf8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** Like JSON.parse, but an integer past 2^53 becomes a bigint. It throws at any other number that would be rounded. */
export function parseJson(json: string): unknown {
  return parseWith(json, BigInt);
}

function parseWith(json: string, large: (digits: string) => unknown): unknown {
  const plain: unknown = JSON.parse(json);
  if (!/[\d.]{16}|\d[eE][+-]?\d/.test(json)) return plain; // a double holds any 15 digits
  const guarded = json.replace(stringOrNumber, (token) => {
    if (token.startsWith('"')) return token;
    if (/^-?\d+$/.test(token)) return Number.isSafeInteger(Number(token)) ? token : `"${marker}${token}"`;
    if (digitsOf(token) === digitsOf(String(Number(token)))) return token;
    throw new Error(`the number ${token.slice(0, 40)} would be rounded`);
  });
  if (guarded === json) return plain;
  return JSON.parse(guarded, (_, value: unknown) =>
    typeof value === "string" && value.startsWith(marker) ? large(value.slice(marker.length)) : value,
  );
}

/** Decodes JSON with each number as a mark, so that any part can be taken out unrounded, with bytesOfPart. */
export function parseParts(data: Uint8Array): unknown {
  const json = fromUtf8(data);
  JSON.parse(json); // only valid JSON splits into these tokens
  return JSON.parse(json.replace(stringOrNumber, (token) => (token.startsWith('"') ? token : `"${marker}${token}"`)));
}

/** Encodes a part of what parseParts gave. A missing part is empty. */
export function bytesOfPart(part: unknown): Uint8Array {
  return toUtf8(part === undefined ? "" : JSON.stringify(part).replace(marked, "$1"));
}

/** A number's significant digits. */
const digitsOf = (number: string) => /[1-9](?:\d*[1-9])?/.exec(number.replace(/\.|[eE].*/g, ""))?.[0];

/**
 * Decodes arguments that another party wrote, and throws unless they have just one meaning. Decoders differ on a name
 * that is repeated, in any case, and on text that is not Unicode.
 */
export function parseArguments(data: Uint8Array): unknown {
  if (data.length === 0) return undefined;
  const json = strictUtf8.decode(data);
  const value = parseJson(json);
  const objects: Set<string>[] = [];
  for (const [token, quoted, colon] of json.matchAll(stringOrBrace)) {
    if (token === "{") objects.push(new Set());
    if (token === "}") objects.pop();
    if (quoted === undefined) continue;
    const text = JSON.parse(quoted) as string;
    if (/\p{Surrogate}/u.test(text)) throw new Error("a string has half of a surrogate pair");
    if (!colon) continue;
    const [names, name] = [objects.at(-1), text.toUpperCase().toLowerCase()];
    if (names?.has(name)) throw new Error(`the name ${quoted.slice(0, 80)} is repeated`);
    names?.add(name);
  }
  return value;
}

/**
 * Like JSON.stringify, but a bigint is written as a number, and a Uint8Array in base64. It throws at a number that
 * would be written as another: NaN, an infinity, or an integer past 2^53, which needs a bigint. It also throws at a
 * value that would lose its contents, such as a Map or a Set.
 */
export function stringifyJson(value: unknown): string {
  return stringifyWith(value, isExact);
}

/** Reports whether two values have the same JSON. It takes any number that parseJson gives, such as 1e20. */
export function isSameJson(a: unknown, b: unknown): boolean {
  return stringifyWith({ value: a }, Number.isFinite) === stringifyWith({ value: b }, Number.isFinite);
}

function stringifyWith(value: unknown, takes: (n: number) => boolean): string {
  const json = JSON.stringify(value, function (this: Record<string, unknown>, name, item: unknown) {
    const original = this[name]; // a Buffer has been through its toJSON already
    if (isBytes(original)) return base64Encode(original);
    const lost = lostInJson(original, item, Array.isArray(this));
    if (lost) throw new Error(`JSON cannot hold ${lost}`);
    if (typeof item === "number" && !takes(item)) throw new Error(`${item} is not exact: use a bigint past 2^53`);
    return typeof item === "bigint" ? `${marker}${item}` : item;
  });
  return json.replace(marked, "$1");
}

/** Names a value that JSON.stringify would write as {} or null, or leave out. The item is what its toJSON gave. */
function lostInJson(original: unknown, item: unknown, inArray: boolean): string | undefined {
  if (typeof item === "function" || typeof item === "symbol") return `a ${typeof item}`;
  if (item === undefined) return inArray ? "undefined in an array" : undefined;
  if (item === null) return original instanceof Date ? "an invalid Date" : undefined;
  if (typeof item !== "object") return undefined;
  const kind = Object.prototype.toString.call(item).slice("[object ".length, -1);
  if (kind !== "Object") return kind === "Array" ? undefined : `a value of the type ${kind}`;
  const getter = hiddenGetter(item);
  if (getter !== undefined)
    return `the getter ${getter}, which is not enumerable: give a plain object, or define toJSON`;
  const field = inheritedField(item);
  return field === undefined ? undefined : `the inherited field ${field}: give a plain object, or define toJSON`;
}

/** Names a getter of an object's own that is not enumerable, which is what Object.defineProperty makes by default. */
function hiddenGetter(object: object): string | undefined {
  const fields = Object.entries(Object.getOwnPropertyDescriptors(object));
  return fields.find(([, field]) => !field.enumerable && "get" in field)?.[0];
}

/** Names a field that an object has only from its class or prototype, such as a getter. */
function inheritedField(object: object): string | undefined {
  const parentOf = (child: object) => Object.getPrototypeOf(child) as object | null;
  for (let from = parentOf(object); from && parentOf(from); from = parentOf(from)) {
    for (const [name, { value }] of Object.entries<{ value?: unknown }>(Object.getOwnPropertyDescriptors(from))) {
      if (typeof value !== "function" && !Object.hasOwn(object, name)) return name;
    }
  }
  return undefined;
}

// From 10^21 on a number is written with an exponent, which no integer field takes.
const isExact = (n: number) => Number.isFinite(n) && (Math.abs(n) <= Number.MAX_SAFE_INTEGER || Math.abs(n) >= 1e21);

/** Encodes arguments or a message. A Uint8Array is taken to be encoded already. */
export function toJsonBytes(value: unknown): Uint8Array {
  return isBytes(value) ? value : toUtf8(stringifyJson(value ?? {}));
}

/** Decodes what an application wrote. Nothing gives undefined, and what parseJson refuses stays bytes. */
export function fromJsonBytes(data: Uint8Array, large: (digits: string) => unknown = BigInt): unknown {
  try {
    return data.length === 0 ? undefined : parseWith(fromUtf8(data), large);
  } catch {
    return data;
  }
}
