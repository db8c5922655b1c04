// What users ask for. It follows from the seed alone, and takes no notice of outcomes, so much of it fails.
import type { App, Draft, Leg, Query } from "../record.js";
import { hash, TURN_COST } from "../model/cards.js";
import { firstMark } from "../model/exchange.js";
import type { Entries } from "../model/guest.js";
import { SET_KEYS } from "../model/keys.js";
import { must, type Random, range } from "../util.js";
import { AssetLoad } from "./asset-load.js";
import { BALANCE, type Chain, CHAINS, GUEST, SPONSORED } from "./plan.js";

/** More than any account has. */
const FORTUNE = BALANCE * 1000;
const MARKETS = [0, 1, 7, 19];
/** Its mark jumps far enough for liquidations and close-outs. */
const WILD_MARKET = 1;
const TABLES = [0, 1, 2, 9999];
/** Players share these, so that most rounds are dealt though nobody looks at outcomes. */
const SECRETS = ["01", "02"].map((byte) => byte.repeat(32));

/** The guest's entries that the load uses. Migrating so many takes longer than a call waits for. */
export const GUEST_KEYS = 20_000;
/** What a pauper keeps on each chain. */
const POCKET = 100;

const running = (...apps: App[]) => CHAINS.filter((chain) => apps.includes(chain.app));
const leg = (chain: Chain, signer: string, method: string, args: object): Leg => ({
  chain: chain.name,
  signer,
  method,
  args,
});
const alone = (only: Leg): Draft => ({ legs: [only], messages: [], decider: null });

export class Workload {
  /** These move most of what they have, so their balances are contended and often run out. */
  readonly #whales: string[];
  /** These give nearly all away at the start, and then live on what is left. */
  readonly #paupers: string[];
  readonly #givingAway: Draft[];
  readonly #users: string[];
  readonly #collectors: string[];
  /** These change their keys while they use them. They all have the same session key and recovery key. */
  readonly #keepers: string[];
  readonly #sessionKey: string;
  readonly #recoveryKey: string;
  /** This one wants to send more than its pass allows. */
  readonly rider: string;
  readonly #assets: AssetLoad;
  readonly #resting: Leg[] = [];

