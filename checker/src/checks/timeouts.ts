// The timeouts that come before the deadline. From "Withdrawals" in docs/reference/execution.md.
import type { Outcome, Setup } from "../record.js";
import { committed, type Evidence, type Story } from "./evidence.js";

/** The ages past which a verdict is overdue: that of a silent chain, and that of any. The manual gives 16 and 50. */
function overdueAfter({ patience, reportAge, heartbeat }: Setup): { silent: number; any: number } {
  const margin = Math.max(patience, Math.floor(reportAge / 4));
  const silent = Math.max(heartbeat, Math.floor((margin * 4) / 5));
  return { silent, any: Math.max(silent, patience + Math.ceil(patience / 2) + margin) };
}

/**
 * Whether a committed bundle shows that the culprit had not stopped reporting: it had reported on the slot of the one
 * that timed out, or had decided another within a heartbeat.
 */
function wasReporting(evidence: Evidence, { culprit = "", place, slot }: Outcome): boolean {
  return (evidence.histories.get(culprit)?.outcomes ?? []).some((other) => {
    if (other.slot > slot || other.slot < place.slot || !committed(other)) return false;
    const { legs = [], decider } = evidence.story(other.id) ?? {};
    const lately = decider === culprit && other.slot + evidence.setup.heartbeat >= slot;
    return legs.length > 1 && (lately || other.place.slot >= place.slot);
  });
}

/** Whether another call was open on one of the other chains, at some time since the verdict could be overdue. */
function keptACallWaiting(evidence: Evidence, { id, chains }: Story, outcome: Outcome, since: number): boolean {
  return chains
    .filter((chain) => chain !== outcome.culprit)
    .flatMap((chain) => evidence.histories.get(chain)?.outcomes ?? [])
    .some(
      (other) => other.id !== id && other.place.slot < outcome.slot && other.slot > Math.max(since, other.place.slot),
    );
}

/** Whether the manual allows a withdrawal to end a bundle so, as far as the histories show. */
export function mayBeWithdrawn(evidence: Evidence, story: Story, outcome: Outcome): boolean {
  const { chains, decider } = story;
  if (chains.length === 1 || outcome.culprit === decider) return false;
  const after = overdueAfter(evidence.setup);
  const age = outcome.slot - outcome.place.slot;
  const late = age > after.any && (chains.length > 2 || decider === null);
  const overdue = late || (age > after.silent && !wasReporting(evidence, outcome));
  return overdue && keptACallWaiting(evidence, story, outcome, outcome.place.slot + after.silent);
}
