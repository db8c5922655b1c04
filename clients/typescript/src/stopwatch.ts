// A client times one submission at a time at each gateway, from its sending to the word that it is saved. That leaves out the chains,
// whose speed is not the gateway's doing. A gateway that gets no submissions, but whose time is needed, gets probes.
//
// A probe is a copy of a transaction that has just committed. A chain runs an id once, so it has no effect and can pass nobody, and no
// caller waits for it.

import type { Carrier, Outgoing } from "./carrier.js";

/** A longer submission would time the line. */
export const timedBytes = 16 << 10;
/** The word may never come, and the next timing may show that the gateway is well. */
export const longestTimingMs = 2_000;
/** A gateway lags once it has been late for so long, beyond one part in so many of the time. */
const [lateForMs, lateOneIn] = [50, 20];
const marginMs = 10;

const smoothed = (mean: number, ms: number) => (mean === 0 ? ms : mean + (ms - mean) / 8);

/** Its times leave out the way there and back, so that distance is not taken for sickness. */
export class Stopwatch {
  began = 0;
  /** The attempt or the probe that is timed. */
  #timing: object | undefined;
  #lastMs = 0;
  #stoppedAt = -Infinity;
  #usualMs = 0;
  #lateMs = 0;
  /** From sending an attempt to its verified commit. */
  #provenMs = 0;
  #provenAt = -Infinity;

  constructor(private readonly carrier: Carrier) {}

  get isRunning(): boolean {
    return this.#timing !== undefined;
  }

  /** Follows the sending of a submission. A gateway may look for one that is resent, and not save it. */
  start(attempt: object, submission: Outgoing): void {
    if (this.#timing || !this.carrier.isOpen || submission.copies > 1 || submission.encoded.length > timedBytes) return;
    [this.#timing, this.began] = [attempt, performance.now()];
  }

  /** Takes an attempt that the gateway has saved or ended. */
  stop(attempt: object): void {
    if (attempt !== this.#timing) return;
    this.#stoppedAt = performance.now();
    this.#lastMs = this.timed(this.#stoppedAt);
    this.#usualMs = smoothed(this.#usualMs, this.#lastMs);
    this.#timing = undefined;
  }

  /** Takes an attempt whose time would say nothing of the gateway: it is refused, given up, or queued for a busy chain. */
  drop(attempt: object): void {
    if (attempt === this.#timing) this.#timing = undefined;
  }

  expire(now: number): void {
    if (this.timed(now) > longestTimingMs) this.#timing = undefined;
  }

  noteCommit(sentAt: number): void {
    this.#provenAt = performance.now();
    this.#provenMs = smoothed(this.#provenMs, this.#provenAt - sentAt);
  }

  /** A probe that has to open a stream is not timed. */
  probe({ encoded, header, chains }: Outgoing): void {
    const copy = { encoded, header, chains, copies: 1 };
    const control = new AbortController();
    const end = () => {
      clearTimeout(timer);
      this.drop(control);
      control.abort();
    };
    const timer = setTimeout(end, longestTimingMs);
    const onEnd = (cancel: () => void) => control.signal.addEventListener("abort", cancel);
    this.start(control, copy);
    const next = this.carrier.follow(copy, false, { signal: control.signal, onEnd, waits: end });
    void next()
      .then(() => this.stop(control))
      .then(end, end);
  }

  /** How long the present timing has run. */
  timed(now: number): number {
    return this.#timing ? Math.max(now - this.began - this.#tripMs, 0) : 0;
  }

  /**
   * How long another gateway may take by this one's example. It condemns nobody unless it has been timed since then. A gateway can say
   * "saved" as early as it likes, so another may always take as long as this one needs for a verified commit.
   */
  allows(since: number, now: number): number {
    if (this.#stoppedAt < since && (!this.#timing || this.began > since)) return Infinity;
    const provenMs = now < this.#provenAt + longestTimingMs ? this.#provenMs - this.#tripMs : 0;
    return Math.max(1.5 * Math.max(this.timed(now), this.#lastMs, this.#usualMs), provenMs) + marginMs;
  }

  /** Notes whether the present timing is late, and reports whether that has happened too often. */
  lags(allowedMs: number, passedMs: number, now: number): boolean {
    const isLate = this.timed(now) > allowedMs;
    this.#lateMs = Math.min(Math.max(this.#lateMs + (isLate ? passedMs : -passedMs / lateOneIn), 0), lateForMs);
    return isLate && this.#lateMs === lateForMs;
  }

  get #tripMs(): number {
    return this.carrier.roundTripMs ?? 0;
  }
}
