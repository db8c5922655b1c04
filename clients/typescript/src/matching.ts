// A gateway that filters a span cannot prove that it has left nothing out. So a follower of an account goes by that account's signed
// history, and its watch only says when to look. Events have no such index, so a follower of those alone gets the whole chain.

import type { Page, PastOutcome, Span } from "./answers.js";
import type { Idler } from "./idle.js";
import type { HistoryOptions } from "./options.js";
import { Pace } from "./pace.js";
import { parseCursor, showCursor } from "./proof/cursor.js";
import { unread } from "./takeback.js";
import { type Filter, zeroHash } from "./wire.js";

/** Gives one follower's spans just the outcomes that its filter keeps. */
export class Matching {
  #pace = new Pace();
  /** The present watch is of the whole chain, for a busy account. */
  #whole = false;
  /** The account's outcomes from the follower's place up to a cursor. One page serves many spans while it catches up. */
  #ahead: { outcomes: PastOutcome[]; cursor: string } | undefined;

  constructor(
    readonly wanted: Filter,
    private readonly verifies: boolean,
    private readonly history: (chain: string, options: HistoryOptions) => Promise<Page>,
    private readonly idler: Idler,
  ) {}

  /** The part of the filter that the gateway applies. */
  get asked(): Filter {
    return this.verifies && !this.#goesByHistory ? { account: zeroHash, events: [] } : this.wanted;
  }

  /** Is for a follower that may have gone back, or into another era. */
  forget(): void {
    [this.#ahead, this.#pace, this.#whole] = [undefined, new Pace(), false];
  }

  /** Reports whether the follower's pace calls for another watch, and changes what is asked if so. Nothing is gathered at that point. */
  turns(): boolean {
    if (this.#whole === this.#pace.whole) return false;
    [this.#ahead, this.#whole] = [undefined, this.#pace.whole];
    this.#pace.restart();
    return true;
  }

  get #goesByHistory(): boolean {
    return this.wanted.account !== zeroHash && this.verifies && !this.#whole;
  }

  /** Reports whether a span is not worth its proof yet. It then becomes the start of the next. */
  holdsBack(span: Span): boolean {
    if (!this.#goesByHistory || span.outcomes.length > 0) return false;
    const ahead = this.#ahead;
    if (ahead && (ahead.outcomes.length > 0 || parseCursor(ahead.cursor).slot > span.until)) return false;
    return !this.idler.mayProve();
  }

  async complete(span: Span, signal: AbortSignal | undefined): Promise<void> {
    const { account } = this.wanted;
    if (this.#whole) this.#pace.readSpan(span.outcomes.length);
    if (!this.#goesByHistory) return;
    this.idler.rest();
    const ahead = (this.#ahead ??= {
      outcomes: [],
      cursor: showCursor({ ...parseCursor(span.next), slot: span.from }),
    });
    while (parseCursor(ahead.cursor).slot <= span.until) {
      const options = { account, cursor: ahead.cursor, oldestFirst: true, limit: 100, signal };
      const page = await this.history(span.chain, options).catch(unread);
      ahead.outcomes.push(...this.keep(page.outcomes));
      ahead.cursor = page.next;
      this.#pace.readPage(page, parseCursor(page.next).slot);
    }
    span.outcomes = ahead.outcomes.filter(({ slot }) => slot <= span.until);
    ahead.outcomes.splice(0, span.outcomes.length);
  }

  keep(outcomes: PastOutcome[]): PastOutcome[] {
    const names = this.wanted.events;
    return names.length === 0
      ? outcomes
      : outcomes.filter(({ events }) => events.some(({ name }) => names.includes(name)));
  }
}
