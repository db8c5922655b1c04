// Turns what has been verified into what callers are handed.

import type { ChainOutcome, PastOutcome, Place, Reason } from "../answers.js";
import { fromUtf8 } from "../codec.js";
import { fromJsonBytes } from "../json.js";
import type * as wire from "../wire.js";

const causes = ["committed", "failed", "timeout", "lagging", "conflict", "busy", "no_hold", "state_full", "overtaken"];

export function showReason({ cause, name, detail }: wire.Reason): Reason {
  return { cause: causes[cause] ?? `cause_${cause}`, code: fromUtf8(name), detail: fromUtf8(detail) };
}

export const showPlace = ({ slot, batch }: wire.Outcome["place"]): Place => ({ slot: Number(slot), batch });

/** The names of chains, by their ids. A Network has them. */
export interface Names {
  chain: (id: number) => { name: string };
  find: (id: number) => { name: string } | undefined;
}

interface When {
  slot: number;
  time: bigint;
}

export function showPastOutcome(
  network: Names,
  outcome: wire.Outcome,
  chain: number,
  when: When,
  call?: { signer: string; method: Uint8Array },
): Omit<PastOutcome, "index"> {
  const known = when.time === 0n ? undefined : call;
  const shown = showOutcome(network, outcome, chain, when);
  const method = known && fromUtf8(known.method);
  return Object.assign(shown, { signer: partyOf(method, shown.events) ?? known?.signer, method });
}

/** Returns the account that a leg has acted for, if it has carried an errand. Its signer is then only the courier. */
export function partyOf(method: string | undefined, [first]: ChainOutcome["events"]): string | undefined {
  return method === "_errand" && first?.name === "_errand_done"
    ? (first.data as { party?: string } | null)?.party
    : undefined;
}

export function showOutcome(
  network: Names,
  outcome: wire.Outcome,
  chain: number,
  { slot, time }: When,
): Omit<ChainOutcome, "index"> {
  return {
    id: outcome.id,
    chain: network.chain(chain).name,
    committed: outcome.reason.cause === 0,
    place: showPlace(outcome.place),
    slot,
    time: time === 0n ? undefined : new Date(Number(time / 1000n)),
    reason: showReason(outcome.reason),
    culprit: network.find(outcome.culprit)?.name,
    result: fromJsonBytes(outcome.result),
    events: outcome.events.map(({ name, data }) => ({ name: fromUtf8(name), data: fromJsonBytes(data) })),
  };
}
