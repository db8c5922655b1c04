// One request's way to its answer. An attempt that is overdue, or whose gateway falls silent, stays open while the next
// gateway is tried. The first verified answer wins. So a frozen gateway costs one wait, and a slow one loses no work.

import { reliefOf } from "./company.js";
import type { Spares } from "./spare.js";
import type { Life } from "./carrier.js";
import { fromAttempt, HarborlineError, OutOfTurn } from "./errors.js";
import { Failover, isFinal, secondOpinionMs } from "./failover.js";
import { borrowed, turnedAway } from "./fate.js";
import type { Gateway } from "./gateways.js";
import { accountOf, backoffMs, maxBackoffMs, outage, overdue, type RetryBudget, type Traffic } from "./overload.js";
import { leastPenaltyMs } from "./slow.js";
import { leastSilenceMs } from "./stream/connection.js";
import { onBytes } from "./transport.js";
import type { Member, Turn } from "./turn.js";

/** Ends an attempt that has had no byte for so long. Its connection may hang for good, so a new one is made. */
const attemptLifeMs = 15_000;
const maxPatienceMs = 10_000;
/** How long gateways let a submission wait for its turn. */
const longestQueueMs = 3_000;
/** The slowest that a request may leave before another gateway is tried. */
const leastBytesPerMs = 4;
/** What a spare allows for its request. */
const slowBytesPerMs = 128;
/** How often a submission that has lost its place looks whether its signer's others have been answered. */
const passedCheckMs = 5;

/** A request's time at one gateway. */
export class Attempt implements Life {
  readonly began = performance.now();
  /** When a piece of a reply last came, or it was last seen to be leaving. */
  activeAt = this.began;
  /** Its submission is not sent until the gateway has spoken. */
  held = false;
  isLeaving?: () => boolean;
  isArriving?: () => boolean;
  streamed?: () => number | undefined;
  tag?: number;
  /** Those that it must not pass. They have their tags by the time that it is signed. */
  ahead: { tag?: number }[] = [];
  waits?: () => void;
  isSpare = false;
  /** The bytes that its calls have brought. */
  received = 0;
  /** Its answer is being verified from the log, which any other attempt would have to read too. */
  readsLog = false;
  #control: AbortController | undefined;
  #cancel: (() => void) | undefined;
  #over = false;

  constructor(
    readonly gateway: Gateway,
    /** How many changes the registry had when it began. */
    readonly known: number,
    /** Notes news of a submission: it may be ordered, and this gateway has earned some more time. */
    readonly heard: (isPlaced?: boolean) => void,
    private readonly giveUp: (error: unknown) => void,
    private readonly silent: () => void,
  ) {
    gateway.awaitingSilence.add(silent);
  }

  get isOver(): boolean {
    return this.#over;
  }

  get signal(): AbortSignal {
    if (!this.#control) {
      this.#control = new AbortController();
      onBytes(this.#control.signal, (bytes) => {
        this.received += bytes;
        this.progress();
      });
    }
    if (this.#over) this.#control.abort();
    return this.#control.signal;
  }

  tagsAhead(): number[] {
    return this.ahead.splice(0).map(({ tag }) => tag ?? 0);
  }

  progress(): void {
    this.activeAt = performance.now();
  }

