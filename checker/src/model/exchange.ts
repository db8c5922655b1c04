// From "exchange" in docs/reference/applications.md. The load stays far from its limits, so they are left out.
import { range, sum } from "../util.js";
import { balance, bank } from "./bank.js";
import { type Application, type Context, Refusal, State } from "./state.js";

export const OPERATOR_BONUS = 1e15;
const MARKETS = 20;
const LARGEST_SIZE = 20_000_000_000;
const HIGHEST_PRICE = 10_000_000;
const OPERATOR_SPREAD = 20;

export const firstMark = (market: number): number => 1000 + 50 * market;

type Side = "buy" | "sell";
interface Order {
  market: number;
  side: Side;
  price: number;
  size: number;
  id?: number;
  fill_or_kill?: boolean;
}
type Resting = Order & { owner: string; marginPerLot: number; fromGenesis?: boolean };

const sign = (side: Side) => (side === "buy" ? 1 : -1);
const markOf = (state: State, market: number) => state.get(`mark ${market}`, firstMark(market));
const marginPerLot = (state: State, market: number) => Math.ceil(markOf(state, market) / 10);
const tradersOf = (state: State, market: number) => state.get<string[]>(`traders ${market}`, []);
const bookKey = (market: number, side: Side) => `book ${market} ${side}`;
/** Best price first, and then oldest first. */
const bookOf = (state: State, market: number, side: Side) => state.get<Resting[]>(bookKey(market, side), []);

/** One account's stake in one market: lots, and cash that is its margin less what it paid for them. */
class Position {
  readonly #key: string;

  constructor(
    private readonly state: State,
    private readonly account: string,
    readonly market: number,
  ) {
    this.#key = `${account} ${market}`;
  }

  get size(): number {
    return this.state.get<number>(`size ${this.#key}`, 0);
  }

  get equity(): number {
    return this.state.get<number>(`cash ${this.#key}`, 0) + this.size * markOf(this.state, this.market);
  }

  get healthy(): boolean {
    return this.equity >= this.#maintenance;
  }

  /** Whether a close-out has left it, and nothing has touched it since. */
  get closedOut(): boolean {
    return this.state.get<boolean>(`closed ${this.#key}`, false);
  }

  /** The furthest mark that it can bear, rounded towards the mark to ten significant bits. */
  get stop(): number {
    const long = this.size > 0;
    const round = long ? Math.ceil : Math.floor;
    const price = round(-this.state.get<number>(`cash ${this.#key}`, 0) / this.size);
    const step = 2 ** Math.max(0, Math.abs(price).toString(2).length - 10);
    return round(price / step) * step;
  }

  closeOut(price: number): void {
    this.trade(-this.size, price);
    this.state.set(`closed ${this.#key}`, true);
  }

  /** Pays out what a close-out left, and returns the amount. */
  collect(): number {
    if (!this.closedOut) return 0;
    const { equity } = this;
    this.release();
    return equity;
  }

  /** Lots are negative for a sale. */
  trade(lots: number, price: number, margin = 0): void {
    const traders = tradersOf(this.state, this.market);
    if (!traders.includes(this.account)) this.state.set(`traders ${this.market}`, [...traders, this.account]);
    this.state.set(`closed ${this.#key}`, false);
    this.state.add(`size ${this.#key}`, lots);
    this.state.add(`cash ${this.#key}`, margin - lots * price);
  }

  /** Pays out what the equity has beyond the opening margin. */
  release(): void {
    this.#fund(Math.min(0, this.#opening - this.equity));
  }

  /** Trades, and then tops the equity up: to the opening margin, or only to 5% if no lot was opened. */
  take(lots: number, cost: number): void {
    const onlyCloses = lots * this.size < 0 && Math.abs(lots) <= Math.abs(this.size);
    this.trade(lots, 0, -cost);
    this.release();
    this.#fund(Math.max(0, (onlyCloses ? this.#maintenance : this.#opening) - this.equity));
  }

  get #opening(): number {
    return Math.abs(this.size) * marginPerLot(this.state, this.market);
  }

  get #maintenance(): number {
    return Math.abs(this.size) * Math.ceil(markOf(this.state, this.market) / 20);
  }

  #fund(amount: number): void {
    this.state.take(balance(this.account), amount);
    this.trade(0, 0, amount);
  }
}

function rest(state: State, order: Omit<Resting, "owner" | "marginPerLot">, owner: string): void {
  const { market, side, price, size } = order;
  const margin = marginPerLot(state, market) + Math.max(0, sign(side) * (price - markOf(state, market)));
  state.take(balance(owner), margin * size);
  const book = bookOf(state, market, side);
  const worse = book.findIndex((other) => sign(side) * (price - other.price) > 0);
  const resting = { ...order, owner, marginPerLot: margin };
  state.set(bookKey(market, side), book.toSpliced(worse < 0 ? book.length : worse, 0, resting));
}

/** Fills a resting order, unless that would leave its owner unhealthy, or it is a quote that the mark has passed. */
function fillResting(state: State, maker: Resting, lots: number): boolean {
  if (maker.fromGenesis && sign(maker.side) * (maker.price - markOf(state, maker.market)) > 0) return false;
  const branch = new State(state);
  const position = new Position(branch, maker.owner, maker.market);
  position.trade(sign(maker.side) * lots, maker.price, maker.marginPerLot * lots);
  if (!position.healthy) return false;
  position.release();
  branch.merge();
  return true;
}

