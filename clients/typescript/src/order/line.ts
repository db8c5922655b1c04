import type { Leg } from "./call.js";
import { rankOf, Tally } from "./position.js";

/**
 * The list of one signer's calls on one chain. First come those that are aside, then the others that are past the queue and
 * still open, and then the queue, in the order of sending. Its tallies sum up the open legs, so that a decision needs no walk.
 */
export class Line<C, Q> {
  /** Is dropped whenever the queue is empty. */
  queue: Q | undefined;
  first: Leg<C, Q> | undefined;
  /** The first of the queue. */
  head: Leg<C, Q> | undefined;
  last: Leg<C, Q> | undefined;

  /** A later call keeps these out, or waits until they are proven. */
  readonly pursued = new Tally();
  /** It shares their lane, or waits. */
  readonly awaited = new Tally();
  /** It keeps these out, since nobody will bring them to the log. */
  readonly loose = new Tally();
  /** The same, but it only shares their lane if they were still awaited when it joined. */
  readonly looseAwaited = new Tally();
  /** It waits, since these have no position. */
  readonly bare = new Tally();

  lane = 0n;
  /** The highest rank that has left in that lane. */
  top = 0;
  claimed = 0;
  /** Those of them that are stored and abandoned. */
  stored = 0;
  hasStandIn = false;
  /** A tally's bounds may be too high. */
  isStale = false;

  get hasLoose(): boolean {
    return this.loose.count + this.looseAwaited.count > 0;
  }

  get hasLane(): boolean {
    return this.hasLoose || this.pursued.count + this.awaited.count > 0;
  }

  tallyOf({ at, call }: Leg<C, Q>): Tally {
    if (!at.lane) return this.bare;
    if (call.state === "aside" || call.isAbandoned) return call.isAwaited ? this.looseAwaited : this.loose;
    return call.isAwaited ? this.awaited : this.pursued;
  }

  *aside(): Generator<Leg<C, Q>> {
    for (let leg = this.first; leg?.call.state === "aside"; leg = leg.next) yield leg;
  }

  /** Yields the legs before the queue. The one that it yields may be taken out. */
  *pastQueue(): Generator<Leg<C, Q>> {
    for (let leg = this.first; leg && leg !== this.head;) {
      const { next } = leg;
      yield leg;
      leg = next;
    }
  }

  /** Adds an open leg to the sums. Its call's state must not change until uncount. */
  count(leg: Leg<C, Q>): void {
    this.tallyOf(leg).add(leg.at, leg.call.life.expiry);
    this.hasStandIn ||= leg.call.standsIn;
    if (leg.call.isClaimed) this.claimed++;
    if (leg.isInDoubt) this.stored++;
  }

  uncount(leg: Leg<C, Q>): void {
    const tally = this.tallyOf(leg);
    if (--tally.count === 0) tally.clear();
    else if (rankOf(leg.at) === tally.top || leg.call.life.expiry === tally.expiry) this.isStale = true;
    this.hasStandIn &&= !leg.call.standsIn;
    if (leg.call.isClaimed) this.claimed--;
    if (leg.isInDoubt) this.stored--;
  }

  /** Changes its lane. The legs that wait, from the first on, keep what the line forgets of the old one. */
  turnTo(lane: bigint, first: Leg<C, Q> | undefined): void {
    for (let later = first; later && this.top > 0; later = later.next) {
      if (later.at.lane === this.lane) later.floor = Math.max(later.floor, this.top);
    }
    [this.lane, this.top] = [lane, 0];
  }

  /** Makes the bounds exact. */
  recount(): void {
    if (!this.isStale) return;
    for (const tally of [this.pursued, this.awaited, this.loose, this.looseAwaited, this.bare]) tally.clear();
    [this.claimed, this.stored, this.isStale] = [0, 0, false];
    for (let leg = this.first; leg && !leg.call.isUnsent; leg = leg.next) if (leg.isOpen) this.count(leg);
  }

  /** Links a leg where its call's state belongs. */
  place(leg: Leg<C, Q>): void {
    const { state, isQueued } = leg.call;
    const next = state === "aside" ? this.first : isQueued ? undefined : this.head;
    leg.next = next;
    leg.prev = next ? next.prev : this.last;
    if (next) next.prev = leg;
    else this.last = leg;
    if (leg.prev) leg.prev.next = leg;
    else this.first = leg;
    if (isQueued) this.head ??= leg;
  }

  unlink(leg: Leg<C, Q>): void {
    const { prev, next } = leg;
    if (this.head === leg && !(this.head = next)) this.queue = undefined;
    if (prev) prev.next = next;
    else this.first = next;
    if (next) next.prev = prev;
    else this.last = prev;
    leg.prev = leg.next = undefined;
  }
}
