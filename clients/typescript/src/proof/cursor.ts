// A cursor is a position in a chain's history, together with the log in which it was reached. A slot's number alone does not say
// that, since a recovery that loses slots uses their numbers again.

import { HarborlineError, must } from "../errors.js";
import type { Takeback } from "../losses.js";
import type { Network } from "../network.js";
import type { Judge, Tip } from "./judge.js";

export interface Cursor {
  slot: number;
  /** How many of that slot's outcomes come before it. */
  index: number;
  /**
   * "-ERA-SEEN-BLOCK", which names an era and one of its log's blocks. A bare cursor has none, and is of the first era.
   * Then "-FROM-THROUGH" spans the chain's takebacks, if it had any. No registry tells of one that a recovery has lost.
   */
  origin: string;
  /** There were no takebacks, if it names none. No cursor that was stored under version 4 of the rules says that. */
  isWhole?: boolean;
}

const short = (hash: string) => hash.slice(0, 16);

/** The empty text gives slot zero. */
export function parseCursor(text: string): Cursor {
  const [whole, slot = "0", index = "", origin = ""] =
    /^([1-9]\d{0,14})(?:\.(\d{1,9}))?(-(?!0{16})[\da-f]{16}-(?:0|[1-9]\d{0,14})-[\da-f]{16}(?:(?:-[1-9]\d{0,14}){2})?)?$/.exec(
      text,
    ) ?? [""];
  must(whole === text, "a cursor is one that the client has given, or a slot from 1 on");
  const cursor = { slot: Number(slot), index: Number(index), origin };
  return namesNoTakeback(cursor) && index.startsWith("0") ? { ...cursor, isWhole: true } : cursor;
}

const namesNoTakeback = (cursor: Cursor) => asOf(cursor) > 0 && cursor.origin.split("-").length === 4;

/** To say that there was no takeback, the index begins with a zero, which release 0.4.0 never wrote. */
export function showCursor(cursor: Cursor): string {
  const index = `${namesNoTakeback(cursor) && cursor.isWhole ? "0" : ""}${cursor.index || ""}`;
  return `${cursor.slot}${index && `.${index}`}${cursor.origin}`;
}

/** The origin of all that follows from a final block, or of an era alone. */
export const originOf = ({ era, slot = 0, block = "0".repeat(16) }: Partial<Tip> & { era: string }): string =>
  `-${short(era)}-${slot}-${short(block)}`;

const spanning = (taken: readonly Takeback[]): string =>
  taken.length > 0 ? `-${Math.min(...taken.map((t) => t.from))}-${Math.max(...taken.map((t) => t.through))}` : "";

export type Origin = Pick<Cursor, "origin" | "isWhole">;

/** The origin of what follows from a chain's answer that a judge has passed. */
export function originOn({ network, tip }: Judge, chain: number): Origin {
  must(network.era === tip.era, "the proof is of another era"); // the registry may have lost a takeback since
  return { origin: originOf(tip) + spanning(network.takebacks(chain)), isWhole: true };
}

const sinceCursor = (network: Network, { origin }: Cursor) => network.since(origin.slice(1, 17) || network.id);

/** Returns the error for a cursor that lies past slots which a recovery may have lost. It goes by verified eras alone. */
export function rollbackOf(network: Network, cursor: Cursor): HarborlineError | undefined {
  const { kept = 0, lost = false } = sinceCursor(network, cursor) ?? {};
  if (!lost || cursor.slot + Math.sign(cursor.index) <= kept + 1) return undefined;
  const at = (slot: number) => showCursor({ slot, index: 0, origin: originOf({ era: network.era }) });
  const hint = `; if you mean slot ${cursor.slot} of the log as it is now, use the cursor ${at(cursor.slot)}`;
  return rolledBack(lostAfter(kept), kept, at(kept + 1), cursor.origin ? "" : hint);
}

const lostAfter = (kept: number) =>
  `the network was recovered, and the slots after ${kept} are not those that it had before`;

function rolledBack(what: string, kept: number, cursor: string, hint = ""): HarborlineError {
  const message = `${what}: undo all that came from them, and go on from the cursor ${cursor}${hint}`;
  return new HarborlineError("rolled_back", message, { rollback: { kept, cursor } });
}

/** The newest slot that was known when the outcomes before a cursor were got, or zero. A rollback's cursor has it as BLOCK. */
function asOf({ origin }: Cursor): number {
  const [, , seen = "0", block = "0"] = origin.split("-");
  return Number(seen) || parseInt(block, 16);
}

/**
 * Is rollbackOf that also heeds the takebacks that a chain has gained or lost since the cursor was made. One that does not say
 * when that was has nothing before it to undo. The rollback's cursor says it too, since more may change before it is used.
 */
export function rollbackOn(network: Network, chain: number, cursor: Cursor): HarborlineError | undefined {
  const [lost, since] = [rollbackOf(network, cursor), sinceCursor(network, cursor)];
  if (!since || asOf(cursor) === 0) return lost;
  const [seen, shared] = [Math.min(asOf(cursor), since.kept), lost?.rollback?.kept ?? Infinity];
  const taken = network.takebacks(chain);
  const [first = 0, last = 0] = cursor.origin.split("-").slice(4).map(Number);
  const mayHaveLostOne = since.lost && asOf(cursor) > since.kept && namesNoTakeback(cursor) && !cursor.isWhole;
  const passed = taken
    .concat(mayHaveLostOne ? [{ from: 1, through: asOf(cursor) }] : [])
    .concat(last > since.kept ? [{ from: first, through: last }] : [])
    .filter(({ from, through }) => seen < through && cursor.slot + Math.sign(cursor.index) > from);
  const kept = Math.min(shared, ...passed.map(({ from }) => from - 1));
  if (kept === Infinity) return undefined;
  const ending = spanning(taken.filter(({ from }) => from <= kept));
  const origin = originOf({ era: network.era, block: seen.toString(16).padStart(16, "0") }) + ending;
  let what = kept < shared ? `the chain has taken back the results of the slots after ${kept}` : lostAfter(kept);
  if (mayHaveLostOne)
    what = `the network was recovered, and a cursor of release 0.4.0 cannot tell whether that has changed the results of the slots after ${kept}`;
  const isWhole = cursor.isWhole === true || (first > 0 && !ending);
  return rolledBack(what, kept, showCursor({ slot: kept + 1, index: 0, origin, isWhole }));
}

/** Throws unless an answer of the network's present era can follow from a cursor. */
export function checkFollows(network: Network, chain: number, cursor: Cursor): void {
  must(sinceCursor(network, cursor) && !rollbackOn(network, chain, cursor), "it is of another era than the cursor");
}
