// A chain aborts a leg as overtaken if a higher number of the same signer and lane has reached the log before it. A signature
// covers that position, and the id does not. So a submission gets its position when it is sent, whenever it was built.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";

export interface Position {
  lane: bigint;
  number: number;
}

/** States no order. */
export const noPosition: Position = { lane: 0n, number: 0 };

/** Added to a number, this has the chain remember it for the longest life of a submission. It is no part of the order. */
export const lastingBit = 2 ** 31;

/** Gives out rising positions. When its numbers are used up, it goes on in another lane. */
export class Lane {
  /** Only one signer's lanes must differ, so five random bytes are enough. Every lane takes six when encoded. */
  #next: Position = { lane: BigInt(`0x01${bytesToHex(randomBytes(5))}`), number: 0 };

  next(): Position {
    const at = this.#next;
    const number = (at.number + 1) % lastingBit;
    this.#next = { lane: number > 0 ? at.lane : at.lane + 1n, number };
    return at;
  }
}
