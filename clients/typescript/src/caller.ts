// Takes one request to the gateways, and holds its answer to the registry as it is now.

import { platform } from "#platform";

import { defaultLifetimeMs, isLogAhead, noteFinalTime } from "./clock.js";
import { fromAttempt, HarborlineError, outdated, unverified } from "./errors.js";
import { turnedAway } from "./fate.js";
import { byPreference, Gateway, type Route } from "./gateways.js";
import { Home } from "./home.js";
import { steadyNowMs } from "./jump.js";
import type { Network } from "./network.js";
import type { CallOptions, ClientOptions } from "./options.js";
import { RetryBudget, type Traffic } from "./overload.js";
import { type Judge, maxAgeMs, RegistryBehind, Stale, Verifier } from "./proof/judge.js";
import { type Attempt, type Inquire, pursue } from "./pursuit.js";
import { currentWithinMs, type Head, othersPatienceMs, Registry } from "./registry.js";
import { Slowness } from "./slow.js";
import { Spares } from "./spare.js";
import type { Submission } from "./submission.js";
import type { Member, Turn } from "./turn.js";

const leastPatienceMs = 400;
/** How long a call may get no byte if it shares the line with a long answer. */
const busyLinePatienceMs = 24_000;

/** A gateway that was asked, with the registry's revision at that time. */
export interface Source {
  gateway: Gateway;
  known: number;
  /** When it was asked, by performance.now. */
  began: number;
}
export type { Attempt };

interface Particulars {
  submission?: Submission;
  /** Puts it behind its signers' earlier ones. */
  join?: (member: Member) => Turn;
  traffic?: Traffic;
  bytes?: number;
  following?: boolean;
  inquire?: Inquire;
  /** It serves a call that is pending, so the limits on those do not refuse it. */
  isExtra?: boolean;
  /** When the program made the call, if it may since have waited for others. */
  since?: number;
}

export class Caller {
  readonly registry: Registry;
  readonly slowness: Slowness;
  readonly #verifier: Verifier;
  readonly #budget = new RetryBudget();
  readonly #home = new Home();
  readonly #spares = new Spares();
  #known: Gateway[] = [];
  /** The registry's revision when the gateways were listed. */
  #listedAt = -1;
  #pending = 0;
  #pendingBytes = 0;
  /** The smoothed time to an answer. */
  #latencyMs = 0;

