// The third-party chain, whose program is scripts/checker-guest. Both its versions behave alike.
import type { Outcome } from "../record.js";
import { range, sum } from "../util.js";
import { balance, bank } from "./bank.js";
import type { Application, State } from "./state.js";

export interface Entries {
  key: number;
  count: number;
  size: number;
}

/** Sets one entry at a time. Without one it takes back the plan for its key. */
export interface Plan {
  key: number;
  size: number;
  at: number;
}

/** What a scheduled call says that it has done. */
export const ringOf = ({ events }: Outcome) =>
  (events?.[0] as { data?: { plan: Plan; before: number } } | undefined)?.data;

export const entry = (key: number): string => `entry ${key}`;
const keysOf = ({ key, count }: Entries) => range(count).map((i) => entry(key + i));
const entries = (state: State, run: Entries) => ({ size: sum(keysOf(run).map((key) => state.get<number>(key, 0))) });

export const guest: Application = {
  calls: {
    ...bank.calls,
    put({ state }, run: Entries) {
      const before = entries(state, run);
      for (const key of keysOf(run)) state.set(key, run.size);
      return before;
    },
    plan: () => undefined, // until the chain makes the call
    mint: ({ state, signer }, { amount }: { amount: number }) => state.add(balance(signer), amount),
  },
  queries: { ...bank.queries, entries },
};
