// Reads the log from any gateway, verified. All the bundles that one outage catches need the same parts, and share them.

import type { Place } from "./answers.js";
import type { Attempt, Caller } from "./caller.js";
import { fromAttempt, HarborlineError, must } from "./errors.js";
import { isFinal } from "./failover.js";
import { backoffMs, isShed, maxBackoffMs } from "./overload.js";
import type { Log } from "./proof/inquest.js";
import { type Batch, covers, type Page, runsOf, verifyPage } from "./proof/page.js";
import { proveSections, type Sections, verifySections } from "./proof/saved.js";

const readsAtOnce = 16;
/** A reply that has paused for so long is not arriving. */
const longestGapMs = 1_000;
/** They hold several deadlines of a few chains. */
const keptPages = 48;
const keptSections = 16_384;
const keptSectionBytes = 32 << 20;
/** What one call may ask for. */
const [sectionsInACall, sectionBytesInACall] = [128, 64 << 10];

const toRequest = ({ slot, batch }: Place) => ({ slot: BigInt(slot), batch });
const keyOf = (chain: number, { slot, batch }: Place) => `${chain} ${slot} ${batch}`;

/** Asks one gateway for the sections of these chains at a place, or for all if there are none. */
export async function fetchSections(
  caller: Caller,
  attempt: Attempt,
  place: Place,
  chains: string[],
): Promise<Sections> {
  const request = { place: toRequest(place), chains };
  const reply = await attempt.gateway.rpc.fetch(request, { signal: attempt.signal });
  await caller.confirmEra(attempt, reply.finalHeader);
  return caller.verified(attempt, () => verifySections(caller.network, place, chains, reply));
}

