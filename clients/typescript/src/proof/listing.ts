import type { Page, PastOutcome } from "../answers.js";
import { decode, Reader } from "../codec.js";
import { must } from "../errors.js";
import type { HistoryOptions } from "../options.js";
import * as wire from "../wire.js";
import { checkFollows, type Cursor, originOn, parseCursor, showCursor } from "./cursor.js";
import type { Judge } from "./judge.js";
import { type Names, showPastOutcome } from "./show.js";

const maxListed = 100;

/** What a client asked, and so what a listing is held to. */
export interface WantedListing {
  chain: number;
  account: string;
  oldestFirst: boolean;
  cursor: Cursor;
  limit: number;
  /** The newest slot that the client knew to be final when it asked. */
  atLeast: number;
}

/** Reports whether the cursor must be of the present log. Going backwards from a slot skips nothing. */
export const resumes = ({ oldestFirst, cursor }: WantedListing): boolean => oldestFirst || cursor.origin !== "";

/** Zeros stand for all accounts, so they cannot be given. */
export function accountOrZeros(account: string | undefined): string {
  must(account === undefined || /^(?!0+$)[\da-f]{64}$/i.test(account), "an account is 64 hex digits, not all zeros");
  return account?.toLowerCase() ?? wire.zeroHash;
}

/** Throws if the options are malformed. */
export function wantListing(chain: number, options: HistoryOptions, atLeast: number): WantedListing {
  const { account, oldestFirst = false, cursor = "", limit = 20 } = options;
  must(Number.isInteger(limit) && limit >= 1 && limit <= maxListed, `a page has 1 to ${maxListed} outcomes`);
  return {
    chain,
    account: accountOrZeros(account),
    oldestFirst,
    cursor: parseCursor(cursor),
    limit,
    atLeast,
  };
}

/**
 * The final header must be that of the listing's newest slot, and recent, so that a gateway cannot hide the latest
 * outcomes behind an old listing.
 */
export async function verifyListing(
  judge: Judge,
  want: WantedListing,
  { signedListing, data, finalHeader }: { signedListing: Uint8Array; data: Uint8Array; finalHeader: Uint8Array },
): Promise<Page> {
  const signed = decode(wire.signed(wire.listing), signedListing);
  const { header, finality } = decode(wire.finalHeader, finalHeader);
  const got = signed.statement;
  const question = (of: WantedListing | typeof got) =>
    [of.chain, of.account, of.oldestFirst, of.cursor.slot, of.cursor.index, of.limit].join();
  must(question(got) === question(want), "the page answers another question");
  must(got.newest >= want.atLeast && got.newest === header.slot, "the page is stale");
  must(got.outcomes === wire.listingDigest(data), "the outcomes are not those of the page");
  if (got.newest < judge.slot) {
    // The judge has not gone by this header.
    judge.checkRecent(header.time);
    await judge.network.checkFinal(header, finality);
  }
  await judge.check(wire.listing, signed, got.newest);
  if (resumes(want)) checkFollows(judge.network, want.chain, want.cursor);
  const outcomes = listedOutcomes(judge.network, got.chain, data);
  return {
    outcomes,
    next: showCursor({ ...got.next, ...originOn(judge, got.chain) }),
    more: got.more,
    slot: got.newest,
  };
}

export function listedOutcomes(names: Names, chain: number, data: Uint8Array): PastOutcome[] {
  const outcomes = [];
  for (const input = new Reader(data); input.left > 0;) {
    const listed = wire.listed.read(input);
    outcomes.push({
      ...showPastOutcome(names, listed.outcome, chain, listed, listed),
      index: listed.index,
    });
  }
  return outcomes;
}
