// History gives one page in a round trip, which a busy account outruns. Its follower then takes the whole chain, whose spans need no
// further proof, for as long as that brings the account's outcomes at least half as fast as history did.

import type { Page } from "./answers.js";

const windowMs = 2_000;
const fewestPages = 4;
const mostMisses = 5;

/** What a follower has got since a time. The longest wait for a page is left out, since it may be an outage. */
function newCount(next = 0, newest = 0) {
  const began = performance.now();
  return { began, lastPage: began, longestMs: 0, pages: 0, outcomes: 0, next, newest };
}

/** Chooses between an account's history and the whole chain. */
export class Pace {
  whole = false;
  /** In outcomes a millisecond. */
  #historyRate = 0;
  /** Turns to the whole chain since it was last worth it. Each doubles history's window, for a line that cannot carry the chain. */
  #misses = 0;
  #window: ReturnType<typeof newCount> | undefined;

  /** Counts a page of history that ends in the slot next. */
  readPage(page: Page, next: number): void {
    const [w, now] = [this.#window, performance.now()];
    if (this.whole) return;
    if (w && page.more) {
      w.pages++;
      w.outcomes += page.outcomes.length;
      [w.longestMs, w.lastPage] = [Math.max(w.longestMs, now - w.lastPage), now];
      const tookMs = now - w.began - w.longestMs;
      if (w.pages < fewestPages || tookMs < windowMs * 2 ** this.#misses) return;
      this.whole = next - w.next < 2 * (page.slot - w.newest); // it is not twice as fast as the log
      this.#historyRate = w.outcomes / tookMs;
      if (this.whole) this.#misses = Math.min(this.#misses + 1, mostMisses);
    }
    this.#window = page.more ? newCount(next, page.slot) : undefined;
  }

  /** Counts the account's outcomes in a span of the whole chain. */
  readSpan(outcomes: number): void {
    const w = (this.#window ??= newCount());
    w.outcomes += outcomes;
    const tookMs = performance.now() - w.began;
    if (tookMs < windowMs) return;
    this.whole = 2 * w.outcomes > this.#historyRate * tookMs;
    if (this.whole) this.#misses = 0;
    this.restart();
  }

  /** Begins a window. History's begins only with a full page. */
  restart(): void {
    this.#window = this.whole ? newCount() : undefined;
  }
}
