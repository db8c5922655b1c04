// A gateway's stream. It connects when it has a request, and turns each request's news into its reports.

import type { ProvisionalLeg } from "../answers.js";
import type { Answer, Arrival, Carrier, Life, Outgoing, Report, Watch } from "../carrier.js";
import { fromRefusal, type HarborlineError, messageOf, OutOfTurn, Unsent, unverified } from "../errors.js";
import { fromJsonBytes } from "../json.js";
import { backoffMs } from "../overload.js";
import type { ReplyWait } from "../patience.js";
import { maxReplyBytes } from "../platform/platform.js";
import { showCursor } from "../proof/cursor.js";
import { showPlace, showReason } from "../proof/show.js";
import { isPrivate, keyInTheClear } from "../transport.js";
import { type Ask, Connection, type ConnectionEvents, type News, unreachable } from "./connection.js";
import { modes, type Read, type Refusal, weightOf } from "./frames.js";

export class Stream implements Carrier {
  #connection: Connection | undefined;
  /** Why the last connection ended, which requests are told until it is time to connect again. */
  #down: { refusal: Refusal; until: number } | undefined;
  #failures = 0;
  /** Whether the gateway greeted on the last connection. */
  #greeted = false;
  /** Of all earlier connections. */
  #lastTag = 0;
  /** Reads whose answers may have been too long for a socket that shows no progress. A call shows it. */
  readonly #cutShort = new WeakSet<Read>();
  /** The chains whose last watch was given up in a browser, where a long span may have been arriving unseen. */
  readonly #unseen = new Set<number>();
  #isCalling = false;

  constructor(
    private readonly url: string,
    private readonly apiKey: string | undefined,
    private readonly events: Omit<ConnectionEvents, "closed">,
    private readonly calls: Pick<Carrier, "read" | "watch">,
  ) {}

