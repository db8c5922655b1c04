import { bytesToHex } from "@noble/hashes/utils.js";

import type {
  DryRun,
  Outcome,
  Page,
  Place,
  ProvisionalLeg,
  Query,
  Reading,
  Roots,
  Snapshot,
  Span,
  Status,
} from "./answers.js";
import { type Attempt, Caller } from "./caller.js";
import { forgetFinalTime, noteLogTime, nowMs } from "./clock.js";
import type { Key } from "./crypto.js";
import { Endings } from "./endings.js";
import { checkingInput, fromAttempt, HarborlineError, must, Unsent, unverified } from "./errors.js";
import { aborted, borrowed, expired, turnedAway, unbuilt } from "./fate.js";
import { Idler, IdleTurns } from "./idle.js";
import { type Grant, grantsOf } from "./keys.js";
import { fetchSections } from "./log.js";
import { Matching } from "./matching.js";
import { Network } from "./network.js";
import type {
  CallOptions,
  ClientOptions,
  ConnectOptions,
  HistoryOptions,
  ReadOptions,
  SaveOptions,
  SubmitOptions,
  WatchOptions,
} from "./options.js";
import { parseCursor, rollbackOn } from "./proof/cursor.js";
import type { Judge } from "./proof/judge.js";
import { type KeyProof, keyQuery, verifyKeyProof } from "./proof/key.js";
import { resumes, verifyListing, wantListing } from "./proof/listing.js";
import { provisionalReadings, verifyReadings } from "./proof/read.js";
import { assemble, gather } from "./proof/saved.js";
import { partyOf } from "./proof/show.js";
import { filterOf, keepsAll } from "./proof/span.js";
import { ownQuery, planRead, slotOf } from "./read.js";
import { maxAskBytes, sizeOf } from "./stream/connection.js";
import { Inquiries } from "./passed.js";
import { prepare } from "./prepare.js";
import { livesTooLong, Sender } from "./sender.js";
import { Sending } from "./sending.js";
import { type Draft, ownDraft, Submission } from "./submission.js";
import { checkNotForfeited, Takebacks } from "./takeback.js";
import { checkApiKey } from "./transport.js";
import { dryRun, type Read } from "./try.js";
import { type Member, Turn } from "./turn.js";
import { rootsOf, statusOf } from "./unverified.js";
import { findStart, Follower } from "./watch.js";

/** A stage of a submission. The legs are not verified. Only an outcome can come without a place. */
type News =
  | { place: Place; legs: ProvisionalLeg[] | undefined; outcome?: undefined }
  | { place: Place | undefined; legs?: undefined; outcome: Outcome };

/**
 * Takes submissions to their final outcomes and reads chains, trusting only the genesis file. Its streams close when
 * they are idle and keep no process alive, so there is nothing to close. A call copies what it is given before it
 * first waits, so the caller may change that at once.
 */
export class Client {
  readonly #caller: Caller;
  readonly #endings: Endings;
  readonly #inquiries: Inquiries;
  readonly #idleTurns = new IdleTurns();
  readonly #takebacks: Takebacks;
  readonly #sender: Sender;
  /** Settles once the last submission that waits to join its lines, or behind one that does, has gone on. */
  #waiting: Promise<void> | undefined;
  /** Settles once the last submission has its signatures, so that none overtakes another. */
  #signed: Promise<unknown> = Promise.resolve();

  constructor(
    readonly network: Network,
    options: ClientOptions = {},
  ) {
    if (options.gateways?.length === 0) throw new HarborlineError("malformed", "a client needs a gateway");
    checkApiKey(options.apiKey);
    this.#caller = new Caller(network, options);
    this.#sender = new Sender(network, !options.transport, (id, chain) => this.#inquiries.isPlaced(id, chain));
    this.#takebacks = new Takebacks(network, (chain, wanted) => this.history(chain, wanted));
    this.#endings = new Endings(this.#caller, this.#takebacks);
    this.#inquiries = new Inquiries(this.#caller, this.#endings);
  }

  /** Makes a client from the text of a genesis file, and learns the chains that were registered since. */
  static async connect(genesis: string, options: ConnectOptions = {}): Promise<Client> {
    const client = new Client(Network.parse(genesis).limitedTo(options.chains ?? []), options);
    if (options.registry) await client.network.restore(options.registry);
    await client.refresh(options);
    return client;
  }