export class LogReader implements Log {
  /** The one that was used least lately comes first. */
  readonly #pages = new Set<Page>();
  readonly #sections = new Map<string, Promise<Sections>>();
  #sectionBytes = 0;
  readonly #comingPages = new Map<string, Promise<Page>>();
  /** Each read waits for the last of one of these queues, since that may bring what it needs. */
  readonly #queues = Array.from({ length: readsAtOnce }, (): Promise<unknown> => Promise.resolve());
  readonly #attempts = new Set<Attempt>();
  /** The one read that may ask further gateways while replies arrive, since their answers may share a line. */
  #doubling: unknown;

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
    const key = `${chain} ${slot}`;
    const had = find() ?? this.#comingPages.get(key);
    if (had) return Promise.resolve(had);
    const request = { chain: network.chain(chain).name, slot: BigInt(slot) };
    const ask = async (attempt: Attempt) => {
      const { provenSlices } = await attempt.gateway.rpc.slices(request, { signal: attempt.signal });
      return keep(await this.caller.verified(attempt, () => verifyPage(network, chain, slot, provenSlices)));
    };
    const coming = this.#inTurn(async () => find() ?? this.#ask(chain, ask)).finally(() =>
      this.#comingPages.delete(key),
    );
    this.#comingPages.set(key, coming);
    return coming;
  }

  /** Gives one at a place that no page need list. */
  section(chain: number, place: Place): Promise<Sections> {
    return this.#sections.get(keyOf(chain, place)) ?? this.#keep(chain, place, this.#fetchOne(chain, place));
  }

  /** One call brings many small ones. What it leaves out is asked for one by one, so no gateway can make the rest wait in line. */
  sections(chain: number, batches: Batch[]): Promise<Sections[]> {
    const reads = new Map(batches.map((batch) => [batch, this.#sections.get(keyOf(chain, batch.place))]));
    const unasked = batches.filter((batch) => !reads.get(batch));
    for (const run of runsOf(unasked, sectionsInACall, sectionBytesInACall)) {
      const coming = this.#fetch(chain, run[0].place, run.slice(1));
      for (const [i, batch] of run.entries()) {
        const read = coming.then((found) => found[i] ?? this.#fetchOne(chain, batch.place));
        reads.set(batch, this.#keep(chain, batch.place, read));
      }
    }
    return Promise.all([...reads.values()].filter((read) => read !== undefined));
  }

  #keep(chain: number, place: Place, read: Promise<Sections>): Promise<Sections> {
    if (this.#sections.size >= keptSections || this.#sectionBytes > keptSectionBytes) {
      this.#sections.clear();
      this.#sectionBytes = 0;
    }
    this.#sections.set(keyOf(chain, place), read);
    read.then(
      ({ byChain }) => (this.#sectionBytes += byChain.get(chain)?.length ?? 0),
      () => this.#sections.delete(keyOf(chain, place)),
    );
    return read;
  }

  async #fetchOne(chain: number, place: Place): Promise<Sections> {
    return (await this.#fetch(chain, place, []))[0];
  }

  #fetch(chain: number, place: Place, more: Batch[]): Promise<[Sections, ...Sections[]]> {
    const { network } = this.caller;
    const chains = [network.chain(chain).name];
    const request = { place: toRequest(place), chains, more: more.map(({ place }) => toRequest(place)) };
    const ask = async (attempt: Attempt) => {
      const reply = await attempt.gateway.rpc.fetch(request, { signal: attempt.signal });
      return this.caller.verified(attempt, async (): Promise<[Sections, ...Sections[]]> => [
        await verifySections(network, place, chains, reply),
        ...reply.more.map((given, i) => {
          must(more[i], "it returned more sections than were asked for");
          return proveSections(network, more[i], chains, [given]);
        }),
      ]);
    };
    return this.#inTurn(() => this.#ask(chain, ask));
  }

  #inTurn<T>(read: () => Promise<T>): Promise<T> {
    const reading = Promise.resolve(this.#queues.shift()).then(read);
    this.#queues.push(reading.catch(() => undefined));
    return reading;
  }

  /** Asks the gateways. It throws LogShed if they had no room, and none refused for good. */
  async #ask<T>(chain: number, ask: (attempt: Attempt) => Promise<T>): Promise<T> {
    const errors: HarborlineError[] = [];
    const note = (cause: unknown) => {
      errors.push(fromAttempt(cause));
      return blameGateway(cause);
    };
    const begin = (attempt: Attempt) => {
      this.#attempts.add(attempt);
      attempt.isArriving = () => this.#isLineBusy() && (this.#doubling ??= ask) !== ask;
      return ask(attempt)
        .catch(note)
        .finally(() => this.#attempts.delete(attempt));
    };
    try {
      return await this.caller.call(chain, {}, begin);
    } catch (error) {
      const shed = errors.findLast(isShed);
      throw shed && !errors.some((e) => isFinal(e) && e.code !== "unverified") ? new LogShed(shed) : error;
    } finally {
      if (this.#doubling === ask) this.#doubling = undefined;
    }
  }

  #isLineBusy(): boolean {
    const since = performance.now() - longestGapMs;
    return [...this.#attempts].some(({ began, activeAt }) => activeAt > Math.max(began, since));
  }
}

class LogShed extends HarborlineError {
  constructor(cause: HarborlineError) {
    const retryAfterMs = backoffMs(0, maxBackoffMs);
    super("unavailable", `the log cannot be read: ${cause.message}`, { retryAfterMs, cause });
  }
}

/** Repeats a read while it is shed. Giving up would begin the whole reading again, and add to the load. */
export async function patiently<T>(signal: AbortSignal, read: () => Promise<T>): Promise<T> {
  for (;;) {
    signal.throwIfAborted();
    try {
      return await read();
    } catch (error) {
      if (!(error instanceof LogShed)) throw error;
      await new Promise((resolve) => setTimeout(resolve, error.retryAfterMs));
    }
  }
}

/** Takes any refusal for that gateway's fault, so that one cannot keep the log from the client. */
function blameGateway(cause: unknown): never {
  const error = fromAttempt(cause);
  if (["unverified", "outdated"].includes(error.code)) throw error;
  const retryAfterMs = Math.max(error.retryAfterMs, 1);
  throw new HarborlineError("unavailable", `the log cannot be read: ${error.message}`, { retryAfterMs, cause });
}