  follow(submission: Outgoing, provisional: boolean, life: Life): () => Promise<Report> {
    const inbox = new Inbox<Report>();
    // Each stage is passed on once, so that a gateway cannot fill the inbox.
    let saved = false;
    let legs = provisional ? new Map<number, ProvisionalLeg>() : undefined;
    const resent = submission.copies > 1;
    const follows = life.tagsAhead?.() ?? [];
    this.#ask({ submission: submission.encoded, provisional, resent, follows }, life, inbox, (news) => {
      if (news.kind === "ending") inbox.put(news);
      else if (news.kind === "waiting") life.waits?.();
      else if (news.kind === "outOfTurn" && follows.length > 0) inbox.fail(new OutOfTurn());
      else if (news.kind === "saved") {
        if (!saved) inbox.put({ kind: "saved", place: showPlace(news.place) });
        saved = true;
      } else if (news.kind === "provisional") {
        const at = submission.header.legs.findIndex(({ chain }) => chain === news.leg.chain);
        const [chain, { reason, result }] = [submission.chains[at], news.leg];
        if (chain) legs?.set(at, { chain, reason: showReason(reason), result: fromJsonBytes(result, String) });
        if (!saved || legs?.size !== submission.chains.length) return;
        inbox.put({ kind: "provisional", legs: [...legs].sort(([a], [b]) => a - b).map(([, leg]) => leg) });
        legs = undefined;
      } else if (news.kind !== "arriving") inbox.fail(this.#errorOf(news));
      else if (!this.isOpen) life.progress?.();
    });
    return () => inbox.take();
  }

  read(read: Read, life: Life): Promise<Answer> {
    if (life.isSpare || this.#cutShort.has(read)) {
      life.isArriving = () => true;
      return this.calls.read(read, life);
    }
    const inbox = new Inbox<Answer>();
    this.#ask(read, life, inbox, (news) => {
      if (news.kind === "lost" && news.unseen) this.#cutShort.add(read);
      if (news.kind === "answer") inbox.put(news);
      else if (news.kind === "arriving") life.progress?.();
      else inbox.fail(this.#errorOf(news));
    });
    return inbox.take();
  }

  get isOpen(): boolean {
    return this.#connection?.isOpen ?? false;
  }

  get roundTripMs(): number {
    return this.#connection?.roundTripMs ?? 0;
  }

  async *watch({ chain, from, filter }: Watch, wait: ReplyWait): AsyncGenerator<Arrival, void> {
    if (!this.#isCalling && this.#unseen.delete(chain))
      return yield* this.#oneSpanByCall({ chain, from, filter }, wait);
    const connection = this.#current();
    if (!(connection instanceof Connection)) throw this.#errorOf({ kind: "lost", refusal: connection, sent: false });
    const credit = connection.received === undefined ? blindWatchWindow : watchWindow;
    const inbox = new Inbox<Omit<Arrival, "finalHeader">>();
    let [finalHeader, queuedBytes]: [Uint8Array, number] = [new Uint8Array(), 0];
    const asked = { chain, cursor: showCursor({ ...from, index: 0 }), page: from.index, filter, credit };
    const tag = connection.watch(asked, (news) => {
      if (news.kind === "arriving") wait.arriving = true;
      else if (news.kind !== "span") inbox.fail(this.#errorOf(news));
      else if ((queuedBytes += weightOf(news.span) + news.span.signedSpan.length) > 4 * credit + maxReplyBytes) {
        connection.cancel(tag);
        inbox.fail(unverified(this.url, "it sends more spans than were asked for"));
      } else {
        finalHeader = news.finalHeader;
        // One small span must not hold its whole frame.
        inbox.put({ ...news.span, signedSpan: news.span.signedSpan.slice(), data: news.span.data.slice() });
      }
    });
    wait.signal.addEventListener("abort", () => inbox.fail(new Error("it gave no span in time")));
    try {
      for (let taken = 0; ;) {
        const span = await inbox.take();
        queuedBytes -= weightOf(span) + span.signedSpan.length;
        if ((taken += weightOf(span)) >= credit / 8) {
          connection.credit(tag, taken);
          taken = 0;
        }
        yield { ...span, finalHeader, hasNext: queuedBytes > 0 };
      }
    } finally {
      connection.cancel(tag);
      if (wait.ranOut && connection.received === undefined) this.#unseen.add(chain);
      if (wait.cutShort) connection.break("a span took too long"); // nothing else frees the line of it
    }
  }

  /** A page sees the bytes of a call as they come. It has few connections for calls, so watches take one, and soon give it back. */
  async *#oneSpanByCall(watch: Watch, wait: ReplyWait): AsyncGenerator<Arrival, void> {
    this.#isCalling = true;
    try {
      for await (const arrival of this.calls.watch(watch, wait)) {
        yield { ...arrival, isLast: true };
        return;
      }
    } finally {
      this.#isCalling = false;
      if (wait.cutShort) this.#unseen.add(watch.chain);
    }
  }

  /** Sends a read without questions. Any reply to it will do, even a refusal. */
  probe(life: Life): Promise<void> {
    const inbox = new Inbox<undefined>();
    this.#ask({ mode: modes.provisional, slot: 0, questions: [] }, life, inbox, (news) => {
      if (news.kind === "lost") inbox.fail(this.#errorOf(news));
      else if (news.kind !== "arriving") inbox.put(undefined);
    });
    return inbox.take();
  }

  #ask(ask: Ask, life: Life, inbox: { fail(error: Error): void }, listener: (news: News) => void): void {
    const connection = this.#current();
    if (!(connection instanceof Connection)) {
      listener({ kind: "lost", refusal: connection, sent: false });
      return;
    }
    const tag = (life.tag = connection.ask(ask, listener));
    life.isLeaving = () => connection.isLeaving(tag);
    if ("questions" in ask) {
      // A full line hides whose bytes it carries, and for how long.
      life.isArriving = () => ask.questions.length >= longRead || connection.isBusy;
      life.streamed = () => connection.received;
    }
    life.onEnd(() => {
      connection.cancel(tag);
      inbox.fail(over);
    });
  }

  #current(): Connection | Refusal {
    this.#connection?.refresh();
    return this.#connection ?? this.#connect();
  }

  #connect(): Connection | Refusal {
    if (this.#down && performance.now() < this.#down.until) return this.#down.refusal;
    const began = performance.now();
    const closed = (refusal?: Refusal) => {
      const now = performance.now();
      const greeted = this.#connection?.wasGreeted ?? false;
      this.#lastTag = this.#connection?.lastTag ?? this.#lastTag;
      this.#connection = undefined;
      // The dials that failed in an outage say nothing of a gateway that is back.
      if (now - began > steadyAfterMs || (greeted && !this.#greeted)) this.#failures = 0;
      this.#greeted = greeted;
      this.#down = refusal && { refusal, until: now + backoffMs(this.#failures++, 0) / 2 };
    };
    try {
      if (this.apiKey && !isPrivate(this.url)) return { ...keyInTheClear(this.url), chain: "", retryAfterMs: 0 };
      return (this.#connection = new Connection(
        this.url,
        this.apiKey?.trim(),
        { ...this.events, closed },
        this.#lastTag,
      ));
    } catch (error) {
      return unreachable(this.url, messageOf(error)); // a bad URL, or one that the page may not use
    }
  }

  #errorOf(news: News): HarborlineError {
    if (news.kind !== "refused" && news.kind !== "lost") return unverified(this.url, "it is of the wrong kind");
    const { code, message, ...facts } = news.refusal;
    const error = fromRefusal(code, message, facts);
    if (news.kind === "refused") return Object.assign(error, { declined: code !== "outcome_unknown" });
    return Object.assign(news.sent ? error : new Unsent(error.code, error.message, facts), { ofStream: true });
  }
}

/** The answer to so many queries or more is long whatever they ask, since each reading has its signatures. */
const longRead = 64;
/** The credit of a watch: what may be on its way, or wait for the caller's loop. */
const watchWindow = 2 << 20;
/** A browser sees only whole messages. With so little credit, the gateway keeps them short enough for a slow line. */
const blindWatchWindow = 192 << 10;
/** A connection that has lasted this long is replaced at once. */
const steadyAfterMs = 3_000;
const over = new Error("the attempt is over");

/** A queue with one reader. The first failure follows all that was put. */
class Inbox<T> {
  readonly #items: T[] = [];
  #failure: Error | undefined;
  #reader: { resolve(item: T): void; reject(error: Error): void } | undefined;

  put(item: T): void {
    if (this.#reader) this.#reader.resolve(item);
    else if (!this.#failure) this.#items.push(item);
    this.#reader = undefined;
  }

  fail(error: Error): void {
    this.#failure ??= error;
    this.#reader?.reject(error);
    this.#reader = undefined;
  }

  take(): Promise<T> {
    if (this.#items.length > 0) return Promise.resolve(this.#items.shift() as T);
    if (this.#failure) return Promise.reject(this.#failure);
    return new Promise((resolve, reject) => (this.#reader = { resolve, reject }));
  }
}