  onEnd(cancel: () => void): void {
    if (this.#over) cancel();
    else this.#cancel = cancel;
  }

  /** Runs the caller's code, unless the attempt is over. If that throws, the request ends with its error. */
  callBack<R>(callback: () => R): R {
    if (this.#over) throw new Error("the attempt is over");
    try {
      return callback();
    } catch (error) {
      this.giveUp(error);
      throw error;
    }
  }

  end(): void {
    if (this.#over) return;
    this.#over = true;
    this.gateway.awaitingSilence.delete(this.silent);
    this.gateway.stopwatch.drop(this);
    this.#control?.abort();
    this.#cancel?.();
  }
}

/** Looks a submission up that was passed on a chain, as passed.ts has it, unless a copy can do no harm. */
export type Inquire = (chain: string, signal: AbortSignal) => Promise<HarborlineError | undefined> | undefined;

export interface Plan<T> {
  /** By preference. */
  gateways: Gateway[];
  attempt: (attempt: Attempt) => Promise<T>;
  /** A submission that may be ordered already is pursued until the timeout, and not just for retryForMs. */
  submission?: { copies: number } | undefined;
  /** Puts a submission in line behind its signer's earlier ones. */
  join?: ((member: Member) => Turn) | undefined;
  inquire?: Inquire | undefined;
  /** Set for a submission or a read. */
  traffic?: Traffic | undefined;
  /** Set for a follower's call, which only a refusal by every gateway ends before the timeout. */
  following?: boolean;
  /** The request's size. */
  bytes?: number;
  network: { revision: number };
  budget: RetryBudget;
  /** Without it a read makes none. */
  spares?: Spares;
  patienceMs: number;
  retryForMs: number;
  timeoutMs: number;
  /** When that time began, if not now. */
  since?: number | undefined;
  signal: AbortSignal | undefined;
}

export function pursue<T>(plan: Plan<T>): Promise<T> {
  return new Promise((resolve, reject) => new Pursuit(plan, resolve, reject).start());
}

/** Each request that ends with a refusal marks its own copy. */
function copyOf({ code, message, retryAfterMs, chain }: HarborlineError, more = ""): HarborlineError {
  return new HarborlineError(code, message + more, { retryAfterMs, chain });
}

class Pursuit<T> implements Member {
  /** The gateways that have no open attempt, in the order in which they are to be tried. */
  readonly #idle: Gateway[];
  /** Oldest first. */
  readonly #open: Attempt[] = [];
  /** One timer serves all that may fall due. Most requests end before it first fires. */
  #timer?: ReturnType<typeof setTimeout>;
  #timerAt = Infinity;
  #launchAt = Infinity;
  /** The next attempt is due to nothing but the time that the last one has taken. */
  #impatient = false;
  readonly #endsAt: number;
  /** Most requests never need one. */
  #failover?: Failover;
  #inOutage = false;
  #lastError?: HarborlineError;
  /** An attempt that has ended may be ordered. */
  #exposed = false;
  /** A gateway has said that the submission is saved. */
  #taken = false;
  readonly #isResend: boolean;
  /** A read's spares, of which only the last may be open. */
  #called?: Attempt[];
  #turn: Turn | undefined;
  /** It is to have the first attempt, in place of a crowded gateway that has the requests before this one. */
  #movesTo: Gateway | undefined;
  /** An attempt is due, and waits for earlier submissions. */
  #behind = false;
  /** When it first waited behind a refusal, and how far its lines had got. */
  #heldUp: { at: number; refusal: HarborlineError; progress: number } | undefined;
  /** The refusal that has cost it its place at a gateway. */
  #setback: HarborlineError | undefined;
  /** A later call whose position keeps it out has gone ahead. Its last inquiry may allow one attempt. */
  #passed: { chain: string; isKeptOut: boolean; mayGo?: boolean } | undefined;
  #inquiry: AbortController | undefined;
  #inquiries = 0;
  /** How often a gateway has said that it is not valid yet. */
  #earlyWords = 0;

  constructor(
    private readonly plan: Plan<T>,
    private readonly resolve: (value: T) => void,
    private readonly reject: (error: unknown) => void,
  ) {
    this.#idle = [...plan.gateways];
    this.#isResend = (plan.submission?.copies ?? 0) > 0;
    this.#endsAt = (plan.since ?? performance.now()) + plan.timeoutMs;
  }

  start(): void {
    const { signal } = this.plan;
    if (signal?.aborted) throw borrowed(signal.reason);
    signal?.addEventListener("abort", this.#abort);
    this.#turn = this.plan.join?.(this);
    this.#keepCompany(performance.now());
    this.#turn?.clearWay();
    const refusal = this.#turn?.refusalAhead;
    if (refusal && !this.#takeRetry(refusal, performance.now())) this.#fail(copyOf(refusal));
    else if (this.#hasTurn(performance.now())) this.#launch();
  }

  /** Puts first the gateway that its signer's calls stay at, if that is well, or finds them another. */
  #keepCompany(now: number): void {
    const [gateway, split] = [this.#turn?.company, this.#turn?.splitAmong];
    if (gateway && this.#isWelcome(gateway, now)) this.#prefer(gateway);
    if (!split) return;
    const candidates = this.#idle.filter((other) => this.#isWelcome(other, now));
    this.#movesTo = reliefOf(split, candidates);
  }

  #isWelcome(gateway: Gateway, now: number): boolean {
    const { traffic } = this.plan;
    return this.#idle.includes(gateway) && gateway.penalty(now) <= 0 && !(traffic && gateway.pauses.find(traffic, now));
  }

  openAt(): Gateway[] {
    return this.#open.filter(({ held }) => !held).map(({ gateway }) => gateway);
  }

  attemptAt(gateway: Gateway): Attempt | undefined {
    return this.#open.find((attempt) => attempt.gateway === gateway);
  }

  nudge(): void {
    if (!this.#behind) return;
    queueMicrotask(() => {
      if (!this.#behind) return;
      this.#launchAt = 0;
      this.#wake();
    });
  }

  hurry(): void {
    if (this.#lastError?.code === "not_yet_valid" && this.#open.length === 0 && !this.#behind) this.#schedule(0);
  }

  /** One that may be ordered already is owed its outcome. Any other ends with its refusal. */
  giveWay(refusal: HarborlineError): void {
    this.#setback = refusal;
    if (this.#exposed) this.#turn?.stepAside();
    else this.#failAsPassed(refusal);
  }

  notePassed(chain: string, isKeptOut: boolean): void {
    if (this.#passed?.isKeptOut) return;
    this.#passed = { chain, isKeptOut };
    if (isKeptOut && this.#exposed && this.#open.length === 0) this.#schedule(0);
  }

  /** Reports whether its id is looked up in place of the attempt that is due. */
  #inquires(): boolean {
    if (!this.#inquiry) {
      const passed = this.#passed;
      if (!passed || passed.mayGo || this.#taken || !(this.#exposed || this.openAt().length > 0)) return false;
      const control = new AbortController();
      const answer = this.plan.inquire?.(passed.chain, control.signal);
      if (!answer) return false;
      this.#inquiry = control;
      this.#turn?.stepAside();
      void answer.then((error) => {
        if (!control.signal.aborted) this.#endInquiry(passed.isKeptOut, error);
      });
    }
    this.#schedule(Infinity);
    return true;
  }

  #endInquiry(wasKeptOut: boolean, error: HarborlineError | undefined): void {
    this.#inquiry = undefined;
    this.#schedule(0);
    const isAbsent = error?.code === "not_found";
    if (this.#taken || !this.#passed || (isAbsent && !wasKeptOut && this.#passed.isKeptOut)) return;
    if (isAbsent && wasKeptOut) {
      this.#failAsPassed(
        this.#setback ?? new HarborlineError("unavailable", "a gateway has lost the submission", { retryAfterMs: 20 }),
      );
    } else if (isAbsent && this.#turn?.isAlone) {
      // Those that went ahead have ended unsaved.
      this.#turn.rejoin();
      this.#passed = undefined;
    } else if (isAbsent || (error && !isFinal(error) && (!error.chain || error.code !== "unavailable"))) {
      this.#schedule(backoffMs(this.#inquiries++, Math.min(error.retryAfterMs, maxBackoffMs)));
    } else {
      this.#passed.mayGo = true; // it has its place, or none of its chains can tell. A gateway then searches the log
    }
  }

  #failAsPassed(refusal: HarborlineError): void {
    const error = copyOf(refusal, "; it was not sent again, since a later submission of its signer has gone ahead");
    error.isKeptOut = this.#passed?.isKeptOut ?? false;
    this.#fail(error);
  }

  /** Puts first the gateway that keeps the signer's order. If there is none, it has the request wait, or ends it. */
  #hasTurn(now: number): boolean {
    const turn = this.#turn;
    if (!turn) return true;
    const setback = this.#exposed || this.#open.length > 0 ? undefined : this.#setback;
    if (setback && turn.isPassed) {
      this.#failAsPassed(setback);
      return false;
    }
    turn.clearWay();
    // One gateway's outage is none of a line that another gateway saves.
    const held = this.#heldUp;
    if (held && accountOf(held.refusal) === outage && turn.progress > held.progress) this.#heldUp = undefined;
    const isFree = turn.mayLeave();
    if (isFree instanceof HarborlineError) {
      this.#fail(isFree);
      return false;
    }
    const to = this.#movesTo && this.#isWelcome(this.#movesTo, now) ? this.#movesTo : undefined;
    if (to) this.#prefer(to);
    if (!isFree || !turn.isFirst) {
      const refusal = turn.refusalAhead;
      const usable = (lead: Gateway) =>
        lead === (to ?? lead) && this.#idle.includes(lead) && !this.#failover?.isRefusedForGoodBy(lead);
      const lead = refusal || !isFree ? undefined : turn.leads.find(usable);
      if (!lead || !turn.seekRoom()) {
        if (refusal && !this.#heldUp) {
          this.#heldUp = { at: now, refusal, progress: turn.progress };
          turn.nudgeNext(); // which may not name the refusal's chain
        }
        const leftMs = refusal ? this.#retryForMs(now) : 0;
        if (refusal && leftMs <= 0 && !this.#exposed && this.#open.length === 0) {
          this.#fail(copyOf(refusal));
        } else {
          this.#schedule(leftMs > 0 ? leftMs : maxBackoffMs, this.#impatient);
          this.#behind = true;
        }
        return false;
      }
      this.#prefer(lead);
    }
    if (!turn.wouldPass && (!setback || !turn.mayBePassed)) return true;
    this.#schedule(passedCheckMs, this.#impatient);
    return false;
  }

  /** A wait behind another's refusal counts as its own retries. */
  #retryForMs(now: number): number {
    return this.plan.retryForMs - (now - (this.#heldUp?.at ?? now));
  }

  #prefer(gateway: Gateway): void {
    this.#idle.unshift(...this.#idle.splice(this.#idle.indexOf(gateway), 1));
  }

  #schedule(ms: number, impatient = false): void {
    const now = performance.now();
    this.#launchAt = now + ms;
    this.#impatient = impatient;
    this.#behind = false;
    this.#arm(now);
  }

  #arm(now: number): void {
    const at = Math.min(this.#launchAt, this.#endsAt, ...this.#open.map((attempt) => this.#endOf(attempt)));
    if (at >= this.#timerAt) return;
    clearTimeout(this.#timer);
    this.#timerAt = at;
    this.#timer = setTimeout(() => this.#wake(), Math.ceil(at - now));
  }

  #endOf({ activeAt }: Attempt): number {
    if (!this.plan.submission) return activeAt + (this.#failover?.hasAnswer ? secondOpinionMs : attemptLifeMs);
    const deniedAt = this.#taken ? undefined : this.#failover?.deniedAt;
    return Math.min(activeAt + attemptLifeMs, Math.max(activeAt, deniedAt ?? Infinity) + secondOpinionMs);
  }

  #wake(): void {
    const now = performance.now();
    const refused = this.#failover?.refusedForGood;
    for (const attempt of this.#open) if (attempt.readsLog || (!refused && attempt.isLeaving?.())) attempt.progress();
    const hung = this.#open.find((attempt) => now >= this.#endOf(attempt));
    this.#timerAt = Infinity;
    if (now >= this.#endsAt) {
      const facts = { retryAfterMs: 1, cause: this.#lastError };
      this.#fail(new HarborlineError("timeout", `no answer within ${this.plan.timeoutMs} ms`, facts));
    } else if (hung) {
      this.#retry(hung, fromAttempt(new Error(`${hung.gateway.url} took too long`)));
    } else if (now < this.#launchAt) {
      this.#arm(now);
    } else if (this.#inquires()) {
      return;
    } else if (this.#hasNext(now) && this.#isAtWork(now)) {
      this.#schedule(this.#beginSpare(now) ? leastSilenceMs : this.plan.patienceMs, true);
    } else if (!this.#hasNext(now)) {
      this.#schedule(this.plan.patienceMs, true);
    } else if (this.#hasTurn(now)) {
      if (this.#impatient && !this.#takeSecondAttempt(now)) this.#schedule(this.plan.patienceMs, true);
      else this.#launch();
    }
  }

  /** Once a denial stands, only the attempts that are open can do better. A new one would keep the request open in turn. */
  #hasNext(now: number): boolean {
    const [next] = this.#idle;
    if (!next) return false;
    return this.#open.length === 0 || this.#taken || !!this.plan.following || !this.#failover?.isPast(next, now);
  }

  /**
   * Another attempt would share the line with one that reads the log, or whose bytes are on their way. Those leave half
   * of the request's time to the next gateway, unless a spare has shown that it shares the line.
   */
  #isAtWork(now: number): boolean {
    if (this.#open.some(({ readsLog }) => readsLog)) return true;
    const last = this.#open.at(-1);
    const isArriving = this.#open.some((attempt) => attempt.isArriving?.());
    if (!last || now > (last.began + this.#endsAt) / 2) return isArriving && !!this.plan.spares?.shareLine;
    const inTime = now < last.began + (this.plan.bytes ?? 0) / leastBytesPerMs;
    if (inTime && last.isLeaving?.() && !last.gateway.isSilent(now)) return true;
    return isArriving;
  }

  /** Begins a spare for a read, if it is time for one. It asks each gateway once, and reports whether one is left. */
  #beginSpare(now: number): boolean {
    const { spares, traffic, network, bytes = 0 } = this.plan;
    const first = this.#open.find(({ streamed }) => streamed);
    if (!first || !spares || traffic?.kind !== "reads") return false;
    const called = (this.#called ??= []);
    const gateway = this.#idle.find((idle) => !called.some((call) => call.gateway === idle));
    if (!gateway || !spares.isDue(now) || gateway.pauses.find(traffic, now)) return !!gateway;
    const ignore = () => undefined;
    const call = new Attempt(gateway, network.revision, ignore, this.#giveUp, ignore);
    called.push(call);
    // Anything but an answer that holds leaves the read as it is.
    spares.make(call, first, bytes / slowBytesPerMs, this.plan.attempt).then((value) => {
      if (this.#open.length === 0) return;
      this.#open.push(call);
      this.#succeed(call, value);
    }, ignore);
    return true;
  }

  /** Leaving gateways that are silent or at fault adds no load, so it costs nothing. */
  #takeSecondAttempt(now: number): boolean {
    const isOut = ({ gateway }: Attempt) => gateway.isSilent(now) || gateway.isBlamed(now);
    return this.#open.every(isOut) || this.plan.budget.spend(overdue, now);
  }

  /**
   * A full gateway may only be slow, so a submission turns to one that has refused nothing lately. If the network is
   * full, that soon refuses too. One that follows others of its signer, or may be ordered, stays where it is.
   */
  #seekRoom(now: number): void {
    const [{ traffic }, [usual]] = [this.plan, this.#idle];
    if (traffic?.kind !== "submissions" || !usual?.pauses.lasted(now - leastPenaltyMs)) return;
    if (this.#exposed || this.#open.length > 0 || this.#turn?.isFirst === false) return;
    if ((usual.pauses.find(traffic, now) ?? this.#lastError)?.code !== "overloaded") return;
    const hasRoom = (other: Gateway) =>
      this.#isWelcome(other, now) &&
      !other.pauses.lasted(now - leastPenaltyMs) &&
      !this.#failover?.isRefusedForGoodBy(other);
    const other = this.#idle.find(hasRoom);
    if (other) this.#prefer(other);
  }

  #launch(): void {
    this.#movesTo = undefined;
    this.#seekRoom(performance.now());
    const { patienceMs, network, traffic } = this.plan;
    const gateway = this.#idle.shift();
    if (!gateway) {
      this.#schedule(patienceMs);
      return;
    }
    let told = false;
    if (this.#passed) this.#passed.mayGo = false;
    const heard = (isPlaced = false) => {
      if (isPlaced) this.#turn?.notePlace();
      if (this.#open.includes(attempt) && !told) this.#schedule(2 * patienceMs, true);
      this.#exposed = this.#taken = told = true;
      this.#turn?.noteSaved();
    };
    const silent = () => {
      if (traffic && this.#open.at(-1) === attempt && this.#idle.length > 0) this.#schedule(0, true);
    };
    const attempt = new Attempt(gateway, network.revision, heard, this.#giveUp, silent);
    attempt.ahead = this.#turn?.attemptsAhead(gateway) ?? [];
    attempt.waits = () => {
      attempt.waits = () => undefined;
      gateway.stopwatch.drop(attempt);
      if (this.#open.at(-1) === attempt && this.#impatient && !told) this.#schedule(longestQueueMs + patienceMs, true);
    };
    this.#open.push(attempt);
    this.#schedule(Math.min(patienceMs * 2 ** (this.#open.length - 1), maxPatienceMs), true);
    const paused = this.#pauseFor(attempt);
    if (paused) {
      this.#retry(attempt, paused);
      return;
    }
    this.#turn?.noteAttempt(gateway);
    this.#begin(attempt).then(
      (value) => this.#succeed(attempt, value),
      (cause: unknown) => {
        if (!this.#open.includes(attempt)) return;
        if (cause instanceof OutOfTurn) {
          this.#takeBack(attempt);
          return;
        }
        const error = fromAttempt(cause);
        const now = performance.now();
        if (traffic) gateway.pauses.extend(traffic, error, now - attempt.began, now);
        this.#retry(attempt, error);
      },
    );
  }

  /** A copy in the socket of a frozen gateway would leave the fate of a refused submission open, so that is probed. */
  #begin(attempt: Attempt): Promise<T> {
    if (!this.plan.submission || this.#exposed || !this.#failover?.refusedForGood) return this.plan.attempt(attempt);
    attempt.held = true;
    return attempt.gateway.carrier.probe(attempt).then(() => {
      if (attempt.isOver) throw new Error("the attempt is over");
      attempt.held = false;
      this.#turn?.noteAttempt(attempt.gateway);
      return this.plan.attempt(attempt);
    });
  }

  /** No pause stops a submission that may be ordered. Nor does lag stop a resend, whose outcome the gateway may have. */
  #pauseFor({ gateway, began }: Attempt): HarborlineError | undefined {
    const { traffic, submission } = this.plan;
    if (!traffic || (submission && (this.#exposed || this.#open.length > 1))) return undefined;
    const refusal = gateway.pauses.find(traffic, began);
    return this.#isResend && refusal?.code === "chain_lagging" ? undefined : refusal;
  }

  #succeed(winner: Attempt, value: T): void {
    const at = this.#open.indexOf(winner);
    if (at < 0) return;
    for (const outrun of this.#open.slice(0, at)) outrun.gateway.noteOutrun();
    winner.gateway.hear();
    this.plan.budget.noteAnswer();
    this.#turn?.noteSaved();
    this.#end();
    this.resolve(value);
  }

  /** It then waits behind the refusal, like those that were not sent yet. */
  #takeBack(attempt: Attempt): void {
    this.#open.splice(this.#open.indexOf(attempt), 1);
    attempt.end();
    this.#idle.unshift(attempt.gateway);
    this.#schedule(0);
  }

  #retry(attempt: Attempt, error: HarborlineError): void {
    const { gateway } = attempt;
    this.#open.splice(this.#open.indexOf(attempt), 1);
    attempt.end();
    this.#exposed ||= !error.declined && !attempt.held;
    this.#lastError = error;
    if (this.#exposed) this.#turn?.noteExposure();
    if (error.code === "not_yet_valid" && error.retryable && performance.now() + error.retryAfterMs < this.#endsAt) {
      this.#idle.push(gateway); // last, since its clock may be the wrong one
      if (!this.#turn?.hasPosition) this.#turn?.stepAside(false);
      // Later calls may wait for it, so each other gateway is asked first.
      const asksNext = this.#turn?.hasPosition && ++this.#earlyWords < this.plan.gateways.length;
      this.#schedule(asksNext ? 0 : Math.min(error.retryAfterMs, maxBackoffMs));
      return;
    }
    gateway.blame(error);
    if (!isFinal(error)) {
      this.#turn?.noteRefusal(error);
      this.#setback = error;
    }
    const { gateways, submission, following = false } = this.plan;
    const retryForMs = this.#retryForMs(performance.now());
    const busy = this.#open.map(({ gateway }) => gateway);
    const persistent = following || (submission !== undefined && this.#exposed);
    const prospects = { gateways, busy, distrustful: following, persistent, taken: this.#taken, retryForMs };
    const move = (this.#failover ??= new Failover()).next(gateway, error, prospects);
    this.#idle.push(gateway);
    if ("last" in move) {
      this.#fail(move.last);
    } else if (move.waitMs > 0 && busy.length > 0 && isFinal(error)) {
      this.#schedule(this.plan.patienceMs, true); // only the attempts that are open can do better
    } else if (move.waitMs > 0 && !persistent && busy.length === 0 && !this.#takeRetry(error, performance.now())) {
      this.#fail(error);
    } else {
      if (move.to) this.#prefer(move.to);
      this.#schedule(move.waitMs);
    }
  }

  /** A request pays for each retry of shed load, which adds to that load, but only once for waiting out an outage. */
  #takeRetry(error: HarborlineError, now: number): boolean {
    const account = accountOf(error);
    if (!account || (account === outage && this.#inOutage)) return true;
    this.#inOutage ||= account === outage;
    return this.plan.budget.spend(account, now);
  }

  #fail(error: HarborlineError): void {
    turnedAway(error, this.#exposed || this.#open.some(({ held }) => !held) ? undefined : this.plan.submission);
    this.#giveUp(error);
  }

  readonly #giveUp = (error: unknown) => {
    this.#end();
    this.reject(error);
  };

  readonly #abort = () => this.#giveUp(borrowed(this.plan.signal?.reason));

  #end(): void {
    clearTimeout(this.#timer);
    this.#inquiry?.abort();
    this.#behind = false;
    if (this.openAt().length > 0) this.#turn?.noteExposure();
    this.#turn?.end();
    this.#turn = undefined;
    this.plan.signal?.removeEventListener("abort", this.#abort);
    for (const attempt of this.#open.splice(0)) attempt.end();
    this.#called?.at(-1)?.end();
  }
}
