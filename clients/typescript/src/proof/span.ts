import type { PastOutcome, Span } from "../answers.js";
import { decode, Reader } from "../codec.js";
import { must } from "../errors.js";
import * as wire from "../wire.js";
import { type Cursor, originOf, showCursor } from "./cursor.js";
import type { Judge } from "./judge.js";
import { showPastOutcome } from "./show.js";

/** Bounds what a chain whose executors all lie can make a follower hold. */
const maxSlotBytes = 1 << 30;

/** A verified span as it was signed. It may begin and end inside a very large slot. */
export interface Piece {
  chain: string;
  from: number;
  /** If the piece completes no slot, this is from - 1. */
  until: number;
  /** It leaves out so many first pages of the slot from. */
  fromPage: number;
  /** It adds so many first pages of the slot after until. */
  nextPage: number;
  bytes: number;
  /** That of a cursor after it. */
  origin: string;
  outcomes: Omit<PastOutcome, "index">[];
}

export async function verifySpan(judge: Judge, chain: number, encoded: Uint8Array, data: Uint8Array): Promise<Piece> {
  const signed = decode(wire.signed(wire.span), encoded);
  const got = signed.statement;
  must(got.chain === chain, "the span is of another chain");
  must(got.outcomes === wire.spanDigest(data), "the outcomes are not those of the span");
  await judge.check(wire.span, signed, got.until);
  const outcomes = [];
  for (const input = new Reader(data); input.left > 0;) {
    const page = wire.slotOutcomes.read(input);
    for (const [i, outcome] of page.outcomes.entries()) {
      outcomes.push(showPastOutcome(judge.network, outcome, chain, page, page.calls[i]));
    }
  }
  return { ...got, chain: judge.network.chain(chain).name, bytes: data.length, origin: originOf(judge.tip), outcomes };
}

/** A follower's position in a chain's history. It joins pieces into spans of whole slots, with none left out. */
export class Joiner {
  /** Where the next piece begins. Its index counts pages. */
  next: Cursor;
  #gathered: Span | undefined;
  #bytes = 0;

  constructor(
    /** The end of the last whole span. */
    public told: Cursor,
  ) {
    this.next = told;
  }

  /** Moves past a piece, or throws and stays. It gives nothing while a slot is incomplete, since callers resume by slot. */
  take(piece: Piece): Span | undefined {
    const { chain, from, until, fromPage, nextPage } = piece;
    const advances = until >= from || (until + 1 === from && nextPage > fromPage);
    const { slot, index: page } = this.next;
    // It may begin with earlier slots, since one signed span serves all followers.
    must(
      from === slot ? fromPage === page && advances : page === 0 && from < slot && slot <= until,
      "the span does not start where the last one ended",
    );
    must(this.#bytes + piece.bytes <= maxSlotBytes, "one slot has over 1 GiB of outcomes");
    this.next = { slot: until + 1, index: nextPage, origin: piece.origin };
    if (nextPage === 0) this.told = this.next;
    const span = this.#gathered ?? { chain, from: slot, until, outcomes: [], next: "" };
    [span.until, span.next] = [until, showCursor(this.next)];
    for (const outcome of piece.outcomes) {
      if (outcome.slot < slot) continue;
      const last = span.outcomes.at(-1);
      span.outcomes.push({ ...outcome, index: last?.slot === outcome.slot ? last.index + 1 : 0 });
    }
    [this.#gathered, this.#bytes] = nextPage > 0 ? [span, this.#bytes + piece.bytes] : [undefined, 0];
    return nextPage > 0 ? undefined : span;
  }
}
