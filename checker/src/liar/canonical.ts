// The signed bytes, from docs/reference/protocol.md: as much as it takes to pass answers on, and to forge them.
import { sign } from "node:crypto";
import type { Place } from "../record.js";
import { nativeKey } from "../run/plan.js";
import { range, sha256 } from "../util.js";

/** A buffer stands for itself, and an array for its fields in order. */
export type Value = number | Buffer | Value[];

export function encode(...values: Value[]): Buffer {
  return Buffer.concat(
    values.map((value) => {
      if (Array.isArray(value)) return encode(...value);
      if (typeof value !== "number") return value;
      const digits = [];
      for (; value >= 128; value = Math.floor(value / 128)) digits.push((value % 128) + 128);
      return Buffer.from([...digits, value]);
    }),
  );
}
export const bytes = (data: Buffer | string): Value => [Buffer.byteLength(data), Buffer.from(data)];
export const list = (items: Value[]): Value => [items.length, items];
export const hash = (tag: string, ...values: Value[]): Buffer =>
  sha256(encode(Buffer.from(`harborline/${tag}\0`), values));

export class Reader {
  at = 0;

  constructor(readonly data: Buffer) {}

  number(): number {
    for (let [value, scale] = [0, 1]; ; scale *= 128) {
      const byte = this.data.readUInt8(this.at++);
      value += (byte % 128) * scale;
      if (byte < 128) return value;
    }
  }

  fixed(length: number): Buffer {
    return this.data.subarray(this.at, (this.at += length));
  }

  bytes(): Buffer {
    return this.fixed(this.number());
  }

  list<T>(item: () => T): T[] {
    return range(this.number()).map(item);
  }
}

export function blockOf(finalHeader: Buffer): { slot: number; timeMs: number; changes: number } {
  const r = new Reader(finalHeader);
  const [slot, , , time] = [r.number(), r.number(), r.fixed(32), r.number()];
  r.list(() => r.number());
  r.number();
  r.fixed(64);
  return { slot, timeMs: time / 1000, changes: r.number() % 2 ** 32 }; // the rest marks an outline
}

export function attestationOf(signed: Buffer): { chain: number; slot: number; time: number; ahead: boolean } {
  const r = new Reader(signed);
  return { chain: r.number(), slot: r.number(), time: r.number(), ahead: r.number() === 1 };
}

export function expiryOf(submission: Buffer): number {
  const r = new Reader(submission);
  r.number();
  r.fixed(32);
  return r.number();
}

/** Where each leg's signature begins, in a submission that only Ed25519 keys sign. */
export function signaturesIn(submission: Buffer): number[] {
  const r = new Reader(submission);
  const skipNumbers = (count: number) => range(count).map(() => r.number());
  const version = r.number();
  r.fixed(32);
  skipNumbers(version >= 2 ? 2 : 1);
  r.fixed(8);
  r.list(() => [r.number(), r.fixed(32)]);
  r.number();
  r.list(() => [skipNumbers(2), r.bytes()]);
  if (version >= 3) r.list(() => [r.bytes(), skipNumbers(3)]);
  return r.list(() => {
    r.fixed(32);
    const isLong = submission[r.at] === 127;
    if (isLong) r.number();
    range(3).forEach(() => r.bytes());
    if (isLong) {
      r.list(() => r.fixed(32)); // its account
      r.list(() => [r.bytes(), r.bytes()]); // its further calls
      skipNumbers(2); // its lane and number
      r.list(() => [r.fixed(32), skipNumbers(4), r.fixed(64)]); // its pass
      r.number(); // no assertion
    }
    r.fixed(64);
    return r.at - 64;
  });
}

/** One chain's word on a submission. */
export interface Word {
  attestation: Buffer;
  outcome: Buffer;
  index: number;
  proof: Buffer[];
  id: Buffer;
  place: Place;
  committed: boolean;
}

export function wordOf(provenOutcome: Buffer, attestation: Buffer): Word {
  const r = new Reader(provenOutcome);
  const [id, place, cause] = [r.fixed(32), { slot: r.number(), batch: r.number() }, r.number()];
  if (cause !== 0) range(2).forEach(() => r.bytes());
  r.number();
  r.bytes();
  r.list(() => [r.bytes(), r.bytes()]);
  const outcome = provenOutcome.subarray(0, r.at);
  return { attestation, outcome, index: r.number(), proof: r.list(() => r.fixed(32)), id, place, committed: !cause };
}

/** An executor's seat in its chain, and a key that it has or had. */
export interface Signer {
  index: number;
  secret: Buffer;
}

/** Signs statements in the name of a network's executors. */
export class Forger {
  constructor(
    private readonly network: Buffer,
    private readonly signersOf: (chain: number) => Signer[],
  ) {}

  #signed(tag: string, chain: number, fields: Value[]): Buffer {
    const digest = hash("statements/1", this.network, hash(tag, this.network, chain, fields), 1);
    const signatures = this.signersOf(chain).map(({ index, secret }) => {
      return [index, 0, 1, list([]), sign(null, digest, nativeKey(secret))];
    });
    return encode(chain, fields, list(signatures));
  }

  /** An abort for a commit, and a commit for an abort. */
  opposite(word: Word): Word {
    const { chain, slot, time } = attestationOf(word.attestation);
    const reason = word.committed ? [1, bytes("forged"), bytes(""), chain] : [0, 0];
    const outcome = encode(word.id, word.place.slot, word.place.batch, reason, bytes(""), list([]));
    const fields = [slot, time, 0, sha256("a root"), hash("outcome/1", outcome), 1, 0];
    return { ...word, outcome, index: 0, proof: [], attestation: this.#signed("attestation/2", chain, fields) };
  }

  absence({ attestation, id }: Word, from: number, until: number): Buffer {
    return this.#signed("absence/1", attestationOf(attestation).chain, [id, from, until]);
  }

  /** The same question with another result, and if a block is given, as of that. */
  reading(signed: Buffer, result: string, block?: { slot: number; timeMs: number }): Buffer {
    const r = new Reader(signed);
    const [chain, slot, time, , rootAndQuestion] = [r.number(), r.number(), r.number(), r.number(), r.fixed(64)];
    const moment = block ? [block.slot, Math.round(block.timeMs * 1000)] : [slot, time];
    return this.#signed("reading/2", chain, [moment, 0, rootAndQuestion, 0, bytes(result)]);
  }
}
