// A call leaves a client only at a position that overtakes all of its signer's open calls from that client. This file gives
// out those positions. A submission that is signed before it is sent gets the position that is then next, and sending checks
// that this still holds.

import { Lane, lastingBit, noPosition, type Position } from "./lane.js";
import { keptUntil, livesTooLong, longPast, OpenCalls, type Times } from "./lasting.js";
import type { Network } from "./network.js";
import type { Body, Leg } from "./wire.js";

/** A signer's open calls in one lane. Once none is open, the next call may be in any lane. */
class Series {
  /** Is set once a client sends one of them. */
  sender: Sender | undefined;
  /** A call is on its way outside any line, so another in this lane might overtake it. */
  isBusy = false;
  /** The highest position and the last expiry that each chain has been sent. */
  readonly sent = new Map<number, { at: Position; expiry: bigint }>();
  readonly open = new OpenCalls();

  constructor(readonly lane = new Lane()) {}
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

  constructor(readonly keepsLines: boolean) {}
}

/** A submission's place in the order of one of its signers. */
export class Standing {
  at = noPosition;
  /** In which it counts as open, if any. */
  #series: Series | undefined;
  readonly #name: string;
  readonly #times: Times;
  readonly #chains: number[];

  constructor(
    private readonly network: Network,
    { header, legs }: Body,
    private readonly id: string,
    private readonly signer: string,
  ) {
    this.#name = network.id + signer;
    this.#times = { expiry: header.expiry, notBefore: header.notBefore };
    this.#chains = header.legs.filter((_, i) => legs[i]?.signer === signer).map(({ chain }) => chain);
  }

  /**
   * Takes a position before any client has the submission. If it is firm, the signer's later calls follow it even if it is the
   * first of its series. Otherwise they do so only once it is sent.
   */
  reserve(firm: boolean): void {
    const isSendable = !livesTooLong(this.network, this.#times); // or else later numbers need not outlast it
    const series = this.#series ?? (isSendable ? lastUsed.find(this.#name) : undefined) ?? new Series();
    this.#moveTo(series);
    if (firm && isSendable) lastUsed.publish(this.#name, series);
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
    const isInOrder = own.#seriesFor(sender, false) === series && own.#follows(series);
    if (isInOrder && !livesTooLong(own.network, own.#times)) own.settle(sender, false);
    return own;
  }

  /**
   * Fixes the position at which a client sends the submission. It reports false if that has changed though it is not movable,
   * so that its signer must be asked again.
   */
  settle(sender: Sender, movable: boolean): boolean {
    const series = this.#seriesFor(sender, movable);
    if (!this.#follows(series)) {
      this.#moveTo(series);
      if (!movable) return false;
    }
    const { expiry } = this.#times;
    for (const chain of this.#chains) {
      const last = series.sent.get(chain)?.expiry ?? 0n;
      series.sent.set(chain, { at: this.at, expiry: expiry > last ? expiry : last });
    }
    sender.shelf.publish(this.#name, series);
    lastUsed.publish(this.#name, series);
    [series.sender, series.isBusy] = [sender, !sender.keepsLines];
    return true;
  }

  /** Lets later calls follow one that was sent outside any line. */
  endSending(): void {
    if (this.#series) this.#series.isBusy = false;
  }

  /** Is for a submission that can no longer run late at this position. */
  close(): void {
    this.#series?.open.add(this.#times.expiry, -1);
    this.#series = undefined;
  }

  #moveTo(series: Series): void {
    this.close();
    const { lane, number } = series.lane.next();
    this.at = { lane, number: series.open.mayOutlast(this.#times) ? number + lastingBit : number };
    this.#series = series;
    series.open.add(this.#times.expiry, 1);
  }

  /** Returns the client's open series, or else one that it may begin or take over. */
  #seriesFor(sender: Sender, movable: boolean): Series {
    // Two clients' calls would overtake each other in one lane.
    const ifFree = (series: Series | undefined) => ((series?.sender ?? sender) === sender ? series : undefined);
    return (
      sender.shelf.find(this.#name) ??
      (movable ? ifFree(this.#series) : this.#series) ??
      ifFree(lastUsed.find(this.#name)) ??
      new Series(sender.keepsLines ? sender.lane : undefined)
    );
  }

  /** Reports whether the position keeps out all that has been sent in a series, for as long as that may be ordered. */
  #follows(series: Series): boolean {
    const { at } = this;
    const keepsOut = (chain: number) => {
      const sent = series.sent.get(chain);
      if (!sent || sent.at === at) return true;
      if (sent.at.number % lastingBit >= at.number % lastingBit) return false;
      return at.number >= lastingBit || sent.expiry <= keptUntil(this.#times) || !series.open.mayOutlast(this.#times);
    };
    return series === this.#series && this.#chains.every(keepsOut);
  }
}
