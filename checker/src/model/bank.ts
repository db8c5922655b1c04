// Balances and flows, from "What all four share" in docs/reference/applications.md.
import type { Chain, Draft, Leg } from "../record.js";
import { must } from "../util.js";
import { chargeSession, methodsOf, SET_KEYS } from "./keys.js";
import { type Application, type Context, Refusal } from "./state.js";

interface Payment {
  chain: number;
  to?: string;
  amount?: number;
  open?: string;
  all?: boolean;
}
export interface Flow {
  receive?: Payment[];
  send?: Payment[];
}

export const balance = (account: string): string => `balance ${account}`;

/** A leg that sends all of a balance has read it. */
export const readsItsBalance = ({ args }: Leg): boolean => (args as Flow).send?.some(({ all }) => all) ?? false;

/** From "What each leg holds": these only add to and take from counters. Any chain holds an account's keys too. */
export const onlyCounts = (leg: Leg): boolean =>
  methodsOf(leg).every((method) => /^(asset_)?(send|receive|transfer)$/.test(method) || method === SET_KEYS) &&
  !readsItsBalance(leg);

function spend(context: Context, amount: number): void {
  context.state.take(balance(context.signer), amount);
  chargeSession(context, amount);
}

export const bank: Application = {
  calls: {
    transfer(context, { to, amount }: { to: string; amount: number }) {
      const { state, events } = context;
      spend(context, amount);
      state.add(balance(to), amount);
      if (amount > 0) events.push({ name: "transfer", data: { to, amount } });
    },
    send: () => undefined,
    receive: () => undefined,
  },
  queries: {
    balance: (state, { account }: { account: string }) => ({ balance: state.get(balance(account), 0) }),
  },
};

const MOST_CLAIMED = 10 ** 14;

/**
 * Credits what a leg receives, does its work, and takes what it sends. It must use exactly the header's messages. An open
 * amount that another leg sets has the value that was announced for it, or without one its upper bound.
 */
export function withFlow(
  context: Context,
  chains: Chain[],
  header: Draft,
  announced: Map<string, number>,
  flow: Flow,
  work: () => unknown,
): unknown {
  const { state, signer, chain, events } = context;
  const unused = header.messages.filter(({ from, to }) => from === chain.name || to === chain.name);
  const values = new Map(announced);
  const declared = (name?: string) => must(header.amounts?.find((amount) => amount.name === name));
  const amountOf = ({ amount = 0, open }: Payment) => (open ? (values.get(open) ?? declared(open).max) : amount);
  const use = (end: "from" | "to", payment: Payment, ifOther: string) => {
    const at = unused.findIndex((message) => message[end] === chains.find(({ id }) => id === payment.chain)?.name);
    const [message] = at < 0 ? [] : unused.splice(at, 1);
    if (!message) throw new Refusal("message_mismatch");
    const { to, amount, open } = message.data as Payment;
    if (to !== (payment.to ?? signer) || amount !== payment.amount || open !== payment.open) throw new Refusal(ifOther);
    const data = { chain: payment.chain, to, amount: amountOf(payment) };
    if (data.amount > 0) events.push({ name: end === "from" ? "receive" : "send", data });
  };

  // The guest trusts every chain, and none trusts it.
  const untrusted = (payment: Payment) => chains.some(({ id, app }) => id === payment.chain && app === "guest");

  for (const payment of flow.receive ?? []) {
    use("from", payment, "wrong_payment");
    if (untrusted(payment)) state.take("returnable", amountOf(payment), "untrusted_chain");
    if (payment.open && declared(payment.open).max > MOST_CLAIMED) throw new Refusal("claim_limit");
    state.add(balance(payment.to ?? signer), amountOf(payment));
  }
  const result = work();
  for (const payment of flow.send ?? []) {
    if (payment.all) {
      const [{ name, min, max }, value] = [declared(payment.open), state.get<number>(balance(signer), 0)];
      if (value < min || value > max) throw new Refusal("out_of_bounds");
      values.set(name, value);
      events.push({ name: "amount", data: { name, value } });
    }
    spend(context, amountOf(payment));
    use("to", payment, "message_mismatch");
    if (untrusted(payment)) state.add("returnable", amountOf(payment));
  }
  if (unused.length > 0) throw new Refusal("message_mismatch");
  return result;
}
