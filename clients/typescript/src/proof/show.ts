// Turns what has been verified into what callers are handed.

import type { ChainOutcome, Reason } from "../answers.js";
import { fromUtf8 } from "../codec.js";
import { fromJsonBytes } from "../json.js";
import type { Network } from "../network.js";
import type * as wire from "../wire.js";

const causes = ["committed", "failed", "timeout", "lagging", "conflict", "busy", "no_hold", "state_full"];

export function showReason({ cause, name, detail }: wire.Reason): Reason {
  return { cause: causes[cause] ?? `cause_${cause}`, code: fromUtf8(name), detail: fromUtf8(detail) };
}

export function showOutcome(
  network: Network,
  outcome: wire.Outcome,
  chain: number,
  slot: number,
): Omit<ChainOutcome, "index"> {
  return {
    id: outcome.id,
    chain: network.chain(chain).name,
    committed: outcome.reason.cause === 0,
    place: outcome.place,
    slot,
    reason: showReason(outcome.reason),
    culprit: network.find(outcome.culprit)?.name,
    result: fromJsonBytes(outcome.result),
    events: outcome.events.map(({ name, data }) => ({ name: fromUtf8(name), data: fromJsonBytes(data) })),
  };
}
