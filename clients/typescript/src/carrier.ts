// How submissions and reads reach a gateway: on its stream, or as calls of a transport that the program has given.

import { timestampMs } from "@bufbuild/protobuf/wkt";
import type { Client } from "@connectrpc/connect";

import type { Place, ProvisionalLeg } from "./answers.js";
import { Greeting } from "./clock.js";
import { messageOf, neverConnected, Unsent } from "./errors.js";
import {
  type GatewayService,
  type Progress,
  type ReadRequest,
  Stage,
  type WatchResponse,
} from "./gen/harborline/v1/gateway_pb.js";
import { jumpMs, noteSent } from "./jump.js";
import type { Network } from "./network.js";
import type { ReplyWait } from "./patience.js";
import { type Cursor, showCursor } from "./proof/cursor.js";
import type { Claim } from "./proof/ending.js";
import { modes, type Read } from "./stream/frames.js";
import { placeOf, provisionalOf } from "./unverified.js";
import { type Filter, type Header, zeroHash } from "./wire.js";

/** The life of an attempt. A signal costs more than the rest of a small request, so it is made only if it is read. */
export interface Life {
  readonly signal: AbortSignal;
  /** Sets the one thing to do when the attempt is over. */
  onEnd(cancel: () => void): void;
  /** Notes that a piece of a reply has come. */
  progress?(): void;
  /** The carrier sets these, if it can tell that the request has yet to reach its gateway, or that a long answer is coming. */
  isLeaving?: () => boolean;
  isArriving?: () => boolean;
  /** The carrier sets this for a read on a stream. It gives the bytes that the stream has brought, if that shows them. */
  streamed?: () => number | undefined;
  /** The carrier sets this for a request on a stream. */
  tag?: number;
  /** Gives the tags of the submissions that this one must not pass, with 0 for one that got none. */
  tagsAhead?(): number[];
  /** Notes that the submission has a place in the gateway's queues. */
  waits?(): void;
  /** The read is to be a call, which can be broken off. */
  readonly isSpare?: boolean;
}

/** A submission as one call sends it. */
export interface Outgoing {
  readonly encoded: Uint8Array;
  readonly header: Readonly<Header>;
  readonly chains: readonly string[];
  /** How often it may have left this process, with this attempt. */
  readonly copies: number;
}

export interface Ending {
  kind: "ending";
  claim: Claim;
  finalHeader: Uint8Array;
}

/** A gateway's word on a submission. */
export type Report = { kind: "saved"; place: Place } | { kind: "provisional"; legs: ProvisionalLeg[] } | Ending;

export interface Answer {
  readings: Uint8Array[];
  finalHeader: Uint8Array;
}

export interface Watch {
  chain: number;
  /** Its index counts pages. */
  from: Cursor;
  filter: Filter;
}

/** Takes a follower through the slot until, and the first nextPage pages of the next. */
export interface Arrival {
  until: number;
  nextPage: number;
  /** Proves the data. Both are empty if a filter keeps nothing of these slots. */
  signedSpan: Uint8Array;
  data: Uint8Array;
  finalHeader: Uint8Array;
  /** The next one has come already. */
  hasNext?: boolean;
  /** The next is to be asked for with a new watch. */
  isLast?: boolean;
}

export interface Carrier {
  /** It has a stream, which tells of each change to the registry. */
  readonly isOpen?: boolean;
  /** As that stream has measured it. */
  readonly roundTripMs?: number;
  /** Lasts until the wait hangs up, or the loop is left. */
  watch(watch: Watch, wait: ReplyWait): AsyncIterable<Arrival>;
  /** Sends a submission, and returns what waits for its next report. */
  follow(submission: Outgoing, provisional: boolean, life: Life): () => Promise<Report>;
  read(read: Read, life: Life): Promise<Answer>;
  /** Throws if requests could not get through, although other calls do. */
  probe(life: Life): Promise<void>;
}

export function endingOf({ outcomes, signedAbsences, logProofs, finalHeader }: Progress): Ending {
  const pointers = logProofs.map(({ chainId, copy, untilSlot }) => ({
    chain: chainId,
    copy: copy?.slot ? placeOf(copy) : undefined,
    until: Number(untilSlot),
  }));
  return { kind: "ending", claim: { outcomes, signedAbsences, logProofs: pointers }, finalHeader };
}

/** Makes one call for each request. */
export class Calls implements Carrier {
  #greeting: Greeting | undefined;