  /**
   * Brings the network up to the newest registry that the gateways prove, and returns the newest slot that they prove.
   * Calls follow the registry by themselves, but build cannot.
   */
  async refresh(options: CallOptions = {}): Promise<number> {
    return (await this.#caller.findHead(options)).slot;
  }

  /** Makes a submission, and signs the legs whose signers are among the keys. */
  build(draft: Draft, ...keys: Key[]): Submission {
    return this.#adopt(Submission.build(this.network, draft, ...keys));
  }

  /** Sends a submission and returns its verified outcome. Submitting it again is always safe. */
  async submit(submission: Submission, options: SubmitOptions = {}): Promise<Outcome> {
    let { onSaved, onProvisional } = options;
    const verifySaved = options.verifySaved ?? onSaved !== undefined;
    const outcome = await this.#send(
      submission,
      { signal: options.signal, onProvisional, verifySaved },
      ({ place, legs, outcome }) => {
        try {
          if (place) onSaved?.(place);
          onSaved = undefined;
          if (legs) {
            onProvisional?.(legs);
            onProvisional = undefined;
          }
        } catch (error) {
          throw borrowed(error);
        }
        return outcome;
      },
    );
    checkNotForfeited(outcome);
    const { chains, signers, methods } = submission;
    for (const leg of outcome.legs) {
      const at = chains.indexOf(leg.chain);
      const signer = partyOf(methods[at], leg.events) ?? submission.body.legs[at]?.account ?? signers[at];
      Object.assign(leg, { signer, method: methods[at] });
      const further = submission.body.legs[at]?.moreCalls?.length;
      if (further) leg.furtherCalls = further;
    }
    return outcome;
  }

