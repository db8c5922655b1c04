// A busy client leaves a gateway that works, but is slow. A gateway stutters if it misses a few heartbeats, and it lags if it often
// takes longer to save a submission than most others take at the same time. Either keeps the client away until there has been no such
// evidence for a while. The Go client does the same, and clients/slow.json holds both to it.

import type { Outgoing } from "./carrier.js";
import type { Gateway } from "./gateways.js";
import type { Network } from "./network.js";
import { longestTimingMs, timedBytes } from "./stopwatch.js";

/** How long evidence counts. That grows for a gateway that lags again soon, since it may be quick only while it has no load. */
export const leastPenaltyMs = 5_000;
const mostPenaltyMs = 80_000;
/** A client leaves one gateway in four for stuttering, since a pause that many share is no reason to move, and up to half in all. */
const [stutterOneIn, lagOneIn] = [4, 2];
/** Gateways are judged as submissions come and go, but no more often than this. */
const checkEveryMs = 10;
/** So many slots and round trips are enough to save a submission. A client sends no probes while its gateways need less. */
const [enoughSlots, enoughTrips] = [4, 8];
/** A client sends one probe for so many commits at most, and saves up for a burst. */
const [commitsPerProbe, probeBurst] = [32, 16];
/** More requests than these are a backlog, which another gateway would not get through sooner. */
const mostMoved = 4096;

class Evidence {
  stuttersUntil = -Infinity;
  lagsUntil = -Infinity;
  #relapses = 0;

  noteLag(now: number): void {
    if (now > this.lagsUntil + leastPenaltyMs) this.#relapses = 0;
    else if (now > this.lagsUntil) this.#relapses++;
    this.lagsUntil = now + Math.min(leastPenaltyMs * 2 ** this.#relapses, mostPenaltyMs);
  }
}

export class Slowness {
  readonly #evidence = new WeakMap<Gateway, Evidence>();
  #checkedAt = -Infinity;
  /** Some gateway is slow enough to be worth comparing. */
  #probeUntil = -Infinity;
  /** In commits. */
  #probeDebt = 0;

  constructor(
    private readonly network: Network,
    /** Gives all that the client uses if it is busy, and otherwise none. */
    private readonly gateways: () => Gateway[],
  ) {}

  /** Takes a gateway that has just missed its heartbeat. */
  noteStutter(gateway: Gateway): void {
    const [gateways, now] = [this.gateways(), performance.now()];
    if (gateways.length > 0) this.#of(gateway).stuttersUntil = now + leastPenaltyMs;
    this.#decide(gateways, now);
  }

  check(): void {
    const now = performance.now();
    if (now < this.#checkedAt + checkEveryMs) return;
    // A pause of this process is not to be taken for a gateway's.
    const [gateways, passedMs] = [this.gateways(), Math.min(now - this.#checkedAt, 2 * checkEveryMs)];
    this.#checkedAt = now;
    for (const gateway of gateways) {
      const { stopwatch, carrier } = gateway;
      if (!stopwatch.isRunning) continue;
      // It takes most of the others to condemn a gateway.
      const allowed = gateways
        .filter((other) => other !== gateway && !other.isOut(now))
        .map((other) => other.stopwatch.allows(stopwatch.began, now))
        .sort((a, b) => a - b || 0);
      const allowedMs = allowed[allowed.length >> 1] ?? Infinity;
      const enoughMs = (enoughSlots * this.network.genesis.params.slot_micros) / 1000;
      if (allowedMs < Infinity) {
        if (stopwatch.lags(allowedMs, passedMs, now)) this.#of(gateway).noteLag(now);
      } else if (stopwatch.timed(now) > enoughMs + enoughTrips * (carrier.roundTripMs ?? 0)) {
        this.#probeUntil = now + longestTimingMs;
      }
      stopwatch.expire(now);
    }
    this.#decide(gateways, now);
  }

  /** May make a probe of a submission that has just committed through a gateway, at its only attempt. */
  noteCommit(through: Gateway, submission: Outgoing): void {
    const now = performance.now();
    this.#probeDebt = Math.max(this.#probeDebt - 1, 0);
    if (this.#probeDebt > commitsPerProbe * (probeBurst - 1) || submission.chains.length > 1) return;
    const gateways = this.gateways();
    const isWanted = (other: Gateway) =>
      other !== through &&
      !other.stopwatch.isRunning &&
      !other.isOut(now) &&
      (now < this.#of(other).lagsUntil || (now < this.#probeUntil && other.awaitingSilence.size === 0));
    const [next] = gateways.filter(isWanted).sort((a, b) => a.stopwatch.began - b.stopwatch.began);
    if (!next || submission.encoded.length > timedBytes || !mayShift(gateways, now)) return;
    this.#probeDebt += commitsPerProbe;
    next.stopwatch.probe(submission);
  }

  #decide(gateways: Gateway[], now: number): void {
    const lagging = gateways.filter((gateway) => now < this.#of(gateway).lagsUntil).length;
    const slow = gateways.filter((gateway) => now < this.#slowUntil(gateway)).length;
    if (slow === 0) return;
    const isFree = mayShift(gateways, now);
    const hasRoom = (without: number, oneIn: number) =>
      isFree && without <= Math.max(Math.floor(gateways.length / oneIn), Math.min(gateways.length - 1, 1));
    for (const gateway of gateways) {
      const { stuttersUntil, lagsUntil } = this.#of(gateway);
      const allStutter = now < stuttersUntil && slow === gateways.length;
      let until = hasRoom(lagging, lagOneIn) && !allStutter ? lagsUntil : 0;
      if (hasRoom(slow - lagging, stutterOneIn) && hasRoom(slow, lagOneIn)) until = this.#slowUntil(gateway);
      gateway.leave(until > now ? until : 0);
    }
  }

  #slowUntil(gateway: Gateway): number {
    const { stuttersUntil, lagsUntil } = this.#of(gateway);
    return Math.max(stuttersUntil, lagsUntil);
  }

  #of(gateway: Gateway): Evidence {
    let evidence = this.#evidence.get(gateway);
    if (!evidence) this.#evidence.set(gateway, (evidence = new Evidence()));
    return evidence;
  }
}

/** Reports whether no gateway is overloaded, so that others have room for a slow one's work. */
function mayShift(gateways: Gateway[], now: number): boolean {
  return gateways.every(
    ({ pauses, awaitingSilence }) => awaitingSilence.size <= mostMoved && !pauses.lasted(now - leastPenaltyMs),
  );
}
