// Allows for a clock that is ahead of the log's, which would delay every submission by the difference, and for one that is
// behind, by which every submission would have expired.

import type { Network } from "./network.js";
import { maxAgeMs } from "./proof/judge.js";

/** How far this machine's clock may be ahead of the log, unnoticed, without delaying a submission. */
const marginMs = 2_000;

export const defaultLifetimeMs = (network: Network): number =>
  Math.min(60_000, network.genesis.params.lifetime_seconds * 500);

/** How far it was last seen ahead. This belongs to no Client, since Submission.build takes none. */
const leadsMs = new WeakMap<Network, number>();

/** Takes a reading of the log's clock. It needs no proof, since it can only make notBefore earlier. */
export function noteLogTime(network: Network, micros: bigint): void {
  const timeMs = Number(micros / 1000n);
  leadsMs.set(network, Math.min(Math.max(Date.now() - timeMs, 0), network.genesis.params.lifetime_seconds * 1000));
}

export const defaultNotBeforeMs = (network: Network): number => Date.now() - (leadsMs.get(network) ?? 0) - marginMs;

/** A final slot's time and when it was seen, if that was ahead of this machine's clock. */
const sightings = new WeakMap<Network, { slotMs: number; seenMs: number }>();

/** The rate of a log's clock while it is ahead of its sequencers'. */
const slewedRate = 7 / 8;

export const inFuture = (micros: bigint): boolean => Number(micros / 1000n) - Date.now() > marginMs;

/** Takes the time of a slot that is proven final. Unproven, it could get a gateway a submission that is valid later. */
export function noteFinalTime(network: Network, micros: bigint): void {
  noteLogTime(network, micros);
  if (inFuture(micros)) sightings.set(network, { slotMs: Number(micros / 1000n), seenMs: Date.now() });
  else forgetFinalTime(network);
}

export const isLogAhead = (network: Network): boolean => sightings.has(network);

export function forgetFinalTime(network: Network): void {
  sightings.delete(network);
}

/** The time from which to count an expiry: this machine's, or the log's if that was seen to be later. */
export function nowMs(network: Network): number {
  const { slotMs, seenMs } = sightings.get(network) ?? { slotMs: 0, seenMs: Date.now() };
  return Math.max(Date.now(), Math.floor(slotMs + slewedRate * (Date.now() - seenMs)));
}

/** How long a step of the sequencers' clocks must last before slots follow it. */
export const stepDoubtMs = (stepMs: number): number => Math.min(stepMs, Math.max(5_000, stepMs / 100), 60_000);

/** Past this lead of the clock, a submission could commit and its outcome then be too old to verify. */
export const maxLeadMs = maxAgeMs - marginMs;

/** The log's time by one gateway's word. It needs no proof, since a gateway can only shut itself out with it. */
export class Greeting {
  readonly #seenMs = performance.now();

  constructor(private readonly logMs: number) {}

  /** Says why nothing may be sent, if this machine's clock is too far ahead now. */
  clockFault(ignoredMs = 0): string | undefined {
    const leadMs = Date.now() - (this.logMs + performance.now() - this.#seenMs);
    if (leadMs - ignoredMs <= maxLeadMs) return undefined;
    const lead = `${Math.round(leadMs / 1000)} s`;
    return `this computer's clock is ${lead} ahead of the network's, so no answer could be verified: set the clock`;
  }
}
