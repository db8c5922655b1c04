// One request's way to its answer. An attempt that is overdue stays open while the next gateway is tried, and the
// first verified answer wins. So a frozen gateway costs one wait, and a slow one loses no work.

import { fromAttempt, HarborlineError, turnedAway } from "./errors.js";
import { backoffMs, type Gateway, maxBackoffMs } from "./gateways.js";
import type { Shedding } from "./shedding.js";

/** Ends an attempt whose connection may hang for good, so that a new one is made. */
const attemptLifeMs = 15_000;
const maxPatienceMs = 10_000;

export interface Attempt {
  gateway: Gateway;
  signal: AbortSignal;
  /** Notes news of a submission: it may be ordered, and this gateway has earned some more time. */
  heard: () => void;
  /** Runs the caller's code, unless the attempt is over. If that throws, the request ends with its error. */
  callBack: <R>(callback: () => R) => R;
}

export interface Plan<T> {
  /** By preference. */
  gateways: Gateway[];
  attempt: (attempt: Attempt) => Promise<T>;
  /** A submission that may be ordered already is pursued until the timeout, and not just for retryForMs. */
  submission?: { copies: number } | undefined;
  shedding: Shedding;
  patienceMs: number;
  retryForMs: number;
  timeoutMs: number;
  signal: AbortSignal | undefined;
}

export function pursue<T>(plan: Plan<T>): Promise<T> {
  return new Promise((resolve, reject) => new Pursuit(plan, resolve, reject).start());
}

class Pursuit<T> {
  /** The gateways that have no open attempt and may still help, in the order in which they are to be tried. */
  readonly #idle: Gateway[];
  /** Oldest first. */
  readonly #open = new Map<Gateway, AbortController>();
  #next?: ReturnType<typeof setTimeout>;
  #deadline?: ReturnType<typeof setTimeout>;
  readonly #endsAt: number;
  #retryEnd?: number;
  /** Frees the place in which it waits to retry. */
  #held: (() => void) | undefined;
  #failures = 0;
  #lastError?: HarborlineError;
  /** An attempt that has ended may be ordered. */
  #exposed = false;

  constructor(
    private readonly plan: Plan<T>,
    private readonly resolve: (value: T) => void,
    private readonly reject: (error: unknown) => void,
  ) {
    this.#idle = [...plan.gateways];
    this.#endsAt = performance.now() + plan.timeoutMs;
  }

  start(): void {
    const { signal, timeoutMs } = this.plan;
    signal?.throwIfAborted();
    signal?.addEventListener("abort", this.#abort);
    this.#deadline = setTimeout(() => {
      const facts = { retryAfterMs: 1, cause: this.#lastError };
      this.#fail(new HarborlineError("timeout", `no answer within ${timeoutMs} ms`, facts));
    }, timeoutMs);
    this.#launch();
  }

  #schedule(ms: number): void {
    clearTimeout(this.#next);
    this.#next = setTimeout(() => this.#launch(), ms);
  }

  #release(): void {
    this.#held?.();
    this.#held = undefined;
  }

  #launch(): void {
    this.#release();
    const gateway = this.#idle.shift();
    if (!gateway) return;
    this.#schedule(Math.min(this.plan.patienceMs * 2 ** this.#open.size, maxPatienceMs));
    const control = new AbortController();
    const life = setTimeout(() => control.abort(), attemptLifeMs);
    const isOpen = () => this.#open.get(gateway) === control;
    let told = false;
    const heard = () => {
      if (isOpen() && !told) this.#schedule(2 * this.plan.patienceMs);
      this.#exposed = told = true;
    };
    const callBack = <R>(callback: () => R): R => {
      control.signal.throwIfAborted();
      try {
        return callback();
      } catch (error) {
        this.#end();
        this.reject(error);
        throw error;
      }
    };
    this.#open.set(gateway, control);
    void (async () => {
      try {
        const value = await this.plan.attempt({ gateway, signal: control.signal, heard, callBack });
        if (isOpen()) this.#succeed(gateway, value);
      } catch (error) {
        if (isOpen()) this.#retry(gateway, fromAttempt(error));
      } finally {
        clearTimeout(life);
        control.abort();
      }
    })();
  }

  #succeed(winner: Gateway, value: T): void {
    const gateways = [...this.#open.keys()];
    for (const outrun of gateways.slice(0, gateways.indexOf(winner))) outrun.avoid();
    this.#end();
    this.resolve(value);
  }

  #retry(gateway: Gateway, error: HarborlineError): void {
    this.#open.delete(gateway);
    this.#exposed ||= !error.declined;
    this.#lastError = error;
    if (error.code === "not_yet_valid" && error.retryable && performance.now() + error.retryAfterMs < this.#endsAt) {
      this.#idle.push(gateway); // last, since its clock may be the wrong one
      this.#schedule(Math.min(error.retryAfterMs, maxBackoffMs));
      return;
    }
    if (error.code === "outcome_unknown") {
      // Another gateway may have a proof, so each is asked once.
      if (this.#idle.length + this.#open.size > 0) this.#schedule(0);
      else this.#fail(error);
      return;
    }
    const [blamed, lied] = [gateway.blame(error), error.code === "unverified"];
    if (!lied) this.#idle.splice(blamed ? this.#idle.length : 0, 0, gateway);
    const now = performance.now();
    this.#retryEnd ??= now + this.plan.retryForMs;
    const persists = (this.plan.submission !== undefined && this.#exposed) || this.#open.size > 0;
    if (lied ? this.#idle.length + this.#open.size > 0 : blamed && ++this.#failures < this.plan.gateways.length) {
      this.#schedule(0);
    } else if (error.retryable && (persists || (now + error.retryAfterMs < this.#retryEnd && this.#hold(error, now)))) {
      this.#schedule(backoffMs(this.#failures++, error.retryAfterMs));
    } else {
      this.#fail(error);
    }
  }

  #hold(error: HarborlineError, now: number): boolean {
    this.#release();
    this.#held = this.plan.shedding.holdBack(error, now, this.plan.retryForMs);
    return this.#held !== undefined;
  }

  #fail(error: HarborlineError): void {
    turnedAway(error, this.#exposed || this.#open.size > 0 ? undefined : this.plan.submission);
    this.#end();
    this.reject(error);
  }

  readonly #abort = () => {
    this.#end();
    this.reject(this.plan.signal?.reason);
  };

  #end(): void {
    this.#release();
    clearTimeout(this.#next);
    clearTimeout(this.#deadline);
    this.plan.signal?.removeEventListener("abort", this.#abort);
    const controls = [...this.#open.values()];
    this.#open.clear();
    for (const control of controls) control.abort();
  }
}