  constructor(
    private readonly network: Network,
    private readonly rpc: Client<typeof GatewayService>,
  ) {}

  follow(submission: Outgoing, provisional: boolean, { signal }: Life): () => Promise<Report> {
    const reports = this.#reports(submission.encoded, submission.copies > 1, signal);
    return async () => {
      for (;;) {
        const { value } = await reports.next();
        if (provisional || value.kind !== "provisional") return value;
      }
    };
  }

  async *#reports(submission: Uint8Array, resent: boolean, signal: AbortSignal): AsyncGenerator<Report, never> {
    if (!this.#greeting || this.#greeting.clockFault()) this.#greeting = await this.#greet(signal);
    const fault = this.#greeting?.clockFault(resent ? jumpMs() : 0);
    if (fault) throw new Unsent("unverified", fault, { retryAfterMs: 20 });
    if (!this.#greeting?.clockFault()) noteSent();
    try {
      yield* reportsOf(this.rpc.follow({ submission }, { signal }));
    } catch (error) {
      // The transport may have tried before, so this one may have left. The next will find out before it is handed over.
      if (neverConnected(error)) this.#greeting = undefined;
      throw error;
    }
    throw new Error("the stream ended early");
  }

  /** Stands in for a stream's first reply. A gateway that does not work is left to say so when it gets the submission. */
  async #greet(signal: AbortSignal): Promise<Greeting | undefined> {
    const status = await this.rpc.status({}, { signal }).catch((cause: unknown) => {
      if (!neverConnected(cause)) return undefined;
      throw new Unsent("unavailable", `no gateway answers: ${messageOf(cause)}`, { retryAfterMs: 20, cause });
    });
    return status?.ready && status.time ? new Greeting(timestampMs(status.time)) : undefined;
  }

  async read({ mode, slot, questions }: Read, { signal }: Life): Promise<Answer> {
    const queries = questions.map(({ chain, query, args }) => ({
      chain: this.network.chain(chain).name,
      name: query,
      arguments: { case: "rawArgs" as const, value: args },
    }));
    const states: Record<number, ReadRequest["state"]> = {
      [modes.atLeast]: { case: "atLeastSlot", value: BigInt(slot) },
      [modes.exactly]: { case: "exactlySlot", value: BigInt(slot) },
      [modes.provisional]: { case: "provisional", value: true },
    };
    const request = { queries, state: states[mode], sign: mode !== modes.provisional, canonicalOnly: true };
    const { readings, finalHeader } = await this.rpc.read(request, { signal });
    return { readings: readings.map(({ signedReading }) => signedReading), finalHeader };
  }

  async *watch({ chain, from, filter }: Watch, wait: ReplyWait): AsyncGenerator<Arrival> {
    const request = {
      chain: this.network.chain(chain).name,
      fromSlot: BigInt(from.slot),
      fromPage: from.index,
      cursor: from.origin && showCursor({ ...from, index: 0 }),
      account: filter.account === zeroHash ? "" : filter.account,
      events: filter.events,
      canonicalOnly: true,
    };
    const replies = this.rpc.watch(request, { signal: wait.signal })[Symbol.asyncIterator]();
    // A transport may not heed the signal. Node 20's fetch stops doing so after a garbage collection.
    let giveUp = (): void => undefined;
    wait.signal.addEventListener("abort", () => giveUp());
    while (!wait.signal.aborted) {
      const next = await new Promise<IteratorResult<WatchResponse>>((resolve, reject) => {
        giveUp = () => reject(new Error("it gave no span in time"));
        replies.next().then(resolve, reject);
      });
      if (next.done) return;
      const reply = next.value;
      wait.arriving = false;
      if (reply.finalHeader.length > 0) yield { ...reply, until: Number(reply.untilSlot) };
    }
  }

  probe(): Promise<void> {
    return Promise.resolve();
  }
}

async function* reportsOf(replies: AsyncIterable<{ progress?: Progress }>): AsyncGenerator<Report, void> {
  for await (const { progress } of replies) {
    if (!progress) continue;
    const { stage, place, provisional } = progress;
    if (stage === Stage.FINAL || stage === Stage.EXPIRED) yield endingOf(progress);
    else yield { kind: "saved", place: placeOf(place) };
    if (stage === Stage.PROVISIONAL) yield { kind: "provisional", legs: provisional.map(provisionalOf) };
  }
}
