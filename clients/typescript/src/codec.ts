// The canonical encoding. Integers are minimal unsigned varints; byte strings and lists carry their length first.
// Each value has exactly one encoding, and decoding refuses any other. Decoded byte strings alias the input.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";

export interface Codec<T> {
  write(out: Uint8Array[], value: T): void;
  read(input: Reader): T;
}

export type Decoded<C> = C extends Codec<infer T> ? T : never;

export class Reader {
  #at = 0;
  constructor(private readonly data: Uint8Array) {}

  get left(): number {
    return this.data.length - this.#at;
  }

  take(length: number): Uint8Array {
    if (length > this.left) throw new Error("the encoding is cut short");
    return this.data.subarray(this.#at, (this.#at += length));
  }
}

export function encode<T>(codec: Codec<T>, value: NoInfer<T>): Uint8Array {
  const out: Uint8Array[] = [];
  codec.write(out, value);
  const all = new Uint8Array(out.reduce((length, part) => length + part.length, 0));
  let at = 0;
  for (const part of out) {
    all.set(part, at);
    at += part.length;
  }
  return all;
}

export function decode<T>(codec: Codec<T>, data: Uint8Array): T {
  const input = new Reader(data);
  const value = codec.read(input);
  if (input.left > 0) throw new Error(`${input.left} bytes follow the end of the encoding`);
  return value;
}

/** Derives a codec from another. Either function may throw to refuse a value. */
export function map<A, B>(codec: Codec<A>, from: (coded: A) => B, to: (value: B) => A): Codec<B> {
  return { write: (out, value) => codec.write(out, to(value)), read: (input) => from(codec.read(input)) };
}

/** Any 64-bit integer. */
export const uint64: Codec<bigint> = {
  write(out, given: bigint | number) {
    let value = BigInt(given); // parsed JSON has a number wherever one fits
    if (BigInt.asUintN(64, value) !== value) throw new Error(`${value} is not an unsigned 64-bit integer`);
    const digits = [];
    for (; value >= 0x80n; value >>= 7n) digits.push(Number(value & 0x7fn) | 0x80);
    out.push(Uint8Array.of(...digits, Number(value)));
  },
  read(input) {
    for (let value = 0n, shift = 0n; shift < 64n; shift += 7n) {
      const [digit = 0] = input.take(1);
      value |= BigInt(digit & 0x7f) << shift;
      if (digit >= 0x80) continue;
      if ((digit > 0 || shift === 0n) && value >> 64n === 0n) return value;
      break;
    }
    throw new Error("an integer is padded or out of range");
  },
};

export function uintUpTo(limit: number): Codec<number> {
  const checked = (value: number) => {
    if (value > limit) throw new Error(`${value} is over the limit of ${limit}`);
    return value;
  };
  return map(
    uint64,
    (coded) => checked(Number(coded)),
    (value) => BigInt(checked(value)),
  );
}

/** An integer that the network keeps far below 2^53, such as a slot. */
export const uint = uintUpTo(Number.MAX_SAFE_INTEGER);
export const uint32 = uintUpTo(2 ** 32 - 1);
export const bool: Codec<boolean> = map(uintUpTo(1), Boolean, Number);

/** The version of a format, from 1 up to the newest that this client knows. */
export function version(newest: number): Codec<number> {
  const checked = (found: number) => {
    if (found >= 1 && found <= newest) return found;
    throw new Error(`the format has version ${found}, but this client reads up to version ${newest}`);
  };
  return map(uint, checked, checked);
}

export function fixed(length: number): Codec<Uint8Array> {
  return {
    write(out, value) {
      if (value.length !== length) throw new Error(`want ${length} bytes, got ${value.length}`);
      out.push(value);
    },
    read: (input) => input.take(length),
  };
}

/** A digest or a public key, held as lowercase hex so that it can be compared and used as a key. */
export const hex32: Codec<string> = map(fixed(32), bytesToHex, hexToBytes);

export function bytes(limit: number): Codec<Uint8Array> {
  const length = uintUpTo(limit);
  return {
    write(out, value) {
      length.write(out, value.length);
      out.push(value);
    },
    read: (input) => input.take(length.read(input)),
  };
}

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

export const toUtf8 = (text: string): Uint8Array => encoder.encode(text);
export const fromUtf8 = (data: Uint8Array): string => decoder.decode(data);

/** Text that is known to be UTF-8. What a user or an application wrote may not be, and is kept as bytes. */
export const text = (limit: number): Codec<string> => map(bytes(limit), fromUtf8, toUtf8);

export function list<T>(item: Codec<T>, limit: number): Codec<T[]> {
  const length = uintUpTo(limit);
  return {
    write(out, values) {
      length.write(out, values.length);
      for (const value of values) item.write(out, value);
    },
    read(input) {
      const values = [];
      for (let left = length.read(input); left > 0; left--) values.push(item.read(input));
      return values;
    },
  };
}

/** Codes the fields in the order in which they are written. */
export function struct<T extends object>(fields: { [K in keyof T]: Codec<T[K]> }): Codec<T> {
  const names = Object.keys(fields) as (keyof T)[];
  return {
    write(out, value) {
      for (const name of names) fields[name].write(out, value[name]);
    },
    read(input) {
      const value = {} as T;
      for (const name of names) value[name] = fields[name].read(input);
      return value;
    },
  };
}
