// A chain that has lost its state can take the results of some slots back. Executors' signatures do not say whether they were made
// before that or after. A page of history does, since it names its newest slot. So for such slots the client goes by history.

import type { Outcome, Page, PastOutcome, Span } from "./answers.js";
import { HarborlineError, messageOf } from "./errors.js";
import { isSameJson } from "./json.js";
import { covers } from "./losses.js";
import type { Network } from "./network.js";
import type { HistoryOptions } from "./options.js";
import { originOf, parseCursor, showCursor } from "./proof/cursor.js";
import { type Filter, zeroHash } from "./wire.js";

export class Takebacks {
  constructor(
    private readonly network: Network,
    private readonly history: (chain: string, options: HistoryOptions) => Promise<Page>,
  ) {}

  /** Holds each leg that may have been taken back to its chain's history. */
  async stand(legs: Outcome["legs"], signal: () => AbortSignal): Promise<boolean> {
    for (const leg of legs) {
      if (!covers(this.#of(leg.chain), leg.slot)) continue;
      const told = ({ id, place, reason, index, result, events }: Omit<PastOutcome, "signer" | "method">) => [
        { id, place, reason },
        leg.fromLog ?? { index, result, events },
      ];
      const listed = await this.#outcomesNow(leg.chain, leg.slot, leg.slot, { signal: signal() });
      // The log has only the chain's old vote.
      const lost = leg.fromLog && listed.find(({ id, reason }) => id === leg.id && isForfeit(reason));
      if (lost) Object.assign(leg, { committed: false, reason: lost.reason });
      if (!listed.some((outcome) => isSameJson(told(outcome), told(leg)))) return false;
    }
    return true;
  }

  /** Replaces the outcomes of the slots that the chain has run again. */
  async renew(span: Span, filter: Filter, signal: AbortSignal | undefined): Promise<void> {
    const account = filter.account === zeroHash ? undefined : filter.account;
    for (const taken of this.#of(span.chain)) {
      const [from, until] = [Math.max(span.from, taken.from), Math.min(span.until, taken.through)];
      if (from > until) continue;
      span.outcomes = [
        ...span.outcomes.filter(({ slot }) => slot < from),
        ...(await this.#outcomesNow(span.chain, from, until, { account, signal })),
        ...span.outcomes.filter(({ slot }) => slot > until),
      ];
    }
  }

  #of(chain: string) {
    return this.network.takebacks(this.network.chain(chain).id);
  }

  /** What a chain's history has of some slots, by its executors' word from after all that it has taken back. */
  async #outcomesNow(chain: string, from: number, until: number, options: HistoryOptions): Promise<PastOutcome[]> {
    const all: PastOutcome[] = [];
    for (let cursor = showCursor({ slot: from, index: 0, origin: originOf({ era: this.network.era }) }); ;) {
      const page = await this.history(chain, { ...options, cursor, oldestFirst: true, limit: 100 }).catch(unread);
      if (this.#of(chain).some(({ through }) => page.slot < through)) {
        unread("the gateway has yet to reach the chain's last checkpoint");
      }
      all.push(...page.outcomes.filter(({ slot }) => slot <= until));
      cursor = page.next;
      if (!page.more || parseCursor(cursor).slot > until) return all;
    }
  }
}

const isForfeit = ({ cause, code }: Outcome["reason"]) => cause === "failed" && code === "forfeited";

/** Throws for a bundle that stands on only some of its chains. Neither a commit nor an abort would be true. */
export function checkNotForfeited({ legs, slot }: Outcome): void {
  const chain = legs.find(({ fromLog, reason }) => fromLog && isForfeit(reason))?.chain;
  if (!chain) return;
  const message = `the bundle committed in slot ${slot}, but ${chain} has since lost its leg`;
  throw new HarborlineError("forfeited", message, { chain });
}

/** A failure to read history says nothing of the answer that was to be checked. */
export function unread(cause: unknown): never {
  throw new HarborlineError("unavailable", `history cannot be read: ${messageOf(cause)}`, { retryAfterMs: 20, cause });
}
