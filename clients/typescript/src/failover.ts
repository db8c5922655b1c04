// Decides what follows a failed attempt, of any call or of a watch. A gateway may be behind, cut off or lying, so no
// error without a proof is the last word until each of the others has been asked. Only shed load stays where it is,
// since asking everywhere would multiply it.
//
// clients/failover.json holds this and the Go client to the same decisions.

import { stepDoubtMs } from "./clock.js";
import type { HarborlineError } from "./errors.js";
import type { Gateway } from "./gateways.js";
import { backoffMs, isOutage, isShed, maxBackoffMs } from "./overload.js";
import { Stale } from "./proof/judge.js";

/** Bounds how long one gateway's word can keep a persistent request from the others. */
const maxRetryAfterMs = 2_000;
/** How long a denial waits for gateways that are out, or that say nothing of the request. */
export const secondOpinionMs = 5_000;
/** The time between slots of an idle network. */
const idleSlotMs = 250;

export interface Prospects {
  /** By preference. */
  gateways: Gateway[];
  /** Those of them that have an attempt open. */
  busy?: Gateway[];
  /** Takes even shed load for the fault of the gateway that says so. */
  distrustful?: boolean;
  /** Goes on after retryForMs, until every gateway has refused for good, or a denial stands. */
  persistent: boolean;
  /** A gateway has said that the submission is saved. */
  taken?: boolean;
  retryForMs: number;
}

/** The error to end with, or the wait before the next attempt. Without a gateway, that goes to the next in turn. */
export type Move = { last: HarborlineError } | { waitMs: number; to?: Gateway };

export class Failover {
  /** The last error of each gateway that has given one. */
  readonly #words = new Map<Gateway, HarborlineError>();
  #retries = 0;
  #retryEnd?: number;
  #staleEnd?: number;
  /** When a gateway first refused the request for good. */
  deniedAt: number | undefined;

  /** Some gateway has refused the request itself for good. */
  get hasAnswer(): boolean {
    return [...this.#words.values()].some(settles);
  }

  /** A denial has stood for a second opinion's time, and this gateway has had its turn. */
  isPast(gateway: Gateway, now: number): boolean {
    return this.#words.has(gateway) && now >= (this.deniedAt ?? Infinity) + secondOpinionMs;
  }

  /** Some gateway's last word is final. */
  get refusedForGood(): boolean {
    return [...this.#words.values()].some(isFinal);
  }

  isRefusedForGoodBy(gateway: Gateway): boolean {
    const word = this.#words.get(gateway);
    return word !== undefined && isFinal(word);
  }

  next(gateway: Gateway, error: HarborlineError, prospects: Prospects): Move {
    const { gateways, busy = [], distrustful = false, persistent, taken = false, retryForMs } = prospects;
    if (error.code === "outdated") return { last: error }; // which is proven
    const shed = isShed(error) && !isFinal(error) && !error.ofStream && !distrustful;
    if (!shed || this.#words.size > 0) this.#words.set(gateway, error);
    if (weightOf(error) === weights.denial) this.deniedAt ??= performance.now();
    const unasked = gateways.filter((other) => !this.#words.has(other));
    const to = shed ? undefined : unasked.find((other) => !busy.includes(other));
    if (to) return { waitMs: 0, to };

    const words = [error, ...gateways.flatMap((other) => this.#words.get(other) ?? [])];
    const last = words.reduce((most, word) => (weightOf(word) > weightOf(most) ? word : most));
    const waits = words.filter((word) => !isFinal(word)).map(({ retryAfterMs }) => retryAfterMs);
    const hope = unasked.length + busy.length + waits.length > 0;
    const [now, retryAfterMs] = [performance.now(), waits.length > 0 ? Math.min(...waits) : 0];
    this.#retryEnd ??= now + retryForMs;
    // After "overloaded" another gateway may have room. But all may be full, so that try waits like any other retry.
    const full = error.code === "overloaded" && error.chain === undefined;
    const stay = shed && !full && !(persistent && now + error.retryAfterMs > this.#retryEnd) && { to: gateway };
    // No denial stands against "saved", or for a follower.
    const standsAt = taken || distrustful ? Infinity : (this.deniedAt ?? Infinity) + secondOpinionMs;
    const stands = weightOf(last) === weights.denial && now >= standsAt;
    if (hope && ((persistent && !stands) || busy.length > 0)) {
      return { waitMs: backoffMs(this.#retries++, Math.min(retryAfterMs, maxRetryAfterMs)), ...stay };
    }
    if (hope && !settles(last) && now + retryAfterMs < this.#retryEnd) {
      return { waitMs: backoffMs(this.#retries++, retryAfterMs), ...stay };
    }
    if (last.cause instanceof Stale && retryForMs > 0) {
      // All clocks may just have been set, and slots follow soon.
      this.#staleEnd ??= now + stepDoubtMs(last.cause.ageMs) + maxBackoffMs;
      if (now < this.#staleEnd) return { waitMs: idleSlotMs };
    }
    return { last };
  }

  /** Forgets the failures so far. */
  progress(): void {
    this.#words.clear();
    this.#retries = 0;
    this.deniedAt = undefined;
  }
}

/** Reports whether asking the same gateway again is useless. */
export const isFinal = (error: HarborlineError): boolean => !error.retryable || error.code === "outcome_unknown";

/** Where gateways differ, the one that denies least is believed. */
const weights = {
  /** The gateway does not work just now. */
  outage: 0,
  /** It does not take the key, or its answer does not hold. */
  useless: 1,
  /** It refuses the request for good. */
  denial: 2,
  /** It knows of the submission, but not its end. */
  open: 3,
  /** It works, and may yet answer. */
  later: 4,
};

function weightOf(error: HarborlineError): number {
  const { code } = error;
  if (code === "unverified" || code === "unauthorized") return weights.useless;
  if (isOutage(error)) return weights.outage;
  if (!isFinal(error)) return weights.later;
  return code === "pending" || code === "outcome_unknown" ? weights.open : weights.denial;
}

/** Reports whether an error ends a request once no gateway that works says otherwise. */
const settles = (error: HarborlineError) => [weights.denial, weights.open].includes(weightOf(error));
