// Allows for a clock that is ahead of the log's, which would delay every submission by the difference.

import type { Network } from "./network.js";

/** How far this machine's clock may be ahead of the log, unnoticed, without delaying a submission. */
const marginMs = 2_000;

/** How far it was last seen ahead. This belongs to no Client, since Submission.build takes none. */
const leadsMs = new WeakMap<Network, number>();

/** Takes a reading of the log's clock. It needs no proof, since it can only make notBefore earlier. */
export function noteLogTime(network: Network, micros: bigint): void {
  const timeMs = Number(micros / 1000n);
  leadsMs.set(network, Math.min(Math.max(Date.now() - timeMs, 0), network.genesis.params.lifetime_seconds * 1000));
}

export const defaultNotBeforeMs = (network: Network): number => Date.now() - (leadsMs.get(network) ?? 0) - marginMs;