  /** Sends a submission and returns once it is proven saved. If only an abort is proven first, it throws aborted. */
  async save(submission: Submission, options: SaveOptions = {}): Promise<Place> {
    const { signal, verifySaved = true } = options;
    return this.#send(submission, { signal, verifySaved }, ({ place, outcome }) => {
      if (!outcome) return place;
      if (!place && !outcome.committed) throw aborted();
      return place ?? outcome.place;
    });
  }

  /** Asks one or several chains at one slot. */
  async read(queries: Query[], options: ReadOptions = {}): Promise<Snapshot> {
    const { signal, verify, provisional, atLeast, exactly } = options;
    options = { signal, verify, provisional, atLeast, exactly };
    queries = checkingInput(() => queries.map(ownQuery));
    const chains = queries.map(({ chain }) => chain);
    await this.#know(chains, options);
    const [request, expected] = checkingInput(() => planRead(this.network, queries, options, this.#caller.newestSlot));
    const bytes = sizeOf(request);
    if (bytes > maxAskBytes)
      throw new HarborlineError("too_large", `the read has ${bytes} bytes, and the limit is ${maxAskBytes}`);
    const ask = async (attempt: Attempt) => {
      const { readings, finalHeader } = await attempt.gateway.carrier.read(request, attempt);
      return options.provisional
        ? this.#caller.verified(attempt, () => provisionalReadings(this.network, expected, readings))
        : this.#caller.judged(attempt, finalHeader, (judge) => verifyReadings(judge, expected, readings));
    };
    return this.#caller.call(chains[0], options, ask, { traffic: { kind: "reads", chains }, bytes });
  }

  /** Gives the keys that may act for an account on each chain, verified, and all as of one slot. */
  async keys(account: string, chains: string[], options: CallOptions = {}): Promise<Grant[][]> {
    const queries = chains.map((chain) => ({ chain, name: "_keys", args: { account } }));
    return (await this.read(queries, { signal: options.signal })).readings.map(grantsOf);
  }

  /** Gets the verified proof of a key in final state, under a root that the chain's executors have signed. */
  async proveKey(chain: string, key: Uint8Array, options: Omit<ReadOptions, "provisional"> = {}): Promise<KeyProof> {
    const args = { key: checkingInput(() => bytesToHex(key)) };
    const { readings } = await this.read([{ chain, name: keyQuery, args }], options);
    const { slot, root, reason, result } = readings[0] as Reading;
    if (reason) throw new HarborlineError(reason.code, reason.detail, { chain });
    const { value, path } = { ...(result as KeyProof) };
    const proof = { chain, slot, root, key: args.key, value, path };
    if (!verifyKeyProof(proof, root)) throw new HarborlineError("unverified", "the proof does not hold", { chain });
    return proof;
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
   * Is build after a dry run, which finds the messages and a deciding leg that works, unless the draft has them. If a leg
   * fails all the same it throws would_abort, whose cause is the DryRun. It takes a few reads, so to send many bundles of
   * one kind, prepare the first and build the others. A draft with both expiry and salt is not completed, since its id
   * must not depend on the state: if it lacks something this throws malformed, with the same cause.
   */
  async prepare(draft: Draft, ...keys: Key[]): Promise<Submission> {
    const chains = draft.legs.map(({ chain }) => chain);
    try {
      draft = checkingInput(() => ownDraft(draft, keys[0]));
      await this.#know(chains, {});
      return this.#adopt(await prepare(this.network, this.#reader({}), draft, keys));
    } catch (error) {
      throw unbuilt(error, draft);
    }
  }

  /**
   * Gives an id's verified outcome, or throws pending or not_found. A commit is the word of the chains that are named,
   * so name all that matter. An abort is proven for all the submission's chains.
   */
  async lookup(id: string, chains: string[], options: CallOptions = {}): Promise<Outcome> {
    if (chains.length === 0) throw new HarborlineError("malformed", "a lookup needs one of the submission's chains");
    chains = [...chains];
    await this.#know(chains, options);
    return this.#endings.lookup(id.toLowerCase(), chains, options);
  }

  /** Rebuilds a saved submission from storage, byte for byte, given its place and any one of its chains. */
  async fetch(id: string, place: Place, chain: string, options: CallOptions = {}): Promise<Submission> {
    place = ownPlace(place);
    await this.#know([chain], options);
    return this.#caller.call(chain, options, (attempt) => this.#fetch(attempt, id.toLowerCase(), place, [chain]));
  }

  /** Gives every whole, well-formed submission of a saved batch. */
  async fetchBatch(place: Place, options: CallOptions = {}): Promise<Submission[]> {
    place = ownPlace(place);
    const sections = await this.#caller.call(undefined, options, (attempt) =>
      fetchSections(this.#caller, attempt, place, []),
    );
    return [...(await gather(this.network, sections)).values()].flatMap((found) => assemble(this.network, found) ?? []);
  }

  /**
   * Follows a chain. Each span is verified and starts where the last one ended, so no outcome is forged, left out or
   * repeated. It outlasts any outage, and ends only with the signal, with rolled_back, or with an error that every gateway gave.
   *
   * By default it starts after the slot that refresh gives as the loop begins. If that takes over a second, it starts
   * earlier by as many slots as may have passed.
   *
   * With an account or events, it gives only the outcomes that meet both, and an empty span now and then. To prove
   * that none is left out, it reads a page of the account's history for each span. Without an account, it gets the whole chain,
   * as it does while an account is too busy for its history.
   * An account's empty spans thin out from one in 5 s to one a minute, and a client gives about five a second in all.
   */
  async *watch(chain: string, options: WatchOptions = {}): AsyncGenerator<Span, void> {
    const { from = 0, signal } = options;
    const filter = checkingInput(() => filterOf(options));
    const given = checkingInput(() => {
      const cursor =
        typeof from === "string" ? parseCursor(from) : { slot: Number(slotOf(from)), index: 0, origin: "" };
      must(cursor.index === 0, "the cursor is of a page of history, and lies inside a slot");
      return cursor;
    });
    const idler = new Idler(this.#idleTurns);
    const matching = new Matching(
      filter,
      options.verifyComplete !== false,
      (...asked) => this.history(...asked),
      idler,
    );
    if (!keepsAll(matching.asked)) this.#caller.settleAnywhere();
    const start = given.slot === 0 ? await findStart(this.#caller, signal) : given;
    await this.#know([chain], { signal });
    try {
      yield* new Follower(this.#caller, this.#takebacks, this.network.chain(chain), start, matching, signal).spans();
    } finally {
      idler.rest();
    }
  }

  /** Gives a page of a chain's final outcomes, verified, also that none is left out. It is as fresh as a default read. */
  async history(chain: string, options: HistoryOptions = {}): Promise<Page> {
    const { signal, account, cursor, limit, oldestFirst } = options;
    options = { signal, account, cursor, limit, oldestFirst };
    await this.#know([chain], options);
    const want = checkingInput(() => wantListing(this.network.chain(chain).id, options, this.#caller.newestSlot));
    const request = { chain, account, cursor, limit, oldestFirst, canonicalOnly: true };
    const ask = async (attempt: Attempt) => {
      const reply = await attempt.gateway.rpc.history(request, { signal: attempt.signal });
      // The newest slot falls in a new era.
      const check = (judge: Judge) =>
        verifyListing(judge, { ...want, atLeast: Math.min(want.atLeast, judge.slot) }, reply);
      return this.#caller.judged(attempt, reply.finalHeader, check);
    };
    try {
      return await this.#caller.call(chain, options, ask);
    } catch (error) {
      if (!resumes(want) || !(error instanceof HarborlineError)) throw error;
      if (error.code === "unverified") await this.refresh(options).catch(() => undefined);
      throw rollbackOn(this.network, want.chain, want.cursor) ?? error;
    }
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

  /** Asks a working gateway, which is one whose stream can be opened too. Unverified. */
  async status(options: CallOptions = {}): Promise<Status> {
    return this.#caller.call(undefined, options, async (attempt) => {
      const { gateway, signal } = attempt;
      const reply = await gateway.rpc.status({}, { signal });
      if (reply.networkId !== this.network.id) throw unverified(gateway.url, "it serves another network");
      await gateway.carrier.probe(attempt);
      return statusOf(reply);
    });
  }

  /** What is signed for it early then follows this client's calls, and overtakes none of another's. */
  #adopt(submission: Submission): Submission {
    submission.signing.lastSender = this.#sender;
    return submission;
  }

  #reader({ signal }: CallOptions): Read {
    return (queries, exactly) => this.read(queries, { signal, exactly });
  }

  /** Passes each stage to hear, until that returns an answer. */
  async #send<T>(submission: Submission, options: SubmitOptions, hear: (news: News) => T | undefined) {
    const { signal, verifySaved, onProvisional } = options;
    options = { signal, verifySaved, onProvisional };
    if (submission.unsigned.length > 0) {
      throw turnedAway(
        new HarborlineError("bad_signature", `${submission.unsigned.join()} has yet to sign`),
        submission,
      );
    }
    const { header, chains, size: bytes, signing } = submission;
    let sending: Sending | undefined;
    const join = (member: Member) => new Turn((sending = new Sending(this.#sender, signing)), member);
    const follow = async (attempt: Attempt) => {
      const own = sending as Sending; // it has joined before its first attempt
      own.noteHandover();
      let stopReading: (() => void) | undefined;
      try {
        return await this.#follow(attempt, submission, own, options, (news) => {
          if (chains.length > 1 && news.place && !news.outcome)
            stopReading ??= this.#endings.readAhead(attempt, submission, news.place);
          return hear(news);
        });
      } catch (cause) {
        if (cause instanceof Unsent) own.noteHandover(-1);
        const { code, retryAfterMs } = fromAttempt(cause);
        if (code === "expiry_too_far") forgetFinalTime(this.network);
        if (code === "not_yet_valid") noteLogTime(this.network, header.notBefore - BigInt(retryAfterMs) * 1000n);
        throw cause;
      } finally {
        stopReading?.();
      }
    };
    const lastRegistered = Math.max(...header.legs.map(({ chain }) => chain));
    const traffic = { kind: "submissions", chains } as const;
    // An expired one is never ordered, and its copy brings the proof.
    const inquire = (chain: string, stop: AbortSignal) =>
      header.expiry < BigInt(nowMs(this.network)) * 1000n ? undefined : this.#inquiries.make(submission, chain, stop);
    const particulars = { submission, join, traffic, bytes, inquire, since: performance.now() };
    const send = () => {
      this.#checkLife(submission);
      return this.#caller.call(lastRegistered, options, follow, particulars);
    };
    submission.calls++;
    try {
      const answer = await this.#inTurn(lastRegistered, signing.checkParsed(), options, send);
      if (answer === "expired") throw expired();
      return answer;
    } catch (error) {
      sending?.explain(error);
      throw error;
    } finally {
      submission.calls--;
    }
  }

  /**
   * Awaits a check, and learns a chain, since another client may have built the submission. Later ones wait too, or they would pass it.
   * The function must put the submission in its lines before it first waits.
   */
  async #inTurn<T>(
    chain: number,
    check: Promise<unknown> | undefined,
    options: CallOptions,
    send: () => Promise<T>,
  ): Promise<T> {
    const before = this.#waiting;
    if (!before && !check && this.network.find(chain)) return send();
    let goOn = (): void => undefined;
    const own = (this.#waiting = new Promise<void>((resolve) => (goOn = resolve)));
    try {
      await Promise.all([before, check]);
      if (!this.network.find(chain)) await this.refresh(options);
    } finally {
      if (this.#waiting === own) this.#waiting = undefined;
      goOn();
    }
    return send();
  }

  /** Refuses a submission that later numbers could not keep out for all its life. */
  #checkLife(submission: Submission): void {
    const { life, sendings } = submission.signing;
    if (sendings > 0 || !livesTooLong(this.network, life)) return;
    if (submission.signing.parts.every(({ way }) => way === "unordered")) return;
    const most = `the expiry may be at most ${this.network.genesis.params.lifetime_seconds} s ahead`;
    throw turnedAway(new HarborlineError("expiry_too_far", most), submission);
  }

  async #follow<T>(
    attempt: Attempt,
    submission: Submission,
    sending: Sending,
    { verifySaved = false, onProvisional }: SubmitOptions,
    hear: (news: News) => T | undefined,
  ): Promise<T | "expired"> {
    await this.#sign(sending);
    if (attempt.isOver) throw new Unsent("timeout", "the attempt is over");
    const { gateway } = attempt;
    const next = gateway.carrier.follow(sending, onProvisional !== undefined, attempt);
    gateway.stopwatch.start(attempt, sending);
    this.#caller.slowness.check();
    const isFirstCopy = sending.copies === 1;
    let coming: ReturnType<typeof next> | undefined;
    const peek = () => (coming ??= next());
    let claimed: Place | undefined;
    let legs: ProvisionalLeg[] | undefined;
    for (let saved: Place | undefined; ;) {
      const report = await peek();
      coming = undefined;
      gateway.stopwatch.stop(attempt);
      this.#caller.slowness.check();
      attempt.heard(report.kind !== "ending" || report.claim.outcomes.length > 0);
      sending.noteHandover(); // whatever error ends this attempt
      let news: News;
      if (report.kind === "ending") {
        const outcome = await this.#endings.verify(attempt, submission, report);
        sending.settle(outcome);
        if (!outcome) return "expired";
        if (outcome.committed) gateway.stopwatch.noteCommit(attempt.began);
        if (outcome.committed && isFirstCopy) this.#caller.slowness.noteCommit(gateway, sending);
        news = { place: placeOfAll(outcome, submission), outcome };
      } else if (saved) {
        if (report.kind === "saved") continue;
        news = { place: saved, legs: report.legs };
      } else {
        // A provisional result breaks a proof off. So it is held, and the proof begins again.
        if (report.kind === "saved") claimed = report.place;
        else legs = report.legs;
        const place = claimed;
        if (!place) continue;
        const prove = (by: Attempt, more: () => unknown = () => new Promise(() => undefined)) =>
          this.#endings.provesSaved(by, submission, place, more);
        const proveLater = () => this.#caller.call(sending.chains[0], {}, prove, { isExtra: true });
        // A liar could keep what it calls saved, and order it after a later call whose position does not keep it out.
        sending.noteClaim(verifySaved ? undefined : () => prove(attempt), proveLater);
        if (verifySaved && !(await prove(attempt, peek))) continue;
        if (verifySaved) sending.settle();
        news = { place: (saved = place), legs };
      }
      const answer = attempt.callBack(() => hear(news));
      if (answer === undefined) continue;
      if (report.kind === "saved" && !verifySaved) sending.believe();
      return answer;
    }
  }

  #sign(sending: Sending): Promise<unknown> {
    const [before, own] = [this.#signed, sending.finishSigning().catch(() => undefined)]; // encoded signs the rest
    return (this.#signed = own.then(() => before));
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

function ownPlace({ slot, batch }: Place): Place {
  checkingInput(() => slotOf(slot));
  return { slot, batch };
}

/** Outcomes prove that a submission was saved even if no gateway said so, but one chain alone can name any place. */
function placeOfAll({ place, legs }: Outcome, { header }: Submission): Place | undefined {
  const agreed = legs.filter((leg) => leg.place.slot === place.slot && leg.place.batch === place.batch);
  return agreed.length === header.legs.length ? place : undefined;
}
