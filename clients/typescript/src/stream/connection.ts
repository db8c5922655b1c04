// One WebSocket to a gateway, with the requests that are open on it. It verifies nothing and retries nothing.

import { platform } from "#platform";
import { bytesToHex } from "@noble/hashes/utils.js";

import { Greeting } from "../clock.js";
import { decode, encode, toUtf8 } from "../codec.js";
import { messageOf, must } from "../errors.js";
import { jumpMs, noteSent } from "../jump.js";
import type { Socket, SocketEvents } from "../platform/platform.js";
import type { Claim } from "../proof/ending.js";
import { showPlace } from "../proof/show.js";
import * as wire from "../wire.js";
import { absolute } from "../transport.js";
import { doubt } from "./doubt.js";
import * as frames from "./frames.js";

/** A frame leaves once it has this much, so that the gateway works on a burst while the rest is being signed. */
const frameItems = 64;
const frameBytes = 256 << 10;
/** A frame with this much has a ping, whose pong shows that it has arrived. */
const longFrameBytes = 4 << 10;
/** The largest request, which has a frame to itself but for cancels. */
export const maxAskBytes = frames.maxRequestBytes - (64 << 10);
/** Past this, requests wait here, where they can still be cancelled. */
const maxBacklogBytes = 8 << 20;
/** Past this, the gateway is left to answer in vain. */
const maxCancels = frames.maxItems;
/** A connection is closed after so long without a request. */
const idleMs = 10_000;
/** It is broken after so many checks with requests, but with no byte of a reply and no step of a handshake. */
const checkEveryMs = 1_000;
const silentChecks = 10;
/** A gateway with work is reported silent after three of its heartbeats, and two round trips more. */
export const leastSilenceMs = 120;
const listenEveryMs = 10;
const silenceSlackMs = 25;
/** It stutters if it is silent for so long beyond its heartbeat and two round trips. */
const stutterAfterMs = 20;
/** The longest that it is silent with so many requests open, of which half may not have reached it. */
const heartbeatMs = (open: number) => (open >= 64 ? 10 : 40);
/** More requests than these are a backlog, which another gateway would not get through sooner. */
const mostMoved = 4096;

export type Ask = { submission: Uint8Array; provisional: boolean; resent: boolean; follows?: number[] } | frames.Read;

/** A request ends with any of these but the first four. */
export type News =
  | { kind: "arriving" } // a step of a handshake, or a long reply, which may be this request's or hold it up
  | { kind: "waiting" } // in the gateway's queues
  | { kind: "saved"; place: frames.Reply["saved"][number]["place"] }
  | { kind: "provisional"; leg: frames.Reply["provisional"][number] }
  | { kind: "ending"; claim: Claim; finalHeader: Uint8Array }
  | { kind: "answer"; readings: Uint8Array[]; finalHeader: Uint8Array }
  | { kind: "outOfTurn" } // it would pass one that it follows
  | { kind: "refused"; refusal: frames.Refusal }
  | { kind: "lost"; refusal: frames.Refusal; sent: boolean; unseen?: boolean }; // unseen: a reply may have been arriving

/** A watch ends with any of these but the first. */
export type WatchNews = { kind: "span"; span: frames.Span; finalHeader: Uint8Array } | News;

export interface ConnectionEvents {
  /** The gateway's registry has so many amendments, which is news on this connection. The proof of the latest may come along. */
  changed(changes: number, proof: Uint8Array | undefined): void;
  heard(): void;
  /** It has work, and has said nothing for longer than it may. */
  silent(): void;
  /** It has only just missed a heartbeat. */
  stutters?(): void;
  /** Without a refusal, the client had no more use for it. */
  closed(refusal?: frames.Refusal): void;
}