const refund = (state: State, order: Resting) => state.add(balance(order.owner), order.marginPerLot * order.size);

const eventOf = (name: string, { market, owner, side, price, id }: Resting, size: number) => ({
  name,
  data: { market, maker: owner, side, price, size, ...(id ? { id } : {}) },
});

/** Pays out what a close-out left of a position. */
function collect({ state, events }: Context, to: string, market: number): number {
  const position = new Position(state, to, market);
  const amount = position.collect();
  if (amount > 0) events.push({ name: "payout", data: { to, amount } });
  return amount;
}

function order({ state, signer, events }: Context, taker: Order) {
  const { market, side } = taker;
  if (market >= MARKETS) throw new Refusal("no_such_market");
  const other = side === "buy" ? "sell" : "buy";
  const position = new Position(state, signer, market);
  let [filled, cost] = [0, 0];
  const left = bookOf(state, market, other).flatMap((maker) => {
    const lots = sign(side) * (taker.price - maker.price) < 0 ? 0 : Math.min(maker.size, taker.size - filled);
    if (lots === 0) return [maker];
    if (!fillResting(state, maker, lots)) {
      refund(state, maker);
      events.push(eventOf("drop", maker, maker.size));
      return [];
    }
    events.push(eventOf("fill", maker, lots));
    filled += lots;
    cost += lots * maker.price;
    return lots < maker.size ? [{ ...maker, size: maker.size - lots }] : [];
  });
  state.set(bookKey(market, other), left);
  const resting = taker.size - filled;
  if (resting > 0 && taker.fill_or_kill) throw new Refusal("not_filled");
  if (filled > 0) position.take(sign(side) * filled, sign(side) * cost);
  if (resting > 0) rest(state, { ...taker, size: resting }, signer);
  return { filled, cost, resting };
}

function cancel({ state, signer }: Context, { market, side, price, id }: Order) {
  const book = bookOf(state, market, side);
  const found = book.find((order) => order.owner === signer && order.price === price && order.id === id);
  if (!found) return { size: 0, gone: true };
  state.set(bookKey(market, side), book.toSpliced(book.indexOf(found), 1));
  refund(state, found);
  return { size: found.size, gone: false };
}

function liquidate(context: Context, { market, account }: { market: number; account: string }) {
  const { state, signer, events } = context;
  const [victim, taker] = [new Position(state, account, market), new Position(state, signer, market)];
  if (victim.closedOut) {
    collect(context, account, market);
    return { size: 0, reward: 0 };
  }
  if (victim.healthy) throw new Refusal("healthy");
  const { size, equity } = victim;
  const reward = Math.ceil(equity / 2);
  const cost = size * markOf(state, market) - reward;
  victim.take(-size, -cost);
  taker.take(size, cost);
  events.push({ name: "liquidation", data: { market, account, size, reward } });
  return { size, reward };
}

const openPositions = (state: State, market: number) =>
  tradersOf(state, market)
    .map((account) => new Position(state, account, market))
    .filter(({ size }) => size !== 0);

function limits(state: State, { market }: { market: number }) {
  const stops = (side: Side) =>
    openPositions(state, market).flatMap(({ size, stop }) => (sign(side) * size > 0 ? [stop] : []));
  return { low: Math.max(1, ...stops("buy")), high: Math.min(HIGHEST_PRICE, ...stops("sell")) };
}

function setMark({ state, signer, events }: Context, { market, price: mark }: { market: number; price: number }) {
  if (signer !== state.get("operator", "")) throw new Refusal("not_oracle");
  const { low, high } = limits(state, { market });
  const price = Math.min(Math.max(mark, low), high);
  if (price !== mark) {
    for (const position of openPositions(state, market)) position.closeOut(price);
    events.push({ name: "close_out", data: { market, price } });
  }
  state.set(`mark ${market}`, mark);
}

function levelsOf(orders: Resting[], count: number) {
  return [...new Set(orders.map(({ price }) => price))].slice(0, count).map((price) => {
    const level = orders.filter((order) => order.price === price);
    return { price, size: sum(level.map(({ size }) => size)), orders: level.length };
  });
}

export function openExchange(state: State, operator: string): void {
  state.set("operator", operator);
  state.add(balance(operator), OPERATOR_BONUS);
  for (const market of range(MARKETS)) {
    for (const side of ["buy", "sell"] as const) {
      const price = firstMark(market) - sign(side) * OPERATOR_SPREAD;
      rest(state, { market, side, price, size: LARGEST_SIZE, fromGenesis: true }, operator);
    }
  }
}

export const exchange: Application = {
  calls: {
    ...bank.calls,
    order,
    cancel,
    liquidate,
    set_mark: setMark,
    collect: (context, { market }: { market: number }) => ({ amount: collect(context, context.signer, market) }),
  },
  queries: {
    ...bank.queries,
    limits,
    book: (state, { market, levels }: { market: number; levels: number }) => ({
      mark: markOf(state, market),
      bids: levelsOf(bookOf(state, market, "buy"), levels),
      asks: levelsOf(bookOf(state, market, "sell"), levels),
    }),
    positions: (state, { account }: { account: string }) => ({
      balance: state.get(balance(account), 0),
      positions: range(MARKETS)
        .map((market) => new Position(state, account, market))
        .filter(({ size, closedOut }) => size !== 0 || closedOut)
        .map(({ market, size, equity, healthy }) => ({ market, size, equity, healthy })),
    }),
  },
};
