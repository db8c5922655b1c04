// Under overload the client has two rules, with the Go client's numbers. It backs off: a gateway that says "overloaded"
// gets no such traffic for a moment. And retries have a budget, so that they add little to the load
// that caused them.

import { type HarborlineError, Unsent } from "./errors.js";

const firstBackoffMs = 20;
export const maxBackoffMs = 1_000;
// A pause lasts so many times what its refusal took to come, so that little is sent in vain, but no longer than the
// retry-after. A gateway that refuses promptly has a short queue, and the least pause does not let that run dry.
const pauseTrips = 4;
const leastPauseMs = 40;

/** How long to wait after some failures: no less than the gateway asked, and spread over half as much again. */
export function backoffMs(failures: number, retryAfterMs: number): number {
  return Math.max(retryAfterMs, Math.min(firstBackoffMs * 2 ** failures, maxBackoffMs)) * (1 + Math.random() / 2);
}

/** What a submission or a read asks of a gateway. */
export interface Traffic {
  kind: "submissions" | "reads";
  chains: readonly string[];
}

/**
 * The traffic that one gateway has refused for lack of room. The client refuses it in the gateway's place, so a flood
 * neither waits in the stream's buffers nor takes the gateway's time.
 */
export class Pauses {
  /** By kind and chain, which is empty for all. */
  readonly #pauses = new Map<string, { refusal: HarborlineError; until: number }>();
  #until = 0;

  /** Takes the error of an attempt, which came so long after that began. */
  extend({ kind, chains }: Traffic, refusal: HarborlineError, tookMs: number, now: number): void {
    if (refusal.code !== "overloaded" && (refusal.code !== "chain_lagging" || kind === "reads")) return;
    const { chain = "" } = refusal;
    if (chain !== "" && !chains.includes(chain)) return;
    const key = `${kind} ${chain}`;
    const until = now + Math.min(Math.max(leastPauseMs, pauseTrips * tookMs), refusal.retryAfterMs, maxBackoffMs);
    if (until <= (this.#pauses.get(key)?.until ?? 0)) return;
    this.#pauses.set(key, { refusal, until });
    this.#until = Math.max(this.#until, until);
  }

  /** Reports whether some pause has lasted until then. */
  lasted(until: number): boolean {
    return this.#until > Math.max(until, 0);
  }

  /** Returns the refusal that stands for some traffic, if any. */
  find({ kind, chains }: Traffic, now: number): HarborlineError | undefined {
    if (now >= this.#until) return undefined;
    for (const chain of ["", ...chains]) {
      const { refusal, until = 0 } = this.#pauses.get(`${kind} ${chain}`) ?? {};
      if (refusal && now < until) {
        return new Unsent(refusal.code, refusal.message, { retryAfterMs: refusal.retryAfterMs, chain });
      }
    }
    return undefined;
  }
}

// The budget gains so much in a second, and for each answer. So a client that sends little retries everything.
const retriesPerSecond = 100;
const retriesPerAnswer = 0.05;

/** Each cause of retries has its own account, so that one chain's trouble costs the others nothing. */
export interface Account {
  name: string;
  most: number;
}

/** It is small, so that a network that is slow everywhere does not get its load twice. */
export const overdue: Account = { name: "overdue", most: 256 };
/** What waits an outage out competes with new traffic afterwards, so it must drain within a second. */
export const outage: Account = { name: "outage", most: 8192 };
/** This rides out a short time of shedding. */
const shedding = (chain = ""): Account => ({ name: `shedding ${chain}`, most: 4096 });

const shedCodes = ["overloaded", "chain_lagging", "over_quota", "sender_overload", "pass_used_up"];

/** Reports whether an error says that there is too much load, as against an outage. */
export const isShed = ({ code }: HarborlineError): boolean => shedCodes.includes(code);

/** Reports whether an error says that one gateway does not work just now, so that another may well do better. */
export const isOutage = ({ code, chain }: HarborlineError): boolean =>
  (code === "unavailable" && chain === undefined) || code === "storage_full";

/** Returns the account that pays for the retry of an error, unless it is free. */
export function accountOf(error: HarborlineError): Account | undefined {
  if (isOutage(error)) return outage;
  return isShed(error) ? shedding(error.chain) : undefined;
}

export class RetryBudget {
  #answers = 0;
  /** For each account, how much of all the gains so far it has spent or had no room for. */
  readonly #spent = new Map<string, number>();

  noteAnswer(): void {
    this.#answers++;
  }

  /** Takes one retry, and reports whether there was one. */
  spend({ name, most }: Account, now: number): boolean {
    const gains = (now / 1000) * retriesPerSecond + this.#answers * retriesPerAnswer;
    const balance = Math.min(gains - (this.#spent.get(name) ?? -Infinity), most);
    if (balance >= 1) this.#spent.set(name, gains - (balance - 1));
    return balance >= 1;
  }
}
