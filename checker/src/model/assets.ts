// From docs/build/assets.md. The load stays far from the limits on a supply and on a claim, and has no open amounts of an asset.
import { isDeepStrictEqual } from "node:util";
import type { Chain, Draft, Leg } from "../record.js";
import type { Flow } from "./bank.js";
import { chargeSession } from "./keys.js";
import { type Application, type Context, Refusal, type State } from "./state.js";

interface Args extends Flow {
  asset: string;
  symbol: string;
  account: string;
  to: string;
  amount: number;
  from?: string;
  issuer?: string;
  chain?: number;
  chains?: number[];
  lift?: boolean;
  reference?: string;
}

export const isAssetCall = ({ method }: Leg): boolean => method.startsWith("asset_");
export const homeOf = (asset: string): number => Number(asset.split("@")[1]);

const holding = (asset: string, account: string) => `holding ${asset} ${account}`;
const isFrozen = (state: State, asset: string, account: string) => state.get(`frozen ${asset} ${account}`, false);

/** One call, and the messages that it has yet to send or receive. */
class Call {
  readonly unused: Draft["messages"];
  readonly #state: State;
  readonly #asset: string;
  readonly #atHome: boolean;

  constructor(
    private readonly context: Context,
    private readonly chains: Chain[],
    header: Draft,
    private readonly args: Args,
  ) {
    const { name, id } = context.chain;
    this.unused = header.messages.filter(({ from, to }) => from === name || to === name);
    this.#state = context.state;
    this.#asset = args.symbol ? `${args.symbol}@${id}` : args.asset;
    this.#atHome = homeOf(this.#asset) === id;
  }

