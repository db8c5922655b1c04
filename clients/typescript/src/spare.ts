// A read that waits for a long answer cannot tell whether its gateway's line is slow or the client's own. A resend on another
// stream could not be called back, and would take half of a shared line. So another gateway gets a spare: a call, which can be.

import type { Attempt } from "./pursuit.js";

/**
 * How long that call may take. It gets as long again whenever it has brought lead times as many bytes as the first
 * gateway's stream, which it would not on a line that they share.
 */
const [patienceMs, lead] = [2_000, 3];
/** The pause after one that has failed doubles up to this. */
const longestPauseMs = 16_000;
const mostCalls = 16;

/** Lets one be open at a time, and one more for each that has succeeded in a row. */
export class Spares {
  /** The last one was broken off, so another gateway would only take half of the line. */
  shareLine = false;
  #open = 0;
  #successes = 0;
  #failures = 0;
  #notBefore = 0;

  isDue(now: number): boolean {
    return this.#open <= this.#successes && now >= this.#notBefore;
  }

  /** Ends the call when its time is up. That begins once its request may have arrived. */
  async make<T>(call: Attempt, first: Attempt, arrivesInMs: number, ask: (call: Attempt) => Promise<T>): Promise<T> {
    this.#open++;
    call.isSpare = true;
    let timer: ReturnType<typeof setTimeout> | undefined;
    const allow = (ms: number) => {
      const [own, other] = [call.received, first.streamed?.()];
      timer = setTimeout(() => {
        // A browser's socket shows no bytes, so there the call never leads.
        const streamed = (first.streamed?.() ?? Infinity) - (other ?? 0);
        const leads = call.received - own > lead * streamed;
        this.shareLine = !leads && streamed > 0 && streamed < Infinity;
        if (leads) allow(patienceMs);
        else call.end();
      }, ms);
    };
    allow(arrivesInMs + patienceMs);
    try {
      const answer = await ask(call);
      [this.#successes, this.#failures] = [Math.min(this.#successes + 1, mostCalls - 1), 0];
      this.shareLine = false;
      return answer;
    } catch (error) {
      const now = performance.now();
      // Those that fail together count once.
      if (!first.isOver && now >= this.#notBefore) {
        this.#successes = 0;
        this.#notBefore = now + Math.min(patienceMs * 2 ** this.#failures++, longestPauseMs);
      }
      throw error;
    } finally {
      this.#open--;
      clearTimeout(timer);
      call.end();
    }
  }
}
