import type { Span } from "./answers.js";
import type { Caller } from "./caller.js";
import { fromAttempt, HarborlineError } from "./errors.js";
import { Failover } from "./failover.js";
import type { Gateway } from "./gateways.js";
import { progressEveryMs } from "./idle.js";
import type { Matching } from "./matching.js";
import { backoffMs } from "./overload.js";
import { ReplyWait } from "./patience.js";
import { noUpgrade } from "./platform/platform.js";
import { checkFollows, type Cursor, originOf, rollbackOn } from "./proof/cursor.js";
import { maxAgeMs, Stale } from "./proof/judge.js";
import { Joiner, keepsAll, verifyMatches, verifySpan } from "./proof/span.js";
import { currentWithinMs } from "./registry.js";
import type { Takebacks } from "./takeback.js";

/** How long a gateway may go without a span before the next is tried. An idle network makes several slots a second. */
const spanPatienceMs = 3_000;
/** How long one span may take to arrive. It doubles each time that it was too short. */
const downloadPatienceMs = 24_000;
/** How long a follower waits on one gateway in all, to reach a slot that it knows to be final. */
const catchUpPatienceMs = 10_000;
/** How long a follower tries for a stream that is refused, while the gateway takes calls. */
const upgradePatienceMs = 10_000;

/** Ends a watch whose filter no longer suits the follower's pace, or that was for one span. */
const otherWatch = Symbol();

/** How many slots may come in one slot_micros. */
const maxHaste = 4;

/** Returns a cursor no later than the first after the present. It waits out any outage. */
export async function findStart(caller: Caller, signal: AbortSignal | undefined): Promise<Cursor> {
  const began = performance.now();
  for (let start = { slot: 1, index: 0, origin: "" }, retries = 0; ; retries++) {
    try {
      const { era, slot, timeMs } = await caller.findHead({ signal }, true);
      const tookMs = performance.now() - began;
      // At most so many slots have passed while the gateways were asked.
      const passed =
        tookMs > currentWithinMs ? (tookMs * 1000 * maxHaste) / caller.network.genesis.params.slot_micros : 0;
      const origin = originOf({ era });
      if (origin !== start.origin && slot > 0) start = { slot: 1, index: 0, origin };
      start.slot = Math.max(start.slot, slot + 1 - Math.floor(passed));
      if (Date.now() - timeMs <= maxAgeMs) return start;
    } catch (error) {
      if (!(error instanceof HarborlineError && error.retryable)) throw error;
    }
    await sleep(backoffMs(retries, 0), signal);
  }
}

/** One run of watch. */
export class Follower {
  #joiner: Joiner;
  readonly #failover = new Failover();
  /** Gateways in a row that gave no span in time. */
  #stalls = 0;
  /** Spans that were given up while they were arriving. */
  #cuts = 0;
  /** Since when each gateway has taken calls but no stream. */
  readonly #barred = new Map<Gateway, number>();

  constructor(
    private readonly caller: Caller,
    private readonly takebacks: Takebacks,
    private readonly chain: { id: number; name: string },
    from: Cursor,
    private readonly matching: Matching,
    private readonly signal: AbortSignal | undefined,
  ) {
    this.#joiner = new Joiner(from);
  }

  /** Takes spans from one gateway after another, until each has given an error that is not worth a retry. */
  async *spans(): AsyncGenerator<Span, never> {
    const { caller, signal } = this;
    const listed = () => caller.gatewaysFor({ chain: this.chain.id });
    /** The gateways that have failed, with the one that did so longest ago first. */
    const left = new Set<Gateway>();
    const inTurn = (all: Gateway[]) => [
      ...all.filter((g) => !left.has(g)),
      ...[...left].filter((g) => all.includes(g)),
    ];
    for (let next: Gateway | undefined; ;) {
      signal?.throwIfAborted();
      this.#checkEra();
      const gateway = next ?? inTurn(listed())[0];
      if (!gateway) throw new HarborlineError("unavailable", "the registry has no gateway");
      caller.moveHome(gateway);
      const error = await this.#judgeUpgrade(gateway, fromAttempt(yield* this.#spansOf(gateway)));
      signal?.throwIfAborted();
      gateway.blame(error);
      left.delete(gateway);
      left.add(gateway);
      await caller.askForNews(); // gateways may have come and gone
      if (error.code === "unverified") await caller.registry.learnInTime(gateway).catch(() => undefined);
      if (this.#checkEra()) continue;
      const prospects = { gateways: inTurn(listed()), distrustful: true, persistent: true, retryForMs: 0 };
      const move = this.#failover.next(gateway, error, prospects);
      if ("last" in move) throw Object.assign(move.last, { declined: false });
      next = move.to;
      if (move.waitMs > 0) await sleep(move.waitMs, signal);
    }
  }

  /** Throws if a recovery has lost slots that the caller was given. It reports whether it has dropped a part of a lost slot. */
  #checkEra(): boolean {
    const { told, next } = this.#joiner;
    const error = rollbackOn(this.caller.network, this.chain.id, told);
    if (error) throw error;
    const isLost = rollbackOn(this.caller.network, this.chain.id, next) !== undefined;
    if (isLost) this.#joiner = new Joiner(told);
    return isLost;
  }

