// A later call can get ahead of a submission that a failed gateway may have ordered. If that gateway has not, a copy would only abort as
// overtaken, and use up the id. So the client looks the id up first. One that is not in the log behind a saved call that keeps it out
// can no longer commit, and ends with its refusal. It is not declined, since the failed gateway has not spoken.

import type { Attempt, Caller } from "./caller.js";
import type { Endings } from "./endings.js";
import { fromAttempt, type HarborlineError } from "./errors.js";
import type { Gateway } from "./gateways.js";
import type { Submission } from "./submission.js";

const maxAtOnce = 32;

class Turns {
  #running = 0;
  readonly #waiting: (() => void)[] = [];

  async begin(): Promise<void> {
    if (this.#running++ >= maxAtOnce) await new Promise<void>((resolve) => this.#waiting.push(resolve));
  }

  end(): void {
    this.#running--;
    this.#waiting.shift()?.();
  }
}

export class Inquiries {
  readonly #turns = new Turns();
  readonly #turnsOn = new Map<string, Turns>();

  constructor(
    private readonly caller: Caller,
    private readonly endings: Endings,
  ) {}

  /** Asks first the chain on which it was passed, and its others if that one cannot answer. It gives no error if the id has a place. */
  async make({ id, chains }: Submission, first: string, signal: AbortSignal): Promise<HarborlineError | undefined> {
    await this.#turns.begin();
    let error = await this.#seek(id, first, signal);
    for (const chain of chains) {
      if (error?.chain && error.code !== "not_found" && chain !== first) error = await this.#seek(id, chain, signal);
    }
    this.#turns.end();
    return error;
  }

  /** Each chain has its own turns, so that one which is down holds up no lookup on another. */
  async isPlaced(id: string, chain: string): Promise<boolean> {
    const turns = this.#turnsOn.get(chain) ?? new Turns();
    this.#turnsOn.set(chain, turns);
    await turns.begin();
    const error = await this.#seek(id, chain, undefined);
    turns.end();
    return !error;
  }

  /** Its not_found is the word of all sound gateways, and waits for no other. */
  #seek(id: string, chain: string, signal: AbortSignal | undefined): Promise<HarborlineError | undefined> {
    const denying = new Set<Gateway>();
    const isToBeAsked = (gateway: Gateway) => !denying.has(gateway) && !gateway.isOut(performance.now());
    const ask = async (attempt: Attempt) => {
      try {
        await this.endings.ask(attempt, id, [chain]);
      } catch (cause) {
        const error = fromAttempt(cause);
        if (error.code === "pending") return undefined;
        if (error.code !== "not_found") throw cause;
        denying.add(attempt.gateway);
        if (this.caller.gatewaysFor({ chain: 0 }).some(isToBeAsked)) throw cause;
        return error;
      }
      return undefined;
    };
    return this.caller.call(chain, { signal }, ask, { isExtra: true }).catch(fromAttempt);
  }
}
