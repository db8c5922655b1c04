// A chain forgets a number after 70 s, or when its call expires if that is later. An earlier call that lives longer could then
// run late. So until such a call has an outcome, its signer's later numbers are lasting ones.

import { maxLeadMs, nowMs } from "./clock.js";
import { lastingBit, type Position } from "./lane.js";
import type { Network } from "./network.js";
import type { Header } from "./wire.js";

const shortLifeMs = 70_000;
/** How long a call without an outcome still counts. It is far more than a clock may be ahead of the log. */
const openPastExpiryMs = 600_000;
const expiryStepMicros = 8_000_000n;

const micros = (ms: number) => BigInt(ms) * 1000n;

export type Times = Pick<Header, "expiry" | "notBefore">;

export const longPast = (): bigint => micros(Date.now() - openPastExpiryMs);

/** Reports whether even a lasting number might not outlast a call. A gateway could keep it until it is valid. */
export const livesTooLong = (network: Network, { expiry }: Times): boolean =>
  expiry > micros(nowMs(network) + network.genesis.params.lifetime_seconds * 1000 + shortLifeMs - maxLeadMs);

/** How long a chain is sure to remember the plain number of a call. It goes by signed times, so no clock matters. */
export function keptUntil({ expiry, notBefore }: Times): bigint {
  const least = notBefore + micros(shortLifeMs);
  return expiry > least ? expiry : least;
}

/** Reports whether a call that has reached the log keeps an earlier one out for as long as that lives. */
export function keepsOut(later: Position & Times, earlier: Position & Pick<Times, "expiry">): boolean {
  const lasts = later.number >= lastingBit || keptUntil(later) >= earlier.expiry;
  return (
    later.lane !== 0n && later.lane === earlier.lane && later.number % lastingBit > earlier.number % lastingBit && lasts
  );
}

/** Counts the calls that have a position and no outcome, by their expiries in steps. */
export class OpenCalls {
  readonly #bySteps = new Map<bigint, { last: bigint; count: number }>();

  /** Takes a count of -1 for a call that has ended. */
  add(expiry: bigint, count: number): void {
    const step = expiry / expiryStepMicros;
    const open = this.#bySteps.get(step) ?? { last: expiry, count: 0 };
    if (expiry > open.last) open.last = expiry;
    open.count += count;
    if (open.count > 0) this.#bySteps.set(step, open);
    else this.#bySteps.delete(step);
  }

  mayOutlast(times: Times): boolean {
    const kept = keptUntil(times);
    for (const { last } of this.#bySteps.values()) if (last > kept) return true;
    return false;
  }

  /** Drops some that have long expired, and reports whether there are others. */
  remain(): boolean {
    const past = longPast();
    for (const [step, { last }] of this.#bySteps) {
      if (last >= past) return true;
      this.#bySteps.delete(step);
    }
    return false;
  }
}
