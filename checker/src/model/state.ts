import { isDeepStrictEqual } from "node:util";
import type { Chain } from "../record.js";

/** An application's refusal. */
export class Refusal extends Error {
  constructor(readonly code: string) {
    super(code);
  }
}

/** Keys and immutable values. A branch sees its parent, and changes it only when it is merged. */
export class State {
  readonly #values = new Map<string, unknown>();

  constructor(private readonly parent?: State) {}

  get<T>(key: string, otherwise: T): T {
    if (this.#values.has(key)) return this.#values.get(key) as T;
    return this.parent ? this.parent.get(key, otherwise) : otherwise;
  }

  set(key: string, value: unknown): void {
    this.#values.set(key, value);
  }

  add(key: string, amount: number): void {
    this.set(key, this.get<number>(key, 0) + amount);
  }

  take(key: string, amount: number, refusal = "insufficient"): void {
    if (this.get<number>(key, 0) < amount) throw new Refusal(refusal);
    this.add(key, -amount);
  }

  /** The keys whose values differ from the parent's. */
  get changed(): string[] {
    const differs = ([key, value]: [string, unknown]) => !isDeepStrictEqual(value, this.parent?.get(key, 0));
    return [...this.#values].filter(differs).map(([key]) => key);
  }

  merge(): void {
    for (const [key, value] of this.#values) this.parent?.set(key, value);
  }
}

export interface Context {
  state: State;
  chain: Chain;
  /** The account, and the key that acts for it. */
  signer: string;
  key: string;
  events: unknown[];
}

export interface Application {
  calls: Record<string, (context: Context, args: never) => unknown>;
  queries: Record<string, (state: State, args: never) => unknown>;
}
