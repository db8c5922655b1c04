// The canonical encoding. Integers are minimal unsigned varints; byte strings and lists carry their length first.
// Each value has exactly one encoding, and decoding refuses any other. Decoded byte strings alias the input.

export interface Codec<T> {
  write(out: Writer, value: T): void;
  read(input: Reader): T;
}

export type Decoded<C> = C extends Codec<infer T> ? T : never;

export class Reader {
  #at = 0;
  constructor(private readonly data: Uint8Array) {}

  get left(): number {
    return this.data.length - this.#at;
  }

  byte(): number {
    const byte = this.data[this.#at++];
    if (byte === undefined) throw new Error("the encoding is cut short");
    return byte;
  }

  /** The next byte, which stays unread. */
  get next(): number | undefined {
    return this.data[this.#at];
  }

  /** The bytes that are left, which stay unread. */
  get rest(): Uint8Array {
    return this.data.subarray(this.#at);
  }

  take(length: number): Uint8Array {
    if (length > this.left) throw new Error("the encoding is cut short");
    return this.data.subarray(this.#at, (this.#at += length));
  }
}

export class Writer {
  #data = new Uint8Array(4096);
  #length = 0;

  byte(byte: number): void {
    if (this.#length === this.#data.length) this.#grow(1);
    this.#data[this.#length++] = byte;
  }

  put(bytes: Uint8Array): void {
    if (this.#length + bytes.length > this.#data.length) this.#grow(bytes.length);
    this.#data.set(bytes, this.#length);
    this.#length += bytes.length;
  }

  /** Takes so many bytes, in hex. */
  putHex(hex: string, length: number): void {
    if (typeof hex !== "string" || hex.length !== 2 * length) throw new Error(`want ${2 * length} hex digits`);
    for (let at = 0; at < hex.length; at += 2) {
      const byte = ((hexValues[hex.charCodeAt(at)] ?? -1) << 4) | (hexValues[hex.charCodeAt(at + 1)] ?? -1);
      if (byte < 0) throw new Error(`want ${2 * length} hex digits`);
      this.byte(byte);
    }
  }

  /** What has been written. It is valid until the next write. */
  view(): Uint8Array {
    return this.#data.subarray(0, this.#length);
  }

  reset(): this {
    this.#length = 0;
    return this;
  }

  #grow(more: number): void {
    const data = new Uint8Array(Math.max(this.#length + more, 2 * this.#data.length));
    data.set(this.view());
    this.#data = data;
  }
}

const hexValues = Int8Array.from({ length: 128 }, (_, code) => {
  const value = parseInt(String.fromCharCode(code), 16);
  return Number.isNaN(value) ? -1 : value;
});

const shared = new Writer();

/** Empties and returns the one writer that all encodings share. So no codec may encode or hash while it writes. */
export const scratch = (): Writer => shared.reset();

export function encode<T>(codec: Codec<T>, value: NoInfer<T>): Uint8Array {
  const out = scratch();
  codec.write(out, value);
  return out.view().slice();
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

const maxSafe = BigInt(Number.MAX_SAFE_INTEGER);

/** Any 64-bit integer. */
export const uint64: Codec<bigint> = {
  write(out, given: bigint | number) {
    let value = BigInt(given); // parsed JSON has a number wherever one fits
    if (BigInt.asUintN(64, value) !== value) throw new Error(`${value} is not an unsigned 64-bit integer`);
    for (; value > maxSafe; value >>= 7n) out.byte(Number(value & 0x7fn) | 0x80);
    uint.write(out, Number(value));
  },
  read(input) {
    // The first 49 bits fit a number.
    let low = 0;
    for (let scale = 1; scale < 2 ** 49; scale *= 0x80) {
      const digit = input.byte();
      low += (digit & 0x7f) * scale;
      if (digit === 0 && scale > 1) throw new Error("an integer is padded");
      if (digit < 0x80) return BigInt(low);
    }
    const high = highBits.read(input);
    if (high === 0) throw new Error("an integer is padded");
    return (BigInt(high) << 49n) | BigInt(low);
  },
};

export function uintUpTo(limit: number): Codec<number> {
  return {
    write(out, value) {
      if (value > limit) throw new Error(`${value} is over the limit of ${limit}`);
      if (!Number.isInteger(value) || value < 0) throw new Error(`${value} is not an unsigned integer`);
      for (; value >= 0x80; value = Math.floor(value / 0x80)) out.byte((value & 0x7f) | 0x80);
      out.byte(value);
    },
    read(input) {
      for (let value = 0, scale = 1; scale < 2 ** 56; scale *= 0x80) {
        const digit = input.byte();
        value += (digit & 0x7f) * scale;
        if (value > limit) throw new Error(`${value} is over the limit of ${limit}`);
        if (digit === 0 && scale > 1) break;
        if (digit < 0x80) return value;
      }
      throw new Error("an integer is padded or out of range");
    },
  };
}

const highBits = uintUpTo(2 ** (64 - 49) - 1);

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

/** Also takes the bytes of another realm, such as a frame or a test runner's sandbox. */
export const isBytes = (value: unknown): value is Uint8Array =>
  value instanceof Uint8Array || Object.prototype.toString.call(value) === "[object Uint8Array]";

/** Copies bytes that their owner may change. Anything else is left for the encoder to refuse. */
export const ownBytes = <T>(value: T): T | Uint8Array => (isBytes(value) ? new Uint8Array(value) : value);

/** Anything else that has a length would be written as other bytes than were meant. */
function checkBytes(value: unknown): void {
  if (!isBytes(value)) throw new Error(`want a Uint8Array, and not this ${typeof value}`);
}

export function fixed(length: number): Codec<Uint8Array> {
  return {
    write(out, value) {
      checkBytes(value);
      if (value.length !== length) throw new Error(`want ${length} bytes, got ${value.length}`);
      out.put(value);
    },
    read: (input) => input.take(length),
  };
}

const hexDigits = "0123456789abcdef";
const hexCodes = new Array<number>(64).fill(0);

/** A digest or a public key, held as lowercase hex so that it can be compared and used as a key. */
export const hex32: Codec<string> = {
  write: (out, value) => out.putHex(value, 32),
  read(input) {
    for (let at = 0; at < 64; at += 2) {
      const byte = input.byte();
      hexCodes[at] = hexDigits.charCodeAt(byte >> 4);
      hexCodes[at + 1] = hexDigits.charCodeAt(byte & 15);
    }
    return String.fromCharCode(...hexCodes);
  },
};

export function bytes(limit: number, least = 0): Codec<Uint8Array> {
  const length = uintUpTo(limit);
  return {
    write(out, value) {
      checkBytes(value);
      length.write(out, value.length);
      out.put(value);
    },
    read(input) {
      const value = input.take(length.read(input));
      if (value.length < least) throw new Error("the encoding is cut short");
      return value;
    },
  };
}

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

export const toUtf8 = (text: string): Uint8Array => encoder.encode(text);
export const fromUtf8 = (data: Uint8Array): string => decoder.decode(data);

/** Text that is known to be UTF-8. What a user or an application wrote may not be, and is kept as bytes. */
export const text = (limit: number): Codec<string> => map(bytes(limit), fromUtf8, toUtf8);

/** Writes a value that it has read as the bytes that it came in, since text that is not UTF-8 would come out changed. */
export function verbatim<T extends object>(codec: Codec<T>): Codec<T> {
  const sources = new WeakMap<T, Uint8Array>();
  return {
    write(out, value) {
      const source = sources.get(value);
      if (source) out.put(source);
      else codec.write(out, value);
    },
    read(input) {
      const { rest } = input;
      const value = codec.read(input);
      sources.set(value, rest.subarray(0, rest.length - input.left));
      return Object.freeze(value);
    },
  };
}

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
  const parts = names.map((name) => ({ name, codec: fields[name] }));
  return {
    write(out, value) {
      for (const { name, codec } of parts) codec.write(out, value[name]);
    },
    read(input) {
      const value = {} as T;
      for (const { name, codec } of parts) value[name] = codec.read(input);
      return value;
    },
  };
}

/** A part that begins with a mark, and is left out if it is undefined. What follows must be unable to start with the mark. */
export function marked<T>(mark: number, part: Codec<T>): Codec<T | undefined> {
  return {
    write(out, value) {
      if (value === undefined) return;
      out.byte(mark);
      part.write(out, value);
    },
    read(input) {
      if (input.next !== mark) return undefined;
      input.byte();
      return part.read(input);
    },
  };
}

/** A value that may be missing. It is coded like a list of none or one. */
export const optional = <T>(item: Codec<T>): Codec<T | undefined> =>
  map(
    list(item, 1),
    ([value]) => value,
    (value) => (value === undefined ? [] : [value]),
  );
