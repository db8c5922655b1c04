// Gets the proof that a submission is saved, and of how it ended, reading the log where a chain is silent.

import { readingAhead } from "./ahead.js";
import type { Outcome, Place } from "./answers.js";
import type { Attempt, Caller } from "./caller.js";
import { type Ending, endingOf } from "./carrier.js";
import { encode } from "./codec.js";
import { fromAttempt, HarborlineError, must, unverified } from "./errors.js";
import { borrowed, expired } from "./fate.js";
import { fetchSections, LogReader, patiently } from "./log.js";
import type { CallOptions } from "./options.js";
import { backoffMs } from "./overload.js";
import { commitOf, type Subject, verifyEnding, verifyLeg } from "./proof/ending.js";
import { type Log, type Reading, readPast } from "./proof/inquest.js";
import { gather, gives } from "./proof/saved.js";
import { checkNotForfeited, type Takebacks } from "./takeback.js";
import { Unfinished } from "./unfinished.js";
import * as wire from "./wire.js";

type Leg = Outcome["legs"][number];

/** As long as any gateway may take over a request. */
const longReadingMs = 10_000;

export class Endings {
  #kept?: { era: string; reader: LogReader; unfinished: Unfinished };
  /** Receipts wait together to be checked again, so that they still share their reads. */
  #pause: Promise<undefined> | undefined;
  /** The names of the chains that a gateway calls stopped, while it is asked. */
  #stopped: Promise<string[]> | undefined;

  constructor(
    private readonly caller: Caller,
    private readonly takebacks: Takebacks,
  ) {}

  /** What has been read of the present era's log. */
  get #read() {
    const { era } = this.caller.network;
    if (this.#kept?.era !== era) this.#kept = { era, reader: new LogReader(this.caller), unfinished: new Unfinished() };
    return this.#kept;
  }

  /** Returns the outcome that a gateway's last message proves, or undefined if it proves an expiry. */
  async verify(attempt: Attempt, subject: Subject, { claim, finalHeader }: Ending): Promise<Outcome | undefined> {
    const { era, reader, unfinished } = this.#read;
    const settle = await this.caller.judged(attempt, finalHeader, (judge) => verifyEnding(judge, subject, claim));
    const read = <T>(part: () => Promise<T>) => {
      attempt.readsLog = true;
      return patiently(attempt.signal, part);
    };
    const readings = new Map<string, Reading>();
    const log: Log = {
      page: readingAhead(this.caller.network, (chain, slot) => read(() => reader.page(chain, slot))),
      sections: (chain, batches) => read(() => reader.sections(chain, batches)),
      resume: (key, fresh) => {
        if (readings.size === 0) attempt.signal.addEventListener("abort", () => unfinished.keep(readings));
        const reading = unfinished.find(key) ?? fresh;
        readings.set(key, reading);
        return reading;
      },
    };
    const late = settle.isCommit && claim.logProofs.length > 0 ? this.#askLateChains(attempt, subject) : undefined;
    const proving = late ? Promise.race([settle(log), late.outcome]).finally(late.stop) : settle(log);
    const outcome = await proving.catch((cause: unknown) => {
      if (!(cause instanceof HarborlineError)) {
        if (!attempt.isOver) unfinished.forget(readings);
        throw unverified(attempt.gateway.url, cause);
      }
      if (!cause.retryable) throw new HarborlineError(cause.code, cause.message, { cause });
      // The log could not be read, which says nothing of the claim.
      throw new HarborlineError("unavailable", cause.message, { retryAfterMs: 20, cause });
    });
    unfinished.forget(readings);
    await this.#checkStand(attempt, outcome?.legs ?? []);
    if (era !== this.caller.network.era) {
      throw new HarborlineError("unavailable", "a new era began during the call", { retryAfterMs: 1 });
    }
    return outcome;
  }

