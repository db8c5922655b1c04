// One chain as the manual describes it: calls run one after another, and a call that fails leaves nothing.
import type { App, Chain, Draft, Leg, Outcome, Query, Setup } from "../record.js";
import { must } from "../util.js";
import { assetQueries, isAssetCall, runAssetCall } from "./assets.js";
import { balance, bank, withFlow } from "./bank.js";
import { cards } from "./cards.js";
import { exchange, openExchange } from "./exchange.js";
import { entry, guest, ringOf } from "./guest.js";
import { accountOf, mayAct, SET_KEYS, setKeys } from "./keys.js";
import { type Application, Refusal, State } from "./state.js";

const applications: Record<App, Application> = { payments: bank, points: bank, exchange, cards, guest };

export interface Effect {
  /** The refusal, or empty. */
  code: string;
  result?: unknown;
  events: unknown[];
  changed: () => string[];
  apply: () => void;
}

/** The values of a bundle's open amounts, by its setters' word. The run of each setter's own chain checks that. */
function announced(outcomes: Outcome[] = []): Map<string, number> {
  const events = outcomes.flatMap(
    ({ events = [] }) => events as { name: string; data: { name: string; value: number } }[],
  );
  return new Map(events.filter(({ name }) => name === "amount").map(({ data }) => [data.name, data.value]));
}

export class Model {
  readonly #state: State;

  constructor(
    private readonly setup: Setup,
    private readonly chain: Chain,
    parent?: State,
  ) {
    this.#state = new State(parent);
    if (parent || chain.app === "guest") return;
    this.#state.set("first account", setup.accounts[0]);
    for (const account of setup.accounts) this.#state.add(balance(account), setup.balance);
    if (chain.app === "exchange") openExchange(this.#state, must(setup.accounts[0]));
  }

  /** A model that goes on from here, and leaves this one as it is. */
  fork(): Model {
    return new Model(this.setup, this.chain, this.#state);
  }

  mayAct(leg: Leg, time: number): boolean {
    return mayAct(this.#state, leg, time);
  }

  /** Runs this chain's leg, whatever its key's authority, and changes nothing until its effect is applied. */
  run(draft: Draft & { outcomes?: Outcome[] }): Effect {
    const { chain } = this;
    const leg = must(draft.legs.find((one) => one.chain === chain.name));
    const context = { state: new State(this.#state), chain, signer: accountOf(leg), key: leg.signer, events: [] };
    const call = ({ method, args }: Pick<Leg, "method" | "args">) =>
      (method === SET_KEYS ? setKeys : must(applications[chain.app].calls[method]))(context, args as never);
    try {
      const first = isAssetCall(leg)
        ? runAssetCall(context, this.setup.chains, draft, leg)
        : withFlow(context, this.setup.chains, draft, announced(draft.outcomes), leg.args, () => call(leg));
      const result = leg.then ? [first, ...leg.then.map(call)].map((one) => one ?? null) : first;
      const { state, events } = context;
      return { code: "", result, events, changed: () => state.changed, apply: () => state.merge() };
    } catch (error) {
      if (error instanceof Refusal) return { code: error.code, events: [], changed: () => [], apply: () => undefined };
      throw error;
    }
  }

  /** Applies a scheduled call that has committed. Whether it was due has a check of its own. */
  ring(outcome: Outcome): void {
    const plan = ringOf(outcome)?.plan;
    if (plan) this.#state.set(entry(plan.key), plan.size);
  }

  /** Gives undefined for a query that is not modelled. */
  ask({ name, args }: Query): unknown {
    return (assetQueries[name] ?? applications[this.chain.app].queries[name])?.(this.#state, args as never);
  }
}
