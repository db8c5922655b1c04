// This file gives out positions. A signer's open calls from one client share a lane, so that each overtakes those before it.
//
// A submission that is signed before it is sent may be sent at any time, by anyone, or never. So it borrows the lane, and later
// calls go to another, where they cannot overtake it. They leave once the calls that were sent in the first are saved. But if one of
// those is given up, only positions keep it from running late. All later calls then stay in its lane, until one of them has committed on each of its chains.

import { Lane, lastingBit, noPosition, type Position } from "./lane.js";
import { keepsOut, keptUntil, livesTooLong, longPast, OpenCalls, type Times } from "./lasting.js";
import type { Network } from "./network.js";
import type { Body, Leg } from "./wire.js";

type Phase = "unsent" | "sending" | "saved" | "givenUp";

type SentTo = Map<number, { at: Position; expiry: bigint }>;

/** A signer's open calls in one lane. Once none is open, the next call may be in any lane. */
class Series {
  /** Is set once a client sends one of them. */
  sender: Sender | undefined;
  /** How many of them are in each phase. */
  readonly counts: Record<Phase, number> = { unsent: 0, sending: 0, saved: 0, givenUp: 0 };
  /** Calls rely on keeping this lane, so it cannot be lent. */
  isExclusive = false;
  /** The series that its calls would have joined, had their lanes been free. */
  after: Series[] = [];
  /** The highest position and the last expiry that each chain has been sent. */
  readonly sent: SentTo = new Map();
  /** The same of the calls that were given up, until a commit there keeps them out. */
  readonly loose: SentTo = new Map();
  readonly open = new OpenCalls();
  readonly givenUp = new OpenCalls();

  constructor(readonly lane = new Lane()) {}

  /** A call is on its way outside any line, so another in this lane might overtake it. */
  get isBusy(): boolean {
    return this.counts.sending > 0 && !this.sender?.keepsLines;
  }

  /** Has the series wait for the calls of another. */
  comeAfter(other: Series | undefined): void {
    if (!other || other.lane === this.lane) return;
    const matters = (series: Series) => series !== this && (series.counts.sending > 0 || series.binds);
    this.after = [...new Set([...this.after, other, ...other.after])].filter(matters);
  }

  /** All later calls must be in this lane. */
  get binds(): boolean {
    return this.loose.size > 0 && this.givenUp.remain();
  }

  /** A call that is signed as it is sent belongs in this lane. */
  get takesMore(): boolean {
    return this.isExclusive || this.counts.unsent === 0 || this.binds;
  }
}

/** Has a series for each signer, while that has open calls. */
class Shelf {
  readonly #series = new Map<string, Series>();
  #sweepAt = 0;

  find(signer: string): Series | undefined {
    const series = this.#series.get(signer);
    return series?.open.remain() && !series.isBusy ? series : undefined;
  }

