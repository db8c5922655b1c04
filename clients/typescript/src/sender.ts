// A client's part in its signers' order, and what the clients of one process share of it.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";

import { maxLeadMs, nowMs } from "./clock.js";
import { Companies } from "./company.js";
import type { Network } from "./network.js";
import { Book } from "./order/book.js";
import type { LineKey } from "./order/call.js";
import { Offers } from "./order/offers.js";
import { lastRank, type Life, type Position, rankOf } from "./order/position.js";
import { both, type Need, noNeed } from "./order/rule.js";
import type { Trace } from "./sending.js";
import type { Queue } from "./turn.js";
import type { Header } from "./wire.js";

/** A chain forgets a number so long after its call's notBefore, or at its expiry if that is later. */
const shortLifeMs = 70_000;

export function lifeOf({ expiry, notBefore }: Header): Life {
  return { expiry: Number(expiry), keptUntil: Math.max(Number(expiry), Number(notBefore) + shortLifeMs * 1000) };
}

/** A time that the log has passed, however far this machine's clock is ahead. */
export const surelyPast = (network: Network): number => (nowMs(network) - maxLeadMs) * 1000;

/** Reports whether even a lasting number might not outlast a call. A gateway could keep it until it is valid. */
export const livesTooLong = (network: Network, { expiry }: Life): boolean =>
  expiry > surelyPast(network) + (network.genesis.params.lifetime_seconds * 1000 + shortLifeMs) * 1000;

/** Only one signer's lanes must differ, so five random bytes are enough. Every lane takes six when encoded. */
export const freshLane = (): bigint => BigInt(`0x01${bytesToHex(randomBytes(5))}`);

/** These belong to the process, since toBytes and challenge take no Client. */
export const offers = new Offers();

/** Those whose books may have calls. An idle one is dropped, so that its client can be collected. */
const senders = new Set<Sender>();
let sweepAt = 0;

/** Yields the senders of a network that have calls. */
export function* busySenders(network?: Network): Generator<Sender> {
  for (const sender of senders) {
    sender.expire();
    if (sender.book.size === 0) senders.delete(sender);
    else if (sender.network.id === network?.id) yield sender;
  }
}

export class Sender {
  readonly book = new Book<Trace, Queue>();
  readonly companies = new Companies();
  /** Its own lane serves all its keys, so that a chain has few lanes to remember. */
  #last: Position = { lane: freshLane(), number: 0 };
  /** Tells it from the others of its process. */
  readonly name = this.#last.lane;

  constructor(
    readonly network: Network,
    /** Its gateways get its calls in the order of sending. A transport of the program's makes a call for each, and those race. */
    readonly keepsLines: boolean,
    /** Reports whether a chain proves that it has placed an id. */
    readonly isPlaced: (id: string, chain: string) => Promise<boolean> = () => Promise.resolve(false),
  ) {}

  nextPosition(): Position {
    const { lane, number } = this.#last;
    return (this.#last = number < lastRank ? { lane, number: number + 1 } : { lane: freshLane(), number: 1 });
  }

  owns({ lane }: Position): boolean {
    return lane === this.#last.lane;
  }

  /** Keeps its next positions above one that it has not given out. */
  skipTo(at: Position): void {
    if (this.owns(at) && rankOf(at) > this.#last.number) this.#last = { lane: at.lane, number: rankOf(at) };
  }

  /** Comes before a call joins its book. */
  noteBusy(): void {
    if (senders.has(this)) return;
    if (senders.size >= sweepAt) {
      busySenders().next(); // it yields none, and drops the idle
      sweepAt = 2 * (senders.size + 1);
    }
    senders.add(this);
  }

  expire(): void {
    if (this.book.remembers) this.book.expire(surelyPast(this.network));
  }

  /** What a line asks of an offer. A key's bytes stay out of the client's own lane, since they may be kept, and the key can sign again. */
  needOf(key: LineKey, life: Life, isByKey: boolean): Need {
    if (isByKey && this.book.isInDoubt(key)) return noNeed;
    const need = this.book.need(key, life);
    if (!this.owns(need.at)) return need;
    return isByKey ? noNeed : both(need, { at: this.#last, isBound: false }); // it may have a higher number on another chain
  }
}
