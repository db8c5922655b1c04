import type { DryRun, Outcome, Place, ProvisionalLeg, Query, Roots, Snapshot, Span, Status } from "./answers.js";
import { type Attempt, Caller } from "./caller.js";
import { noteLogTime } from "./clock.js";
import { encode } from "./codec.js";
import type { Key } from "./crypto.js";
import { Endings, expired } from "./endings.js";
import {
  checkingInput,
  fromAttempt,
  HarborlineError,
  neverConnected,
  refused,
  turnedAway,
  unverified,
} from "./errors.js";
import { Stage } from "./gen/harborline/v1/gateway_pb.js";
import { fetchSections } from "./log.js";
import { Network } from "./network.js";
import type { CallOptions, ClientOptions, ReadOptions, SaveOptions, SubmitOptions, WatchOptions } from "./options.js";
import { provisionalReadings, verifyReadings } from "./proof/read.js";
import { assemble, gather } from "./proof/saved.js";
import { Cursor, verifySpan } from "./proof/span.js";
import { planRead, slotOf } from "./read.js";
import { type Draft, Submission } from "./submission.js";
import { dryRun, type Read } from "./try.js";
import { placeOf, provisionalOf, rootsOf, statusOf } from "./unverified.js";
import { watch } from "./watch.js";
import * as wire from "./wire.js";

/** A stage of a submission. The place is verified only on request, and the legs never. */
type News = { place: Place | undefined; legs?: ProvisionalLeg[]; outcome?: Outcome } | "expired";

/**
 * Takes submissions to their final outcomes and reads chains, trusting only the genesis file. It runs nothing between
 * calls, so there is nothing to close.
 */
export class Client {
  readonly #caller: Caller;
  readonly #endings: Endings;

  constructor(
    readonly network: Network,
    options: ClientOptions = {},
  ) {
    if (options.gateways?.length === 0) throw refused("malformed", "a client needs a gateway");
    this.#caller = new Caller(network, options);
    this.#endings = new Endings(this.#caller);
  }

  /** Makes a client from the text of a genesis file, and learns the chains that were registered since. */
  static async connect(genesis: string, options: ClientOptions & CallOptions = {}): Promise<Client> {
    const client = new Client(Network.parse(genesis), options);
    await client.refresh(options);
    return client;
  }

  /**
   * Brings the network up to a gateway's registry, verified, and returns that gateway's newest slot. Calls do so by
   * themselves, but build cannot.
   */
  async refresh(options: CallOptions = {}): Promise<number> {
    return this.#caller.call(undefined, options, ({ gateway, signal }) => this.#caller.registry.learn(gateway, signal));
  }

  /** Makes a submission, and signs the legs whose signers are among the keys. */
  build(draft: Draft, ...keys: Key[]): Submission {
    return Submission.build(this.network, draft, ...keys);
  }