export class Connection {
  readonly #connect: (events: SocketEvents) => Socket;
  readonly #socket: Socket;
  readonly #stopChecks: () => void;
  readonly #listeners = new Map<number, (news: News) => void>();
  readonly #watchers = new Map<number, (news: WatchNews) => void>();
  /** What has yet to be sent for them. */
  #watching: NonNullable<frames.Request["watching"]> = { watches: [], credits: [] };
  /** A watch has begun, and the gateway has not spoken since. */
  #probed = false;
  #changes = 0;
  /** In the order in which they were asked. */
  readonly #unsent = new Map<number, Ask>();
  #unsentBytes = 0;
  #cancels: number[] = [];
  #lastTag: number;
  /** Of the latest submissions that have ended unsent. The gateway would take them for saved. */
  readonly #dropped = new Set<number>();
  /** A ping is the tag after its frame's last. These are the last that was sent, and the last that came back. */
  #ping = 1;
  #pong = 1;
  #flushDue = false;
  /** Requests wait for a first reply, so that those meant for a dead gateway are known not to have been sent. */
  #state: "greeting" | "open" | "closed" = "greeting";
  #finalHeader: Uint8Array = new Uint8Array();
  #wasGreeted = false;
  #greeting: Greeting | undefined;
  /** These go by the wall's clock, which runs on while the process is frozen or the machine sleeps. */
  #checkedAt = Date.now();
  #heardAt = Date.now();
  #usedAt = Date.now();
  #messages = 0;
  #endDoubt: (() => void) | undefined;
  #silent = 0;
  /** By the socket, at the last whole message or check. */
  #received: number | undefined;
  /** By the socket, at the last whole message. */
  #receivedWhole: number | undefined;
  #stopListening: (() => void) | undefined;
  #pingedAt = 0;
  #longReplyAt = -Infinity;
  #quietMs = 0;
  #mostQuietMs = leastSilenceMs;
  #twoTripsMs = 0;
  /** When the socket last showed more bytes. A gateway whose reply is arriving is not silent. */
  #listened: { received?: number; atQuietMs: number } = { atQuietMs: 0 };
  /** The fewest requests that it has had during the present silence, until that is reported. */
  #leastOpen = 0;

