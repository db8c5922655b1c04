// Keeps a client's registry current. A gateway could hide a change, and go on with answers that retired keys have
// signed, until its last final header is a minute old. A client that uses all gateways does better: it judges an answer only after two
// of them, taken in turn, have lately been asked for news.

import { inFuture, noteFinalTime, noteLogTime } from "./clock.js";
import { decode } from "./codec.js";
import { fromAttempt, HarborlineError, must, unverified } from "./errors.js";
import type { Gateway } from "./gateways.js";
import { steadyNowMs } from "./jump.js";
import { EarlierEra, type Network, Outlined } from "./network.js";
import { ReplyWait } from "./patience.js";
import type { Verifier } from "./proof/judge.js";
import * as wire from "./wire.js";

/** How long ago they may have been asked. */
const freshForMs = 1_000;
/** How long an answer waits for them. One that was late last time is not waited for. */
const waitMs = 400;
/** How long a gateway may take over its registry: without a byte, and in all. */
const registryPatienceMs = 2_000;
const downloadPatienceMs = 60_000;
/** Those of TCP, TLS, a browser's preflight and the call itself, which come on top of that. */
const tripsOfACall = 4;
/** No page that another follows is shorter. */
const leastPageBytes = 64 << 10;
/** How near to this machine's time a gateway's newest slot must be, for it to speak for all. */
export const currentWithinMs = 1_000;
/** How long the other gateways are waited for, if it is not. */
export const othersPatienceMs = 1_500;

export interface Head {
  era: string;
  slot: number;
  timeMs: number;
}

export class Registry {
  /** It is proven that the network needs a newer client, so nothing that this one sent could be verified. */
  isOutdated = false;
  #askedAt = -Infinity;
  #asked: Promise<unknown> = Promise.resolve();
  #turn = 0;
  readonly #told = new WeakMap<Gateway, Promise<unknown>>();
  readonly #late = new WeakSet<Gateway>();
  /** Those whose news is on its way. Asking again would only share a slow link among copies of it. */
  readonly #asking = new WeakSet<Gateway>();

  constructor(
    private readonly network: Network,
    private readonly verifier: Verifier,
  ) {}

  /** Learns a gateway's registry, and returns the slot and time of its newest final header, or zeros if it proves none. */
  async head(gateway: Gateway, signal: AbortSignal): Promise<Head> {
    const finalHeader = await this.learn(gateway, signal);
    try {
      const { header, finality } = decode(wire.finalHeader, finalHeader);
      must(header.registry.changes <= this.network.changes, "it has not proven the registry of its header");
      await this.network.checkFinal(header, finality);
      return { era: this.network.eraAt(header.slot), slot: header.slot, timeMs: Number(header.time / 1000n) };
    } catch {
      return { era: this.network.era, slot: 0, timeMs: 0 };
    }
  }

  /** Brings the network up to a gateway's registry, verified, and returns that gateway's final header, which is not. */
  async learn(gateway: Gateway, signal: AbortSignal, network = this.network): Promise<Uint8Array> {
    const { changes, era } = network;
    const { provenRegistry, outline, timeUs, finalHeader } = await gateway.registry.registry(
      { knownChanges: changes, era, canonicalOnly: true, outlineOf: changes === 0 ? [...network.limits] : [] },
      { signal },
    );
    if (timeUs > 0n) noteLogTime(network, timeUs);
    const take = async () => {
      if (outline.length > 0) await network.learnOutline(outline);
      else if (provenRegistry.length > 0) await network.learn(provenRegistry);
    };
    const fail = (cause: unknown) => {
      if (cause instanceof EarlierEra) throw fromAttempt(cause);
      this.isOutdated ||= cause instanceof HarborlineError && cause.code === "outdated";
      throw cause instanceof HarborlineError ? cause : unverified(gateway.url, cause);
    };
    await take().catch(async (cause: unknown) => {
      if (!(cause instanceof Outlined)) fail(cause);
      const whole = network.unamended();
      await this.learn(gateway, signal, whole);
      await Promise.resolve(whole)
        .then((learnt) => network.complete(learnt))
        .catch(fail);
    });
    // A long registry comes in pages.
    const learnt = network.changes > changes || network.era !== era;
    if (learnt && provenRegistry.length > leastPageBytes) return this.learn(gateway, signal, network);
    if (inFuture(timeUs)) {
      const judge = await this.verifier.judge(finalHeader, steadyNowMs()).catch(() => undefined);
      if (judge) noteFinalTime(this.network, judge.time);
    }
    return finalHeader;
  }

  /** Is learn with a patience of its own. */
  async learnInTime(gateway: Gateway, patienceMs = registryPatienceMs): Promise<Uint8Array> {
    const wait = new ReplyWait(patienceMs + tripsOfACall * (gateway.carrier.roundTripMs ?? 0), downloadPatienceMs);
    return this.learn(gateway, wait.signal).finally(() => wait.stop());
  }

  /** Learns what a gateway's stream has told of. A proof that does not hold is asked for again, which tells why. */
  hear(gateway: Gateway, changes: number, proof: Uint8Array | undefined): void {
    const learn = async () => {
      if (proof) await this.network.learn(proof).catch(() => undefined);
      if (changes > this.network.changes) await this.#ask(gateway);
    };
    if (changes > this.network.changes) this.#told.set(gateway, learn());
  }

  /** Waits for that. It never fails. */
  heard(gateway: Gateway): Promise<unknown> | undefined {
    return this.#told.get(gateway);
  }

  /** Asks for news if that is due. It never fails. */
  current(gateways: Gateway[]): Promise<unknown> {
    if (performance.now() - this.#askedAt > freshForMs) {
      this.#askedAt = performance.now();
      const first = this.#turn++ % gateways.length;
      const next = [...gateways.slice(first), ...gateways.slice(0, first)].slice(0, 2);
      this.#asked = Promise.all(next.map((gateway) => this.#ask(gateway)));
    }
    return this.#asked;
  }

  #ask(gateway: Gateway): Promise<void> {
    if (this.#asking.has(gateway)) return Promise.resolve();
    this.#asking.add(gateway);
    return new Promise((resolve) => {
      if (this.#late.has(gateway)) resolve();
      const timer = setTimeout(() => {
        this.#late.add(gateway);
        resolve();
      }, waitMs);
      this.#late.delete(gateway);
      const done = () => {
        clearTimeout(timer);
        this.#asking.delete(gateway);
        resolve();
      };
      this.learnInTime(gateway).then(done, done);
    });
  }
}
