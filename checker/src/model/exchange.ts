// From "exchange" in docs/applications.md, for mark prices that do not move.
//
// The manual does not say how margin is rounded when a position shrinks. So a balance here is the free margin plus the
// equity of all positions, which no rounding changes, and answers are brought into that form before they are compared.
import { range, sum } from "../util.js";
import { balance, bank } from "./bank.js";
import { type Application, type Context, Refusal, type State } from "./state.js";

export const OPERATOR_BONUS = 1e15;
const MARKETS = 20;
const LARGEST_SIZE = 20_000_000_000;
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
type Resting = Order & { owner: string };

const sign = (side: Side) => (side === "buy" ? 1 : -1);
const bookKey = (market: number, side: Side) => `book ${market} ${side}`;
/** Best price first, and then oldest first. */
const bookOf = (state: State, market: number, side: Side) => state.get<Resting[]>(bookKey(market, side), []);

/** For each lot, a tenth of the mark price and any loss at that price. */
function margin({ market, side, price }: Order, lots: number): number {
  const mark = firstMark(market);
  return lots * (mark / 10 + Math.max(0, sign(side) * (price - mark)));
}

function rest(state: State, order: Resting): void {
  state.take(balance(order.owner), margin(order, order.size));
  const book = bookOf(state, order.market, order.side);
  const worse = book.findIndex(({ price }) => sign(order.side) * (order.price - price) > 0);
  state.set(bookKey(order.market, order.side), book.toSpliced(worse < 0 ? book.length : worse, 0, order));
}

/** Lots are negative for a sale. */
function fill(state: State, account: string, market: number, lots: number, price: number): void {
  state.add(`position ${account} ${market}`, lots);
  state.add(balance(account), lots * (firstMark(market) - price));
}

function order({ state, signer }: Context, taker: Order) {
  const { market, side } = taker;
  if (market >= MARKETS) throw new Refusal("no_such_market");
  const other = side === "buy" ? "sell" : "buy";
  let [filled, cost] = [0, 0];
  const left = bookOf(state, market, other).flatMap((maker) => {
    const lots = sign(side) * (taker.price - maker.price) < 0 ? 0 : Math.min(maker.size, taker.size - filled);
    if (lots === 0) return [maker];
    state.add(balance(maker.owner), margin(maker, lots));
    fill(state, maker.owner, market, sign(other) * lots, maker.price);
    fill(state, signer, market, sign(side) * lots, maker.price);
    filled += lots;
    cost += lots * maker.price;
    return lots < maker.size ? [{ ...maker, size: maker.size - lots }] : [];
  });
  state.set(bookKey(market, other), left);
  const resting = taker.size - filled;
  if (resting > 0 && taker.fill_or_kill) throw new Refusal("not_filled");
  if (resting > 0) rest(state, { ...taker, size: resting, owner: signer });
  return { filled, cost, resting };
}

function cancel({ state, signer }: Context, { market, side, price, id }: Order) {
  const book = bookOf(state, market, side);
  const found = book.find((order) => order.owner === signer && order.price === price && order.id === id);
  if (!found) return { size: 0, gone: true };
  state.set(bookKey(market, side), book.toSpliced(book.indexOf(found), 1));
  state.add(balance(signer), margin(found, found.size));
  return { size: found.size, gone: false };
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
      rest(state, { market, side, price, size: LARGEST_SIZE, owner: operator });
    }
  }
}

/** Brings an answer to the query positions into the model's form. */
export function withEquity(answer: unknown): unknown {
  const { balance, positions } = answer as {
    balance: number;
    positions: { market: number; size: number; equity: number }[];
  };
  return {
    worth: balance + sum(positions.map(({ equity }) => equity)),
    positions: positions.map(({ market, size }) => ({ market, size })),
  };
}

export const exchange: Application = {
  calls: {
    ...bank.calls,
    order,
    cancel,
    set_mark({ state, signer }) {
      if (signer !== state.get("operator", "")) throw new Refusal("not_oracle");
      throw new Error("the model's mark prices do not move");
    },
  },
  queries: {
    ...bank.queries,
    book: (state, { market, levels }: { market: number; levels: number }) => ({
      mark: firstMark(market),
      bids: levelsOf(bookOf(state, market, "buy"), levels),
      asks: levelsOf(bookOf(state, market, "sell"), levels),
    }),
    positions: (state, { account }: { account: string }) => ({
      worth: state.get(balance(account), 0),
      positions: range(MARKETS)
        .map((market) => ({ market, size: state.get<number>(`position ${account} ${market}`, 0) }))
        .filter(({ size }) => size !== 0),
    }),
  },
};
