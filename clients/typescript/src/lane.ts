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

/** Only one signer's lanes must differ, so five random bytes are enough. Every lane takes six when encoded. */
export const newLane = (): Position => ({ lane: BigInt(`0x01${bytesToHex(randomBytes(5))}`), number: 0 });

export function nextPosition(last: Position): Position {
  const number = (last.number + 1) % lastingBit;
  return { lane: number > 0 ? last.lane : last.lane + 1n, number };
}

/** How long an idle lane is kept at least, which is the default limit on a submission's life. */
const idleLaneLifeMs = 600_000;

/**
 * Has the last position of each signer's lane that can be borrowed. A submission borrows one if its bytes are taken before it
 * is sent, or if it is sent outside any line. Nothing else uses that lane until it is given back. So a program that sends each
 * submission in turn keeps to one lane, and bytes that are given away can never be overtaken.
 */
class LaneShelf {
  #recent = new Map<string, Position>();
  #older = new Map<string, Position>();
  #recentSince = Date.now();

  borrow(account: string): Position {
    const last = this.#recent.get(account) ?? this.#older.get(account);
    this.#recent.delete(account);
    this.#older.delete(account);
    return last ? nextPosition(last) : newLane();
  }

  giveBack(account: string, last: Position): void {
    if (Date.now() - this.#recentSince > idleLaneLifeMs) {
      [this.#older, this.#recent, this.#recentSince] = [this.#recent, new Map<string, Position>(), Date.now()];
    }
    this.#recent.set(account, last);
  }
}

/** It belongs to no Client, since toBytes takes none. */
export const idleLanes = new LaneShelf();