  constructor(
    private readonly random: Random,
    private readonly accounts: string[],
    private readonly idOf: (chain: string) => number,
  ) {
    this.#whales = accounts.slice(1, 6);
    this.#paupers = accounts.slice(6, 10);
    this.#givingAway = CHAINS.flatMap((chain) =>
      this.#paupers.map((pauper) =>
        alone(leg(chain, pauper, "transfer", { to: accounts[0], amount: BALANCE - POCKET })),
      ),
    );
    this.#users = accounts.slice(10, 64);
    this.#keepers = accounts.slice(64, 67);
    [this.#sessionKey, this.#recoveryKey, this.rider] = [must(accounts[67]), must(accounts[68]), must(accounts[69])];
    this.#collectors = this.#users.slice(0, 3);
    const holders = [...this.#keepers, ...this.#users.slice(0, 5)];
    this.#assets = new AssetLoad(random, must(this.#users[30]), holders, idOf);
    this.#givingAway.push(...this.#assets.creations(must(accounts[0])));
  }

  draft(): Draft {
    return this.#givingAway.pop() ?? this.#anyDraft();
  }

  get #hasGuest(): boolean {
    return this.idOf(GUEST.name) > 0;
  }

  #anyDraft(): Draft {
    const mix: [weight: number, make: () => Draft][] = [
      [5, () => alone(this.#transfer(this.random.skewed(CHAINS)))],
      [3, () => alone(this.#trade())],
      [3, () => alone(this.#play())],
      [2, () => this.#ring()],
      [1, () => this.#transfers()],
      [1, () => this.#sweep()],
      [3, () => this.#funded(this.#order(true))],
      [2, () => this.#funded(this.#cardDeal())],
      [1, () => this.#funded(this.#chips())],
      [1, () => this.#spoilt()],
      [
        1,
        () => this.#withFees(this.random.chance(0.5) ? this.#ring() : alone(this.#transfer(this.random.pick(CHAINS)))),
      ],
      [1, () => (this.random.chance(0.15) ? this.#changeOfKeys() : this.#forKeeper())],
      [3, () => this.#assets.draft()],
      [this.#hasGuest ? 2 : 0, () => this.guestDraft()],
    ];
    return this.random.pick(mix.flatMap(([weight, make]) => range(weight).map(() => make)))();
  }

  /** A bundle on every chain that cannot fail. */
  probe(): Draft {
    const operator = must(this.accounts[0]);
    const legs = CHAINS.map((chain) => leg(chain, operator, "transfer", { to: this.#user(), amount: 1 }));
    return { legs, messages: [], decider: null };
  }

  ride(): Draft {
    return alone(leg(SPONSORED, this.rider, "transfer", { to: this.#user(), amount: 1 }));
  }

  put(entries: Entries): Draft {
    return alone(leg(GUEST, this.#user(), "put", entries));
  }

  /** The guest's entries change now or later, or value goes there, or it mints value and tries to pay that out. */
  guestDraft(): Draft {
    const { random } = this;
    const [signer, other] = [this.#user(), random.skewed(running("payments", "points"))];
    const kind = random.pick(["put", "put in a bundle", "plan", "deposit", "mint"]);
    if (kind === "plan") {
      const at = random.chance(0.1) ? 0 : Date.now() + random.between(0, 3000);
      const plan = leg(GUEST, signer, "plan", { key: random.between(0, 19) * 1000, size: random.between(1, 8), at });
      return random.chance(0.5) ? alone(plan) : this.#bundle([plan, this.#transfer(other)]);
    }
    if (kind.startsWith("put")) {
      const put = this.put({ key: random.between(0, 19) * 1000, count: 1, size: random.between(1, 8) });
      return kind === "put" ? put : this.#bundle([...put.legs, this.#transfer(other)]);
    }
    const amount = random.between(1, kind === "mint" ? 900 : 300);
    const [from, to] =
      kind === "mint"
        ? [leg(GUEST, signer, "mint", { amount }), leg(other, signer, "receive", {})]
        : [leg(other, signer, "send", {}), leg(GUEST, signer, "receive", {})];
    return this.#pay(this.#bundle([from, to]), from, to, amount);
  }

  guestQuery(): Query {
    return { chain: GUEST.name, name: "entries", args: { key: this.random.between(0, 19) * 1000, count: 20 } };
  }

  /** A pauper claims the most that a leg may, for an account that bystanders pay, in a bundle that waits for the guest. */
  falseClaim(): Draft {
    const signer = this.random.pick(this.#paupers);
    const [source, target] = this.random.some(CHAINS.slice(0, 2));
    const [from, to] = [leg(must(source), signer, "send", {}), leg(must(target), signer, "receive", {})];
    const legs = [from, to, leg(GUEST, signer, "mint", { amount: 1 })];
    // A deciding leg runs only after the others' yes, so the claim is not refuted while the guest is silent.
    return this.#pay({ legs, messages: [], decider: from.chain }, from, to, 10 ** 14, this.#user());
  }

  /** The operator, who has plenty, pays a user from one chain to another. */
  bystander(): Draft {
    const operator = must(this.accounts[0]);
    const [source, target] = this.random.some(CHAINS.slice(0, 2));
    const [from, to] = [leg(must(source), operator, "send", {}), leg(must(target), operator, "receive", {})];
    return this.#pay({ legs: [from, to], messages: [], decider: null }, from, to, 1, this.#user());
  }

  /** Transactions and bundles of one user, which all have their first leg on one chain. */
  series(): Draft[] {
    const [signer, chains] = [this.#user(), this.random.some(running("payments", "points"), 2)];
    return range(4).map(() => {
      const legs = chains.map((chain) => leg(chain, signer, "transfer", { to: this.#user(), amount: 1 }));
      return { legs: legs.slice(0, this.random.between(1, 2)), messages: [], decider: null };
    });
  }

  /** A bundle that is worth lying about. Some commit, and some do not. */
  forLiar(withGuest: boolean): Draft {
    for (;;) {
      const draft = withGuest && this.#hasGuest ? this.guestDraft() : this.#funded(this.#order(true));
      if (draft.legs.length > 1) return draft;
    }
  }

  /** Questions for one to eight chains. */
  queries(): Query[] {
    const { random } = this;
    const account = random.chance(0.5) ? random.pick([...this.#whales, ...this.#paupers]) : random.skewed(this.#users);
    if (this.#hasGuest && random.chance(0.05)) return [this.guestQuery()];
    if (random.chance(0.1)) return this.#assets.supply();
    if (random.chance(0.05)) return this.#assets.balances(random.pick(CHAINS).name);
    return random.some(CHAINS, random.skewed([1, 2, 3, 4, 8])).map(({ name: chain, app }) => {
      const table = random.skewed(TABLES);
      const choices: Record<string, object> =
        app === "exchange"
          ? {
              positions: { account },
              book: { market: random.skewed(MARKETS), levels: 8 },
              limits: { market: WILD_MARKET },
            }
          : app === "cards"
            ? { balance: { account }, card: this.#card(), table: { table }, seat: { table, player: account } }
            : { balance: { account } };
      const [name, args] = random.pick(Object.entries(choices));
      return { chain, name, args };
    });
  }

  /** Questions that cover all the state that the load can have touched. */
  everything({ name: chain, app }: Chain): Query[] {
    const ask = (name: string, all: object[]) => all.map((args) => ({ chain, name, args }));
    const accounts = this.accounts.map((account) => ({ account }));
    const books = MARKETS.map((market) => ({ market, levels: 50 }));
    if (app === "guest")
      return ask(
        "entries",
        range(GUEST_KEYS / 1000).map((i) => ({ key: i * 1000, count: 1000 })),
      );
    const assets = this.#assets.balances(chain);
    if (app === "exchange") return [...assets, ...ask("positions", accounts), ...ask("book", books)];
    if (app !== "cards") return [...assets, ...ask("balance", accounts)];
    const cards = this.#collectors.flatMap((edition) => [0, 1].map((number) => ({ edition, number })));
    const seats = TABLES.flatMap((table) => this.#users.map((player) => ({ table, player })));
    const tables = TABLES.map((table) => ({ table }));
    return [
      ...assets,
      ...ask("balance", accounts),
      ...ask("card", cards),
      ...ask("table", tables),
      ...ask("seat", seats),
    ];
  }

  /** Adds a payment to two legs' flows, and its message to the header. */
  #pay(draft: Draft, from: Leg, to: Leg, amount: number, payee = to.signer): Draft {
    const entry = (other: Leg, self: Leg) => ({
      chain: this.idOf(other.chain),
      amount,
      ...(payee === self.signer ? {} : { to: payee }),
    });
    from.args = { ...from.args, send: [entry(to, from)] };
    to.args = { ...to.args, receive: [entry(from, to)] };
    draft.messages.push({ from: from.chain, to: to.chain, data: { to: payee, amount } });
    return draft;
  }

  #user(): string {
    return this.random.skewed(this.#users);
  }

  #crowd(): { who: () => string; amount: () => number } {
    const { random } = this;
    if (random.chance(0.25)) return { who: () => random.pick(this.#paupers), amount: () => random.between(1, POCKET) };
    return random.chance(0.4)
      ? { who: () => random.pick(this.#whales), amount: () => random.between(1, BALANCE * 0.5) }
      : { who: () => this.#user(), amount: () => random.between(1, 500) };
  }

  #transfer(chain: Chain): Leg {
    const { who, amount } = this.#crowd();
    return leg(chain, who(), "transfer", { to: who(), amount: amount() });
  }

  #order(immediate: boolean): Leg {
    const { random } = this;
    const market = random.skewed(MARKETS);
    const side = random.pick(["buy", "sell"]);
    const eager = immediate ? random.pick([20, 20, 20, 2]) : random.between(-6, 3);
    const args = { market, side, price: firstMark(market) + (side === "buy" ? eager : -eager) };
    const size = random.between(1, 5);
    const more = immediate ? { fill_or_kill: true } : { id: random.between(1, 2 ** 31) };
    return leg(random.skewed(running("exchange")), this.#user(), "order", { ...args, size, ...more });
  }

  #trade(): Leg {
    const { random } = this;
    const order = this.#order(false);
    if (random.chance(0.04)) {
      const market = random.pick(MARKETS);
      const swing = market === WILD_MARKET ? 160 : 8;
      const args = { market, price: firstMark(market) + random.between(-swing, swing) };
      return { ...order, signer: random.chance(0.8) ? must(this.accounts[0]) : order.signer, method: "set_mark", args };
    }
    if (random.chance(0.05)) {
      const args = { market: WILD_MARKET, account: this.#user() };
      return { ...order, signer: must(this.#users.at(-1)), method: "liquidate", args };
    }
    if (random.chance(0.03)) return { ...order, method: "collect", args: { market: WILD_MARKET } };
    if (random.chance(0.02)) return { ...order, args: { ...order.args, market: 20 } };
    const old = this.#resting.length > 10 && random.chance(0.3) ? this.#resting.pop() : undefined;
    if (old) {
      const { market, side, price, id } = old.args as Record<string, unknown>;
      return { ...old, method: "cancel", args: { market, side, price, id } };
    }
    this.#resting.push(order);
    if (this.#resting.length > 100) this.#resting.shift();
    return order;
  }

  #card(): object {
    return { edition: this.random.pick(this.#collectors), number: this.random.between(0, 1) };
  }

  #cardDeal(): Leg {
    const { random } = this;
    const [chain, signer] = [random.skewed(running("cards")), random.pick(this.#collectors)];
    return random.chance(0.7)
      ? leg(chain, signer, "sell", { card: this.#card(), buyer: random.pick(this.#collectors) })
      : leg(chain, signer, "buy", { card: this.#card(), price: 90 });
  }

  #chips(): Leg {
    const { random } = this;
    const args = { table: random.skewed(TABLES), amount: random.between(1, 60) };
    return leg(random.skewed(running("cards")), this.#user(), random.pick(["buy_in", "cash_out"]), args);
  }

  #play(): Leg {
    const { random } = this;
    const chain = random.skewed(running("cards"));
    if (random.chance(0.15)) return this.#cardDeal();
    if (random.chance(0.1)) return this.#chips();
    if (random.chance(0.3)) {
      return leg(chain, random.pick(this.#collectors), "offer", { card: this.#card(), price: random.skewed([90, 0]) });
    }
    const [table, player, secret] = [random.skewed(TABLES), this.#user(), random.pick(SECRETS)];
    if (random.chance(0.15)) return leg(chain, player, "reveal", { table, round: random.between(1, 20), secret });
    const args = { table, commitment: hash(player, secret), buy_in: random.skewed([TURN_COST, 0]) };
    const more = random.chance(0.03) ? { turn: 2 } : random.pick([{}, { reveal: random.pick(SECRETS) }]);
    return leg(chain, player, "move", { ...args, ...more });
  }

  #bundle(legs: Leg[]): Draft {
    const { random } = this;
    const contended = legs.find(({ chain }) => CHAINS.some((c) => c.name === chain && c.contended));
    const usual = contended?.chain ?? null;
    return { legs, messages: [], decider: random.chance(0.8) ? usual : random.pick([null, random.pick(legs).chain]) };
  }

  #width(): Chain[] {
    return this.random.some(CHAINS, this.random.between(2, CHAINS.length));
  }

  /** Each leg pays the next one's signer. */
  #ring(): Draft {
    const { who, amount } = this.#crowd();
    const legs = this.#width().map((chain) => leg(chain, who(), "send", {}));
    const draft = this.#bundle(legs);
    legs.forEach((from, i) => this.#pay(draft, from, must(legs[(i + 1) % legs.length]), amount()));
    return draft;
  }

  /** A whole balance goes from leg to leg as an open amount. Its bounds are often too narrow, and at times too wide. */
  #sweep(): Draft {
    const { random } = this;
    const signer = random.pick(this.#whales);
    const legs = this.#width()
      .slice(0, 4)
      .map((chain) => leg(chain, signer, "send", {}));
    const [open, draft] = ["everything", this.#bundle(legs)];
    const max = random.skewed([FORTUNE, BALANCE, 10 ** 14 + 1]);
    draft.amounts = [{ name: open, setter: must(legs[0]).chain, min: random.pick([0, 1, BALANCE / 2]), max }];
    legs.slice(1).forEach((to, i) => {
      const from = must(legs[i]);
      from.args = { ...from.args, send: [{ chain: this.idOf(to.chain), open, ...(i === 0 && { all: true }) }] };
      to.args = { receive: [{ chain: this.idOf(from.chain), open }] };
      draft.messages.push({ from: from.chain, to: to.chain, data: { to: signer, open } });
    });
    return draft;
  }

  #transfers(): Draft {
    return this.#bundle(this.#width().map((chain) => this.#transfer(chain)));
  }

  /** Some legs go on to make further payments, which may be more than is left. */
  #withFees(draft: Draft): Draft {
    const fee = () => ({ method: "transfer", args: { to: this.#user(), amount: this.random.between(0, POCKET / 2) } });
    for (const one of this.random.some(draft.legs, Math.min(draft.legs.length, 2)))
      one.then = range(this.random.between(1, 3)).map(fee);
    return draft;
  }

  #changeOfKeys(): Draft {
    const { random } = this;
    const account = random.pick(this.#keepers);
    const [recovery, first] = [
      { key: this.#recoveryKey, role: "recovery" },
      { key: account, role: "owner" },
    ];
    const methods = random.skewed([
      ["transfer", "send", "receive", "asset_transfer", "asset_send", "asset_receive"],
      ["transfer"],
    ]);
    const caps = { [random.pick(this.#assets.assets)]: 300 };
    const expires = Math.ceil(Date.now() / 1000) + random.pick([1, 30 * 86_400]);
    const session = { key: this.#sessionKey, role: "session", methods, expires, spend: 300, spend_assets: caps };
    const args = random.skewed([
      { add: [session, recovery, first] },
      { remove: [session.key] },
      { remove_all: true, add: [recovery] },
    ]);
    const by = random.pick([{ signer: account }, { signer: recovery.key, account }]);
    const legs = random
      .some(CHAINS, random.pick([1, 3, 8]))
      .map((chain) => ({ ...leg(chain, account, SET_KEYS, args), ...by }));
    return legs.length > 1 ? this.#bundle(legs) : alone(must(legs[0]));
  }

  /** A payment from a keeper's account, by a key that may or may not be listed. */
  #forKeeper(): Draft {
    const { random } = this;
    const account = random.pick(this.#keepers);
    const signer = random.pick([
      account,
      account,
      this.#sessionKey,
      this.#sessionKey,
      this.#sessionKey,
      this.#recoveryKey,
    ]);
    const by = (one: Leg) => (signer === account ? one : { ...one, account });
    const [[source, target], amount] = [random.some(CHAINS, 2), random.between(1, 200)];
    if (random.chance(0.3)) return this.#assets.payment(signer === account ? { signer } : { signer, account });
    if (random.chance(0.5))
      return this.#withFees(alone(by(leg(must(source), signer, "transfer", { to: this.#user(), amount }))));
    const [from, to] = [by(leg(must(source), signer, "send", {})), by(leg(must(target), signer, "receive", {}))];
    return this.#pay(this.#bundle([from, to]), from, to, amount, this.#user());
  }

  /** Another chain pays in before the call, or is paid after it. At times a second card changes hands as well. */
  #funded(call: Leg): Draft {
    const { random } = this;
    const outwards = random.chance(0.25);
    const signer = random.chance(0.5) ? call.signer : this.#user();
    const bank = leg(random.skewed(running("payments", "points")), signer, outwards ? "receive" : "send", {});
    const extra = random.chance(0.2) ? [this.#cardDeal()].filter(({ chain }) => chain !== call.chain) : [];
    const draft = this.#bundle(random.some([call, bank, ...extra]));
    return outwards
      ? this.#pay(draft, call, bank, random.between(1, 300))
      : this.#pay(draft, bank, call, random.between(1, 300));
  }

  /** A bundle with one leg that cannot succeed, while another would gain. */
  #spoilt(): Draft {
    const { random } = this;
    const [source, target] = random.some(CHAINS, 2);
    const from = leg(must(source), this.#user(), "send", {});
    const to = leg(must(target), this.#user(), "receive", {});
    const draft = this.#bundle([from, to]);
    const flaw = random.pick(["no funds", "no message", "no lock", "claims more"]);
    this.#pay(draft, from, to, flaw === "no funds" ? FORTUNE : 100);
    if (flaw === "no message") draft.messages = [];
    if (flaw === "no lock") from.args = {};
    if (flaw === "claims more") to.args = { receive: [{ chain: this.idOf(from.chain), amount: 101 }] };
    return draft;
  }
}
