// A chain forgets a number after 70 s, or when its call expires if that is later. An earlier call that lives longer could then
// run late. So until such a call has an outcome, its signer's later numbers are lasting ones.

import { lastingBit, type Position } from "./lane.js";

/** The life past which a submission may outlast a later one's number. It allows for a log that is 5 s behind. */
const longLifeMicros = 65_000_000n;

/** A signer's submissions that have a position, a long life and no outcome. */
interface OpenCalls {
  count: number;
  lastExpiry: bigint;
}

const bySigner = new Map<string, OpenCalls>();
let sweepAt = 0;

const mayOutlast = (open: OpenCalls, time: bigint) => open.count > 0 && open.lastExpiry > time;

function sweep(now: bigint): void {
  for (const [signer, open] of bySigner) if (!mayOutlast(open, now)) bySigner.delete(signer);
  sweepAt = 2 * (bySigner.size + 1);
}

/** One submission's part in that count. */
export class Longevity {
  readonly #countedIn: OpenCalls[] = [];

  /** Returns the position that a signer is to sign. */
  takePosition(signer: string, at: Position, now: bigint, expiry: bigint): Position {
    if (!at.lane) return at;
    const open = bySigner.get(signer) ?? { count: 0, lastExpiry: 0n };
    const mustLast = mayOutlast(open, expiry) && mayOutlast(open, now + longLifeMicros);
    if (expiry > now + longLifeMicros) {
      if (bySigner.size >= sweepAt) sweep(now);
      open.count++;
      if (expiry > open.lastExpiry) open.lastExpiry = expiry;
      bySigner.set(signer, open);
      this.#countedIn.push(open);
    }
    return mustLast ? { lane: at.lane, number: at.number + lastingBit } : at;
  }

  /** Follows a verified outcome, after which the submission cannot run late. */
  noteOutcome(): void {
    for (const open of this.#countedIn.splice(0)) open.count--;
  }
}