  asset_create() {
    if (this.context.signer !== this.#state.get<string>("first account", "")) throw new Refusal("not_creator");
    if (this.#state.get<string>(`issuer ${this.#asset}`, "")) throw new Refusal("asset_exists");
    this.#state.set(`issuer ${this.#asset}`, this.args.issuer ?? this.context.signer);
    this.#emit("asset_create", {});
    return { asset: this.#asset };
  }

  asset_mint() {
    const { to, amount } = this.args;
    this.#requireIssuer();
    this.#useReference("mint");
    chargeSession(this.context, amount, this.#asset);
    this.#state.add(`supply ${this.#asset}`, amount);
    this.#credit(to, amount);
    this.#emit("asset_mint", this.args);
  }

  asset_burn() {
    const { amount, from = this.context.signer, chain = homeOf(this.#asset) } = this.args;
    const order = { account: from, burn: amount };
    if (this.#atHome) {
      this.#requireIssuer();
      this.#useReference("burn");
    } else this.#use("from", homeOf(this.#asset), order);
    if (chain === this.context.chain.id) {
      const own = this.#atHome && from === this.context.signer;
      if (!own && !isFrozen(this.#state, this.#asset, from)) throw new Refusal("not_frozen");
      this.#state.take(holding(this.#asset, from), amount);
      this.#state.add(`here ${this.#asset}`, -amount);
    } else {
      this.#state.take(`abroad ${this.#asset} ${chain}`, amount, "untrusted_chain");
      this.#use("to", chain, order);
    }
    if (this.#atHome) {
      chargeSession(this.context, amount, this.#asset);
      this.#state.add(`supply ${this.#asset}`, -amount);
    }
    this.#emit("asset_burn", { ...this.args, from, chain });
  }

  asset_freeze() {
    const { account, lift = false, chains = [] } = this.args;
    const order = { account, freeze: Number(!lift) };
    if (this.#atHome) {
      this.#requireIssuer();
      for (const chain of chains) this.#use("to", chain, order);
    } else this.#use("from", homeOf(this.#asset), order);
    this.#state.set(`frozen ${this.#asset} ${account}`, !lift);
    this.#emit("asset_freeze", { account, ...(lift && { lift }) });
  }

  asset_transfer() {
    const { to, amount } = this.args;
    this.#spend(amount);
    this.#credit(to, amount);
    this.#emit("asset_transfer", { from: this.context.signer, to, amount });
  }

  asset_send() {
    const { signer } = this.context;
    for (const { chain, to = signer, amount = 0 } of this.args.receive ?? []) {
      this.#use("from", chain, { to, amount }, "wrong_payment");
      this.#requireRoute(chain);
      if (this.#atHome) this.#state.take(`abroad ${this.#asset} ${chain}`, amount, "untrusted_chain");
      this.#credit(to, amount);
      this.#emit("asset_receive", { chain, to, amount });
    }
    for (const { chain, to = signer, amount = 0 } of this.args.send ?? []) {
      this.#requireRoute(chain);
      this.#spend(amount);
      if (this.#atHome) this.#state.add(`abroad ${this.#asset} ${chain}`, amount);
      this.#use("to", chain, { to, amount });
      this.#emit("asset_send", { chain, to, amount });
    }
  }

  asset_receive() {
    this.asset_send();
  }

  #emit(name: string, data: object): void {
    this.context.events.push({ name, data: { asset: this.#asset, ...data } });
  }

  #use(end: "from" | "to", other: number, data: object, ifOther = "message_mismatch"): void {
    const at = this.unused.findIndex((message) => message[end] === this.chains.find(({ id }) => id === other)?.name);
    const [message] = at < 0 ? [] : this.unused.splice(at, 1);
    if (!message) throw new Refusal("message_mismatch");
    if (!isDeepStrictEqual(message.data, { bank_asset: this.#asset, ...data })) throw new Refusal(ifOther);
  }

  #requireRoute(other: number): void {
    if (!this.#atHome && other !== homeOf(this.#asset)) throw new Refusal("not_via_home");
  }

  #requireIssuer(): void {
    const issuer = this.#state.get<string>(`issuer ${this.#asset}`, "");
    if (issuer !== this.context.signer) throw new Refusal(issuer ? "not_issuer" : "no_such_asset");
  }

  #useReference(kind: string): void {
    if (!this.args.reference) return;
    const key = `${kind} ${this.#asset} ${this.args.reference}`;
    if (this.#state.get<boolean>(key, false)) throw new Refusal("reference_used");
    this.#state.set(key, true);
  }

  #spend(amount: number): void {
    if (isFrozen(this.#state, this.#asset, this.context.signer)) throw new Refusal("frozen");
    this.#state.take(holding(this.#asset, this.context.signer), amount);
    this.#state.add(`here ${this.#asset}`, -amount);
    chargeSession(this.context, amount, this.#asset);
  }

  #credit(to: string, amount: number): void {
    this.#state.add(holding(this.#asset, to), amount);
    this.#state.add(`here ${this.#asset}`, amount);
  }
}

/** Runs a leg's first call, which must use exactly the header's messages. */
export function runAssetCall(context: Context, chains: Chain[], header: Draft, { method, args }: Leg): unknown {
  const call = new Call(context, chains, header, args as Args);
  const result: unknown = call[method as Exclude<keyof Call, "unused">]();
  if (call.unused.length > 0) throw new Refusal("message_mismatch");
  return result;
}

export const assetQueries: Application["queries"] = {
  asset_balance: (state, { asset, account }: Args) => ({
    balance: state.get(holding(asset, account), 0),
    ...(isFrozen(state, asset, account) && { frozen: true }),
  }),
  /** The load names chains only when it asks the home. */
  asset_supply(state, { asset, chains }: Args) {
    const [here, supply] = ["here", "supply"].map((name) => state.get<number>(`${name} ${asset}`, 0));
    const issuer = state.get<string>(`issuer ${asset}`, "");
    if (!chains) return { here };
    const abroad = chains.map((chain) => state.get(`abroad ${asset} ${chain}`, 0));
    return issuer ? { here, ...(supply ? { supply } : {}), issuer, abroad } : {};
  },
};
