// From "cards" in docs/reference/applications.md. No run lasts until a round's deadline, so `settle` is left out.
import { must, range, sha256 } from "../util.js";
import { balance, bank } from "./bank.js";
import { type Application, type Context, Refusal, type State } from "./state.js";

const STAKE = 10;
const BOND = 240;
export const TURN_COST = STAKE + BOND;
const TURNS_PER_ROUND = 6;
const ZERO = "00".repeat(32);

/** The SHA-256 of two values, all in hex. */
export const hash = (first: string, second: string): string =>
  sha256(Buffer.from(first + second, "hex")).toString("hex");

interface Card {
  edition: string;
  number: number;
}
interface Turn {
  player: string;
  commitment: string;
  secret?: string;
}
interface Round {
  turns: Turn[];
  seed: string;
}
interface RoundId {
  table: number;
  round: number;
}
interface Move {
  table: number;
  commitment: string;
  buy_in?: number;
  turn?: number;
  reveal?: string;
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

function buyIn({ state, signer, events }: Context, { table, amount }: Chips): void {
  state.take(balance(signer), amount);
  state.add(`pot ${table}`, amount);
  state.add(seat(table, signer), amount);
  if (amount > 0) events.push({ name: "buy_in", data: { table, amount } });
}

const roundKey = ({ table, round }: RoundId) => `round ${table} ${round}`;
const roundOf = (state: State, id: RoundId) => state.get<Round | undefined>(roundKey(id), undefined);
const turnsOf = (state: State, table: number) => state.get<number>(`turns ${table}`, 0);
const openRound = (state: State, table: number) => Math.floor(turnsOf(state, table) / TURNS_PER_ROUND) + 1;

function payOut(state: State, table: number, to: string, amount: number): void {
  state.take(`pot ${table}`, amount);
  state.add(balance(to), amount);
}

function deal({ turns, seed }: Round): number[] {
  const last = turns.reduce((sofar, { secret }) => hash(sofar, must(secret)), seed);
  const deck = range(52).map((i) => i + 1);
  return turns.flatMap((_, i) => deck.splice(Buffer.from(last, "hex").readUInt32BE(4 * i) % deck.length, 1));
}

/** Returns the refusal, if the secret opens no turn. */
function open({ state, events }: Context, id: RoundId, secret: string): string | undefined {
  const round = roundOf(state, id);
  if (!round) return "no_such_round";
  if (round.turns.length < TURNS_PER_ROUND) return "round_not_full";
  const opened = round.turns.filter((turn) => !turn.secret && turn.commitment === hash(turn.player, secret));
  if (opened.length === 0) return "wrong_secret";
  for (const { player } of opened) {
    payOut(state, id.table, player, BOND);
    events.push({ name: "bond", data: { to: player, amount: BOND } });
  }
  const turns = round.turns.map((turn) => (opened.includes(turn) ? { ...turn, secret } : turn));
  state.set(roundKey(id), { ...round, turns });
  if (turns.some((turn) => !turn.secret)) return undefined;

  state.set(roundKey(id), undefined);
  const draws = deal({ ...round, turns });
  const prize = { to: must(turns[draws.indexOf(Math.max(...draws))]).player, amount: STAKE * TURNS_PER_ROUND };
  payOut(state, id.table, prize.to, prize.amount);
  events.push({ name: "deal", data: { ...id, draws } }, { name: "payout", data: prize });
  return undefined;
}

function move(context: Context, { table, commitment, buy_in = 0, turn: only, reveal }: Move) {
  const { state, signer } = context;
  const [turn, id] = [turnsOf(state, table) + 1, { table, round: openRound(state, table) }];
  buyIn(context, { table, amount: buy_in });
  state.take(seat(table, signer), TURN_COST, "no_chips");
  if (only !== undefined && only !== turn) throw new Refusal("wrong_turn");
  state.set(`turns ${table}`, turn);

  const seed = hash(state.get(`seed ${table}`, ZERO), commitment);
  const turns = [...(roundOf(state, id)?.turns ?? []), { player: signer, commitment }];
  state.set(`seed ${table}`, seed);
  state.set(roundKey(id), { turns, seed });
  if (turns.length === TURNS_PER_ROUND) context.events.push({ name: "round_full", data: id });
  if (reveal) for (const round of [id.round - 1, id.round]) open(context, { table, round }, reveal);
  return { turn, round: id.round };
}

export const cards: Application = {
  calls: {
    ...bank.calls,
    sell(context, { card, buyer }: { card: Card; buyer: string }) {
      requireOwner(context, card);
      context.state.set(cardKey(card), { owner: buyer, price: 0 });
      context.events.push({ name: "handover", data: { card, to: buyer } });
    },
    offer(context, { card, price }: { card: Card; price: number }) {
      requireOwner(context, card);
      context.state.set(cardKey(card), { owner: context.signer, price });
    },
    buy({ state, signer, events }, { card, price }: { card: Card; price: number }) {
      const title = titleOf(state, card);
      if (title.price === 0 || title.price !== price) throw new Refusal("not_offered");
      state.take(balance(signer), price);
      state.add(balance(title.owner), price);
      state.set(cardKey(card), { owner: signer, price: 0 });
      events.push(
        { name: "handover", data: { card, to: signer } },
        { name: "transfer", data: { to: title.owner, amount: price } },
      );
    },
    buy_in: buyIn,
    cash_out({ state, signer, events }, { table, amount }: Chips) {
      state.take(seat(table, signer), amount, "no_chips");
      payOut(state, table, signer, amount);
      events.push({ name: "cash_out", data: { table, amount } });
    },
    move,
    reveal(context, { secret, ...id }: RoundId & { secret: string }) {
      const refusal = open(context, id, secret);
      if (refusal) throw new Refusal(refusal);
    },
  },
  queries: {
    ...bank.queries,
    card: titleOf,
    table: (state, { table }: { table: number }) => ({
      turns: turnsOf(state, table),
      pot: state.get(`pot ${table}`, 0),
      round: openRound(state, table),
    }),
    seat: (state, { table, player }: { table: number; player: string }) => ({
      chips: state.get(seat(table, player), 0),
    }),
  },
};