  constructor(
    readonly network: Network,
    private readonly options: ClientOptions,
  ) {
    this.#verifier = new Verifier(network);
    this.registry = new Registry(network, this.#verifier);
    // Only streams are timed, and a transport of the program's makes none.
    this.slowness = new Slowness(network, () => (this.#home.isBusy && !options.transport ? this.#known : []));
    followLogTime(new WeakRef(this), 2 * defaultLifetimeMs(network));
  }

  /** The newest slot that has been proven final. */
  get newestSlot(): number {
    return this.#verifier.newest;
  }

  /** Those of the options, or else of the registry as it is now. */
  get #gateways(): Gateway[] {
    const { network, options } = this;
    if (this.#listedAt === network.revision) return this.#known;
    this.#known = (options.gateways ?? network.gateways).map(
      (url) =>
        this.#known.find((known) => known.url === url) ??
        new Gateway(
          url,
          network,
          options,
          (...news) => this.registry.hear(...news),
          (gateway) => this.slowness.noteStutter(gateway),
        ),
    );
    this.#listedAt = network.revision;
    return this.#known;
  }

  gatewaysFor(route: Route): Gateway[] {
    return this.#home.order(this.#gateways) ?? byPreference(this.#gateways, route, this.network.genesis.chains.length);
  }

  /** Spreads the watchers that have a filter over all gateways, since they cost only their connections. */
  settleAnywhere(): void {
    this.#home.settleAnywhere(this.#gateways);
  }

  moveHome(gateway: Gateway): void {
    this.#home.settle([gateway, ...this.gatewaysFor({ chain: 0 })]);
  }

  /** Asks for the registry's news, if that is due. A light client leaves that to its stream, while it has one. */
  async keepUp(): Promise<void> {
    if (!this.#home.order(this.#gateways)?.[0]?.carrier.isOpen) await this.askForNews();
  }

  async askForNews(): Promise<void> {
    await this.registry.current(this.#gateways);
  }

  /** Learns the newest registry that the gateways prove, and returns their newest final header. */
  async findHead(options: CallOptions, following = false): Promise<Head> {
    const [first, head] = await this.call(
      undefined,
      options,
      async ({ gateway, signal }) => [gateway, await this.registry.head(gateway, signal)] as const,
      { following },
    );
    if (Math.abs(Date.now() - head.timeMs) < currentWithinMs) return head;
    const ask = (gateway: Gateway) =>
      this.registry.head(gateway, AbortSignal.timeout(othersPatienceMs)).catch((error: unknown) => {
        if (error instanceof HarborlineError && error.code === "outdated") throw error;
        return head;
      });
    const others = await Promise.all(this.#gateways.filter((gateway) => gateway !== first).map(ask));
    // A later era may have fewer slots.
    return others.reduce(
      (newest, other) => ((other.timeMs - newest.timeMs || other.slot - newest.slot) > 0 ? other : newest),
      head,
    );
  }

  /** Asks gateways until one gives an answer. The chain picks the first, together with the sender of a submission. */
  async call<T>(
    chain: string | number | undefined,
    { signal }: CallOptions,
    ask: (attempt: Attempt) => Promise<T>,
    { submission, join, traffic, bytes = 0, following, inquire, isExtra, since }: Particulars = {},
  ): Promise<T> {
    if (this.registry.isOutdated) throw turnedAway(outdated(), submission);
    const { retryForMs = 3_000, timeoutMs = 90_000, maxPending = 16_384, maxPendingBytes = 1 << 30 } = this.options;
    if (this.network.limits.length > 0) for (const leg of submission?.chains ?? []) this.network.chain(leg);
    const { id = 0, name = "" } = chain === undefined ? {} : this.network.chain(chain);
    const gateways = this.gatewaysFor({ chain: id, sender: submission?.signers[submission.chains.indexOf(name)] });
    if (!isExtra && (this.#pending >= maxPending || this.#pendingBytes + bytes > maxPendingBytes)) {
      throw turnedAway(
        new HarborlineError("buffer_full", "too many calls are pending", { retryAfterMs: 20 }),
        submission,
      );
    }
    if (since !== undefined && performance.now() >= since + timeoutMs) {
      const message = `the calls before it have taken all its ${timeoutMs} ms`;
      throw turnedAway(new HarborlineError("timeout", message, { retryAfterMs: 1 }), submission);
    }
    if (traffic) this.#home.noteRequest(gateways);
    const [began, patienceMs] = [performance.now(), Math.max(leastPatienceMs, 4 * this.#latencyMs)];
    // Asked now, the news is there when the outcome is. It is also how gateways that come and go are followed.
    if (submission ?? !this.options.gateways) void this.keepUp();
    this.#pending++;
    this.#pendingBytes += bytes;
    try {
      const answer = await pursue({
        gateways,
        attempt: ask,
        submission,
        join,
        inquire,
        traffic,
        following,
        bytes,
        network: this.network,
        budget: this.#budget,
        spares: this.#spares,
        patienceMs,
        retryForMs,
        timeoutMs,
        since,
        signal,
      });
      // An outage is no measure of a link, so a sample counts only up to the patience.
      this.#latencyMs += (Math.min(performance.now() - began, patienceMs) - this.#latencyMs) / 16;
      return answer;
    } finally {
      this.#pending--;
      this.#pendingBytes -= bytes;
    }
  }

  /**
   * Verifies what executors have signed, by the final header that came with it. If that has aged on the way, as on a slow line, the
   * gateway is asked for a new one. The answer would age again if it were sent again.
   */
  judged<T>(source: Source, finalHeader: Uint8Array, check: (judge: Judge) => Promise<T>): Promise<T> {
    return this.verified(source, async () => {
      const judgeBy = (header: Uint8Array) =>
        this.#verifier.judge(header, steadyNowMs(), performance.now() - source.began);
      const judge = await judgeBy(finalHeader).catch(async (error: unknown) => {
        if (!(error instanceof Stale) || error.ageMs - (performance.now() - source.began) > maxAgeMs) throw error;
        const newer = await this.registry.learnInTime(source.gateway, busyLinePatienceMs).catch(() => undefined);
        return judgeBy(newer?.length ? newer : finalHeader);
      });
      noteFinalTime(this.network, judge.time);
      return check(judge);
    });
  }

  /** Throws unless a recent final header shows that the era lasts. Without one, it asks the gateway. */
  async confirmEra(attempt: Attempt, given: Uint8Array): Promise<void> {
    if (this.#verifier.isCurrent(steadyNowMs())) return;
    const finalHeader = given.length > 0 ? given : await this.registry.learn(attempt.gateway, attempt.signal);
    await this.judged(attempt, finalHeader, () => Promise.resolve());
  }

  /** An answer that does not hold gets a second look if the registry has changed, since new keys may have signed it. */
  async verified<T>(source: Source, check: () => T | Promise<T>): Promise<T> {
    await this.keepUp();
    const { gateway } = source;
    await this.registry.heard(gateway);
    const known = this.network.revision;
    try {
      return await check();
    } catch (cause) {
      await this.registry.learnInTime(gateway).catch((error: unknown) => {
        // A gateway that broke before it could show its registry has not lied.
        const failure = Object.assign(fromAttempt(error), { declined: false });
        if (cause instanceof RegistryBehind || ["outdated", "unverified"].includes(failure.code)) throw failure;
      });
      if (this.network.revision !== known) return this.verified(source, check);
      if (known === source.known) throw unverified(gateway.url, cause);
      // An honest answer may have been signed just before a key was replaced.
      throw new HarborlineError("unavailable", "the registry changed during the call", { retryAfterMs: 1, cause });
    }
  }
}

/**
 * Looks at a log that is ahead of this machine's clock, often enough that a submission loses no more than a quarter of
 * its default life to it. This keeps neither the client nor the process alive.
 */
function followLogTime(held: WeakRef<Caller>, everyMs: number): void {
  const stop = platform.every(everyMs, () => {
    const caller = held.deref();
    if (!caller) stop();
    else if (isLogAhead(caller.network)) void caller.askForNews();
  });
}