  /** Makes a span what the caller is to get. If that fails, the follower goes back to its start. */
  async #finish(span: Span, start: Cursor): Promise<void> {
    try {
      await this.matching.complete(span, this.signal);
      await this.takebacks.renew(span, this.matching.wanted, this.signal);
      span.outcomes = this.matching.keep(span.outcomes);
    } catch (error) {
      this.#joiner = new Joiner(start);
      throw error;
    }
  }

  /**
   * Makes an attempt's error final behind a proxy that passes no stream, where a follower would wait in silence. A proxy
   * whose gateway is away may refuse in the same words, but then it refuses calls too.
   */
  async #judgeUpgrade(gateway: Gateway, error: HarborlineError): Promise<HarborlineError> {
    const since = this.#barred.get(gateway) ?? performance.now();
    this.#barred.delete(gateway);
    if (!error.ofStream || !error.message.includes(noUpgrade)) return error;
    if (!(await gateway.rpc.status({}, { timeoutMs: spanPatienceMs }).catch(() => undefined))) return error;
    this.#barred.set(gateway, since);
    return performance.now() - since < upgradePatienceMs ? error : new HarborlineError(error.code, error.message);
  }

  /** Returns why the stream ended. It reads no further while the caller is busy, so nothing piles up. */
  async *#spansOf(gateway: Gateway): AsyncGenerator<Span, unknown> {
    this.matching.forget();
    // The newest slot when the follower had last caught up, and its wait for this gateway since, over all its watches.
    const race = { goal: 0, spentMs: 0 };
    for (;;) {
      const end = yield* this.#spansOfWatch(gateway, race);
      if (end !== otherWatch) return end;
      this.signal?.throwIfAborted();
    }
  }

  async *#spansOfWatch(gateway: Gateway, race: { goal: number; spentMs: number }): AsyncGenerator<Span, unknown> {
    const [{ caller, chain, signal }, joiner, filter] = [this, this.#joiner, this.matching.asked];
    const usualMs = spanPatienceMs + (keepsAll(filter) ? 0 : progressEveryMs);
    const wait = new ReplyWait(usualMs * 2 ** Math.min(this.#stalls, 3), downloadPatienceMs * 2 ** this.#cuts);
    signal?.addEventListener("abort", wait.hangUp);
    try {
      const source = { gateway, known: caller.network.revision, began: -Infinity }; // a span may wait behind a slow loop
      const wanted = () => ({ chain: chain.id, from: joiner.next, filter });
      for await (const arrival of gateway.carrier.watch(wanted(), wait)) {
        const waitedMs = wait.stop();
        race.spentMs += waitedMs;
        const { told } = joiner;
        let span = await caller.judged(source, arrival.finalHeader, async (judge) => {
          const piece = await (keepsAll(filter)
            ? verifySpan(judge, chain.id, arrival.signedSpan, arrival.data, this.matching.wanted.account)
            : verifyMatches(judge, wanted(), arrival));
          checkFollows(caller.network, chain.id, joiner.next);
          return joiner.take(piece, arrival.hasNext);
        });
        if (span && this.matching.holdsBack(span)) {
          joiner.putBack(span, told);
          span = undefined;
        }
        if (span) await this.#finish(span, told);
        this.#failover.progress();
        this.#stalls = 0;
        if (span) yield span;
        if (wait.signal.aborted) break;
        if (this.matching.turns() || arrival.isLast) return otherWatch;
        if (joiner.next.slot > race.goal) [race.goal, race.spentMs] = [caller.newestSlot, 0];
        else if (race.spentMs > catchUpPatienceMs && caller.gatewaysFor({ chain: 0 }).length > 1) {
          return new Error("its spans do not catch up");
        }
        wait.start(Math.max(usualMs, 2 * waitedMs)); // what earlier stalls have added lasts only while spans need it
      }
      return new Error("the stream ended");
    } catch (error) {
      // The log stands, or the gateway is cut off. Neither is a forgery.
      return isStale(error) ? new Error(error.cause.message) : error;
    } finally {
      if (wait.cutShort) this.#cuts++;
      else if (wait.signal.aborted) this.#stalls++;
      signal?.removeEventListener("abort", wait.hangUp);
      wait.stop();
      wait.hangUp();
    }
  }
}

const isStale = (error: unknown): error is HarborlineError & { cause: Stale } =>
  error instanceof HarborlineError && error.cause instanceof Stale;

function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, ms);
    signal?.addEventListener("abort", wake);
  });
}
