// Asks ahead for the pages of a long reading of the log, or each would cost it a round trip.

import type { Network } from "./network.js";
import type { Log } from "./proof/inquest.js";
import { covers, type Page } from "./proof/page.js";

const shortReading = 8;
const pagesAtOnce = 8;

/** Wraps the source of one reading, which goes from the newest page back, a chain at a time. */
export function readingAhead(network: Network, source: Log["page"]): Log["page"] {
  let reading = { chain: 0, read: 0, asked: [] as { slot: number; page: Promise<Page | undefined> }[] };
  return async (chain, slot) => {
    if (reading.chain !== chain) reading = { chain, read: 0, asked: [] };
    const { asked } = reading;
    let page: Page | undefined;
    while (!page && (asked[0]?.slot ?? 0) >= slot) {
      const got = await asked.shift()?.page;
      if (got && covers(got, chain, slot)) page = got;
    }
    page ??= await source(chain, slot);
    if (++reading.read <= shortReading) return page;

    // Earlier pages are guessed to span as many slots as this one. Round numbers are asked for, which all readings share.
    const stride = 2 ** Math.floor(Math.log2(page.until - page.after));
    for (let next = Math.min(page.after, asked.at(-1)?.slot ?? Infinity); asked.length < pagesAtOnce;) {
      next = Math.floor((next - 1) / stride) * stride;
      if (next <= 0 || network.chainCountAt(next) < chain) break;
      asked.push({ slot: next, page: source(chain, next).catch(() => undefined) });
    }
    return page;
  };
}
