import type { DryRun, Outcome, Place, ProvisionalLeg, Query, Roots, Snapshot, Span, Status } from "./answers.js";
import { noteLogTime } from "./clock.js";
import type { Key } from "./crypto.js";
import { checkingInput, fromAttempt, HarborlineError, refused, unverified } from "./errors.js";
import { byPreference, Gateway } from "./gateways.js";
import { Stage } from "./gen/harborline/v1/gateway_pb.js";
import { Network } from "./network.js";
import type { CallOptions, ClientOptions, ReadOptions, SaveOptions, SubmitOptions, WatchOptions } from "./options.js";
import { type Judge, RegistryBehind, Verifier } from "./proof/judge.js";
import { type OutcomeProof, verifyAbsence, verifyOutcome } from "./proof/outcome.js";
import { provisionalReadings, verifyReadings } from "./proof/read.js";
import { assemble, gather, type Sections, verifySections } from "./proof/saved.js";
import { Cursor, verifySpan } from "./proof/span.js";
import { type Attempt as Pursued, pursue } from "./pursuit.js";
import { planRead, slotOf } from "./read.js";
import { Registry, registryPatienceMs } from "./registry.js";
import { Shedding } from "./shedding.js";
import { type Draft, Submission } from "./submission.js";
import { defaultTransport } from "./transport.js";
import { dryRun, type Read } from "./try.js";
import { placeOf, provisionalOf, rootsOf, statusOf } from "./unverified.js";
import { watch } from "./watch.js";

const leastPatienceMs = 400;

/** A gateway that was asked, with how many changes the registry had then. */
interface Source {
  gateway: Gateway;
  known: number;
}
type Attempt = Pursued & Source;

/** A stage of a submission. The place is verified only on request, and the legs never. */
type News = { place: Place; legs?: ProvisionalLeg[]; outcome?: Outcome } | "expired";

/**
 * Takes submissions to their final outcomes and reads chains, trusting only the genesis file. It runs nothing between
 * calls, so there is nothing to close.
 */
export class Client {
  #known: Gateway[] = [];
  readonly #verifier: Verifier;
  readonly #registry: Registry;
  readonly #shedding = new Shedding();
  #pending = 0;
  /** The smoothed time to an answer. */
  #latencyMs = 0;

  constructor(
    readonly network: Network,
    private readonly options: ClientOptions = {},
  ) {
    if (options.gateways?.length === 0) throw refused("malformed", "a client needs a gateway");
    this.#verifier = new Verifier(network);
    this.#registry = new Registry(network);
  }

