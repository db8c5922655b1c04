// Balances and flows, from "What all four share" in docs/applications.md.
import type { Chain, Draft } from "../record.js";
import { type Application, type Context, Refusal } from "./state.js";

interface Payment {
  chain: number;
  to?: string;
  amount: number;
}
export interface Flow {
  receive?: Payment[];
  send?: Payment[];
}

export const balance = (account: string): string => `balance ${account}`;

export const bank: Application = {
  calls: {
    transfer({ state, signer, events }, { to, amount }: { to: string; amount: number }) {
      state.take(balance(signer), amount);
      state.add(balance(to), amount);
      events.push({ name: "transfer", data: { to, amount } });
    },
    send: () => undefined,
    receive: () => undefined,
  },
  queries: {
    balance: (state, { account }: { account: string }) => ({ balance: state.get(balance(account), 0) }),
  },
};

/** Credits what a leg receives, does its work, and takes what it sends. It must use exactly the header's messages. */
export function withFlow(context: Context, chains: Chain[], header: Draft, flow: Flow, work: () => unknown): unknown {
  const { state, signer, chain, events } = context;
  const unused = header.messages.filter(({ from, to }) => from === chain.name || to === chain.name);
  const use = (end: "from" | "to", payment: Payment, ifOther: string) => {
    const at = unused.findIndex((message) => message[end] === chains.find(({ id }) => id === payment.chain)?.name);
    const [message] = at < 0 ? [] : unused.splice(at, 1);
    if (!message) throw new Refusal("message_mismatch");
    if (message.data.to !== (payment.to ?? signer) || message.data.amount !== payment.amount)
      throw new Refusal(ifOther);
    events.push({ name: end === "from" ? "receive" : "send", data: { chain: payment.chain, ...message.data } });
  };

  for (const payment of flow.receive ?? []) {
    use("from", payment, "wrong_payment");
    state.add(balance(payment.to ?? signer), payment.amount);
  }
  const result = work();
  for (const payment of flow.send ?? []) {
    state.take(balance(signer), payment.amount);
    use("to", payment, "message_mismatch");
  }
  if (unused.length > 0) throw new Refusal("message_mismatch");
  return result;
}
