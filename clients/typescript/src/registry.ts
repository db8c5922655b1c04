// Keeps a client's registry current. A gateway could hide a change, and go on with answers that retired keys have
// signed. So an answer is judged only after two gateways, taken in turn, have lately been asked for news.

import { inFuture, noteFinalTime, noteLogTime } from "./clock.js";
import { HarborlineError, unverified } from "./errors.js";
import type { Gateway } from "./gateways.js";
import type { Network } from "./network.js";
import type { Verifier } from "./proof/judge.js";

/** How long ago they may have been asked. */
const freshForMs = 1_000;
/** How long an answer waits for them. One that was late last time is not waited for. */
const waitMs = 400;
export const registryPatienceMs = 2_000;

export class Registry {
  #askedAt = -Infinity;
  #asked: Promise<unknown> = Promise.resolve();
  #turn = 0;
  readonly #late = new WeakSet<Gateway>();

  constructor(
    private readonly network: Network,
    private readonly verifier: Verifier,
  ) {}

  /** Brings the network up to a gateway's registry, verified, and returns that gateway's newest slot. */
  async learn(gateway: Gateway, signal: AbortSignal): Promise<number> {
    const { provenRegistry, slot, timeUs, finalHeader } = await gateway.registry.registry(
      { knownChanges: this.network.changes },
      { signal },
    );
    if (timeUs > 0n) noteLogTime(this.network, timeUs);
    if (provenRegistry.length > 0) {
      await this.network.learn(provenRegistry).catch((cause: unknown) => {
        throw cause instanceof HarborlineError ? cause : unverified(gateway.url, cause);
      });
    }
    if (inFuture(timeUs)) {
      const judge = await this.verifier.judge(finalHeader, Date.now()).catch(() => undefined);
      if (judge) noteFinalTime(this.network, judge.time);
    }
    return Number(slot);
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
    return new Promise((resolve) => {
      if (this.#late.has(gateway)) resolve();
      const timer = setTimeout(() => {
        this.#late.add(gateway);
        resolve();
      }, waitMs);
      this.#late.delete(gateway);
      const done = () => {
        clearTimeout(timer);
        resolve();
      };
      this.learn(gateway, AbortSignal.timeout(registryPatienceMs)).then(done, done);
    });
  }
}
