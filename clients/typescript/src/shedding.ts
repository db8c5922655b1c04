// Retrying all that is being shed would multiply the load that caused it, and keep it up after the flood has ended.
// So only so many refused requests may wait for a retry. The bounds are those of the Go client.

import type { HarborlineError } from "./errors.js";

/** The most that wait, for each chain and for the gateways. It rides out a short spell of shedding. */
const maxHeldBack = 2048;
/** That bound in an outage. */
const maxOutlasting = 4 * maxHeldBack;
/** That bound once shedding has outlasted retryForMs. Retries then only make all that is served old. */
const maxPersisting = 32;
/** The time without a refusal that ends a spell: more than the longest backoff. */
const spellGapMs = 2_000;

const shedCodes = ["overloaded", "chain_lagging", "over_quota", "sender_overload"];

/** A time in which one chain, or the gateways, turn work away. */
interface Spell {
  since: number;
  last: number;
  waiting: number;
}

export class Shedding {
  readonly #spells = new Map<string | undefined, Spell>();

  /** Gives a refused request a place to wait for its retry, if one is left. Calling the result frees it. */
  holdBack(error: HarborlineError, now: number, retryForMs: number): (() => void) | undefined {
    const outage = error.code === "unavailable" && error.chain === undefined;
    if (!outage && !shedCodes.includes(error.code)) return () => undefined;
    const spell = this.#spells.get(error.chain) ?? { since: now, last: now, waiting: 0 };
    this.#spells.set(error.chain, spell);
    if (now - spell.last > spellGapMs) spell.since = now;
    spell.last = now;
    const limit = outage ? maxOutlasting : now - spell.since > retryForMs ? maxPersisting : maxHeldBack;
    if (spell.waiting >= limit) return undefined;
    spell.waiting++;
    return () => spell.waiting--;
  }
}
