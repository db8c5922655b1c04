// Who signs each leg of a submission, and at which position. It gives the positions that are signed before a client has the call.

import { nowMs } from "./clock.js";
import { blank, type Copy, positionOf } from "./copy.js";
import type { Key } from "./crypto.js";
import { HarborlineError } from "./errors.js";
import { signedBy, signedByFast } from "./legs.js";
import type { Network } from "./network.js";
import type { Part, Way } from "./order/call.js";
import type { Offer } from "./order/offers.js";
import { isSame, type Life, noPosition, type Position } from "./order/position.js";
import { both, noNeed } from "./order/rule.js";
import { busySenders, freshLane, lifeOf, livesTooLong, offers, type Sender, surelyPast } from "./sender.js";
import type * as wire from "./wire.js";

/** Where a leg's signature comes from. */
type Source =
  | "bytes" // it was parsed, or nobody has signed it yet
  | "forged" // it was parsed, and does not hold. Anyone can make such bytes in a signer's name
  | "key"
  | "offered" // an outside signer was asked for it, at a position that this process has chosen
  | "added" // an outside signer gave it, at another position or none
  | "passed"; // an outside signer is to be asked again

/** What is known of a submission's present positions. */
export interface Placing {
  /** Nobody can have its id at other positions. */
  readonly isSole: boolean;
  /** They were taken from the offers. */
  readonly isOffered: boolean;
  /** The last client whose gateways may have got them. */
  sentBy?: Sender;
}

export type Signature = Pick<wire.Leg, "signer" | "assertion" | "signature">;

export class Signing {
  placing: Placing = { isSole: false, isOffered: false };
  isForOthers = false;
  /** How often it may have left this process with all its signatures, or so that others can add the rest. */
  copies = 0;
  /** The calls that may have had it ordered, or still may. While there is one, it keeps its positions. */
  sendings = 0;
  /** The client that has last had it, or else has built it. */
  lastSender: Sender | undefined;
  readonly life: Life;
  readonly #keys: Key[] = [];
  readonly #sources: Source[];

  constructor(
    private readonly network: Network,
    public copy: Copy,
    readonly chains: readonly string[],
  ) {
    this.life = lifeOf(copy.body.header);
    this.#sources = copy.body.legs.map(() => "bytes");
  }