  constructor(
    private readonly url: string,
    apiKey: string | undefined,
    private readonly events: ConnectionEvents,
    /** Its own tags are higher. */
    private readonly formerTag = 0,
  ) {
    this.#lastTag = formerTag;
    const protocols = apiKey ? [frames.protocol, `key.${bytesToHex(toUtf8(apiKey))}`] : [frames.protocol];
    this.#connect = (events) => platform.connect(streamUrl(url), protocols, events);
    this.#socket = this.#connect({
      stepped: () => this.#noteProgress(),
      opened: () => {
        this.#noteProgress();
        this.#pingedAt = performance.now();
        this.#socket.send(
          encode(frames.request, { ping: this.#ping, submits: [], reads: [], cancels: [], wantsRegistry: {} }),
        );
      },
      received: (message) => this.#receive(message),
      closed: (why) => this.break(why),
    });
    this.#stopChecks = platform.every(checkEveryMs, () => this.#check());
  }

  /** Comes before each request or watch. It closes a connection that is too old to trust, and tests one that has been quiet. */
  refresh(): void {
    this.#noteTime();
    this.#usedAt = Date.now();
    // In a browser, a watch's long span would pass for silence.
    if (this.#listeners.size === 0 && (this.#watchers.size === 0 || this.#socket.received)) this.#doubtIfQuiet();
  }

  #noteTime(): void {
    const wasPaused = msSince(this.#checkedAt) > 2 * checkEveryMs;
    this.#checkedAt = Date.now();
    const isUsed = this.#listeners.size + this.#watchers.size > 0;
    if (isUsed) this.#usedAt = Date.now();
    if (msSince(this.#usedAt) > idleMs) this.#close();
    else if (wasPaused && isUsed) this.#doubt();
  }

  #doubtIfQuiet(): void {
    if (msSince(this.#heardAt) > checkEveryMs) this.#doubt();
  }

  #doubt(): void {
    if (this.#state !== "open" || this.#endDoubt) return;
    this.#socket.send(encode(frames.request, { ping: this.#pong, submits: [], reads: [], cancels: [] }));
    this.#endDoubt = doubt({
      quietMs: this.#mostQuietMs,
      progress: () => this.#messages + (this.received ?? 0),
      connect: this.#connect,
      isDead: () => this.break("it is silent, while a new connection opens"),
    });
  }

  #stopDoubting(): void {
    this.#endDoubt?.();
    this.#endDoubt = undefined;
  }

  /** Sends a request soon, and returns its tag. A lone one leaves at once. */
  ask(ask: Ask, listener: (news: News) => void): number {
    const tag = ++this.#lastTag;
    this.#listeners.set(tag, listener);
    this.#unsent.set(tag, ask);
    this.#unsentBytes += sizeOf(ask);
    this.#stopListening ??= platform.every(listenEveryMs, () => this.#listen());
    if (this.#listeners.size === 1 || this.#unsent.size >= frameItems || this.#unsentBytes >= frameBytes) this.#flush();
    else this.#flushSoon();
    return tag;
  }

  /** Starts a watch soon, and returns its tag. A gateway may be silent while only watches are open. */
  watch(watch: frames.Watch, listener: (news: WatchNews) => void): number {
    const tag = ++this.#lastTag;
    this.#watchers.set(tag, listener);
    this.#watching.watches.push({ tag, ...watch });
    this.#probed = true;
    this.#flushSoon();
    return tag;
  }

  credit(tag: number, bytes: number): void {
    this.#watching.credits.push({ tag, bytes });
    this.#flushSoon();
  }

  get lastTag(): number {
    return this.#lastTag;
  }

  /** It is 0 until the gateway has greeted. */
  get roundTripMs(): number {
    return this.#twoTripsMs / 2;
  }

  get wasGreeted(): boolean {
    return this.#wasGreeted;
  }

  get isOpen(): boolean {
    return this.#state === "open";
  }

  /** Ends a request or a watch unless it has ended. That withdraws no submission that was sent. */
  cancel(tag: number): void {
    if (this.#watchers.delete(tag))
      this.#watching.watches = this.#watching.watches.filter((watch) => watch.tag !== tag);
    else if (!this.#listeners.delete(tag)) return;
    const ask = this.#unsent.get(tag);
    if (ask) {
      this.#unsent.delete(tag);
      this.#unsentBytes -= sizeOf(ask);
      if ("submission" in ask) this.#drop(tag);
    } else if (this.#cancels.length < maxCancels) {
      this.#cancels.push(tag);
      this.#flushSoon();
    }
    // An upgrade that hangs would keep the process alive.
    if (this.#listeners.size + this.#watchers.size > 0) return;
    if (this.#state === "greeting") this.#close();
    this.#stopDoubting();
  }

  #drop(tag: number): void {
    const [oldest = tag] = this.#dropped.add(tag);
    if (this.#dropped.size > maxCancels) this.#dropped.delete(oldest);
  }

  /** Reports whether a request is in or behind a long frame that the gateway has yet to read. */
  isLeaving(tag: number): boolean {
    return this.#pong < this.#ping && this.#pong <= tag && this.#listeners.has(tag);
  }

  /** A long reply is on its way, or the next of several may be. */
  get isBusy(): boolean {
    return this.#isArriving || performance.now() - this.#longReplyAt < checkEveryMs;
  }

  get received(): number | undefined {
    return this.#socket.received?.();
  }

  get #hasPart(): boolean {
    return this.#state === "open" && this.#socket.received?.() !== this.#receivedWhole;
  }

  /** One reply has been arriving for longer than a gateway may be silent, and had bytes at the last check. */
  get #isArriving(): boolean {
    return this.#quietMs > leastSilenceMs && this.#silent <= 1 && this.#hasPart;
  }

  #flushSoon(): void {
    if (this.#flushDue) return;
    this.#flushDue = true;
    platform.soon(() => {
      this.#flushDue = false;
      this.#flush();
    });
  }

  #flush(): void {
    if (this.#state !== "open") return;
    const message = this.#greeting?.clockFault();
    if (message) {
      const refusal = { code: "unverified", message, chain: "", retryAfterMs: 20 };
      if (this.#greeting?.clockFault(jumpMs())) {
        this.#close(refusal);
        return;
      }
      this.#refuseNew(refusal);
    }
    while (this.#unsent.size + this.#cancels.length > 0 && this.#socket.backlog() < maxBacklogBytes) {
      const frame = this.#takeFrame();
      if (frame.submits.length > 0 && !message) noteSent();
      this.#socket.send(encode(frames.request, frame));
    }
    for (const { watches, credits } = this.#watching; watches.length + credits.length > 0;) {
      const ping = watches.length > 0 ? this.#pong : 0;
      const watching = { watches: watches.splice(0, frameItems), credits: credits.splice(0, frames.maxItems) };
      this.#socket.send(encode(frames.request, { ping, submits: [], reads: [], cancels: [], watching }));
    }
  }

  /** After a jump of the clock, only those submissions go that may be ordered already. */
  #refuseNew(refusal: frames.Refusal): void {
    for (const [tag, ask] of this.#unsent) {
      if (!("submission" in ask) || ask.resent) continue;
      const listener = this.#listeners.get(tag);
      this.cancel(tag);
      listener?.({ kind: "lost", refusal, sent: false });
    }
  }

  #takeFrame(): frames.Request {
    const frame: frames.Request = { ping: 0, submits: [], reads: [], cancels: this.#cancels };
    const [rest, restIfLong] = [this.#unsentBytes - frameBytes, this.#unsentBytes - longFrameBytes];
    this.#cancels = [];
    for (const [tag, ask] of this.#unsent) {
      const items = frame.submits.length + frame.reads.length;
      if (items === frameItems || (items > 0 && this.#unsentBytes - sizeOf(ask) < rest)) break;
      if ("submission" in ask && ask.follows?.some((ahead) => ahead <= this.formerTag || this.#dropped.has(ahead))) {
        this.#drop(tag);
        this.#listeners.get(tag)?.({ kind: "outOfTurn" });
        this.#listeners.delete(tag);
      } else if ("submission" in ask) {
        const { follows = [], ...submit } = ask;
        frame.submits.push({ tag, ...submit });
        (frame.follows ??= []).push(follows);
      } else frame.reads.push({ tag, mode: ask.mode, slot: ask.slot, questions: ask.questions });
      this.#unsent.delete(tag);
      this.#unsentBytes -= sizeOf(ask);
      if (this.#unsentBytes <= restIfLong) frame.ping = this.#ping = tag + 1;
    }
    return frame;
  }

  #receive(message: Uint8Array): void {
    if (this.#state === "closed") return;
    try {
      const reply = decode(frames.reply, message);
      if (this.#state === "greeting" && reply.finalHeader.length > 0) {
        this.#greeting = new Greeting(Number(decode(wire.finalHeader, reply.finalHeader).header.time / 1000n));
      }
      this.#deliver(reply);
      if (reply.end[0]) {
        this.#close(reply.end[0]);
        return;
      }
    } catch (error) {
      const message = `the answer of ${this.url} does not hold: ${messageOf(error)}`;
      this.#close({ code: "unverified", message, chain: "", retryAfterMs: 0 });
      return;
    }
    if (this.#state === "greeting") this.#mostQuietMs += this.#twoTripsMs = 2 * (performance.now() - this.#pingedAt);
    if (this.#isArriving && (this.received ?? 0) - (this.#receivedWhole ?? 0) >= longFrameBytes)
      this.#longReplyAt = performance.now();
    // A silence that proves false, as on a slow link, raises the limit for this connection.
    this.#mostQuietMs = Math.max(this.#mostQuietMs, Math.min(this.#quietMs, checkEveryMs));
    [this.#state, this.#probed] = ["open", false];
    this.#silent = this.#quietMs = 0;
    this.#heardAt = Date.now();
    this.#messages++;
    this.#received = this.#receivedWhole = this.#socket.received?.();
    this.events.heard();
    this.#flush();
  }

  #deliver(reply: frames.Reply): void {
    if (reply.finalHeader.length > 0) this.#finalHeader = reply.finalHeader;
    this.#pong = Math.max(this.#pong, reply.pong);
    if (reply.pong > 0) this.#stopDoubting();
    const finalHeader = this.#finalHeader;
    if (reply.changes > this.#changes) this.events.changed((this.#changes = reply.changes), reply.registry);
    for (const span of reply.spans ?? []) this.#watchers.get(span.tag)?.({ kind: "span", span, finalHeader });
    for (const { place, tags } of reply.saved) for (const tag of tags) this.#tell(tag, { kind: "saved", place });
    for (const leg of reply.provisional) this.#tell(leg.tag, { kind: "provisional", leg });
    for (const ending of reply.endings) {
      this.#end(ending.tag, { kind: "ending", claim: claimOf(reply, ending), finalHeader });
    }
    for (const { tag, readings } of reply.answers) this.#end(tag, { kind: "answer", readings, finalHeader });
    for (const { refusal, tags } of reply.refused) for (const tag of tags) this.#end(tag, { kind: "refused", refusal });
    for (const tag of reply.lines?.waiting ?? []) this.#tell(tag, { kind: "waiting" });
    for (const tag of reply.lines?.outOfTurn ?? []) this.#end(tag, { kind: "outOfTurn" });
  }

  #tell(tag: number, news: News): void {
    must(!this.#unsent.has(tag), "it answers a request that was not sent");
    (this.#listeners.get(tag) ?? this.#watchers.get(tag))?.(news);
  }

  #end(tag: number, news: News): void {
    this.#tell(tag, news);
    if (!this.#listeners.delete(tag)) this.#watchers.delete(tag);
  }

  /** Both this and #check count calls, not time, so that a pause of this process is not taken for the gateway's. */
  #listen(): void {
    if (this.#listeners.size === 0) {
      this.#stopListening?.();
      [this.#stopListening, this.#quietMs] = [undefined, 0];
    } else if (this.#state === "open") {
      this.#leastOpen = Math.min(this.#quietMs === 0 ? Infinity : this.#leastOpen, this.#listeners.size);
      if (this.#quietMs === 0 || this.received !== this.#listened.received) {
        this.#listened = { received: this.received, atQuietMs: this.#quietMs };
      }
      this.#quietMs += listenEveryMs;
      if (this.#quietMs - this.#listened.atQuietMs > this.#mostQuietMs + silenceSlackMs) this.events.silent();
      if (this.#leastOpen > 0 && this.#quietMs > heartbeatMs(this.#leastOpen) + stutterAfterMs + this.#twoTripsMs) {
        if (this.#leastOpen <= mostMoved && !this.#hasPart) this.events.stutters?.();
        this.#leastOpen = 0;
      }
    }
  }

  #check(): void {
    const received = this.#socket.received?.();
    if (this.#state === "open" && received !== this.#received) {
      this.#received = received;
      this.#noteProgress();
    }
    if (this.#listeners.size > 0 || this.#probed) this.#silent++;
    if (this.#silent > silentChecks) this.break("it is silent");
    else this.#noteTime();
  }

  #noteProgress(): void {
    this.#silent = 0;
    for (const listener of this.#listeners.values()) listener({ kind: "arriving" });
    for (const listener of this.#watchers.values()) listener({ kind: "arriving" });
  }

  break(why: string): void {
    this.#close(unreachable(this.url, why));
  }

  #close(refusal?: frames.Refusal): void {
    if (this.#state === "closed") return;
    const unseen = this.#state === "open" && this.#silent > silentChecks && !this.#socket.received;
    this.#wasGreeted = this.#state === "open";
    this.#state = "closed";
    this.#stopChecks();
    this.#stopDoubting();
    this.#stopListening?.();
    this.#socket.close();
    this.events.closed(refusal);
    if (!refusal) return;
    for (const [tag, listener] of [...this.#listeners, ...this.#watchers]) {
      listener({ kind: "lost", refusal, sent: !this.#unsent.has(tag), unseen });
    }
    this.#listeners.clear();
    this.#watchers.clear();
  }
}

const msSince = (wallMs: number) => Math.abs(Date.now() - wallMs);

export function unreachable(url: string, why: string): frames.Refusal {
  return { code: "unavailable", message: `no gateway answers: ${url}: ${why}`, chain: "", retryAfterMs: 20 };
}

export function claimOf({ groups }: frames.Reply, ending: frames.Reply["endings"][number]): Claim {
  return {
    outcomes: ending.outcomes.map(({ group: at, position }) => {
      const group = groups[at];
      must(group, "an ending names an outcome that is not there");
      return { group, position };
    }),
    signedAbsences: ending.absences,
    logProofs: ending.logProofs.map(({ chain, copy, until }) => ({
      chain,
      copy: copy.slot ? showPlace(copy) : undefined,
      until,
    })),
  };
}

/** A page may give a URL that is relative to its own. */
function streamUrl(url: string): string {
  return absolute(`${url.replace(/\/$/, "")}/stream`).href.replace(/^http/, "ws");
}

/** A question counts with the longest name, which also keeps a frame under its limit on questions. */
export const sizeOf = (ask: Ask): number =>
  "submission" in ask ? ask.submission.length : ask.questions.reduce((size, { args }) => size + 80 + args.length, 0);