  publish(signer: string, series: Series): void {
    if (this.#series.size >= this.#sweepAt) {
      for (const [other, { open }] of this.#series) if (!open.remain()) this.#series.delete(other);
      this.#sweepAt = 2 * (this.#series.size + 1);
    }
    if (!this.#series.get(signer)?.isBusy) this.#series.set(signer, series);
  }
}

/** The series that each signer has used last. It belongs to no Client, since toBytes and challenge take none. */
const lastUsed = new Shelf();

/** The calls that got a position before they were sent. Copies that are parsed from their bytes share their standings. */
const early = new Map<string, Standing>();
let sweepEarlyAt = 0;

/** A client's part in its signers' order. */
export class Sender {
  readonly shelf = new Shelf();
  /** Serves all signers whose series the client begins, so that a chain has few lanes to remember. */
  readonly lane = new Lane();
  /** For each signer and chain, the end of its last call's wait. */
  readonly #held = new Map<string, Promise<unknown>>();

  constructor(readonly keepsLines: boolean) {}

  /** Sends a call once some others have ended, or its signal has. Later calls of its lines wait too, or they would pass it. */
  async sendAfter<T>(
    ends: Promise<unknown>[],
    lines: string[],
    signal: AbortSignal | undefined,
    send: () => Promise<T>,
  ): Promise<T> {
    const before = [...ends, ...lines.flatMap((line) => this.#held.get(line) ?? [])];
    if (before.length === 0 || signal?.aborted) return send();
    let [goOn, stop] = [(): void => undefined, (): void => undefined];
    const own = Promise.all([...before, new Promise<void>((resolve) => (goOn = resolve))]).then(() => {
      for (const line of lines) if (this.#held.get(line) === own) this.#held.delete(line);
    });
    for (const line of lines) this.#held.set(line, own);
    const stopped = new Promise<void>((resolve) => (stop = resolve));
    signal?.addEventListener("abort", stop);
    await Promise.race([Promise.all(before), stopped]);
    signal?.removeEventListener("abort", stop);
    goOn();
    return send();
  }
}

/** A submission's place in the order of one of its signers. */
export class Standing {
  at = noPosition;
  /** In which it counts as open, if any. */
  #series: Series | undefined;
  #phase: Phase = "unsent";
  #awaited: Series[] = [];
  #positions = 0;
  readonly #name: string;
  readonly #times: Times;
  readonly #chains: number[];

  constructor(
    private readonly network: Network,
    { header, legs }: Body,
    private readonly id: string,
    private readonly signer: string,
    /** Nobody else can have its id yet. */
    private readonly isUnique: boolean,
  ) {
    this.#name = network.id + signer;
    this.#times = { expiry: header.expiry, notBefore: header.notBefore };
    this.#chains = header.legs.filter((_, i) => legs[i]?.signer === signer).map(({ chain }) => chain);
  }

  /**
   * Takes a position before any client has the submission. An offer, which lacks another's signature, stays out of a lane in which
   * later calls would overtake it.
   */
  reserve(isOffer: boolean): void {
    const isSendable = !livesTooLong(this.network, this.#times); // or else later numbers need not outlast it
    const last = isSendable ? lastUsed.find(this.#name) : undefined;
    const joins = last && (last.binds ? !isOffer : last.counts.unsent === 0 && !last.isExclusive);
    this.#moveTo(this.#series ?? (joins ? last : new Series()));
    this.#series?.comeAfter(last);
    if (early.size >= sweepEarlyAt) {
      for (const [key, other] of early) if (!other.#series || other.#times.expiry < longPast()) early.delete(key);
      sweepEarlyAt = 2 * (early.size + 1);
    }
    early.set(this.id + this.signer, this);
  }

  /**
   * Is settle for a leg of parsed bytes, if this process has given out its position. They are sent whatever comes of it, since they
   * may have been sent before.
   */
  static adopt(sender: Sender, id: string, { signer, lane, number = 0 }: Leg): Standing | undefined {
    const own = early.get(id + signer);
    const series = own && own.#series;
    if (!series || own.at.lane !== lane || own.at.number !== number) return undefined;
    if (own.#phase === "unsent" && own.#follows(series) && !livesTooLong(own.network, own.#times)) {
      series.isExclusive = true; // the next copy may go through another client
      own.#noteSent(sender, series);
    }
    return own;
  }

  /**
   * Fixes the position at which a client sends the submission. It reports false if that has changed though it is not movable,
   * so that its signer must be asked again.
   */
  settle(sender: Sender, movable: boolean): boolean {
    const series = this.#seriesFor(sender, movable);
    if (!this.#follows(series) && (movable || series.binds)) {
      this.#moveTo(series);
      if (!movable) return false;
      series.isExclusive = true;
    }
    if (movable) for (const shelf of [sender.shelf, lastUsed]) series.comeAfter(shelf.find(this.#name));
    this.#awaited = series.after.filter((other) => other.sender === sender && !other.binds);
    this.#noteSent(sender, series);
    return true;
  }

  /** Ends the wait for other lanes. If one of those calls has been given up, it moves to that one's lane and reports false. */
  mayLeave(): boolean {
    const bound = this.#awaited.splice(0).find(({ binds }) => binds);
    if (!bound) return true;
    this.#moveTo(bound);
    bound.sender?.shelf.publish(this.#name, bound);
    return false;
  }

  #addTo(sent: SentTo): void {
    const { expiry } = this.#times;
    for (const chain of this.#chains) {
      const last = sent.get(chain) ?? { at: this.at, expiry };
      sent.set(chain, {
        at: last.at.number % lastingBit > this.at.number % lastingBit ? last.at : this.at,
        expiry: expiry > last.expiry ? expiry : last.expiry,
      });
    }
  }

  #noteSent(sender: Sender, series: Series): void {
    this.#addTo(series.sent);
    series.sender = sender;
    this.#countIn(series, "sending");
    this.#lead(series);
  }

  /** Has the signer's later calls follow a series, unless those of its client must stay in another. */
  #lead(series: Series): void {
    const own = series.sender?.shelf.find(this.#name);
    if (!own?.binds && (!own?.isExclusive || series.binds)) series.sender?.shelf.publish(this.#name, series);
    lastUsed.publish(this.#name, series);
  }

  /** Follows a sending after which the submission has no outcome. */
  endSending(phase: "saved" | "givenUp"): void {
    const series = this.#series;
    if (!series || this.#phase === "unsent") return;
    this.#countIn(series, phase);
    if (phase !== "givenUp") return;
    this.#addTo(series.loose);
    this.#lead(series);
  }

  /** Frees its signer of the given-up calls that it keeps out. It reports false if the commit may be that of another position. */
  noteCommit(): boolean {
    if (!this.isUnique || this.#positions !== 1) return false;
    for (const chain of this.#chains) {
      const last = this.#series?.loose.get(chain);
      if (last && keepsOut({ ...this.at, ...this.#times }, { ...last.at, expiry: last.expiry }))
        this.#series?.loose.delete(chain);
    }
    return true;
  }

  /** Is for a submission that can no longer run late at this position. */
  close(): void {
    this.#countIn(undefined, "unsent");
  }

  #countIn(series: Series | undefined, phase: Phase): void {
    this.#count(-1);
    [this.#series, this.#phase] = [series, phase];
    this.#count(1);
  }

  #count(count: number): void {
    if (!this.#series) return;
    this.#series.open.add(this.#times.expiry, count);
    this.#series.counts[this.#phase] += count;
    if (this.#phase === "givenUp") this.#series.givenUp.add(this.#times.expiry, count);
  }

  #moveTo(series: Series): void {
    this.close();
    this.#positions++;
    const { lane, number } = series.lane.next();
    this.at = { lane, number: series.open.mayOutlast(this.#times) ? number + lastingBit : number };
    this.#countIn(series, "unsent");
  }

  /** Returns the client's open series, or else one that it may begin or take over. */
  #seriesFor(sender: Sender, movable: boolean): Series {
    // Two clients' calls would overtake each other in one lane.
    const ifFree = (series: Series | undefined) => ((series?.sender ?? sender) === sender ? series : undefined);
    const open = sender.shelf.find(this.#name) ?? ifFree(lastUsed.find(this.#name));
    const own = movable ? ifFree(this.#series) : this.#series;
    // Bytes that the program has seen need not change for calls that are saved.
    if (open && (open.binds || (movable && open.takesMore && (!own || open.counts.sending > 0)))) return open;
    return own ?? new Series(movable && sender.keepsLines ? sender.lane : undefined);
  }

  /** Reports whether the position keeps out all that has been sent in a series, for as long as that may be ordered. */
  #follows(series: Series): boolean {
    const { at } = this;
    const isAfter = (chain: number) => {
      const sent = series.sent.get(chain);
      if (!sent || sent.at === at) return true;
      if (sent.at.number % lastingBit >= at.number % lastingBit) return false;
      return at.number >= lastingBit || sent.expiry <= keptUntil(this.#times) || !series.open.mayOutlast(this.#times);
    };
    return series === this.#series && this.#chains.every(isAfter);
  }
}
