// An account's empty span takes a page of history to prove, and idle followers are many. So each rests between proofs, and those of
// one client take turns.

/** How often a gateway sends an empty span to a follower with a filter. */
export const progressEveryMs = 5_000;
const longestRestMs = 60_000;
const turnEveryMs = 200;

/** The queue of a client's followers that have an empty span to prove. */
export class IdleTurns {
  readonly waiting = new Set<Idler>();
  /** When the last turn was due. */
  last = -Infinity;
}

/** Says when one follower may prove an empty span. */
export class Idler {
  readonly #began = performance.now();
  #restUntil = -Infinity;
  #hasTurn = false;

  constructor(private readonly turns: IdleTurns) {}

  /** Never waits, since the follower's next span may have an outcome. */
  mayProve(): boolean {
    const [{ turns }, now] = [this, performance.now()];
    if (now < this.#restUntil) return false;
    if (!this.#hasTurn) turns.waiting.add(this);
    turns.last = Math.max(turns.last, now - progressEveryMs); // unused turns keep until the next round of empty spans
    for (const first of turns.waiting) {
      if (now - turns.last < turnEveryMs) break;
      turns.last += turnEveryMs;
      turns.waiting.delete(first);
      first.#hasTurn = true;
    }
    return this.#hasTurn;
  }

  /** Leaves the queue. A young follower rests little, since its caller may wait to catch up or to reach a slot. */
  rest(): void {
    const now = performance.now();
    this.#restUntil = now + Math.min((now - this.#began) / 4, longestRestMs);
    this.turns.waiting.delete(this);
    this.#hasTurn = false;
  }
}
