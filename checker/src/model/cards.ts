// From "cards" in docs/applications.md.
import { balance, bank } from "./bank.js";
import { type Application, type Context, Refusal, type State } from "./state.js";

const STAKE = 10;
const TURNS_PER_ROUND = 6;

interface Card {
  edition: string;
  number: number;
}
interface Round {
  leader?: string;
  best?: number;
}
interface Chips {
  table: number;
  amount: number;
}

const cardKey = ({ edition, number }: Card) => `card ${edition} ${number}`;
const titleOf = (state: State, card: Card) => state.get(cardKey(card), { owner: card.edition, price: 0 });
const seat = (table: number, player: string) => `seat ${table} ${player}`;

function requireOwner({ state, signer }: Context, card: Card): void {
  if (titleOf(state, card).owner !== signer) throw new Refusal("not_owner");
}

function buyIn({ state, signer }: Context, { table, amount }: Chips): void {
  state.take(balance(signer), amount);
  state.add(`pot ${table}`, amount);
  state.add(seat(table, signer), amount);
}

function move(context: Context, { table, buy_in = 0, turn: only }: { table: number; buy_in?: number; turn?: number }) {
  const { state, signer } = context;
  const turn = state.get<number>(`turns ${table}`, 0) + 1;
  buyIn(context, { table, amount: buy_in });
  state.take(seat(table, signer), STAKE, "no_chips");
  if (only !== undefined && only !== turn) throw new Refusal("wrong_turn");
  state.set(`turns ${table}`, turn);

  const claimed = (context.claimed as { draw?: number } | undefined)?.draw ?? 1;
  const draw = Math.min(Math.max(claimed, 1), 52);
  let round = state.get<Round>(`round ${table}`, {});
  if (draw > (round.best ?? 0)) round = { leader: signer, best: draw };
  if (turn % TURNS_PER_ROUND === 0) {
    const payout = { to: round.leader ?? signer, amount: STAKE * TURNS_PER_ROUND };
    state.take(`pot ${table}`, payout.amount);
    state.add(balance(payout.to), payout.amount);
    context.events.push({ name: "payout", data: payout });
    round = {};
  }
  state.set(`round ${table}`, round);
  return { turn, draw };
}

export const cards: Application = {
  calls: {
    ...bank.calls,
    sell(context, { card, buyer }: { card: Card; buyer: string }) {
      requireOwner(context, card);
      context.state.set(cardKey(card), { owner: buyer, price: 0 });
    },
    offer(context, { card, price }: { card: Card; price: number }) {
      requireOwner(context, card);
      context.state.set(cardKey(card), { owner: context.signer, price });
    },
    buy({ state, signer }, { card, price }: { card: Card; price: number }) {
      const title = titleOf(state, card);
      if (title.price === 0 || title.price !== price) throw new Refusal("not_offered");
      state.take(balance(signer), price);
      state.add(balance(title.owner), price);
      state.set(cardKey(card), { owner: signer, price: 0 });
    },
    buy_in: buyIn,
    cash_out({ state, signer }, { table, amount }: Chips) {
      state.take(seat(table, signer), amount, "no_chips");
      state.take(`pot ${table}`, amount);
      state.add(balance(signer), amount);
    },
    move,
  },
  queries: {
    ...bank.queries,
    card: titleOf,
    table: (state, { table }: { table: number }) => ({
      turns: state.get(`turns ${table}`, 0),
      pot: state.get(`pot ${table}`, 0),
      ...state.get<Round>(`round ${table}`, {}),
    }),
    seat: (state, { table, player }: { table: number; player: string }) => ({
      chips: state.get(seat(table, player), 0),
    }),
  },
};