  /** Those of the options, or else of the registry as it is now. */
  get #gateways(): Gateway[] {
    const {
      gateways = this.network.gateways,
      transport = (url: string) => defaultTransport(url, this.options.apiKey),
    } = this.options;
    this.#known = gateways.map((url) => this.#known.find((g) => g.url === url) ?? new Gateway(url, transport(url)));
    return this.#known;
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
    return this.#call(undefined, options, ({ gateway, signal }) => this.#registry.learn(gateway, signal));
  }

  /** Makes a submission, and signs the legs whose signers are among the keys. */
  build(draft: Draft, ...keys: Key[]): Submission {
    return Submission.build(this.network, draft, ...keys);
  }

  /** Sends a submission and returns its verified outcome. Submitting it again is always safe. */
  async submit(submission: Submission, options: SubmitOptions = {}): Promise<Outcome> {
    let { onSaved, onProvisional } = options;
    return this.#send(submission, options, ({ place, legs, outcome }) => {
      onSaved?.(place);
      onSaved = undefined;
      if (legs) {
        onProvisional?.(legs);
        onProvisional = undefined;
      }
      return outcome;
    });
  }

  /** Sends a submission and returns once it is saved. */
  async save(submission: Submission, options: SaveOptions = {}): Promise<Place> {
    return this.#send(submission, options, ({ place }) => place);
  }

  /** Asks one or several chains at one slot. */
  async read(queries: Query[], options: ReadOptions = {}): Promise<Snapshot> {
    await this.#know(
      queries.map(({ chain }) => chain),
      options,
    );
    const [request, expected] = checkingInput(() => planRead(this.network, queries, options, this.#verifier.newest));
    return this.#call(queries[0]?.chain, options, async (attempt) => {
      const { readings, finalHeader } = await attempt.gateway.rpc.read(request, { signal: attempt.signal });
      const encoded = readings.map((reading) => reading.signedReading);
      return options.provisional
        ? this.#verified(attempt, () => provisionalReadings(this.network, expected, encoded))
        : this.#judged(attempt, finalHeader, (judge) => verifyReadings(judge, expected, encoded));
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

  /** Gives an id's verified outcome on these of its chains. Without one, it throws pending or not_found. */
  async lookup(id: string, chains: string[], options: CallOptions = {}): Promise<Outcome> {
    if (chains.length === 0) throw refused("malformed", "a lookup needs one of the submission's chains");
    await this.#know(chains, options);
    return this.#call(chains[0], options, async (attempt) => {
      const { gateway, signal } = attempt;
      const proofs: OutcomeProof[] = [];
      for (let asked = 1; ; asked++) {
        const { progress } = await gateway.rpc.lookup({ id, chain: chains[asked - 1] }, { signal });
        const proof = progress?.outcomes[0];
        if (!proof) {
          // After one chain's commit, the next has only to reach that slot.
          throw new HarborlineError("pending", "the id has a place, but no outcome yet", { retryAfterMs: asked - 1 });
        }
        proofs.push(proof);
        const outcome = await this.#judged(attempt, progress.finalHeader, (judge) =>
          verifyOutcome(judge, id.toLowerCase(), chains.slice(0, asked), proofs),
        );
        if (!outcome.committed || asked === chains.length) return outcome;
      }
    });
  }

  /** Rebuilds a saved submission from storage, byte for byte, given its place and any one of its chains. */
  async fetch(id: string, place: Place, chain: string, options: CallOptions = {}): Promise<Submission> {
    checkingInput(() => slotOf(place.slot));
    await this.#know([chain], options);
    return this.#call(chain, options, (attempt) => this.#fetch(attempt, id.toLowerCase(), place, [chain]));
  }

  /** Gives every whole, well-formed submission of a saved batch. */
  async fetchBatch(place: Place, options: CallOptions = {}): Promise<Submission[]> {
    checkingInput(() => slotOf(place.slot));
    const sections = await this.#call(undefined, options, (attempt) => this.#sections(attempt, place, []));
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
      gateways: byPreference(this.#gateways, { chain: id }, this.network.genesis.chains.length),
      chain,
      cursor,
      signal,
      taker: (gateway) => {
        const source = { gateway, known: this.network.changes };
        return ({ finalHeader, signedSpan, data }) =>
          this.#judged(source, finalHeader, async (judge) =>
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
    return this.#call(chain, options, async ({ gateway, signal }) =>
      (await gateway.rpc.roots(request, { signal })).executors.map(rootsOf),
    );
  }

  /** Asks a working gateway. Unverified. */
  async status(options: CallOptions = {}): Promise<Status> {
    return this.#call(undefined, options, async ({ gateway, signal }) => {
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
    if (submission.unsigned.length > 0) throw refused("bad_signature", `${submission.unsigned.join()} has yet to sign`);
    const chains = submission.chains.map((chain) => this.network.chain(chain).id);
    const lastRegistered = Math.max(...chains);
    const follow = async (attempt: Attempt) => {
      try {
        for await (const news of this.#follow(attempt, submission, options)) {
          const answer = news === "expired" ? news : attempt.callBack(() => hear(news));
          if (answer !== undefined) return answer;
        }
      } catch (cause) {
        const { code, retryAfterMs } = fromAttempt(cause);
        if (code === "not_yet_valid")
          noteLogTime(this.network, Number(submission.notBeforeMicros / 1000n) - retryAfterMs);
        throw cause;
      }
      throw new Error("the stream ended early");
    };
    const answer = await this.#call(
      lastRegistered,
      options,
      follow,
      submission.signers[chains.indexOf(lastRegistered)],
    );
    if (answer === "expired") throw refused("expired", "it was never ordered, and no longer can be");
    return answer;
  }

  async *#follow(attempt: Attempt, submission: Submission, { verifySaved = false }: SaveOptions): AsyncGenerator<News> {
    const { gateway, signal } = attempt;
    let saved: Place | undefined;
    for await (const { progress } of gateway.rpc.follow({ submission: submission.toBytes() }, { signal })) {
      attempt.heard();
      if (progress?.stage === Stage.EXPIRED) {
        await this.#judged(attempt, progress.finalHeader, (judge) =>
          verifyAbsence(judge, submission, progress.signedAbsence),
        );
        yield "expired";
      } else if (progress?.stage === Stage.FINAL) {
        const outcome = await this.#judged(attempt, progress.finalHeader, (judge) =>
          verifyOutcome(judge, submission.id, submission.chains, progress.outcomes),
        );
        yield { place: outcome.place, outcome };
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
    const sections = await this.#sections(attempt, place, chains);
    const found = (await gather(this.network, sections, id)).get(id);
    const all = found?.header.legs.map((leg) => this.network.chain(leg.chain).name) ?? [];
    if (all.length > chains.length) return this.#fetch(attempt, id, place, all);
    const submission = found && assemble(this.network, found);
    if (submission) return submission;
    throw new HarborlineError("not_found", `batch ${place.batch} of slot ${place.slot} does not hold that submission`);
  }

  async #sections(attempt: Attempt, place: Place, chains: string[]): Promise<Sections> {
    const { gateway, signal } = attempt;
    const reply = await gateway.rpc.fetch(
      { place: { slot: BigInt(place.slot), batch: place.batch }, chains },
      { signal },
    );
    return this.#verified(attempt, () => verifySections(this.network, place, chains, reply));
  }

  /** Verifies what executors have signed, by the final header that came with it. */
  #judged<T>(source: Source, finalHeader: Uint8Array, check: (judge: Judge) => Promise<T>): Promise<T> {
    return this.#verified(source, async () => check(await this.#verifier.judge(finalHeader, Date.now())));
  }

  /** An answer that does not hold gets a second look if the registry has changed, since new keys may have signed it. */
  async #verified<T>(source: Source, check: () => T | Promise<T>): Promise<T> {
    await this.#registry.current(this.#gateways);
    const { gateway } = source;
    const known = this.network.changes;
    try {
      return await check();
    } catch (cause) {
      await this.#registry.learn(gateway, AbortSignal.timeout(registryPatienceMs)).catch((error: unknown) => {
        // A gateway that broke before it could show its registry has not lied.
        if (cause instanceof RegistryBehind || fromAttempt(error).code === "newer_rules") throw error;
      });
      if (this.network.changes !== known) return this.#verified(source, check);
      if (known === source.known) throw unverified(gateway.url, cause);
      // An honest answer may have been signed just before a key was replaced.
      throw new HarborlineError("unavailable", "the registry changed during the call", { retryAfterMs: 1, cause });
    }
  }

  async #know(chains: string[], options: CallOptions): Promise<void> {
    if (chains.some((chain) => !this.network.find(chain))) await this.refresh(options);
  }

  async #call<T>(
    chain: string | number | undefined,
    { signal }: CallOptions,
    ask: (attempt: Attempt) => Promise<T>,
    sender?: string, // of a submission
  ): Promise<T> {
    const { retryForMs = 3_000, timeoutMs = 90_000, maxPending = 16_384 } = this.options;
    const route = { chain: chain === undefined ? 0 : this.network.chain(chain).id, sender };
    const gateways = byPreference(this.#gateways, route, this.network.genesis.chains.length);
    if (this.#pending >= maxPending) throw refused("buffer_full", "too many calls are pending", { retryAfterMs: 20 });
    const [began, patienceMs] = [performance.now(), Math.max(leastPatienceMs, 4 * this.#latencyMs)];
    const submits = sender !== undefined;
    // Asked now, the news is there when the outcome is. It is also how gateways that come and go are followed.
    if (submits || !this.options.gateways) void this.#registry.current(this.#gateways);
    this.#pending++;
    try {
      const attempt = (pursued: Pursued) => ask({ ...pursued, known: this.network.changes });
      const shedding = this.#shedding;
      const answer = await pursue({ gateways, attempt, submits, shedding, patienceMs, retryForMs, timeoutMs, signal });
      // An outage is no measure of a link, so a sample counts only up to the patience.
      this.#latencyMs += (Math.min(performance.now() - began, patienceMs) - this.#latencyMs) / 16;
      return answer;
    } finally {
      this.#pending--;
    }
  }
}
