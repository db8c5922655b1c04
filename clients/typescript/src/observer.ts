import { type Client, ConnectError, createClient } from "@connectrpc/connect";

import type { Page, PastOutcome, Query, Snapshot, Span } from "./answers.js";
import { decode, toUtf8 } from "./codec.js";
import { checkingInput, fromAttempt, HarborlineError } from "./errors.js";
import { GatewayService, RefusalSchema } from "./gen/harborline/v1/gateway_pb.js";
import { type Entry, ObserverService } from "./gen/harborline/v1/observer_pb.js";
import { fromJsonBytes, toJsonBytes } from "./json.js";
import type { CallOptions, ClientOptions, HistoryOptions, ReadOptions } from "./options.js";
import { backoffMs } from "./overload.js";
import { listedOutcomes } from "./proof/listing.js";
import { showReadings } from "./proof/read.js";
import type { Names } from "./proof/show.js";
import { spanOutcomes } from "./proof/span.js";
import { checkReadOptions, slotOf } from "./read.js";
import { ThawWatch } from "./thaw.js";
import { checkApiKey, defaultTransport } from "./transport.js";
import * as wire from "./wire.js";

/** Ends a call to an observer, which says something each second. */
const silenceMs = 30_000;

/** How far an observer has come. */
export interface ObserverPosition {
  network: string;
  chain: string;
  /** The newest that it has run. */
  slot: number;
  /** That slot is recent. Otherwise the observer refuses to speak for the present. */
  current: boolean;
  /** The slot up to which a quorum of the chain's executors has signed the observer's own roots. */
  agreed: number;
  /** The slot after which the observer has every outcome. */
  historySince: number;
}

/** A key's new value. */
export interface StateEntry {
  rawKey: Uint8Array;
  /** Is empty if the entry was deleted, as a counter is at zero. */
  rawValue: Uint8Array;
  /** This and the next two are set for an entry of a table or of counters. */
  table: string | undefined;
  key: unknown;
  value: unknown;
}

/** A part of a feed of changes. Applied in order, the parts keep a copy of a chain's final state. */
export interface StateChanges {
  /** Forget all entries first. The changes from here to the next cursor are the whole state. */
  restart: boolean;
  /** Comes with a restart if a recovery has lost changes that the copy has. The whole state follows only when the log runs again. */
  lost: boolean;
  /** A key may come more than once. */
  entries: StateEntry[];
  /**
   * If set, the copy is now exactly the state after this slot. Store the cursor together with all entries since the last one,
   * and show none of those before.
   */
  reached: { cursor: string; slot: number; root: string } | undefined;
}

export interface ChangesOptions extends CallOptions {
  /** The last one that was stored, or "now". By default the feed begins with the whole state. */
  cursor?: string;
  /** Keeps the entries of these tables. A cursor works only with the same ones. */
  tables?: string[];
}

/**
 * Reads one chain from an observer, which costs the chain's executors nothing. Nothing is verified: its answers are the word of
 * whoever runs it. It needs no genesis.
 */