  get #legs(): wire.Leg[] {
    return this.copy.body.legs;
  }

  /** The accounts that have yet to sign. */
  get unsigned(): string[] {
    return [...new Set(this.#legs.filter((_, i) => this.copy.lacksSignature(i)).map(({ signer }) => signer))];
  }

  /** One that is not valid yet has no order, since its signer's next would overtake it. */
  get keepsOrder(): boolean {
    return !this.isForOthers && Number(this.copy.body.header.notBefore) <= nowMs(this.network) * 1000;
  }

  /** Each leg as a client's book is to have it. */
  get parts(): Part[] {
    const { keepsOrder } = this;
    return this.#legs.map((leg, i) => {
      const way = keepsOrder ? this.#wayOf(leg, i) : "unordered";
      return { signer: leg.signer, chain: this.chains[i] ?? "", at: positionOf(leg), way };
    });
  }

  #wayOf({ signer, lane = 0n }: wire.Leg, index: number): Way {
    const source = this.#sources[index];
    if (source === "key") return "key";
    if (source === "offered") return "prompt";
    const isCosigned = this.#legs.some((leg) => leg.signer !== signer) && !offers.knows(signer, lane);
    if (isCosigned || source === "forged") return "unordered";
    return source === "added" ? "prompt" : "fixed";
  }

  /** Checks the parsed signatures that would bind their signers' later calls, if there are any. */
  checkParsed(): Promise<unknown> | undefined {
    if (!this.#sources.includes("bytes")) return undefined;
    const { id, body } = this.copy;
    const check = async (leg: wire.Leg, index: number) => {
      const holds = await signedByFast(body.header, id, leg);
      if (!holds && this.#sources[index] === "bytes") this.#sources[index] = "forged";
    };
    const { parts } = this;
    const checks = body.legs.flatMap((leg, i) => (parts[i]?.way === "fixed" ? check(leg, i) : []));
    return checks.length > 0 ? Promise.all(checks) : undefined;
  }

  /** Reports whether any of the keys has a leg. */
  addKeys(keys: Key[]): boolean {
    const signers = keys.filter(({ account }) => this.#legs.some(({ signer }) => signer === account));
    for (const key of signers) {
      if (this.#keys.some(({ account }) => account === key.account)) continue;
      const legs = this.#indexesOf(key.account);
      this.#place(legs, noPosition); // another may have chosen its position
      for (const i of legs) this.#sources[i] = "key";
      this.#keys.push(key);
      this.copy.owe(key);
    }
    return signers.length > 0;
  }

  /** Gives its keys positions for bytes that the program takes. If others have the id, all should come to the same bytes instead. */
  offerKeys(): void {
    if (this.copies > 0 || this.sendings > 0 || !this.keepsOrder || this.unsigned.length > 0) return;
    for (const { account } of this.#keys) {
      for (let rest = this.#indexesOf(account); rest.length > 0;) {
        const served = this.#offer(account, rest, true);
        rest = rest.filter((i) => !served.includes(i));
      }
    }
  }

  /**
   * Returns the leg that an outside signer is to sign, if it lacks one. The bytes carry its position, so that a parsed copy can take the
   * signature. But a position that came in bytes is never offered: it could overtake all that its signer has sent.
   */
  ask(signer: string): wire.Leg | undefined {
    const legs = this.#unsignedOf(signer);
    const [first] = legs;
    if (first === undefined) return undefined;
    const source = this.#sources[first];
    const isAsked = legs.some((i) => this.#sources[i] === "offered");
    if (!isAsked && this.keepsOrder && (source === "passed" || this.copies === 0)) {
      // A co-signer may take long, so that one gets a lane in which nothing overtakes it.
      const isForCosigner = source !== "passed" && this.unsigned.length > 1;
      if (isForCosigner) this.#place(legs, { lane: freshLane(), number: 1 });
      const served = isForCosigner ? legs : this.#offer(signer, legs, false);
      // The others need a signature in another lane, and are owed a position though the first signature is known by then.
      for (const i of legs) this.#sources[i] = served.includes(i) ? "offered" : "passed";
    }
    const asked = legs.find((i) => this.#sources[i] === "offered");
    return asked === undefined ? { ...(this.#legs[first] as wire.Leg), ...noPosition } : this.#legs[asked];
  }

  /** Gives some legs of a signer one position, and returns those that it serves: all, unless their lines are bound to different lanes. */
  #offer(signer: string, legs: number[], isByKey: boolean): number[] {
    if (livesTooLong(this.network, this.life)) {
      this.#place(legs, { lane: freshLane(), number: 1 }); // no client sends it, so later numbers need not outlast it
      return legs;
    }
    const senders = this.lastSender ? [this.lastSender] : [...busySenders(this.network)];
    const needs = this.offerOf(signer, legs).chains.map((chain) =>
      senders.map((sender) => sender.needOf({ signer, chain }, this.life, isByKey)).reduce(both, noNeed),
    );
    const all = needs.reduce(both, noNeed);
    const served = legs.filter((_, i) => !needs[i]?.isBound || needs[i].at.lane === all.at.lane);
    this.#withdraw(served);
    const at = offers.take(
      { ...this.offerOf(signer, served), client: this.lastSender?.name },
      all,
      freshLane(),
      surelyPast(this.network),
    );
    this.#place(served, at, true);
    return served;
  }

  offerOf(signer: string, legs: number[]): Offer {
    return { signer, id: this.copy.id, life: this.life, chains: legs.map((i) => this.chains[i] ?? "") };
  }

  #withdraw(legs: number[]): void {
    this.#legs.forEach(({ signer, lane }, i) => {
      if (lane && legs.includes(i)) offers.withdraw(signer, this.copy.id, lane);
    });
  }

  /** Takes a signature that covers a position that the bytes carry for its signer, or none. */
  add(given: Signature): void {
    const [{ id, body }, unsigned] = [this.copy, this.#unsignedOf(given.signer)];
    const lacking = body.legs.filter((_, i) => unsigned.includes(i));
    const [first] = lacking;
    const holds = (at: Position) => first && signedBy(body.header, id, { ...first, ...given, ...at });
    const at = [...lacking.filter(({ lane }) => lane).map(positionOf), noPosition].find(holds);
    if (!at) throw new HarborlineError("bad_signature", "this is not a signature that the submission lacks");
    const legs = unsigned.filter((i) => !at.lane || isSame(positionOf(body.legs[i] as wire.Leg), at));
    if (!at.lane) this.#withdraw(legs);
    this.copies++;
    this.#place(legs, at);
    this.copy = this.copy.with((_, i) => (legs.includes(i) ? given : undefined));
    for (const i of legs) if (!at.lane || this.#sources[i] !== "offered") this.#sources[i] = "added";
  }

  /** Puts an outside signer among the unsigned again, since its position may not leave. */
  askAgain(signer: string): void {
    const legs = this.#indexesOf(signer);
    if (legs.some((i) => this.#sources[i] === "key")) return;
    this.#place(legs, noPosition);
    this.copy = this.copy.with((_, i) => (legs.includes(i) ? { signature: blank, assertion: undefined } : undefined));
    for (const i of legs) this.#sources[i] = "passed";
  }

  /** Has its keys sign a copy at other positions, which are the submission's from now on. */
  move(copy: Copy, at: Position[], isOffered = false): void {
    const moved = copy.body.legs.filter((leg, i) => !isSame(positionOf(leg), at[i] ?? noPosition));
    if (moved.length === 0) return;
    this.copy = copy.with((_, i) => at[i]);
    for (const key of this.#keys) if (moved.some(({ signer }) => signer === key.account)) this.copy.owe(key);
    this.placing = { isSole: this.copies === 0 && this.sendings <= 1, isOffered };
  }

  #place(legs: number[], at: Position, isOffered = false): void {
    const all = this.#legs.map((leg, i) => (legs.includes(i) ? at : positionOf(leg)));
    this.move(this.copy, all, isOffered);
  }

  #indexesOf(signer: string): number[] {
    return this.#legs.flatMap((leg, i) => (leg.signer === signer ? i : []));
  }

  #unsignedOf(signer: string): number[] {
    return this.#indexesOf(signer).filter((i) => this.copy.lacksSignature(i));
  }
}
