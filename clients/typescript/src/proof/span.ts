import type { PastOutcome, Span } from "../answers.js";
import type { Arrival, Watch } from "../carrier.js";
import { decode, fromUtf8, Reader, toUtf8 } from "../codec.js";
import { merkleClimbAll } from "../crypto.js";
import { must } from "../errors.js";
import type { WatchOptions } from "../options.js";
import * as wire from "../wire.js";
import { type Cursor, type Origin, originOn, showCursor } from "./cursor.js";
import type { Judge } from "./judge.js";
import { accountOrZeros } from "./listing.js";
import { type Names, showPastOutcome } from "./show.js";

/** Bounds what a chain whose executors all lie can make a follower hold. */
const maxSlotBytes = 1 << 30;
/** Pieces are joined up to joinedBytes, and each counts pieceBytes beside its data. */
const [joinedBytes, pieceBytes] = [256 << 10, 1 << 10];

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
  origin: Origin;
  outcomes: PastOutcome[];
}

/** Returns a span's statement, once a quorum of the chain's executors has signed it. */
async function verifyStatement(judge: Judge, chain: number, encoded: Uint8Array) {
  const signed = decode(wire.signed(wire.span), encoded);
  must(signed.statement.chain === chain, "the span is of another chain");
  await judge.check(wire.span, signed, signed.statement.until);
  return signed.statement;
}

/** With an account, it keeps only that one's outcomes. */
export async function verifySpan(
  judge: Judge,
  chain: number,
  encoded: Uint8Array,
  data: Uint8Array,
  account = wire.zeroHash,
): Promise<Piece> {
  const got = await verifyStatement(judge, chain, encoded);
  must(got.outcomes === wire.spanDigest(data), "the outcomes are not those of the span");
  const outcomes = spanOutcomes(judge.network, got, data, account);
  return {
    ...got,
    chain: judge.network.chain(chain).name,
    bytes: data.length,
    origin: originOn(judge, chain),
    outcomes,
  };
}

export function spanOutcomes(
  names: Names,
  got: { chain: number; from: number; first: number },
  data: Uint8Array,
  account = wire.zeroHash,
): PastOutcome[] {
  const outcomes = [];
  let [slot, index] = [got.from, got.first];
  for (const input = new Reader(data); input.left > 0;) {
    const page = wire.slotOutcomes.read(input);
    if (page.slot !== slot) [slot, index] = [page.slot, 0];
    for (const [i, outcome] of page.outcomes.entries()) {
      if (keeps({ account, events: [] }, page.calls[i]?.signer ?? wire.zeroHash, outcome)) {
        outcomes.push({ ...showPastOutcome(names, outcome, got.chain, page, page.calls[i]), index });
      }
      index++;
    }
  }
  return outcomes;
}

/** Throws if the options are malformed. */
export function filterOf({ account, events = [] }: WatchOptions): wire.Filter {
  must(
    Array.isArray(events) && events.length <= wire.maxFilterEvents,
    `events is a list of at most ${wire.maxFilterEvents} names`,
  );
  must(
    events.every((name) => typeof name === "string" && name !== "" && toUtf8(name).length <= 64),
    "the name of an event has 1 to 64 bytes",
  );
  return { account: accountOrZeros(account), events: [...events] };
}

export const keepsAll = ({ account, events }: wire.Filter): boolean => account === wire.zeroHash && events.length === 0;

function keeps({ account, events: names }: wire.Filter, signer: string, { events }: wire.Outcome): boolean {
  const isOwn =
    account === wire.zeroHash ||
    signer === account ||
    events.some(({ data }) => fromUtf8(data).includes(`"${account}"`));
  return isOwn && (names.length === 0 || events.some(({ name }) => names.includes(fromUtf8(name))));
}

/** Is verifySpan for a follower with a filter. That it keeps no other outcomes since the cursor is the gateway's word. */
export async function verifyMatches(judge: Judge, { chain, from, filter }: Watch, arrival: Arrival): Promise<Piece> {
  const { until, nextPage, signedSpan, data } = arrival;
  must(until <= judge.slot, "it speaks of a slot that is not final");
  const piece = {
    chain: judge.network.chain(chain).name,
    from: from.slot,
    fromPage: from.index,
    until,
    nextPage,
    bytes: data.length,
    origin: originOn(judge, chain),
  };
  if (signedSpan.length + data.length === 0) return { ...piece, outcomes: [] };
  const got = await verifyStatement(judge, chain, signedSpan);
  must(got.until === until && got.nextPage === nextPage, "the span is of other slots");
  const { outcomes, proof } = decode(wire.matches, data);
  const leaves = outcomes.map(({ leaf, listed }) => ({ index: leaf, hash: wire.listed.digest(listed) }));
  must(merkleClimbAll(leaves, got.count, proof) === got.tree, "the outcomes are not those of the span");
  const show = ({ listed }: (typeof outcomes)[number]) => {
    must(keeps(filter, listed.signer, listed.outcome), "an outcome is not one that was asked for");
    return { ...showPastOutcome(judge.network, listed.outcome, chain, listed, listed), index: listed.index };
  };
  return { ...piece, outcomes: outcomes.map(show) };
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

  /**
   * Moves past a piece, or throws and stays. It gives nothing while a slot is incomplete, since callers resume by slot. Nor does
   * it if the next piece has come already, so that a slow loop gets them as one.
   */
  take(piece: Piece, hasNext = false): Span | undefined {
    const { chain, from, until, fromPage, nextPage } = piece;
    const advances = until >= from || (until + 1 === from && nextPage > fromPage);
    const { slot, index: page } = this.next;
    // It may begin with earlier slots, since one signed span serves all followers.
    must(
      from === slot ? fromPage === page && advances : page === 0 && from < slot && slot <= until,
      "the span does not start where the last one ended",
    );
    must(this.#bytes + piece.bytes <= maxSlotBytes, "one slot has over 1 GiB of outcomes");
    this.next = { slot: until + 1, index: nextPage, ...piece.origin };
    const span = this.#gathered ?? { chain, from: slot, until, outcomes: [], next: "" };
    [span.until, span.next] = [until, showCursor(this.next)];
    const last = span.outcomes.at(-1);
    const first = last?.slot === slot ? last.index + 1 : 0;
    for (const outcome of piece.outcomes) {
      if (outcome.slot > slot || (outcome.slot === slot && outcome.index >= first)) span.outcomes.push(outcome);
    }
    this.#bytes += piece.bytes + pieceBytes;
    if (nextPage > 0 || (hasNext && this.#bytes < joinedBytes)) {
      this.#gathered = span;
      return undefined;
    }
    [this.#gathered, this.#bytes, this.told] = [undefined, 0, this.next];
    return span;
  }

  /** Makes the span that take has just given the start of the next. */
  putBack(span: Span, start: Cursor): void {
    [this.#gathered, this.told] = [span, start];
  }
}