  /**
   * Runs beside a long reading of a commit. A chain for which the log speaks may only have been late, and its own word then comes far
   * sooner. The outcome never comes otherwise.
   */
  #askLateChains(attempt: Attempt, { id, header }: Subject): { outcome: Promise<Outcome>; stop: () => void } {
    const chains = header.legs.map(({ chain }) => this.caller.network.chain(chain).name);
    let [timer, isStopped] = [undefined as ReturnType<typeof setTimeout> | undefined, false];
    const outcome = new Promise<Outcome>((resolve) => {
      const ask = async (waitMs: number) => {
        const said = await this.ask(attempt, id, chains).catch(() => undefined);
        if (said && "legs" in said) resolve(said);
        else askAfter(2 * waitMs);
      };
      const askAfter = (waitMs: number) => {
        if (!isStopped && !attempt.isOver) timer = setTimeout(() => void ask(waitMs), waitMs);
      };
      askAfter(longReadingMs);
    });
    const stop = () => {
      isStopped = true;
      clearTimeout(timer);
    };
    attempt.signal.addEventListener("abort", stop);
    return { outcome, stop };
  }

  /**
   * An abort with a silent chain takes many reads of the log in a row. Once a saved bundle has waited for half its deadline, this makes
   * all but the newest. Nothing rests on the gateway's word of the place, or of which chains have stopped.
   */
  readAhead(attempt: Attempt, { header }: Subject, place: Place): () => void {
    const { network } = this.caller;
    const read = async () => {
      this.#stopped ??= this.caller
        .call(undefined, {}, ({ gateway, signal }) => gateway.rpc.status({}, { signal }))
        .then(({ chains }) => chains.filter(({ shed }) => shed === 1).map(({ name }) => name))
        .finally(() => (this.#stopped = undefined));
      const stopped = await this.#stopped;
      for (const { chain } of header.legs) {
        if (attempt.isOver || !stopped.includes(network.chain(chain).name)) continue;
        await readPast(network, header, chain, place, this.#read.reader);
      }
    };
    const { deadline_slots, slot_micros } = network.genesis.params;
    const timer = setTimeout(() => void read().catch(() => undefined), (deadline_slots * slot_micros) / 2000);
    return () => clearTimeout(timer);
  }

  /**
   * Holds a gateway's word that a submission is saved to the log, and throws if that refutes it. A log that cannot be read says
   * nothing of the gateway, so it tries again, and returns false once the gateway has further news.
   */
  async provesSaved(attempt: Attempt, subject: Subject, place: Place, news: () => unknown): Promise<boolean> {
    for (let retries = 0; !attempt.isOver; retries++) {
      const verdict = await this.#isSaved(attempt, subject, place);
      if (typeof verdict === "boolean") return verdict;
      this.#pause ??= new Promise((resolve) => setTimeout(resolve, backoffMs(retries, verdict.retryAfterMs))).then(
        () => (this.#pause = undefined),
      );
      if (await Promise.race([Promise.allSettled([news()]), this.#pause])) break;
    }
    return false;
  }

  /** Returns an error if the log cannot be read. The submissions of one batch share the reads. */
  async #isSaved(attempt: Attempt, { id, header }: Subject, place: Place): Promise<boolean | HarborlineError> {
    const { network } = this.caller;
    const { era, reader } = this.#read;
    try {
      const all = await Promise.all(header.legs.map(({ chain }) => reader.section(chain, place)));
      await this.caller.confirmEra(attempt, new Uint8Array());
      if (era !== network.era) return false;
      const found = await Promise.all(all.map((sections) => gather(network, sections, id)));
      if (found.every((pieces) => pieces.has(id))) return true;
    } catch (cause) {
      const { code, message } = fromAttempt(cause);
      if (code === "unverified" || code === "outdated") throw new HarborlineError(code, message, { cause });
      return fromAttempt(cause);
    }
    throw unverified(attempt.gateway.url, `batch ${place.batch} of slot ${place.slot} does not hold that submission`);
  }

  /**
   * A commit is the word of the chains that are named, or the log's for those that are down. An abort is proven for all
   * the submission's chains.
   */
  async lookup(id: string, chains: string[], options: CallOptions): Promise<Outcome> {
    const said = await this.caller.call(chains[0], options, (attempt) => this.ask(attempt, id, chains));
    if ("legs" in said) return said;

    const { network } = this.caller;
    const { committed, place, slot, reason, culprit } = said;
    const alone = () => namedLegs({ id, committed, place, slot, reason, culprit, legs: [said] }, chains);
    if (wire.isScheduled(id, network.chain(said.chain).id, place)) return alone();
    if (network.hasLossAfter(place.slot)) await untilAborted(this.#checkNotGivenUp(said), options);
    const section = await untilAborted(this.#read.reader.section(network.chain(said.chain).id, place), options);
    const header = (await gather(network, section, id)).get(id)?.header;
    if (!header) {
      const message = "the chain says that it ended, but was not given it at the place that it names";
      throw new HarborlineError("unverified", message, { chain: said.chain });
    }
    if (header.legs.length === 1) return alone();
    for (const leg of header.legs) network.chain(network.chain(leg.chain).name); // an outline has no keys for other chains
    const outcome = await this.caller.call(said.chain, options, async (attempt) => {
      const { progress } = await attempt.gateway.rpc.lookup(
        { header: encode(wire.header, header) },
        { signal: attempt.signal },
      );
      if (!progress) throw unverified(attempt.gateway.url, "it is empty");
      return this.verify(attempt, { id, header }, endingOf(progress));
    });
    if (!outcome) throw expired();
    checkNotForfeited(outcome);
    return namedLegs(outcome, chains);
  }

  /** Only the header says which chains a submission has. A log that cannot be read shows no loss. */
  async #checkNotGivenUp({ chain, committed, place: { slot, batch } }: Leg): Promise<void> {
    const { network } = this.caller;
    const page = await this.#read.reader.page(network.chain(chain).id, slot).catch(() => undefined);
    const found = page?.slots.find(({ header }) => header.slot === slot)?.batches.find(({ index }) => index === batch);
    if (!found || !network.isGivenUp({ slot, group: found.header.storageGroup, root: found.root })) return;
    const [word, advice] = committed ? ["committed", "name only chains that are up, or "] : ["aborted", ""];
    throw new HarborlineError(
      "outcome_unknown",
      `${chain} says that it ${word}, but its batch was given up, so the id proves nothing of other chains: ` +
        `${advice}send the same bytes again to get the proof`,
    );
  }

  /** Asks each chain in turn. It returns their commit, or else one chain's word: an abort, or any if others are down. */
  async ask(attempt: Attempt, id: string, chains: string[]): Promise<Outcome | Leg> {
    const legs: Leg[] = [];
    let down: HarborlineError | undefined;
    for (const chain of chains) {
      const reply = await attempt.gateway.rpc
        .lookup({ id, chain }, { signal: attempt.signal })
        .catch((cause: unknown) => {
          down = fromAttempt(cause);
          if (down.code !== "unavailable" || !down.chain) throw cause;
        });
      if (!reply) continue;
      const { progress } = reply;
      const proof = progress?.outcomes[0];
      if (!proof) {
        // After one chain's commit, the next has only to reach that slot.
        if (legs.length === 0) await this.#checkOpen(attempt, id, chain, progress?.place);
        throw new HarborlineError("pending", "the id has a place, but no outcome yet", { retryAfterMs: legs.length });
      }
      const leg = await this.caller.judged(attempt, progress.finalHeader, async (judge) => {
        const leg = await verifyLeg(judge, id, proof);
        must(leg.chain === chain, "the outcome is of another chain");
        return leg;
      });
      await this.#checkStand(attempt, [leg]);
      if (!leg.committed) return leg;
      legs.push(leg);
    }
    if (!down) return this.caller.verified(attempt, () => commitOf(chains, legs));
    if (legs[0]) return legs[0];
    throw down;
  }

  async #checkStand(attempt: Attempt, legs: Leg[]): Promise<void> {
    if (!(await this.takebacks.stand(legs, () => attempt.signal))) {
      throw unverified(attempt.gateway.url, "the chain has taken that outcome back");
    }
  }

  /** Throws unless storage bears out a chain's word, which is not signed, that an id is open at a place. */
  async #checkOpen(attempt: Attempt, id: string, chain: string, at?: { slot: bigint; batch: number }): Promise<void> {
    const place = { slot: Number(at?.slot ?? 0), batch: at?.batch ?? 0 };
    const sections = await fetchSections(this.caller, attempt, place, [chain]).catch((cause: unknown) => {
      if (!["not_found", "malformed"].includes(fromAttempt(cause).code)) throw cause;
    });
    if (!sections || !(await gives(this.caller.network, sections, id))) {
      throw new HarborlineError("not_found", `${chain} says that the id is open at a place that does not hold it`);
    }
  }
}

/** Leaves a commit the legs of these chains, in their order. */
function namedLegs(outcome: Outcome, chains: string[]): Outcome {
  if (!outcome.committed) return outcome;
  const legs = chains.map((chain) => {
    const leg = outcome.legs.find((leg) => leg.chain === chain);
    if (!leg) throw new HarborlineError("not_found", `the submission has no leg on ${chain}`);
    return leg;
  });
  return { ...outcome, legs };
}

/** Stops waiting for work that others may share. */
function untilAborted<T>(work: Promise<T>, { signal }: CallOptions): Promise<T> {
  return new Promise((resolve, reject) => {
    const abort = () => reject(borrowed(signal?.reason as Error));
    signal?.addEventListener("abort", abort);
    if (signal?.aborted) abort();
    void work.then(resolve, reject).finally(() => signal?.removeEventListener("abort", abort));
  });
}
