// What issuers and holders of assets ask for, in the manner of workload.ts.
import { homeOf } from "../model/assets.js";
import type { Draft, Leg, Query } from "../record.js";
import { must, type Random } from "../util.js";
import { CHAINS } from "./plan.js";

/** The second home is contended. */
const HOMES = { usd: "payments", eur: "exchange" };
/** Few, so that holders have something to spend on each. */
const ABROAD = ["cards", "exchange2", "points2"];

/** An account, and the key that signs for it. */
export type Actor = Pick<Leg, "signer" | "account">;

export class AssetLoad {
  readonly assets: string[];
  #deposits = 0;

  constructor(
    private readonly random: Random,
    private readonly issuer: string,
    private readonly holders: string[],
    private readonly idOf: (chain: string) => number,
  ) {
    this.assets = Object.entries(HOMES).map(([symbol, home]) => `${symbol}@${idOf(home)}`);
  }

  creations(by: string): Draft[] {
    const { issuer } = this;
    return Object.entries(HOMES).map(([symbol, home]) => this.#same([home], "asset_create", { symbol, issuer }, by));
  }

  draft(): Draft {
    const { random } = this;
    const [asset, account, amount] = [random.pick(this.assets), random.pick(this.holders), random.between(1, 400)];
    const [home, away] = [this.#home(asset), random.pick(ABROAD)];
    const by = random.chance(0.9) ? this.issuer : account;
    // A processor sends some deposits twice.
    const reference = `deposit ${random.chance(0.3) ? this.#deposits : ++this.#deposits}`;
    switch (random.pick(["mint", "mint", "mint", "burn", "freeze", "pay", "pay", "pay", "pay", "pay", "create"])) {
      case "create":
        return random.chance(0.1) ? random.pick(this.creations(by)) : this.draft();
      case "mint":
        return this.#same([home], "asset_mint", { asset, to: account, amount: 3 * amount, reference }, by);
      case "freeze": {
        const lift = random.chance(0.8);
        const args = { asset, account, ...(lift && { lift }), chains: [this.idOf(away)] };
        return this.#same([home, away], "asset_freeze", args, by, {
          bank_asset: asset,
          account,
          freeze: Number(!lift),
        });
      }
      case "burn": {
        const args = { asset, amount, from: account, reference };
        if (random.chance(0.5)) return this.#same([home], "asset_burn", args, by);
        const order = { bank_asset: asset, account, burn: amount };
        return this.#same([home, away], "asset_burn", { ...args, chain: this.idOf(away) }, by, order);
      }
      default:
        return this.payment({ signer: account });
    }
  }

  /** On one chain or along a path, which at times leaves the home out. */
  payment(actor: Actor): Draft {
    const { random } = this;
    const [asset, to, amount] = [random.pick(this.assets), random.pick(this.holders), random.between(1, 200)];
    const [home, [one = "", other = ""]] = [this.#home(asset), random.some(ABROAD, 2)];
    const path = random.pick([[home], [one], [home, one], [home, one], [one, home], [one, home, other], [one, other]]);
    if (path.length === 1) {
      const leg = { chain: must(path[0]), ...actor, method: "asset_transfer", args: { asset, to, amount } };
      return { legs: [leg], messages: [], decider: null };
    }
    const payee = (i: number) => (i === path.length - 1 ? to : (actor.account ?? actor.signer));
    const end = (at: number, i: number) => [{ chain: this.idOf(must(path[at])), to: payee(i), amount }];
    const legs = path.map((chain, i) => ({
      chain,
      ...actor,
      method: i + 1 < path.length ? "asset_send" : "asset_receive",
      args: {
        asset,
        ...(i > 0 && { receive: end(i - 1, i) }),
        ...(i + 1 < path.length && { send: end(i + 1, i + 1) }),
      },
    }));
    const messages = path
      .slice(1)
      .map((next, i) => ({ from: must(path[i]), to: next, data: { bank_asset: asset, to: payee(i + 1), amount } }));
    return { legs, messages, decider: random.pick([null, null, ...path]) };
  }

  /** Asks every chain how much of one asset it has. */
  supply(asset = this.random.pick(this.assets)): Query[] {
    const chains = CHAINS.map(({ name }) => this.idOf(name));
    return CHAINS.map(({ name: chain }) => ({
      chain,
      name: "asset_supply",
      args: chain === this.#home(asset) ? { asset, chains } : { asset },
    }));
  }

  balances(chain: string): Query[] {
    return this.assets.flatMap((asset) =>
      this.holders.map((account) => ({ chain, name: "asset_balance", args: { asset, account } })),
    );
  }

  #home(asset: string): string {
    return must(CHAINS.find(({ name }) => this.idOf(name) === homeOf(asset))).name;
  }

  /** The home's leg decides, since it may be on a contended chain. */
  #same([home = "", away]: string[], method: string, args: object, signer: string, order: object = {}): Draft {
    const legs = (away ? [home, away] : [home]).map((chain) => ({ chain, signer, method, args }));
    return away
      ? { legs, messages: [{ from: home, to: away, data: order }], decider: home }
      : { legs, messages: [], decider: null };
  }
}
