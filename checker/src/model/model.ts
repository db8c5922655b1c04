// One chain as the manual describes it: calls run one after another, and a call that fails leaves nothing.
import type { App, Chain, Draft, Outcome, Query, Setup } from "../record.js";
import { must } from "../util.js";
import { balance, bank, withFlow } from "./bank.js";
import { cards } from "./cards.js";
import { exchange, openExchange } from "./exchange.js";
import { guest } from "./guest.js";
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
    for (const account of setup.accounts) this.#state.add(balance(account), setup.balance);
    if (chain.app === "exchange") openExchange(this.#state, must(setup.accounts[0]));
  }

  /** A model that goes on from here, and leaves this one as it is. */
  fork(): Model {
    return new Model(this.setup, this.chain, this.#state);
  }

  /** Runs this chain's leg, and changes nothing until its effect is applied. */
  run(draft: Draft & { outcomes?: Outcome[] }): Effect {
    const { chain } = this;
    const { signer, method, args } = must(draft.legs.find((leg) => leg.chain === chain.name));
    const context = { state: new State(this.#state), chain, signer, events: [] };
    const call = must(applications[chain.app].calls[method]);
    try {
      const result = withFlow(context, this.setup.chains, draft, announced(draft.outcomes), args, () =>
        call(context, args as never),
      );
      const { state, events } = context;
      return { code: "", result, events, changed: () => state.changed, apply: () => state.merge() };
    } catch (error) {
      if (error instanceof Refusal) return { code: error.code, events: [], changed: () => [], apply: () => undefined };
      throw error;
    }
  }

  /** Gives undefined for a query that is not modelled. */
  ask({ name, args }: Query): unknown {
    return applications[this.chain.app].queries[name]?.(this.#state, args as never);
  }
}