export class Observer {
  readonly #gateway: Client<typeof GatewayService>;
  readonly #own: Client<typeof ObserverService>;
  #chains: string[] = [];
  readonly #names: Names = {
    chain: (id) => ({ name: this.#chains[id - 1] ?? String(id) }),
    find: (id) => (id === 0 ? undefined : this.#names.chain(id)),
  };

  constructor(
    url: string,
    private readonly options: Pick<ClientOptions, "apiKey" | "retryForMs" | "timeoutMs" | "transport"> = {},
  ) {
    checkApiKey(options.apiKey);
    const transport =
      options.transport?.(url) ??
      defaultTransport(
        checkingInput(() => new URL(url).href),
        options.apiKey,
      );
    this.#gateway = createClient(GatewayService, transport);
    this.#own = createClient(ObserverService, transport);
  }

  async position(options: CallOptions = {}): Promise<ObserverPosition> {
    const at = await this.#call(options, (signal) => this.#own.position({}, { signal }));
    this.#chains = at.chains;
    const slots = { slot: Number(at.slot), agreed: Number(at.agreedSlot), historySince: Number(at.historySinceSlot) };
    return { network: at.networkId, chain: at.chain, current: at.current, ...slots };
  }

  /**
   * A Client's, but by default it sees the observer's newest final state, which is a little behind the executors'. To see the
   * effect of an outcome, give its slot as atLeast.
   */
  async read(queries: Query[], options: ReadOptions = {}): Promise<Snapshot> {
    const request = checkingInput(() => ({
      state: stateOf(options),
      canonicalOnly: true,
      queries: queries.map(({ chain, name, args }) => ({
        chain,
        name,
        arguments: { case: "rawArgs" as const, value: toJsonBytes(args) },
      })),
    }));
    const reply = await this.#call(options, (signal) => this.#gateway.read(request, { signal }));
    const names = { ...this.#names, chain: () => ({ name: request.queries[0]?.chain ?? "" }) };
    const readings = reply.readings.map(({ signedReading }) => decode(wire.signed(wire.reading), signedReading));
    return showReadings(names, options.provisional ? "provisional" : "final", readings);
  }

  /** A Client's, up to the observer's newest slot. */
  async history(chain: string, options: HistoryOptions = {}): Promise<Page> {
    const { account, cursor, limit, oldestFirst } = options;
    const request = { chain, account, cursor, limit, oldestFirst, canonicalOnly: true };
    const reply = await this.#call(options, (signal) => this.#gateway.history(request, { signal }));
    const got = decode(wire.signed(wire.listing), reply.signedListing).statement;
    const outcomes = await this.#named(options, (names) => listedOutcomes(names, got.chain, reply.data));
    return { outcomes, next: reply.next, more: got.more, slot: got.newest };
  }

  /** A Client's, for all of a chain's outcomes. By default it starts where the observer stood, or would have, as the loop began. */
  async *watch(chain: string, options: CallOptions & { from?: string | number } = {}): AsyncGenerator<Span> {
    let cursor = String(options.from ?? "");
    /** Of a slot that has come in part. */
    let gathered: { from: number; outcomes: PastOutcome[] } | undefined;
    const start = new WatchStart();
    const open = (signal: AbortSignal) => {
      gathered = undefined;
      const ask = (beganMsAgo = 0) =>
        this.#gateway.watch({ chain, cursor, canonicalOnly: true, beganMsAgo }, { signal });
      return cursor ? ask() : start.attempt(ask);
    };
    for await (const piece of follow(options, open)) {
      if (piece.signedSpan.length === 0) continue;
      const got = decode(wire.signed(wire.span), piece.signedSpan).statement;
      const all = await this.#named(options, (names) => spanOutcomes(names, got, piece.data));
      const from = gathered?.from ?? Number(piece.fromSlot);
      const outcomes = (gathered?.outcomes ?? []).concat(all.filter(({ slot }) => slot >= from));
      gathered = piece.nextPage > 0 ? { from, outcomes } : undefined;
      if (!gathered) yield { chain, from, until: Number(piece.untilSlot), outcomes, next: (cursor = piece.next) };
    }
  }

  /**
   * Follows a chain's state. It begins with the whole state if there is no cursor, if the observer no longer has the changes
   * since, or if a recovery has lost the cursor's slot. A cursor works with any observer of the chain. It outlasts any outage.
   */
  async *changes(chain: string, options: ChangesOptions = {}): AsyncGenerator<StateChanges> {
    let { cursor } = options;
    let copying = false;
    /** Of a slot that has come in part. */
    let step: StateEntry[] = [];
    const open = (signal: AbortSignal) => {
      step = [];
      const request = { chain, cursor, tables: options.tables };
      if (cursor === "now") cursor = ""; // a later try from now would leave out what has changed meanwhile
      return this.#own.changes(request, { signal });
    };
    for await (const part of follow(options, open)) {
      if (part.restart) [cursor, copying, step] = ["", true, []];
      step = step.concat(part.changes.map(showEntry));
      const reached = part.cursor ? { cursor: part.cursor, slot: Number(part.slot), root: part.root } : undefined;
      if (reached) [cursor, copying] = [reached.cursor, false];
      else if (!copying) continue;
      yield { restart: part.restart, lost: part.lost, entries: step.splice(0), reached };
    }
  }

  /** Asks for the names of the chains if it meets a new one. */
  async #named<T>(options: CallOptions, show: (names: Names) => T): Promise<T> {
    let highest = 0;
    const meet = (id: number) => ((highest = Math.max(highest, id)), id);
    const shown = show({ chain: (id) => this.#names.chain(meet(id)), find: (id) => this.#names.find(meet(id)) });
    if (highest <= this.#chains.length) return shown;
    await this.position(options);
    return show(this.#names);
  }

  /** Repeats a call that may succeed later. */
  async #call<T>({ signal }: CallOptions, call: (signal: AbortSignal) => Promise<T>): Promise<T> {
    const { retryForMs = 3_000, timeoutMs = 90_000 } = this.options;
    const timeout = AbortSignal.timeout(timeoutMs);
    const either = signal ? AbortSignal.any([signal, timeout]) : timeout;
    let began = performance.now();
    for (let failures = 0; ; failures++) {
      const attempt = new AbortController();
      const thaw = new ThawWatch(() => attempt.abort());
      try {
        return await call(AbortSignal.any([either, attempt.signal])).finally(() => thaw.stop());
      } catch (cause) {
        signal?.throwIfAborted();
        if (timeout.aborted) throw new HarborlineError("timeout", `the observer did not answer within ${timeoutMs} ms`);
        if (thaw.hasHungUp) {
          began = performance.now(); // that says nothing of the observer
          continue;
        }
        const error = fromObserver(cause);
        const waitMs = backoffMs(failures, error.retryAfterMs);
        if (!error.retryable || performance.now() - began + waitMs >= retryForMs) throw error;
        await pause(waitMs, either);
      }
    }
  }
}

function stateOf(options: ReadOptions) {
  const { provisional, atLeast, exactly } = checkReadOptions(options);
  if (exactly !== undefined) return { case: "exactlySlot" as const, value: slotOf(exactly) };
  if (atLeast !== undefined) return { case: "atLeastSlot" as const, value: slotOf(atLeast) };
  return { case: "provisional" as const, value: provisional };
}

const showEntry = (entry: Entry): StateEntry => ({
  rawKey: entry.key,
  rawValue: entry.value,
  table: entry.table || undefined,
  key: fromJsonBytes(toUtf8(entry.keyJson)),
  value: fromJsonBytes(toUtf8(entry.valueJson)),
});

/** An observer's word counts for a rollback too. */
function fromObserver(cause: unknown): HarborlineError {
  const [refusal] = ConnectError.from(cause).findDetails(RefusalSchema);
  if (refusal?.code !== "rolled_back") return fromAttempt(cause);
  return new HarborlineError(refusal.code, refusal.message, {
    rollback: { kept: Number(refusal.keptSlot), cursor: refusal.cursor },
  });
}

/** Holds a watch from now to the time of its first try, until it has a cursor. */
class WatchStart {
  #began: number | undefined;
  #repeated = false;

  /** Ends if its first message takes longer than a heartbeat explains. It does so only once, since the line may just be slow. */
  async *attempt<M>(ask: (beganMsAgo: number) => AsyncIterable<M>): AsyncGenerator<M> {
    let asked = performance.now();
    this.#began ??= asked;
    for await (const message of ask(Math.min(Math.ceil(asked - this.#began), 2 ** 32 - 1))) {
      if (!this.#repeated && performance.now() - asked > 2_000) {
        this.#repeated = true;
        return;
      }
      asked = Infinity;
      yield message;
    }
  }
}

/** Opens a stream again and again, until an error is final. */
async function* follow<M>({ signal }: CallOptions, open: (signal: AbortSignal) => AsyncIterable<M>): AsyncGenerator<M> {
  for (let failures = 0; ; failures++) {
    signal?.throwIfAborted();
    const call = new AbortController();
    const hangUp = () => call.abort();
    signal?.addEventListener("abort", hangUp);
    let silence = setTimeout(hangUp, silenceMs);
    const thaw = new ThawWatch(hangUp);
    let retryAfterMs = 0;
    try {
      for await (const message of open(call.signal)) {
        clearTimeout(silence);
        thaw.hear();
        thaw.isWaiting = false;
        yield message;
        [failures, silence, thaw.isWaiting] = [0, setTimeout(hangUp, silenceMs), true];
      }
    } catch (cause) {
      const error = fromObserver(cause);
      if (!error.retryable) throw error;
      retryAfterMs = Math.min(error.retryAfterMs, silenceMs);
    } finally {
      clearTimeout(silence);
      thaw.stop();
      signal?.removeEventListener("abort", hangUp);
      hangUp();
    }
    await pause(backoffMs(failures, retryAfterMs), signal);
  }
}

/** Ends early with the signal. */
function pause(ms: number, signal: AbortSignal | undefined): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, signal?.aborted ? 0 : ms);
    signal?.addEventListener("abort", wake);
  });
}
