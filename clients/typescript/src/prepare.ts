// Completes a draft by dry runs.

import type { DryRun } from "./answers.js";
import type { Key } from "./crypto.js";
import { HarborlineError } from "./errors.js";
import { isRepeatable } from "./fate.js";
import type { Network } from "./network.js";
import { type Draft, Submission } from "./submission.js";
import { dryRun, type Read } from "./try.js";

export async function prepare(network: Network, read: Read, draft: Draft, keys: Key[]): Promise<Submission> {
  const discover = draft.messages === undefined && draft.legs.length > 1;
  const attempt = (given: Draft) => dryRun(network, read, Submission.build(network, given, ...keys), discover);
  let run = await attempt(draft);
  let best = run;
  for (const tried = [run.decider]; draft.decider === undefined; tried.push(run.decider)) {
    const decider = betterDecider(network, draft, run) ?? (isRepeatable(draft) ? undefined : sharedWriter(run));
    if (decider === undefined || tried.includes(decider)) break;
    run = await attempt({ ...draft, decider });
    if (!run.failure || (lacksTurn(best) && !lacksTurn(run))) best = run;
  }
  if (best.failure) {
    const { chain, code, detail } = best.failure;
    throw new HarborlineError("would_abort", `in a dry run the leg on ${chain} fails with ${code}: ${detail}`, {
      chain,
      cause: best,
    });
  }
  const prepared = Submission.build(network, { ...draft, messages: best.messages, decider: best.decider }, ...keys);
  if (isRepeatable(draft) && prepared.id !== Submission.build(network, draft, ...keys).id) {
    const message =
      "a draft with a salt and an expiry must have its own messages and decider, so that its id never changes: " +
      `a dry run gives ${best.messages.length} messages and the decider ${JSON.stringify(best.decider)}`;
    throw new HarborlineError("malformed", message, { cause: best });
  }
  return prepared;
}

/** Reports whether a run failed only because a leg was not the deciding one. */
const lacksTurn = ({ failure }: DryRun) => failure?.code === "no_hold" || failure?.code === "unknown_amount";

/**
 * Returns the first chain whose leg writes a key that other accounts may write too, unless the deciding leg has need of
 * its turn. Bundles would queue for that key if the leg held it.
 */
function sharedWriter({ legs, failure, decider }: DryRun): string | undefined {
  const needed = legs.some(({ chain, holds }) => chain === decider && holds.length > 0);
  return legs.length === 1 || failure || needed ? undefined : legs.find(({ shared }) => shared)?.chain;
}

/** Returns the chain of a leg that might do better as the deciding one. */
function betterDecider(network: Network, { amounts = [] }: Draft, run: DryRun): string | undefined {
  // A deciding leg needs no room for an amount's worst case.
  if (run.failure) return lacksTurn(run) || amounts.length > 0 ? run.failure.chain : undefined;
  // The deciding leg may have no hot key, while another has.
  if (!run.legs.some(({ chain, holds }) => chain === run.decider && holds.length === 0)) return undefined;
  return run.legs.find(({ chain, holds }) => holds.length > 0 && network.chain(chain).contended)?.chain;
}
