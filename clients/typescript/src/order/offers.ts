// Gives out the positions that are signed before a client has the call: by wallets and devices, and for bytes that the program takes.
// Such a call may be sent at any time, by anyone, or never. So a signer's offers share one position, and equal numbers do not
// overtake each other. The number rises only if no offer is outstanding, or to keep out a loose call.
//
// Two clients have no order between them, so a rising number of one would overtake the other's calls. So each has lanes of its own, as
// far as offers show whom they are for. A lane that two have used all the same rises only for a loose call.
//
// No call runs late for a mistake here, since a Book judges each position as it leaves.

import type { LineKey } from "./call.js";
import { lasting, type Life, numberIn, type Position, raised, rankOf } from "./position.js";
import type { Need } from "./rule.js";

/** A signer's part of a call that is signed early. */
export interface Offer {
  signer: string;
  id: string;
  life: Life;
  chains: string[];
  /** Names the one that is likely to send it. */
  client?: bigint | undefined;
}

/** What a process has signed in one lane of a signer. */
class OfferedLane {
  /** The highest rank. */
  offered = 0;
  /** The same on each chain, of the calls that a client has taken. */
  readonly sent = new Map<string, number>();
  /** Of all those. */
  expiry = 0;
  /** The last client that has taken one, and whether another has too. */
  client: bigint | undefined;
  isMixed = false;
  /** The expiries of the offers that no client has taken, with bounds on their ranks and those expiries. */
  readonly outstanding = new Map<string, number>();
  lowest = 0;
  outlast = 0;
  #sweepAt = 0;

  add(at: Position, expiry: number): void {
    [this.offered, this.expiry] = [Math.max(this.offered, rankOf(at)), Math.max(this.expiry, expiry)];
  }

  sweep(past: number): void {
    if (this.outstanding.size < this.#sweepAt && this.outlast >= past) return;
    for (const [id, expiry] of this.outstanding) if (expiry < past) this.outstanding.delete(id);
    this.#sweepAt = 2 * (this.outstanding.size + 1);
  }
}

/** Those of one signer. The current ones are those of its next offers for each client. */
class OfferedLanes {
  readonly lanes = new Map<bigint, OfferedLane>();
  readonly current = new Map<Offer["client"], bigint>();
}

/** Each method that takes `past` is told a time that the log has passed. */
export class Offers {
  readonly #signers = new Map<string, OfferedLanes>();
  #count = 0;
  #sweepAt = 0;

  #find(signer: string, lane: bigint): OfferedLane | undefined {
    return this.#signers.get(signer)?.lanes.get(lane);
  }

  /** Reports whether this process has offered or sent a position in a lane. */
  knows(signer: string, lane: bigint): boolean {
    return this.#find(signer, lane) !== undefined;
  }

  /** Returns the position for an offer whose chains' lines have one need. It may use the fresh lane. */
  take(offer: Offer, need: Need, fresh: bigint, past: number): Position {
    const lane = this.#signers.get(offer.signer)?.current.get(offer.client) ?? 0n;
    const current = this.#find(offer.signer, lane);
    current?.sweep(past);
    let at: Position = { lane, number: Math.max(current?.offered ?? 0, 1) };
    const mayRise = !current?.isMixed;
    if (need.isBound) {
      at = raised(need.at, numberIn(at, need.at.lane));
    } else if (
      !current ||
      (mayRise && need.at.lane === lane && rankOf(need.at) > rankOf(at) && current.outstanding.size > 0)
    ) {
      at = { lane: fresh, number: 1 };
    } else if (mayRise) {
      at = raised(at, numberIn(need.at, lane)); // behind another lane it waits for a proof, unless that is free by then
    }
    at = this.lift(offer, at);
    this.note(offer, at, past);
    const own = this.#signers.get(offer.signer);
    if (own && at.lane === fresh) own.current.set(offer.client, fresh);
    return at;
  }

  /**
   * Raises a position until no call that a client has taken overtakes it. It makes it lasting if an outstanding offer with a lower
   * number may outlive the chain's memory of it.
   */
  lift({ signer, chains, life }: Offer, at: Position): Position {
    const lane = this.#find(signer, at.lane);
    if (!lane) return at;
    at = raised(at, Math.max(...chains.map((chain) => lane.sent.get(chain) ?? 0)));
    return lane.outstanding.size > 0 && rankOf(at) > lane.lowest && lane.outlast > life.keptUntil ? lasting(at) : at;
  }

  /** Takes an offer at any position. */
  note({ signer, id, life: { expiry } }: Offer, at: Position, past: number): void {
    const lane = this.#open(signer, at.lane, past);
    lane.sweep(past);
    if (lane.outstanding.size === 0) [lane.lowest, lane.outlast] = [rankOf(at), 0];
    lane.outstanding.set(id, expiry);
    [lane.lowest, lane.outlast] = [Math.min(lane.lowest, rankOf(at)), Math.max(lane.outlast, expiry)];
    lane.add(at, expiry);
  }

  /** Is for an offer that will not be sent at its position. */
  withdraw(signer: string, id: string, lane: bigint): void {
    this.#find(signer, lane)?.outstanding.delete(id);
  }

  /** Reports whether a client has taken a call that overtakes a position. */
  isPassed({ signer, chain }: LineKey, at: Position): boolean {
    return (this.#find(signer, at.lane)?.sent.get(chain) ?? 0) > rankOf(at);
  }

  /** Reports whether a lane has outstanding offers besides one. */
  isShared(signer: string, id: string, lane: bigint): boolean {
    const outstanding = this.#find(signer, lane)?.outstanding;
    return outstanding !== undefined && outstanding.size > Number(outstanding.has(id));
  }

  /** Follows a leg that has joined a client's Book. Its own lane is noted only while it has offers, since its counter does the rest. */
  sent(
    client: bigint,
    { signer, chain }: LineKey,
    id: string,
    at: Position,
    expiry: number,
    isOwnLane: boolean,
    past: () => number,
  ): void {
    const lane =
      this.#find(signer, at.lane) ?? (isOwnLane || !at.lane ? undefined : this.#open(signer, at.lane, past()));
    if (!lane) return;
    lane.outstanding.delete(id);
    lane.isMixed ||= (lane.client ?? client) !== client;
    lane.client = client;
    lane.sent.set(chain, Math.max(lane.sent.get(chain) ?? 0, rankOf(at)));
    if (!isOwnLane) lane.add(at, expiry);
  }

  #open(signer: string, lane: bigint, past: number): OfferedLane {
    const known = this.#find(signer, lane);
    if (known) return known;
    this.#sweep(past);
    const own = this.#signers.get(signer) ?? new OfferedLanes();
    const opened = new OfferedLane();
    this.#signers.set(signer, own);
    own.lanes.set(lane, opened);
    this.#count++;
    return opened;
  }

  /** Forgets the lanes whose calls have all expired, each time that their count has doubled. */
  #sweep(past: number): void {
    if (this.#count < this.#sweepAt) return;
    for (const [signer, { lanes, current }] of this.#signers) {
      for (const [lane, { expiry }] of lanes) if (expiry < past && lanes.delete(lane)) this.#count--;
      for (const [client, lane] of current) if (!lanes.has(lane)) current.delete(client);
      if (lanes.size === 0) this.#signers.delete(signer);
    }
    this.#sweepAt = 2 * (this.#count + 1);
  }
}
