// Reads the log from any gateway, verified. All the bundles that one outage catches need the same parts, and share them.

import type { Place } from "./answers.js";
import type { Attempt, Caller } from "./caller.js";
import { fromAttempt, HarborlineError } from "./errors.js";
import type { Log } from "./proof/inquest.js";
import { covers, type Page, verifyPage } from "./proof/page.js";
import { type Sections, verifySections } from "./proof/saved.js";

const readsAtOnce = 8;
/** They hold several deadlines of a few chains. */
const keptPages = 48;
const keptSections = 16_384;
const keptSectionBytes = 32 << 20;

/** Asks one gateway for the sections of these chains at a place, or for all if there are none. */
export async function fetchSections(
  caller: Caller,
  attempt: Attempt,
  place: Place,
  chains: string[],
): Promise<Sections> {
  const request = { place: { slot: BigInt(place.slot), batch: place.batch }, chains };
  const reply = await attempt.gateway.rpc.fetch(request, { signal: attempt.signal });
  return caller.verified(attempt, () => verifySections(caller.network, place, chains, reply));
}

export class LogReader implements Log {
  /** The one that was used least lately comes first. */
  readonly #pages = new Set<Page>();
  readonly #sections = new Map<string, Sections>();
  #sectionBytes = 0;
  readonly #reading = new Map<string, Promise<unknown>>();
  /** Each read waits for the last of one of these queues, since that may bring what it needs. */
  readonly #queues = Array.from({ length: readsAtOnce }, (): Promise<unknown> => Promise.resolve());

  constructor(private readonly caller: Caller) {}

  page(chain: number, slot: number): Promise<Page> {
    const { network } = this.caller;
    const keep = (page: Page) => {
      this.#pages.delete(page);
      this.#pages.add(page);
      for (const old of [...this.#pages].slice(0, -keptPages)) this.#pages.delete(old);
      return page;
    };
    const find = () => {
      const page = [...this.#pages].findLast((kept) => covers(kept, chain, slot));
      return page && keep(page);
    };
    return this.#once(`page ${chain} ${slot}`, chain, find, async (attempt) => {
      const request = { chain: network.chain(chain).name, slot: BigInt(slot) };
      const { provenSlices } = await attempt.gateway.rpc.slices(request, { signal: attempt.signal });
      return keep(await this.caller.verified(attempt, () => verifyPage(network, chain, slot, provenSlices)));
    });
  }

  section(chain: number, place: Place): Promise<Sections> {
    const key = `section ${chain} ${place.slot} ${place.batch}`;
    const find = () => this.#sections.get(key);
    return this.#once(key, chain, find, async (attempt) => {
      const sections = await fetchSections(this.caller, attempt, place, [this.caller.network.chain(chain).name]);
      if (this.#sections.size >= keptSections || this.#sectionBytes > keptSectionBytes) {
        this.#sections.clear();
        this.#sectionBytes = 0;
      }
      this.#sections.set(key, sections);
      this.#sectionBytes += sections.byChain.get(chain)?.length ?? 0;
      return sections;
    });
  }

  /** Returns what find has, or else asks the gateways, once for all who want the same. */
  async #once<T>(
    key: string,
    chain: number,
    find: () => T | undefined,
    ask: (attempt: Attempt) => Promise<T>,
  ): Promise<T> {
    const had = find() ?? (this.#reading.get(key) as Promise<T> | undefined);
    if (had) return had;
    const read = () => this.caller.call(chain, {}, (attempt) => ask(attempt).catch(blameGateway));
    const reading = Promise.resolve(this.#queues.shift()).then(() => find() ?? read());
    const done = () => this.#reading.delete(key);
    this.#reading.set(key, reading);
    this.#queues.push(reading.then(done, done));
    return reading;
  }
}

/** Takes any refusal for that gateway's fault, so that one cannot keep the log from the client. */
function blameGateway(cause: unknown): never {
  const error = fromAttempt(cause);
  if (["unverified", "outdated"].includes(error.code)) throw error;
  const retryAfterMs = Math.max(error.retryAfterMs, 1);
  throw new HarborlineError("unavailable", `the log cannot be read: ${error.message}`, { retryAfterMs, cause });
}
