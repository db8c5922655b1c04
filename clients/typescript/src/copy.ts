import { decode, encode } from "./codec.js";
import type { Key } from "./crypto.js";
import { HarborlineError } from "./errors.js";
import { isSame, type Position } from "./order/position.js";
import * as wire from "./wire.js";

export const blank = new Uint8Array(64);

export const positionOf = ({ lane = 0n, number = 0 }: wire.Leg): Position => ({ lane, number });

export function checkSize(what: string, length: number, limit: number): void {
  if (length > limit) throw new HarborlineError("too_large", `${what} has ${length} bytes, and the limit is ${limit}`);
}

/** A submission's bytes at one position for each leg. A call keeps its copy, whatever becomes of the submission meanwhile. */
export class Copy {
  readonly id: string;
  /** Its byte strings are parts of #encoded, so a signature is written to both at once. Some may be owed. */
  readonly body: wire.Body;
  readonly #encoded: Uint8Array;
  /** For each leg, the key whose signature nobody has needed yet. Sending has those made on another thread. */
  readonly #owing: (Key | undefined)[];

  constructor(encoded: Uint8Array, former?: Copy) {
    checkSize("the submission", wire.countedBytes(encoded), wire.maxSubmissionBytes);
    this.#encoded = encoded;
    this.body = decode(wire.submission, encoded);
    this.id = former?.id ?? wire.header.digest(this.body.header);
    this.#owing = former ? [...former.#owing] : [];
  }

  /** Returns a copy with legs that differ only in what the id does not cover. */
  with(change: (leg: wire.Leg, index: number) => Partial<wire.Leg> | undefined): Copy {
    const legs = this.body.legs.map((leg, i) => ({ ...leg, ...change(leg, i) }));
    return new Copy(encode(wire.submission, { header: this.body.header, legs }), this);
  }

  /** Has a key sign its legs, once that is needed. */
  owe(key: Key): void {
    this.body.legs.forEach(({ signer }, i) => {
      if (signer === key.account) this.#owing[i] = key;
    });
  }

  lacksSignature(index: number): boolean {
    return !this.#owing[index] && !this.body.legs[index]?.signature.some((byte) => byte !== 0);
  }

  get size(): number {
    return this.#encoded.length;
  }

  /** It is not to be changed. */
  get encoded(): Uint8Array {
    for (const { key, at } of this.#owed()) this.#write(key, at, key.sign(wire.inLane(this.id, at.lane, at.number)));
    return this.#encoded;
  }

  /** Makes the signatures that are owed, away from this thread. */
  async finishSigning(): Promise<void> {
    for (const { key, at } of this.#owed())
      this.#write(key, at, await key.signAsync(wire.inLane(this.id, at.lane, at.number)));
  }

  *#owed(): Generator<{ key: Key; at: Position }> {
    for (const [i, leg] of this.body.legs.entries()) {
      const key = this.#owing[i];
      if (key) yield { key, at: positionOf(leg) };
    }
  }

  #write(key: Key, at: Position, signature: Uint8Array): void {
    this.body.legs.forEach((leg, i) => {
      if (this.#owing[i] !== key || !isSame(positionOf(leg), at)) return;
      leg.signature.set(signature);
      this.#owing[i] = undefined;
    });
  }
}
