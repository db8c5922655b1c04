// A cursor is a position in a chain's history, together with the log in which it was reached. A slot's number alone does not say
// that, since a recovery that loses slots uses their numbers again.

import { HarborlineError, must } from "../errors.js";
import type { Network } from "../network.js";
import type { Tip } from "./judge.js";

export interface Cursor {
  slot: number;
  /** How many of that slot's outcomes come before it. */
  index: number;
  /** "-ERA-SEEN-BLOCK", which names an era and one of its log's blocks. A bare cursor has none, and is of the first era. */
  origin: string;
}

const short = (hash: string) => hash.slice(0, 16);

/** The empty text gives slot zero. */
export function parseCursor(text: string): Cursor {
  const [whole, slot = "0", index = "0", origin = ""] =
    /^([1-9]\d{0,14})(?:\.(\d{1,9}))?(-(?!0{16})[\da-f]{16}-(?:0|[1-9]\d{0,14})-[\da-f]{16})?$/.exec(text) ?? [""];
  must(whole === text, "a cursor is one that the client has given, or a slot from 1 on");
  return { slot: Number(slot), index: Number(index), origin };
}

export const showCursor = ({ slot, index, origin }: Cursor): string => `${slot}${index ? `.${index}` : ""}${origin}`;

/** The origin of all that follows from a final block, or of an era alone. */
export const originOf = ({ era, slot = 0, block = "0".repeat(16) }: Partial<Tip> & { era: string }): string =>
  `-${short(era)}-${slot}-${short(block)}`;

const sinceCursor = (network: Network, { origin }: Cursor) => network.since(origin.slice(1, 17) || network.id);

/** Returns the error for a cursor that lies past slots which a recovery may have lost. It goes by verified eras alone. */
export function rollbackOf(network: Network, cursor: Cursor): HarborlineError | undefined {
  const { kept = 0, lost = false } = sinceCursor(network, cursor) ?? {};
  if (!lost || cursor.slot + Math.sign(cursor.index) <= kept + 1) return undefined;
  const at = (slot: number) => showCursor({ slot, index: 0, origin: originOf({ era: network.era }) });
  const message =
    `the network was recovered, and the slots after ${kept} are not those that it had before: ` +
    `undo all that came from them, and go on from the cursor ${at(kept + 1)}` +
    (cursor.origin
      ? ""
      : `; if you mean slot ${cursor.slot} of the log as it is now, use the cursor ${at(cursor.slot)}`);
  return new HarborlineError("rolled_back", message, { rollback: { kept, cursor: at(kept + 1) } });
}

/**
 * Is rollbackOf that also heeds what a chain has taken back since the cursor was made. One that names no block has nothing before
 * it to undo.
 */
export function rollbackOn(network: Network, chain: number, cursor: Cursor): HarborlineError | undefined {
  let back = rollbackOf(network, cursor);
  const [since, seen] = [sinceCursor(network, cursor), Number(cursor.origin.split("-")[2] ?? 0)];
  if (!since || seen === 0) return back;
  for (const { from, through } of network.takebacks(chain)) {
    const isPast = Math.min(seen, since.kept) < through && cursor.slot + Math.sign(cursor.index) > from;
    if (!isPast || from > (back?.rollback?.kept ?? Infinity)) continue;
    const rollback = {
      kept: from - 1,
      cursor: showCursor({ slot: from, index: 0, origin: originOf({ era: network.era }) }),
    };
    const message =
      `the chain has taken back the results of the slots after ${rollback.kept}: ` +
      `undo all that came from them, and go on from the cursor ${rollback.cursor}`;
    back = new HarborlineError("rolled_back", message, { rollback });
  }
  return back;
}

/** Throws unless an answer of the network's present era can follow from a cursor. */
export function checkFollows(network: Network, chain: number, cursor: Cursor): void {
  must(sinceCursor(network, cursor) && !rollbackOn(network, chain, cursor), "it is of another era than the cursor");
}
