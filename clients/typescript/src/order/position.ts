// This folder keeps a sender's order: a call does not run if it reaches the log after one that its client sent later, for the same
// signer and chain.
//
// A chain aborts a call once it has placed a higher number of the same signer and lane. A gateway may keep any bytes that it has been
// given, whatever it answers. So a call may leave only if its position keeps out each earlier call that is not proven to be in the log.
// A Book holds two invariants, for each signer and chain:
//
//  1. A call that has left keeps out all open calls that left before it, except those whose callers were still waiting for them.
//  2. All open calls with a position are in one lane. So some position keeps them all out, and no signer is ever locked out.
//
// It has no clock and never waits. clients/order.json holds it and Go's package order to the same decisions.

/** A signed place in a sender's order. A signature covers it, and the id does not. */
export interface Position {
  readonly lane: bigint;
  readonly number: number;
}

/** States no order. */
export const noPosition: Position = { lane: 0n, number: 0 };

/** Added to a number, this has the chain remember it for the longest life of a call. It is no part of the order. */
export const lastingBit = 2 ** 31;
export const lastRank = lastingBit - 1;

export const rankOf = ({ number }: Position): number => number % lastingBit;
export const isLasting = ({ number }: Position): boolean => number >= lastingBit;
export const lasting = (at: Position): Position => raised(at, lastingBit);
export const isSame = (a: Position, b: Position): boolean => a.number === b.number && a.lane === b.lane;
export const numberIn = (at: Position, lane: bigint): number => (at.lane === lane ? at.number : 0);

/** Gives a position at least the rank of a number. It is lasting if either is. */
export function raised(at: Position, number: number): Position {
  const rank = Math.max(rankOf(at), number % lastingBit);
  return { lane: at.lane, number: isLasting(at) || number >= lastingBit ? rank + lastingBit : rank };
}

/** The signed times of a call, in microseconds. */
export interface Life {
  readonly expiry: number;
  /** How long a chain remembers the call's number, unless that is lasting. */
  readonly keptUntil: number;
}

/** The position of a stand-in: in the lane that an id gives, which a chain looks at for a leg without one. */
export function standInAt(id: string): Position {
  return { lane: (1n << 55n) | (BigInt(`0x${id.slice(0, 16)}`) >> 9n), number: 0 };
}

/**
 * Reports whether a lane is such a one. Each process that gives its call up goes there, and equal numbers do not overtake each other.
 * So the number rises only for a loose call, and a call waits for the proof of the one before it.
 */
export const isShared = (lane: bigint): boolean => lane >> 55n === 1n;

/** Sums up some calls of one lane. Its bounds may be too high after a call has been taken out. */
export class Tally {
  count = 0;
  /** The highest rank. */
  top = 0;
  expiry = 0;

  add(at: Position, expiry: number): this {
    this.count++;
    this.top = Math.max(this.top, rankOf(at));
    this.expiry = Math.max(this.expiry, expiry);
    return this;
  }

  clear(): void {
    this.count = this.top = this.expiry = 0;
  }

  /** Reports whether they all abort, for as long as they live, once a call at a position in their lane is in the log. */
  areKeptOutBy(at: Position, life: Life): boolean {
    return this.count === 0 || (rankOf(at) > this.top && (isLasting(at) || life.keptUntil >= this.expiry));
  }

  /** Raises a position in their lane until it keeps them out, if the lane has a number left. */
  pass(at: Position, life: Life): Position {
    if (this.count === 0) return at;
    const above = raised(at, Math.min(this.top + 1, lastRank));
    return life.keptUntil < this.expiry ? lasting(above) : above;
  }
}