  /** Sends a submission and returns its verified outcome. Submitting it again is always safe. */
  async submit(submission: Submission, options: SubmitOptions = {}): Promise<Outcome> {
    let { onSaved, onProvisional } = options;
    return this.#send(submission, options, ({ place, legs, outcome }) => {
      if (place) onSaved?.(place);
      onSaved = undefined;
      if (legs) {
        onProvisional?.(legs);
        onProvisional = undefined;
      }
      return outcome;
    });
  }

  /** Sends a submission and returns once it is saved. If only an abort is proven first, it throws aborted. */
  async save(submission: Submission, options: SaveOptions = {}): Promise<Place> {
    return this.#send(submission, options, ({ place }) => {
      if (!place) throw refused("aborted", "the submission has aborted, and its chains do not all name one place");
      return place;
    });
  }

  /** Asks one or several chains at one slot. */
  async read(queries: Query[], options: ReadOptions = {}): Promise<Snapshot> {
    await this.#know(
      queries.map(({ chain }) => chain),
      options,
    );
    const [request, expected] = checkingInput(() => planRead(this.network, queries, options, this.#caller.newestSlot));
    return this.#caller.call(queries[0]?.chain, options, async (attempt) => {
      const { readings, finalHeader } = await attempt.gateway.rpc.read(request, { signal: attempt.signal });
      const encoded = readings.map((reading) => reading.signedReading);
      return options.provisional
        ? this.#caller.verified(attempt, () => provisionalReadings(this.network, expected, encoded))
        : this.#caller.judged(attempt, finalHeader, (judge) => verifyReadings(judge, expected, encoded));
    });
  }

  /** Runs a submission's legs with no effect, verified. It need not be signed. */
  async try(submission: Submission, options: CallOptions = {}): Promise<DryRun> {
    return dryRun(this.network, this.#reader(options), submission, false);
  }

  /** Is try for a submission whose messages are not known yet. Build it again with the result's messages. */
  async discover(submission: Submission, options: CallOptions = {}): Promise<DryRun> {
    return dryRun(this.network, this.#reader(options), submission, true);
  }

  /**
   * Gives an id's verified outcome, or throws pending or not_found. A commit is the word of the chains that are named,
   * so name all that matter. An abort is proven for all the submission's chains.
   */
  async lookup(id: string, chains: string[], options: CallOptions = {}): Promise<Outcome> {
    if (chains.length === 0) throw refused("malformed", "a lookup needs one of the submission's chains");
    await this.#know(chains, options);
    return this.#endings.lookup(id.toLowerCase(), chains, options);
  }

  /** Rebuilds a saved submission from storage, byte for byte, given its place and any one of its chains. */
  async fetch(id: string, place: Place, chain: string, options: CallOptions = {}): Promise<Submission> {
    checkingInput(() => slotOf(place.slot));
    await this.#know([chain], options);
    return this.#caller.call(chain, options, (attempt) => this.#fetch(attempt, id.toLowerCase(), place, [chain]));
  }

  /** Gives every whole, well-formed submission of a saved batch. */
  async fetchBatch(place: Place, options: CallOptions = {}): Promise<Submission[]> {
    checkingInput(() => slotOf(place.slot));
    const sections = await this.#caller.call(undefined, options, (attempt) =>
      fetchSections(this.#caller, attempt, place, []),
    );
    return [...(await gather(this.network, sections)).values()].flatMap((found) => assemble(this.network, found) ?? []);
  }

  /**
   * Follows a chain. Each span is verified and starts where the last one ended, so no outcome is forged, left out or
   * repeated. It outlasts any outage, and ends only with the signal, or with an error that every gateway gave.
   */
  async *watch(chain: string, { from = 0, signal }: WatchOptions = {}): AsyncGenerator<Span, void> {
    checkingInput(() => slotOf(from));
    await this.#know([chain], { signal });
    const { id } = this.network.chain(chain);
    const cursor = new Cursor(from);
    yield* watch({
      gateways: this.#caller.gatewaysFor({ chain: id }),
      chain,
      cursor,
      signal,
      taker: (gateway) => {
        const source = { gateway, known: this.network.changes };
        return ({ finalHeader, signedSpan, data }) =>
          this.#caller.judged(source, finalHeader, async (judge) =>
            cursor.take(await verifySpan(judge, id, signedSpan, data)),
          );
      },
    });
  }

  /**
   * Asks each of a chain's executors for up to limit roots from a slot on. A silent one gives undefined.
   * Unverified.
   */
  async roots(chain: string, from: number, limit: number, options: CallOptions = {}): Promise<(Roots | undefined)[]> {
    const request = { chain, fromSlot: checkingInput(() => slotOf(from)), limit };
    await this.#know([chain], options);
    return this.#caller.call(chain, options, async ({ gateway, signal }) =>
      (await gateway.rpc.roots(request, { signal })).executors.map(rootsOf),
    );
  }

  /** Asks a working gateway. Unverified. */
  async status(options: CallOptions = {}): Promise<Status> {
    return this.#caller.call(undefined, options, async ({ gateway, signal }) => {
      const reply = await gateway.rpc.status({}, { signal });
      if (reply.networkId !== this.network.id) throw unverified(gateway.url, "it serves another network");
      return statusOf(reply);
    });
  }

  #reader({ signal }: CallOptions): Read {
    return (queries, exactly) => this.read(queries, { signal, exactly });
  }

  /** Passes each stage to hear, until that returns an answer. */
  async #send<T>(
    submission: Submission,
    options: SaveOptions,
    hear: (news: Exclude<News, "expired">) => T | undefined,
  ) {
    if (submission.unsigned.length > 0) {
      throw turnedAway(
        new HarborlineError("bad_signature", `${submission.unsigned.join()} has yet to sign`),
        submission,
      );
    }
    const { header } = submission.body;
    const follow = async (attempt: Attempt) => {
      submission.copies++;
      try {
        for await (const news of this.#follow(attempt, submission, options)) {
          const answer = news === "expired" ? news : attempt.callBack(() => hear(news));
          if (answer !== undefined) return answer;
        }
      } catch (cause) {
        if (!(cause instanceof HarborlineError) && neverConnected(cause)) submission.copies--;
        const { code, retryAfterMs } = fromAttempt(cause);
        if (code === "not_yet_valid") noteLogTime(this.network, header.notBefore - BigInt(retryAfterMs) * 1000n);
        throw cause;
      }
      throw new Error("the stream ended early");
    };
    const lastRegistered = Math.max(...header.legs.map(({ chain }) => chain));
    const answer = await this.#caller.call(lastRegistered, options, follow, submission);
    if (answer === "expired") throw expired();
    return answer;
  }

  async *#follow(attempt: Attempt, submission: Submission, { verifySaved = false }: SaveOptions): AsyncGenerator<News> {
    const { gateway, signal } = attempt;
    const request = { submission: encode(wire.submission, submission.body) };
    let saved: Place | undefined;
    for await (const { progress } of gateway.rpc.follow(request, { signal })) {
      attempt.heard();
      if (progress?.stage === Stage.FINAL || progress?.stage === Stage.EXPIRED) {
        const outcome = await this.#endings.verify(attempt, submission.body.header, progress);
        yield outcome ? { place: placeOfAll(outcome, submission), outcome } : "expired";
      } else if (progress) {
        if (!saved && verifySaved) await this.#checkReceipt(attempt, submission, placeOf(progress.place));
        saved ??= placeOf(progress.place);
        yield {
          place: saved,
          legs: progress.stage === Stage.PROVISIONAL ? progress.provisional.map(provisionalOf) : undefined,
        };
      }
    }
  }

  async #checkReceipt(attempt: Attempt, submission: Submission, place: Place): Promise<void> {
    try {
      await this.#fetch(attempt, submission.id, place, submission.chains);
    } catch (cause) {
      const error = fromAttempt(cause);
      throw ["unavailable", "overloaded", "unverified"].includes(error.code)
        ? error
        : unverified(attempt.gateway.url, error);
    }
  }

  async #fetch(attempt: Attempt, id: string, place: Place, chains: string[]): Promise<Submission> {
    const sections = await fetchSections(this.#caller, attempt, place, chains);
    const found = (await gather(this.network, sections, id)).get(id);
    const all = found?.header.legs.map((leg) => this.network.chain(leg.chain).name) ?? [];
    if (all.length > chains.length) return this.#fetch(attempt, id, place, all);
    const submission = found && assemble(this.network, found);
    if (submission) return submission;
    throw new HarborlineError("not_found", `batch ${place.batch} of slot ${place.slot} does not hold that submission`);
  }

  async #know(chains: string[], options: CallOptions): Promise<void> {
    if (chains.some((chain) => !this.network.find(chain))) await this.refresh(options);
  }
}

/** Outcomes prove that a submission was saved even if no gateway said so, but one chain alone can name any place. */
function placeOfAll({ place, legs }: Outcome, { chains }: Submission): Place | undefined {
  const agreed = legs.filter((leg) => leg.place.slot === place.slot && leg.place.batch === place.batch);
  return agreed.length === chains.length ? place : undefined;
}
